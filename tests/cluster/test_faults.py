"""Kills, pauses and damaged disks on real processes, under checked load."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.checked_load import CheckedLoad
from harness.client import wait_until
from harness.cluster import select_node
from harness.events import upsert_node
from harness.model import SCHEMA

# Small enough that logs are trimmed and checkpoints are written within a few seconds.
SETTINGS = {
    "retention_ms": 2000,
    "snapshot_interval_ms": 500,
    "segment_bytes": 65536,
    "catch_up_log_bytes": 65536,
    "wal_segment_bytes": 65536,
    "checkpoint_min_wal_bytes": 16384,
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(partitions=4, storage_nodes=4, settings=SETTINGS)


@pytest.mark.parametrize("role", ["leader", "sequencer", "storage", "gateway"])
def test_killed_node(cluster, role):
    with CheckedLoad(cluster) as load:
        for _ in range(3):
            node_id = select_node(cluster, role)
            cluster.signal_nodes([node_id], signal.SIGKILL)
            load.wait_for_progress()
            cluster.start_node(node_id)
            load.wait_for_progress()
            cluster.wait_until_healthy()


@pytest.mark.parametrize("role", ["leader", "sequencer", "storage", "gateway"])
def test_paused_node(cluster, role):
    with CheckedLoad(cluster) as load:
        node_id = select_node(cluster, role)
        cluster.signal_nodes([node_id], signal.SIGSTOP)
        load.wait_for_progress()
        time.sleep(4)
        cluster.signal_nodes([node_id], signal.SIGCONT)
        cluster.wait_until_healthy()


def test_all_nodes_killed(cluster):
    with CheckedLoad(cluster) as load:
        for running_time_s in (0, 3, 1):
            time.sleep(running_time_s)
            cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
            cluster.start_nodes()
            load.wait_for_progress()


def corrupt_files(directory: Path) -> None:
    for path in directory.glob("*/**/*"):
        contents = bytearray(path.read_bytes()) if path.is_file() else b""
        if used_size := len(contents.rstrip(b"\0")):
            contents[used_size // 2] ^= 0x10
            path.write_bytes(contents)


@pytest.mark.parametrize("damage", ["empty", "old", "corrupt"])
@pytest.mark.parametrize("role", ["leader", "storage"])
def test_damaged_disk(cluster, tmp_path, role, damage):
    with CheckedLoad(cluster) as load:
        node_id = select_node(cluster, role)
        data_directory = Path(cluster.get_node(node_id)["data_dir"])
        cluster.signal_nodes([node_id], signal.SIGSTOP)
        shutil.copytree(data_directory, tmp_path / "old")
        cluster.signal_nodes([node_id], signal.SIGCONT)
        time.sleep(5)
        cluster.signal_nodes([node_id], signal.SIGKILL)
        if damage == "corrupt":
            corrupt_files(data_directory)
        else:
            shutil.rmtree(data_directory)
        if damage == "old":
            shutil.copytree(tmp_path / "old", data_directory)
        load.wait_for_progress()
        cluster.start_node(node_id)
        time.sleep(1)
        cluster.wait_until_healthy()

        # The repaired node is now needed for every majority.
        peers = cluster.get_nodes("storage" if role == "storage" else "sequencer")
        other_id = next(node["id"] for node in peers if node["id"] != node_id)
        cluster.signal_nodes([other_id], signal.SIGKILL)


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_query_on_a_stopped_partition_fails_early(start_cluster, signal_number: int) -> None:
    cluster = start_cluster(partitions=2)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    replica_ids = [node["id"] for node in cluster.get_nodes("storage") if 1 in node["partitions"]]
    cluster.signal_nodes(replica_ids, signal_number)
    wait_until(lambda: client.get_status()["blocking_partition"] == 1, "stalled partition")
    reply = client.post_query("MATCH (p:Person) RETURN count(p)", timeout_ms=30_000)
    assert reply.error_code == "UNAVAILABLE" and reply.body["error"]["retryable"]
    assert "partition 1, all of whose replicas are down" in reply.body["error"]["message"]


def test_paused_partition_leaves_other_partitions_fresh(start_cluster):
    cluster = start_cluster(partitions=3)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    ids = range(30)
    client.append_events([upsert_node(("Person", index), name="0") for index in ids])
    replica_ids = [node["id"] for node in cluster.get_nodes("storage") if 0 in node["partitions"]]
    query = "MATCH (p:Person {id: $id}) RETURN p.name"

    cluster.signal_nodes(replica_ids, signal.SIGSTOP)
    pause_time = time.monotonic()
    version = 0
    outcomes = {index: set() for index in ids}
    while (elapsed_s := time.monotonic() - pause_time) < 10:
        version += 1
        events = [upsert_node(("Person", index), name=str(version)) for index in ids]
        reply = client.post_events("events", events, version * len(ids) + 1, wait="accepted")
        assert (reply.status, reply.body["acknowledged_seq"]) == (202, len(ids))
        for index in ids if elapsed_s > 2.5 else []:
            reply = client.post_query(
                query, {"id": index}, timeout_ms=1000, max_staleness_ms=2000, include_positions=True
            )
            outcomes[index].add(reply.error_code)
            if reply.status == 200:
                assert reply.body["age_ms"] <= 2000 and not reply.body["closed"]
                assert reply.body["rows"] == [
                    [str(reply.body["positions"]["events"] // len(ids) - 1)]
                ]
        time.sleep(0.1)

    # Each node was always readable, or was always refused before the deadline.
    readable_ids = [index for index in ids if outcomes[index] == {None}]
    assert 0 < len(readable_ids) < len(ids)
    for index in set(ids) - set(readable_ids):
        assert outcomes[index] <= {"UNAVAILABLE", "STALE_SNAPSHOT"}
    old_reply = cluster.create_client(1).post_query(query, {"id": readable_ids[0]}).body
    assert old_reply["rows"] == [["0"]] and old_reply["closed"] and old_reply["age_ms"] > 9000

    cluster.signal_nodes(replica_ids, signal.SIGCONT)
    last_seq = (version + 1) * len(ids)
    wait_until(lambda: client.get_stream("events")["acknowledged_seq"] == last_seq, "catch-up")
    assert client.fetch_rows("MATCH (p:Person) RETURN DISTINCT p.name") == [[str(version)]]


@pytest.mark.parametrize("options", [{}, {"max_staleness_ms": 0}], ids=["default", "bounded"])
def test_reads_succeed_while_an_idle_partition_resumes(start_cluster, options: dict) -> None:
    """The pause outlasts `retention_ms`, and all of its epochs are empty."""
    cluster = start_cluster(partitions=1, replicas=1, settings={"retention_ms": 2000})
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    cluster.signal_nodes(storage_ids, signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_nodes(storage_ids, signal.SIGCONT)
    deadline = time.monotonic() + 2
    has_succeeded = False
    while time.monotonic() < deadline or not has_succeeded:
        assert time.monotonic() < deadline + 60, "the partition stays stalled"
        reply = client.post_query("MATCH (a:A) RETURN count(a)", **options)
        # A bounded read fails at once while the partition is still reported as stalled.
        if options and not has_succeeded and "is stalled" in str(reply.body):
            continue
        assert reply.get_success_body()["rows"] == [[0]]
        has_succeeded = True
