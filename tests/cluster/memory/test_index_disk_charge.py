"""The disk charge of replicated indexes."""

import time
from pathlib import Path
from typing import Iterator

import pytest

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import HAS_SANITIZER
from harness.small_disks import enter_mount_namespace, move_to_new_disk

LABEL = {"id": "int", "props": {"note": "string"}}
INDEXED_SCHEMA = {"nodes": {"A": LABEL | {"index": ["note"]}}}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Each storage node has 24 replicas and its own disk of 256 MiB."""
    options = {"partitions": 24, "storage_nodes": 3, "sequencers": 3, "gateways": 1}
    with enter_mount_namespace(), Cluster(tmp_path / "cluster", **options) as cluster:
        cluster.stop_nodes()
        for node in cluster.get_nodes("storage"):
            move_to_new_disk(tmp_path / f"disk-{node['id']}", 256, [Path(node["data_dir"])])
        cluster.start_nodes()
        cluster.wait_until_healthy()
        time.sleep(3)  # Several reports of the disks' free space.
        yield cluster


def test_long_value_that_fits_is_promoted(cluster: Cluster) -> None:
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": LABEL}})
    client.append_events([upsert_node(("A", 1), note="x" * 2_000_000)])  # 48 MB on each disk.
    client.put_schema(INDEXED_SCHEMA)
    wait_until(
        lambda: any(client.fetch_metric("sequencer_replicated_indexes")),
        "promotion",
        60 if HAS_SANITIZER else 15,
    )
