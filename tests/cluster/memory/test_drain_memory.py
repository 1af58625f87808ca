"""A drain is checked against the memory of its targets."""

import re
import time

from harness.cluster import run_command
from harness.events import upsert_node
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer


def test_drain_that_does_not_fit_is_refused(start_cluster) -> None:
    cluster = start_cluster(partitions=2, replicas=1, storage_nodes=2, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    for first_id in range(0, 2000, 50):
        client.append_events(
            upsert_node(("A", first_id + i), note="x" * 10**5) for i in range(50)
        )
    source, target = cluster.get_nodes("storage")
    skip_under_sanitizer(target["pid"])
    # The source's replica has 100 MB.
    set_memory_limit(target["pid"], compute_limit_bytes(target["pid"], 30 << 20))
    client.append_events([upsert_node(("A", 0))])
    time.sleep(2)  # Eight samples of the memory.
    result = run_command(
        "nodes", "drain", source["id"], "--no-wait", "--url", cluster.get_url(), check=False
    )
    assert result.returncode != 0
    assert re.search(rf"{target['id']} needs \d+ MiB of memory", result.stderr), result.stderr
    client.append_events([upsert_node(("A", 0))])
