"""Open bugs of the storage nodes. Each test fails while its bug exists."""

import time
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_edge, upsert_node
from harness.hub_deletes import delete_hub_under_memory_pressure
from harness.memory_faults import corrupt_node
from harness.small_disks import enter_mount_namespace, move_to_new_disk


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="PROMISE-95")
def test_split_hub_of_a_large_schema_is_deleted_under_memory_pressure(start_cluster) -> None:
    reply = delete_hub_under_memory_pressure(start_cluster, label_count=20)
    if "copies the schema" in str(reply.body):
        raise BugIsPresent(reply.body)


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="LOSS-27")
def test_damaged_long_string_is_never_returned(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": {"note": "string"}}
    client.put_schema({"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}})
    note = "the original value".ljust(300, ".")
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), 1, note=note)])
    corrupt_node(
        cluster, cluster.get_nodes("storage")[0], b"the original value", b"a corrupted value."
    )
    reply = client.post_query("MATCH (:A)-[e:E]->(:A) RETURN e.note")
    if reply.status == 200 and reply.body["rows"] != [[note]]:
        raise BugIsPresent(reply.body)


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="CRASH-6")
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
        client = cluster.create_client()
        # The leader admits requests until it has the node's first report of its disk space.
        for seq in range(1, 51):
            reply = client.post_events("s", [upsert_node(("A", 2))], seq, timeout_ms=5000)
            if reply.status != 200:
                raise BugIsPresent(reply.body)
            time.sleep(0.1)


NOTE_SCHEMA = {"nodes": {"A": {"id": "int", "props": {"note": "string"}}}}


def make_notes(node_count: int, version: int = 0) -> list[dict]:
    """Upserts of 100 KB each."""
    return [upsert_node(("A", i), note=f"{version:08}" * 12_500) for i in range(node_count)]


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="CRASH-32")
def test_wal_of_a_bulk_load_stays_within_its_limit(start_cluster) -> None:
    """The time of a restart grows with the WAL, which holds the last retention_ms in full."""
    settings = {"checkpoint_max_wal_bytes": 4 << 20}
    client = start_cluster(settings, partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema(NOTE_SCHEMA)
    for version in range(10):
        client.append_events(make_notes(50, version))
    time.sleep(5)  # Several checks of the WAL's size.
    if wait_until(lambda: client.fetch_metric("storage_wal_bytes"), "metric")[0] > 16 << 20:
        raise BugIsPresent
