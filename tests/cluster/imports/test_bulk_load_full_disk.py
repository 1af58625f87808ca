"""A bulk load begins while one replica's disk has no space for the directory of the runs."""

import os
from collections.abc import Callable
from pathlib import Path

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running, run_command
from harness.small_disks import enter_mount_namespace, move_to_new_disk, run_mount


def test_replica_waits_for_space_for_the_run_directory(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=3, sequencers=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    cluster.wait_until_healthy()
    cluster.stop_nodes()
    node = cluster.get_nodes("storage")[0]
    disk, csv_path = tmp_path / "disk", tmp_path / "nodes.csv"
    csv_path.write_text("id\n1\n")
    with enter_mount_namespace():
        move_to_new_disk(disk, 1024, [Path(node["data_dir"])])
        cluster.start_nodes()
        cluster.wait_until_healthy()
        # A directory takes no block of a tmpfs, so only a lack of inodes gives it ENOSPC.
        usage = os.statvfs(disk)
        run_mount("-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree}", disk)
        options = ["--nodes", f"A={csv_path}", "--shard-count", 1, "--shard-index", 0]
        run_command("import", "--url", cluster.get_url(), *options)
        client = cluster.create_client()
        body = client.post_query("MATCH (a:A) RETURN a.id", max_staleness_ms=0).get_success_body()
        assert body["rows"] == [[1]]
        run_mount("-o", f"remount,nr_inodes={usage.f_files}", disk)

        def has_every_replica_loaded() -> bool:
            assert is_process_running(cluster.get_node(node["id"])["pid"])
            replicas = client.get_status()["partitions"][0]["replicas"]
            return all((replica["applied_epoch"] or 0) >= body["epoch"] for replica in replicas)

        wait_until(has_every_replica_loaded, "load on every replica")
