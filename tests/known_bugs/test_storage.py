"""Open bugs of the storage nodes. Each test fails while its bug exists."""

import time
from pathlib import Path

import pytest

from harness.cluster import Cluster, is_process_running, select_node
from harness.events import upsert_node
from harness.memory_faults import corrupt_node
from harness.memory_limits import read_memory_bytes, set_memory_limit, skip_under_sanitizer
from harness.small_disks import enter_mount_namespace, move_to_new_disk


@pytest.mark.xfail(strict=True, reason="LOSS-27")
def test_damaged_value_is_never_returned(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events([upsert_node(("A", 1), note="the original value")])
    corrupt_node(
        cluster, cluster.get_nodes("storage")[0], b"the original value", b"a corrupted value."
    )
    reply = client.post_query("MATCH (a:A) RETURN a.note")
    assert reply.status != 200 or reply.body["rows"] == [["the original value"]]


@pytest.mark.xfail(strict=True, reason="CRASH-6")
def test_wal_is_released_although_no_checkpoint_fits(tmp_path: Path) -> None:
    settings = {"retention_ms": 200, "checkpoint_min_wal_bytes": 1 << 30}
    options = {"partitions": 1, "replicas": 1, "sequencers": 1, "gateways": 1}
    with enter_mount_namespace(), Cluster(tmp_path / "cluster", settings, **options) as cluster:
        client = cluster.create_client()
        client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
        for _ in range(5):
            client.append_events(upsert_node(("A", i), note="x" * 10**6) for i in range(20))
        cluster.stop_nodes()
        directory = Path(cluster.get_nodes("storage")[0]["data_dir"])
        for path in [*directory.glob("**/*.spare"), *directory.glob("**/ballast")]:
            path.unlink()
        used_bytes = sum(path.stat().st_size for path in directory.glob("**/*") if path.is_file())
        move_to_new_disk(tmp_path / "disk", (used_bytes >> 20) + 2, [directory])
        cluster.start_nodes()
        reply = cluster.create_client().post_events(
            "s", [upsert_node(("A", 2))], 1, timeout_ms=5000
        )
        assert reply.status == 200


@pytest.mark.xfail(strict=True, reason="CRASH-52")
def test_follower_survives_an_entry_that_fits_only_once(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=3, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    pid = cluster.get_node(select_node(cluster, "sequencer"))["pid"]
    skip_under_sanitizer(pid)
    set_memory_limit(pid, read_memory_bytes(pid) + (64 << 20))
    client.append_events(upsert_node(("A", i), note="x" * 10**6) for i in range(40))
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        assert is_process_running(pid)
        time.sleep(0.05)
