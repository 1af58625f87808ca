"""A file whose reads fail with EIO is repaired like one with a wrong checksum."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running
from harness.events import upsert_node
from harness.memory_limits import restart_with_prefix

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {"note": "string"}}}}


def start_loaded_cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=3, storage_nodes=3, sequencers=3, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cluster.wait_until_healthy()
    client.append_events([upsert_node(("Card", 1), note="stored value")])
    return cluster


def wait_for_segment(node: dict, pattern: str) -> Path:
    def find_segment() -> Path | None:
        paths = Path(node["data_dir"]).glob(pattern)
        return next((path for path in paths if b"stored value" in path.read_bytes()), None)

    return wait_until(find_segment, "segment with the value")


def restart_with_unreadable_file(cluster: Cluster, node_id: str, path: Path) -> None:
    library_path = cluster.directory / "unreadable_file.so"
    source_path = Path(__file__).with_name("unreadable_file.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    variables = [
        f"LD_PRELOAD={library_path}",
        f"UNREADABLE_PATH={path}",
        f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
    ]
    restart_with_prefix(cluster, node_id, ["env", *variables])


@pytest.mark.parametrize(
    "role, pattern, repair_message",
    [
        ("storage", "storage/wal/*.wal", "recovering from the sequencers and peers"),
        ("sequencer", "sequencer/**/*.wal", "copying the log from the other sequencers"),
    ],
)
def test_node_with_peers_repairs_an_unreadable_log(
    start_cluster, role: str, pattern: str, repair_message: str
) -> None:
    cluster = start_loaded_cluster(start_cluster)
    node = cluster.get_nodes(role)[0]
    restart_with_unreadable_file(cluster, node["id"], wait_for_segment(node, pattern))
    pid = cluster.get_node(node["id"])["pid"]
    log_path = cluster.directory / f"logs/{node['id']}.log"
    wait_until(
        lambda: f"Input/output error; {repair_message}" in log_path.read_text()
        or not is_process_running(pid),
        "repair or exit",
    )
    assert is_process_running(pid), log_path.read_text()[-500:]
    cluster.wait_until_healthy()
    assert cluster.create_client().fetch_rows("MATCH (c:Card) RETURN c.note") == [["stored value"]]


def test_unreadable_wal_is_kept_while_no_peer_can_replace_it(start_cluster) -> None:
    """LOSS-400: the peers' devices may have the same brief outage."""
    cluster = start_loaded_cluster(start_cluster)
    nodes = cluster.get_nodes("storage")
    segment_path = wait_for_segment(nodes[0], "storage/wal/*.wal")
    cluster.signal_nodes([node["id"] for node in nodes], signal.SIGKILL)
    segment_bytes = segment_path.read_bytes()
    restart_with_unreadable_file(cluster, nodes[0]["id"], segment_path)
    log_path = cluster.directory / f"logs/{nodes[0]['id']}.log"
    wait_until(lambda: "Input/output error" in log_path.read_text(), "read error")
    time.sleep(1)  # Several requests to the peers.
    assert segment_path.read_bytes() == segment_bytes
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert cluster.create_client().fetch_rows("MATCH (c:Card) RETURN c.note") == [["stored value"]]
