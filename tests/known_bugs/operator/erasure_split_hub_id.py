#!/usr/bin/env python3
"""The int id of a deleted node stays in every checkpoint and snapshot if the node was a split hub.

--control: the node stays below hub_split_degree.
"""

import struct
import time

from cluster_helpers import LocalCluster, run_reproduction, wait_until

ERASURE_DELAY_MS = 12_000
ACCOUNT_NUMBER = 4111_1111_1111_1111


def check_erasure(environment):
    cluster = LocalCluster(environment, "cluster").create_cluster(
        "--partitions",
        2,
        "--storage-nodes",
        3,
        retention_ms=2000,
        erasure_delay_ms=ERASURE_DELAY_MS,
        hub_split_degree=10**6 if environment.is_control else 300,
    )
    cluster.put_schema({"nodes": {"A": {"id": "int"}}, "edges": {"E": {"endpoints": [["A", "A"]]}}})
    hub = {"label": "A", "id": ACCOUNT_NUMBER}
    cluster.append_events(
        [
            {"op": "upsert_edge", "type": "E", "from": {"label": "A", "id": index}, "to": hub}
            for index in range(5000)
        ]
    )
    if not environment.is_control:
        wait_until(
            lambda: b'split_hubs{node="n1"} 1' in cluster.fetch_body("GET", "/metrics"),
            30,
            "the split",
        )
    cluster.append_events([{"op": "delete_node", **hub}])
    time.sleep(3 * ERASURE_DELAY_MS / 1000)
    paths = []
    for path in cluster.directory.glob("n*/**/*"):
        try:
            if path.is_file() and struct.pack("<q", ACCOUNT_NUMBER) in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory)))
        except FileNotFoundError:
            pass
    print(f"files with the deleted id after 3 x erasure_delay_ms: {sorted(paths)}")
    return f"{len(paths)} files have the id of a deleted node" if paths else None


run_reproduction(check_erasure)
