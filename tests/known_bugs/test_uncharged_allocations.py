"""Allocations outside the memory budget."""

import signal
from collections.abc import Callable

from cluster.memory.test_large_edge_schema import make_schema
from harness.client import wait_until
from harness.cluster import Cluster, is_process_running
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import compute_limit_bytes, restart_with_limit, skip_under_sanitizer


@expect_bug("R22")
def test_node_that_was_down_survives_a_schema_beyond_its_memory(
    start_small_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_small_cluster(partitions=60, replicas=3, storage_nodes=3)
    node = cluster.get_nodes("storage")[0]
    skip_under_sanitizer(node["pid"])
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(make_schema(0))
    limit_bytes = compute_limit_bytes(node["pid"], 20 << 20)
    # With the small schema, the node starts and serves within that limit.
    restart_with_limit(cluster, node["id"], limit_bytes)
    epoch = client.put_schema(make_schema(1))

    def has_applied_schema() -> bool:
        replicas = client.get_status()["partitions"][0]["replicas"]
        return all(replica["applied_epoch"] >= epoch for replica in replicas)

    wait_until(has_applied_schema, "small schema on all nodes")
    cluster.signal_nodes([node["id"]], signal.SIGKILL)
    wait_until(lambda: f"down: {node['id']}" in str(client.get_status()["problems"]), "down node")
    # Its replicas take about 440 MiB for this schema, twice the limit.
    wait_until(
        lambda: client.send_request("PUT", "/v1/schema", make_schema(1000)).status == 200, "schema"
    )
    restart_with_limit(cluster, node["id"], limit_bytes)
    pid = cluster.get_node(node["id"])["pid"]

    def has_ended_or_waits() -> bool:
        problems = str(client.get_status()["problems"])
        return not is_process_running(pid) or "its next epoch waits" in problems

    wait_until(has_ended_or_waits, "exit of the node or wait for memory")
    if not is_process_running(pid):
        log_path = cluster.directory / f"logs/{node['id']}.log"
        log = log_path.read_text()
        log_path.unlink()  # The cluster's teardown fails on a crash report.
        raise BugIsPresent(log[-300:])
