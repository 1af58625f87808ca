"""A read that fails with EIO proves no damage, so a starting node stops and keeps its files."""

import signal
import subprocess
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import BINARY, Cluster
from harness.events import upsert_node
from harness.read_faults import is_node_running, make_fault_prefix, restart_with_read_fault

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {"note": "string"}}}}
NOTE_QUERY = "MATCH (c:Card) RETURN c.note"


def start_loaded_cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=3, storage_nodes=3, sequencers=3, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cluster.wait_until_healthy()
    client.append_events([upsert_node(("Card", 1), note="stored value")])
    return cluster


def wait_for_segment(directory: Path) -> Path:
    def find_segment() -> Path | None:
        paths = directory.rglob("*.wal")
        return next((path for path in paths if b"stored value" in path.read_bytes()), None)

    return wait_until(find_segment, "segment with the value")


def read_files(directory: Path) -> dict[Path, bytes]:
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != "ballast")
    return {path: path.read_bytes() for path in paths}


@pytest.mark.parametrize("role", ["storage", "sequencer"])
@pytest.mark.parametrize("node_count", [2, 3])
@pytest.mark.parametrize("scope", ["segment", "directory"])
def test_nodes_that_start_in_a_read_outage_stop_and_keep_their_files(
    start_cluster, role: str, node_count: int, scope: str
) -> None:
    """LOSS-400, LOSS-471 to LOSS-473 and CRASH-470: the nodes may share a device."""
    cluster = start_loaded_cluster(start_cluster)
    directories = {
        node["id"]: Path(node["data_dir"]) / role for node in cluster.get_nodes(role)[:node_count]
    }
    segment_paths = {node_id: wait_for_segment(path) for node_id, path in directories.items()}
    cluster.signal_nodes(list(directories), signal.SIGKILL)
    for node_id, directory in directories.items():
        expected_files = read_files(directory)
        fault_path = segment_paths[node_id] if scope == "segment" else directory
        restart_with_read_fault(cluster, node_id, fault_path)
        wait_until(lambda: not is_node_running(cluster, node_id), "exit")
        assert expected_files.items() <= read_files(directory).items()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert cluster.create_client().fetch_rows(NOTE_QUERY) == [["stored value"]]


def test_recovery_fails_in_a_read_outage(start_cluster, tmp_path: Path) -> None:
    """LOSS-475: the log that it would skip has the query sets."""
    cluster = start_loaded_cluster(start_cluster)
    cluster.stop_nodes()
    directories = [node["data_dir"] for node in cluster.get_nodes() if node["roles"] != ["gateway"]]
    segment_path = wait_for_segment(Path(cluster.get_nodes("sequencer")[0]["data_dir"]))
    command = [BINARY, "backup", "recover", *directories, "--to", tmp_path / "backup"]
    prefix = make_fault_prefix(cluster, segment_path)
    result = subprocess.run([*prefix, *command], capture_output=True, text=True, timeout=120)
    assert result.returncode == 1 and "Input/output error" in result.stderr, result.stderr
