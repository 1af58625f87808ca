"""A replica whose memory is damaged stops answering until it is loaded again."""

import shutil
import signal
import struct
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import is_process_running
from harness.events import upsert_edge, upsert_node
from harness.memory_faults import corrupt_node

QUERY = "MATCH (a:A) RETURN a.note"
# A node's checksum does not cover a string above 256 bytes, so only a comparison finds its damage.
LONG_NOTE = "the original value".ljust(300, ".")
# An edge block stores all 8 bytes of this id.
NEIGHBOR_ID = 0x7123_4567_89AB_CDEF


def assert_read_aborts_until_restart(cluster, node: dict, query: str, expected_value) -> None:
    client = cluster.create_client()
    assert client.post_query(query, timeout_ms=500).status in (503, 504)
    wait_until(lambda: not is_process_running(node["pid"]), "exit of the damaged node")
    assert (
        "do not match their checksum"
        in (cluster.directory / "logs" / f"{node['id']}.log").read_text()
    )
    cluster.start_nodes()
    assert client.fetch_rows(query) == [[expected_value]]


def test_damaged_node_property_is_never_returned(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    (node,) = cluster.get_nodes("storage")
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events([upsert_node(("A", 1), note="the original value")])
    corrupt_node(cluster, node, b"the original value", b"a corrupted value.")
    assert_read_aborts_until_restart(cluster, node, QUERY, "the original value")


@pytest.mark.parametrize(
    ("expression", "expected_value"),
    [("e.note", "a dictionary string"), ("e.id", "an allocated string"), ("b.id", NEIGHBOR_ID)],
)
def test_damaged_edge_is_never_returned(start_cluster, expression: str, expected_value) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    (node,) = cluster.get_nodes("storage")
    client = cluster.create_client()
    edge_type = {"endpoints": [["A", "A"]], "id": "string", "props": {"note": "string"}}
    client.put_schema({"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}})
    endpoints = ("A", 1), ("A", NEIGHBOR_ID)
    client.append_events(
        [upsert_edge("E", *endpoints, "an allocated string", note="a dictionary string")]
    )
    is_text = isinstance(expected_value, str)
    old_bytes = expected_value.encode() if is_text else struct.pack("<q", expected_value)
    corrupt_node(cluster, node, old_bytes, b"?" + old_bytes[1:])
    query = f"MATCH (:A {{id: 1}})-[e:E]->(b:A) RETURN {expression}"
    assert_read_aborts_until_restart(cluster, node, query, expected_value)


def test_disputed_replicas_answer_only_after_a_restart(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=2, sequencers=1, gateways=1)
    nodes = cluster.get_nodes("storage")
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events([upsert_node(("A", 1), note=LONG_NOTE)])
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
    assert client.fetch_rows(QUERY) == [[LONG_NOTE]]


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
    log = (cluster.directory / "logs" / f"{node['id']}.log").read_text()
    assert "the memory of partition 0 is damaged" in log
    cluster.start_nodes()
    assert client.fetch_rows(f"MATCH (a:A {{n: {value}}}) RETURN a.id") == [[node_id]]


def test_restarted_copy_does_not_outvote_the_intact_replica(start_cluster) -> None:
    settings = {"retention_ms": 200, "snapshot_interval_ms": 100}
    cluster = start_cluster(settings, partitions=1, replicas=3, sequencers=1, gateways=1)
    source, intact, copy = cluster.get_nodes("storage")
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    epoch = client.append_events([upsert_node(("A", 1), note=LONG_NOTE)])["epoch"]
    wait_until(
        lambda: sum(oldest > epoch for oldest in client.fetch_metric("replica_oldest_epoch")) == 3,
        "horizon after the upsert",
    )
    snapshot_directory = Path(cluster.get_nodes("sequencer")[0]["data_dir"]) / "sequencer"
    wait_until(lambda: list(snapshot_directory.glob("snapshot-*")), "trimmed log")
    cluster.signal_nodes([intact["id"], copy["id"]], signal.SIGKILL)
    shutil.rmtree(copy["data_dir"])
    corrupt_node(cluster, source, b"the original value", b"a corrupted value.")
    cluster.start_node(copy["id"])
    checkpoint_directory = Path(copy["data_dir"]) / "storage/checkpoints"
    wait_until(lambda: list(checkpoint_directory.glob("*[0-9]")), "copy")
    cluster.signal_nodes([copy["id"]], signal.SIGKILL)
    # A new leader has not heard of the copy either.
    cluster.signal_nodes([cluster.get_leader_id()], signal.SIGKILL)
    cluster.start_nodes()

    def is_decided() -> bool:
        return (
            "no majority agrees" in str(client.get_status()["problems"]) or not is_intact_running()
        )

    def is_intact_running() -> bool:
        return is_process_running(cluster.get_node(intact["id"])["pid"])

    wait_until(is_decided, "comparison")
    assert is_intact_running()
