"""Replicas that disagree without a majority answer nothing until they are loaded again."""

import signal

from harness.client import wait_until
from harness.events import upsert_node
from harness.memory_faults import corrupt_node

QUERY = "MATCH (a:A) RETURN a.note"


def test_disputed_replicas_answer_only_after_a_restart(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=2, sequencers=1, gateways=1)
    nodes = cluster.get_nodes("storage")
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events([upsert_node(("A", 1), note="the original value")])
    corrupt_node(cluster, nodes[0], b"the original value", b"a corrupted value.")

    def is_disputed() -> bool:
        status = client.get_status()
        states = {replica["state"] for replica in status["partitions"][0]["replicas"]}
        return states == {"recovering"} and "no majority agrees" in str(status["problems"])

    wait_until(is_disputed, "dispute")
    assert client.post_query(QUERY, timeout_ms=500).status in (503, 504)
    client.append_events([upsert_node(("A", 1))])
    cluster.signal_nodes([node["id"] for node in nodes], signal.SIGKILL)
    cluster.start_nodes()
    assert client.fetch_rows(QUERY) == [["the original value"]]
