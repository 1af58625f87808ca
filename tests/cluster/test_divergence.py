"""A replica whose memory is damaged stops answering until it is loaded again."""

import signal
import struct

from harness.client import wait_until
from harness.cluster import is_process_running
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


def test_damaged_index_stops_its_node_and_is_rebuilt(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    (node,) = cluster.get_nodes("storage")
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"n": "int"}, "index": ["n"]}}})
    value, node_id = 0x1122_3344_5566, 0x7788_99AA
    client.append_events([upsert_node(("A", node_id), n=value)])
    # An index entry is the value, 8 bytes of hashes, and the node's id.
    entry, damaged_entry = (struct.pack("<qqq", n, 0, node_id) for n in (value, value + 1))
    corrupt_node(cluster, node, entry, damaged_entry)
    wait_until(lambda: not is_process_running(node["pid"]), "exit of the damaged node")
    cluster.start_nodes()
    assert client.fetch_rows(f"MATCH (a:A {{n: {value}}}) RETURN a.id") == [[node_id]]
