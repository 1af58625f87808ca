"""Nodes on one file system leave room for each other's checkpoints."""

import time
from pathlib import Path

from harness.cluster import Cluster
from harness.events import upsert_node
from harness.small_disks import enter_mount_namespace, move_to_new_disk


def test_checkpoints_of_nodes_that_share_a_disk_fit(tmp_path: Path) -> None:
    settings = {"retention_ms": 15_000}
    options = {"partitions": 24, "storage_nodes": 3, "sequencers": 1, "gateways": 1}
    with enter_mount_namespace(), Cluster(tmp_path / "cluster", settings, **options) as cluster:
        cluster.stop_nodes()
        directories = [Path(node["data_dir"]) for node in cluster.get_nodes("storage")]
        move_to_new_disk(tmp_path / "disk", 256, directories)
        cluster.start_nodes()
        cluster.wait_until_healthy()
        client = cluster.create_client()
        label = {"id": "int", "props": {"note": "string"}, "index": ["note"]}
        client.put_schema({"nodes": {"A": label}})
        for seq in range(1, 2000, 10):
            events = [upsert_node(("A", seq + i), note="x" * 10_000) for i in range(10)]
            reply = client.post_events("upserts", events, seq, timeout_ms=5000)
            if reply.status != 200:
                break
        assert "low on disk space" in str(reply.body)
        # Each of the 72 checkpoints holds all notes. The reserve takes 64 MiB.
        assert 96 << 20 < 72 * 10_000 * (seq - 1) < 224 << 20
        # The checkpoints start once the horizon has passed the upserts.
        for seq in range(1, 61):
            events = [{"op": "delete_node", "label": "A", "id": 1}]
            client.post_events("deletes", events, seq, timeout_ms=10_000).get_success_body()
            time.sleep(1)
