"""The delete of a split hub while one storage node is inside its memory reserve."""

from harness.client import wait_until
from harness.events import delete_node, upsert_edge, upsert_node
from harness.memory_limits import read_memory_bytes, set_memory_limit, skip_under_sanitizer

HUB_COUNT = 12


def delete_hub_under_memory_pressure(start_cluster, label_count: int):
    """Returns the reply to the delete. Each label has 1,000 properties."""
    options = {"partitions": 2, "replicas": 2, "sequencers": 1, "gateways": 1}
    cluster = start_cluster({"hub_split_degree": 200}, **options)
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    client = cluster.create_client()
    label = {"id": "int", "props": {f"p{index}": "int" for index in range(1000)}}
    labels = {f"A{index}": label for index in range(label_count)}
    client.put_schema({"nodes": labels, "edges": {"E": {"endpoints": [["A0", "A0"]]}}})
    edges = [
        upsert_edge("E", ("A0", hub_id), ("A0", neighbor_id))
        for hub_id in range(HUB_COUNT)
        for neighbor_id in range(100, 1100)
    ]

    def are_hubs_split() -> bool:
        client.append_events(edges)
        return client.fetch_metric("sequencer_split_hubs") == [HUB_COUNT]

    wait_until(are_hubs_split, "splits")
    set_memory_limit(pid, read_memory_bytes(pid) * 13 // 10)
    streams = (f"probe-{index}" for index in range(10**6))

    def is_upsert_throttled() -> bool:
        reply = client.post_events(next(streams), [upsert_node(("A0", 100))], 1, timeout_ms=500)
        return reply.status == 429

    wait_until(is_upsert_throttled, "throttled upsert")
    return client.post_events("deletes", [delete_node(("A0", 0))], 1, timeout_ms=10_000)
