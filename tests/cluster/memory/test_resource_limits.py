"""The memory and files of real processes. src/storage/resource_limits_test.cc limits disks."""

import re
import resource
import signal
import time
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import run_command
from harness.events import delete_node, upsert_edge, upsert_node

SCHEMA = {
    "nodes": {"Account": {"id": "int", "props": {"note": "string"}}},
    "edges": {
        "SENT": {
            "endpoints": [["Account", "Account"]],
            "id": "int",
            "props": {"at": "timestamp", "note": "string"},
            "ttl": {"property": "at", "duration": "PT1S"},
        }
    },
}


def read_memory_bytes(pid: int, field: str) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+)", status)[1]) * 1024


def get_storage_node(cluster) -> dict:
    (node,) = cluster.get_nodes("storage")
    if read_memory_bytes(node["pid"], "VmSize") > 1 << 40:
        pytest.skip("a sanitizer's allocator does not return freed memory")
    return node


@pytest.mark.parametrize(
    "limit_name, field, note_bytes",
    [("RLIMIT_AS", "VmSize", 1000), ("RLIMIT_DATA", "VmData", 50_000)],
)
def test_growth_stops_at_limit_and_resumes_after_deletes(
    start_cluster, limit_name: str, field: str, note_bytes: int
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, settings={"retention_ms": 500})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    pid = get_storage_node(cluster)["pid"]
    limit_bytes = (read_memory_bytes(pid, field) + (150 << 20)) * 3 // 2
    resource.prlimit(pid, getattr(resource, limit_name), (limit_bytes, limit_bytes))
    batch_size = 1_000_000 // note_bytes

    def post_nodes():
        position = client.get_stream("s")["accepted_seq"]
        events = [
            upsert_node(("Account", position + index), note="x" * note_bytes)
            for index in range(batch_size)
        ]
        return client.post_events("s", events, position + 1, timeout_ms=2000)

    def post_nodes_until_error():
        while (reply := post_nodes()).status == 200:
            pass
        return reply if reply.error_code == "THROTTLED" else None

    message = wait_until(post_nodes_until_error, "throttled request").body["error"]["message"]
    assert "is low on memory" in message and limit_name in message
    node_count = client.get_stream("s")["accepted_seq"]
    assert node_count * note_bytes > 50 << 20
    assert client.fetch_rows("MATCH (a:Account) RETURN count(a)") == [[node_count]]
    client.append_events(delete_node(("Account", index)) for index in range(node_count))
    wait_until(
        lambda: post_nodes().body.get("acknowledged_seq", 0) > 1.5 * node_count, "new growth"
    )


@pytest.mark.parametrize("is_paced", [False, True])
def test_replay_collects_expired_edges(start_cluster, is_paced: bool) -> None:
    settings = {"retention_ms": 200, "checkpoint_min_wal_bytes": 1 << 30}
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, settings=settings)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    node = get_storage_node(cluster)
    idle_bytes = read_memory_bytes(node["pid"], "VmHWM")
    for batch_index in range(150):
        if is_paced:
            time.sleep(0.03)  # Bounds the unexpired edges to about 35 MB on any machine.
        props = {"at": int(time.time() * 1000), "note": "x" * 2000}
        client.append_events(
            upsert_edge("SENT", ("Account", index), ("Account", 0), batch_index, **props)
            for index in range(500)
        )
    wait_until(lambda: client.fetch_metric("replica_half_edges") == [0], "purge of the edges")
    assert client.fetch_metric("storage_wal_bytes")[0] > 150_000_000
    # Forces a WAL record with the current horizon to the disk.
    client.append_events([upsert_node(("Account", 0))])
    live_peak_bytes = read_memory_bytes(node["pid"], "VmHWM")
    cluster.signal_nodes([node["id"]], signal.SIGKILL)
    cluster.start_nodes()
    client.append_events([upsert_node(("Account", 0))])
    peak_bytes = read_memory_bytes(get_storage_node(cluster)["pid"], "VmHWM")
    assert peak_bytes < live_peak_bytes + 50_000_000
    # Unpaced, a fast machine may write most edges within their TTL.
    if is_paced:
        assert peak_bytes - idle_bytes < 150_000_000


def test_removed_values_leave_all_files(start_cluster) -> None:
    settings = {"retention_ms": 500, "snapshot_interval_ms": 250, "erasure_delay_ms": 10_000}
    cluster = start_cluster(partitions=2, replicas=1, sequencers=1, settings=settings)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    accounts = [("Account", index) for index in range(3)]
    now_ms = int(time.time() * 1000)
    client.append_events(
        [
            upsert_node(accounts[0], note="removed: overwritten"),
            upsert_edge("SENT", accounts[0], accounts[1], 1, at=now_ms, note="removed: expired"),
            upsert_edge("SENT", accounts[0], accounts[2], 2, at=None, note="removed: detached"),
        ]
    )
    client.append_events([upsert_node(accounts[0], note="retained"), delete_node(accounts[2])])

    def is_in_any_file(text: bytes) -> bool:
        # wait_until repeats the scan if a file is removed during it.
        paths = [path for path in cluster.directory.glob("n*/**/*") if path.is_file()]
        return any(text in path.read_bytes() for path in paths)

    wait_until(lambda: is_in_any_file(b"retained") and not is_in_any_file(b"removed:"), "erasure")


def test_drained_node_erases_its_wal(start_cluster) -> None:
    settings = {"retention_ms": 500, "erasure_delay_ms": 10_000}
    cluster = start_cluster(
        partitions=1, replicas=1, storage_nodes=2, sequencers=1, settings=settings
    )
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 0), note="removed: drained")])
    node_id = client.get_status()["partitions"][0]["replicas"][0]["node"]
    run_command("nodes", "drain", node_id, "--url", cluster.get_url())
    directory = Path(cluster.get_node(node_id)["data_dir"])

    def is_erased() -> bool:
        paths = [path for path in directory.glob("**/*") if path.is_file()]
        return not any(b"removed: drained" in path.read_bytes() for path in paths)

    wait_until(is_erased, "erasure")
    cluster.signal_nodes([node_id], signal.SIGKILL)
    cluster.start_nodes()
    assert client.fetch_rows("MATCH (a:Account) RETURN a.note") == [["removed: drained"]]


def test_retention_beyond_the_erasure_bound_is_refused(start_cluster) -> None:
    with pytest.raises(AssertionError, match="exceeds a quarter of erasure_delay_ms"):
        start_cluster(partitions=1, replicas=1, settings={"retention_ms": 7 * 3_600_000})


def test_long_retention_does_not_stop_a_burst_above_max_log_bytes(start_cluster):
    settings = {
        "retention_ms": 3_600_000,
        "snapshot_interval_ms": 600_000,
        "max_log_bytes": 16 << 20,
        "max_unclosed_bytes": 4 << 20,
        "catch_up_log_bytes": 4 << 20,
    }
    client = start_cluster(partitions=1, replicas=1, settings=settings).create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"text": "string"}}}})
    event = {"op": "upsert_node", "label": "A", "id": 1, "props": {"text": "x" * 2**20}}
    for seq in range(1, 25):
        assert client.post_events("burst", [event], seq, timeout_ms=50_000).status == 200


def test_restart_fits_without_one_replicated_index_per_replica(start_cluster) -> None:
    settings = {
        "retention_ms": 500,
        "checkpoint_min_wal_bytes": 1 << 20,
        "checkpoint_wal_percent": 1,
        "checkpoint_disk_percent": 100,
        "checkpoint_bytes_per_second": 1 << 30,
    }
    cluster = start_cluster(
        partitions=24, replicas=1, sequencers=1, storage_nodes=1, settings=settings
    )
    client = cluster.create_client()
    client.put_schema({"nodes": {"Account": SCHEMA["nodes"]["Account"] | {"index": ["note"]}}})
    account_count = 3000
    node = get_storage_node(cluster)

    def update_accounts() -> bool:
        """Returns whether each replica has written a checkpoint, on average."""
        client.append_events(
            upsert_node(("Account", index), note=f"{index:010000}")
            for index in range(account_count)
        )
        return client.fetch_metric("storage_checkpoints_total")[0] >= 24

    wait_until(update_accounts, "checkpoints")
    (copy_bytes,) = client.fetch_metric("storage_replicated_index_bytes")
    limit_bytes = read_memory_bytes(node["pid"], "VmData") + (1 << 30)
    cluster.signal_nodes([node["id"]], signal.SIGKILL)
    old_limits = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, old_limits[1]))
    try:
        cluster.start_node(node["id"])
    finally:
        resource.setrlimit(resource.RLIMIT_DATA, old_limits)
    cluster.wait_until_healthy()
    assert client.fetch_rows("MATCH (a:Account) RETURN count(a.note)") == [[account_count]]
    peak_bytes = read_memory_bytes(get_storage_node(cluster)["pid"], "VmHWM")
    assert peak_bytes < 16 * copy_bytes
