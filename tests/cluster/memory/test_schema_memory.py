"""Schema changes are throttled before their retained copies fill a node's memory."""

from harness.client import Reply, wait_until
from harness.cluster import is_process_running
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer


def test_changes_of_a_large_schema_are_throttled(start_cluster) -> None:
    # Well above the timeout of a request, which would otherwise wait until older copies expire.
    settings = {"retention_ms": 30_000}
    cluster = start_cluster(
        settings, partitions=1, replicas=1, sequencers=1, gateways=1, colocate_gateways=True
    )
    client = cluster.create_client()
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    set_memory_limit(pid, compute_limit_bytes(pid, 40 << 20))
    props = dict.fromkeys((f"p{index}" for index in range(100)), "int")
    labels = {f"L{index}": {"id": "int", "props": props} for index in range(200)}

    def add_label() -> Reply:
        labels[f"L{len(labels)}"] = {"id": "int"}
        return client.send_request("PUT", "/v1/schema", {"nodes": labels})

    for _ in range(200):
        if (reply := add_label()).status != 200:
            break
    assert reply.error_code == "THROTTLED" and "retention_ms" in reply.body["error"]["message"]
    wait_until(
        lambda: client.send_request("PUT", "/v1/schema", {"nodes": labels}).status == 200, "change"
    )
    assert is_process_running(pid)
