"""The leader knows the memory of every role, and no role starts with too little."""

import pytest

from harness.client import wait_until
from harness.cluster import is_process_running
from harness.events import upsert_node
from harness.memory_limits import (
    compute_limit_bytes,
    read_memory_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)


def test_schema_changes_do_not_end_a_gateway_with_little_memory(start_cluster) -> None:
    settings = {"worker_threads": 0, "retention_ms": 600_000}
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=1, gateways=2)
    client = cluster.create_client()
    gateway = cluster.get_nodes("gateway")[1]
    pid = gateway["pid"]
    skip_under_sanitizer(pid)
    set_memory_limit(pid, compute_limit_bytes(pid, 10 << 20))
    props = dict.fromkeys((f"p{index}" for index in range(100)), "int")
    labels = {f"L{index}": {"id": "int", "props": props} for index in range(200)}
    for index in range(200):
        labels[f"Extra{index}"] = {"id": "int"}
        reply = client.send_request("PUT", "/v1/schema", {"nodes": labels})
        assert is_process_running(pid)
        if reply.error_code == "THROTTLED":
            break
        reply.get_success_body()
    assert f"node {gateway['id']} has" in reply.body["error"]["message"]
    assert cluster.create_client(1).fetch_rows("MATCH (n:L0) RETURN count(n)") == [[0]]


def test_gateway_without_memory_stops_only_new_streams(start_cluster) -> None:
    cluster = start_cluster(
        {"worker_threads": 0}, partitions=1, replicas=1, sequencers=1, gateways=2
    )
    client = cluster.create_client()
    gateway = cluster.get_nodes("gateway")[1]
    skip_under_sanitizer(gateway["pid"])
    events = [{"op": "noop"}]
    replies = [client.post_events("s0", events, 1)]
    # New streams stop with less than a twelfth of the limit.
    set_memory_limit(gateway["pid"], read_memory_bytes(gateway["pid"]) * 21 // 20)

    def create_stream() -> int:
        replies.append(client.post_events(f"s{len(replies)}", events, 1))
        return replies[-1].status

    wait_until(lambda: create_stream() == 429, "refusal of a new stream")
    assert f"node {gateway['id']} is low on memory" in replies[-1].body["error"]["message"]
    client.post_events("s0", events, 2).get_success_body()
    set_memory_limit(gateway["pid"], 16 << 30)
    wait_until(lambda: create_stream() == 200, "new stream")


@pytest.mark.parametrize(
    "role, minimum_mib", [("sequencer", 64), ("storage", 64), ("gateway", 112)]
)
def test_role_refuses_to_start_below_its_minimum(
    start_cluster, role: str, minimum_mib: int
) -> None:
    settings = {"worker_threads": 0, "max_request_bytes": 8 << 20}
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=1, gateways=1)
    (node,) = cluster.get_nodes(role)
    skip_under_sanitizer(node["pid"])
    restart_with_limit(cluster, node["id"], (minimum_mib - 1) << 20)
    log_path = cluster.directory / "logs" / f"{node['id']}.log"
    wait_until(lambda: f"needs at least {minimum_mib} MiB" in log_path.read_text(), "refusal")
    wait_until(lambda: not is_process_running(cluster.get_node(node["id"])["pid"]), "exit")


def test_metric_names_the_consumers(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events(
        [upsert_node(("A", index), note=f"{index:0100000}") for index in range(50)]
    )

    def count_large_consumers() -> int:
        return sum(value >= 5_000_000 for value in client.fetch_metric("memory_consumer_bytes"))

    wait_until(lambda: count_large_consumers() == 2, "graph and sequencer_caches")
