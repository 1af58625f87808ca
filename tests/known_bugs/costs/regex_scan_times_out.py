#!/usr/bin/env python3
"""An ordinary Unicode pattern on short strings is several times slower than a small pattern.

Exits with 1 if the query misses the default timeout. The control uses an ASCII class.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

os.environ["EPOCHGRAPH_BINARY"] = os.path.abspath(sys.argv[1])
sys.path.insert(0, "tests")

from harness.cluster import Cluster  # noqa: E402
from harness.events import upsert_edge  # noqa: E402

SCHEMA = {
    "nodes": {"A": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["A", "A"]], "props": {"memo": "string"}}},
}
QUERY = "MATCH (:A {id: 0})-[r:PAID]->() WHERE r.memo =~ $pattern RETURN count(*)"
EDGE_COUNT, BATCH_SIZE = 600_000, 10_000


def main() -> int:
    pattern = ("[a-zA-Z]" if "--control" in sys.argv else r"\p{L}") + r"{3,20} \d+ Mai"
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(Path(directory), partitions=2, replicas=1) as cluster:
            client = cluster.create_client()
            client.put_schema(SCHEMA)
            for start in range(1, EDGE_COUNT, BATCH_SIZE):
                client.append_events(
                    upsert_edge("PAID", ("A", 0), ("A", index), memo=f"Rent {index} März")
                    for index in range(start, start + BATCH_SIZE)
                )
            start_time = time.monotonic()
            reply = client.post_query(QUERY, {"pattern": pattern})
            print(f"{time.monotonic() - start_time:.2f} s:", reply.error_code or reply.body["rows"])
            return 0 if reply.status == 200 else 1


sys.exit(main())
