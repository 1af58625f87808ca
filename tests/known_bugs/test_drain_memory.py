"""A drain is not checked against the memory of its targets."""

import time

import pytest

from harness.cluster import run_command
from harness.events import upsert_node
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="CRASH-59")
def test_drain_does_not_throttle_upserts(start_cluster) -> None:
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
    run_command("nodes", "drain", source["id"], "--no-wait", "--url", cluster.get_url())
    for seq in range(1, 301):
        reply = client.post_events("s", [upsert_node(("A", 0))], seq, timeout_ms=3000)
        if reply.error_code == "THROTTLED":
            raise BugIsPresent(reply.body)
        time.sleep(0.1)
