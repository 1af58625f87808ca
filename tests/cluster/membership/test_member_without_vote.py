"""The throttle's majority excludes a sequencer that does not vote."""

import time

from harness.cluster import PORTS_PER_RANGE, select_node
from harness.events import upsert_node
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer


def test_one_voter_without_memory_does_not_throttle_upserts(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    follower = cluster.get_node(select_node(cluster, "sequencer"))
    skip_under_sanitizer(follower["pid"])
    # It never starts, so it never votes.
    member = {
        "number": 20,
        "roles": ["sequencer"],
        "address": f"127.0.0.1:{cluster.base_port + PORTS_PER_RANGE - 1}",
    }
    client.send_request("PUT", "/v1/nodes/n20", member).get_success_body()
    set_memory_limit(follower["pid"], compute_limit_bytes(follower["pid"], -(8 << 20)))
    for seq in range(1, 101):
        reply = client.post_events("s", [upsert_node(("A", 0))], seq, timeout_ms=3000)
        assert reply.status == 200, reply.body
        time.sleep(0.1)
