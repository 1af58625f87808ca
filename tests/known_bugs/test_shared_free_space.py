"""Targets of moves that share one disk through different mounts."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.small_disks import enter_mount_namespace, run_mount

SCHEMA = {"nodes": {"A": {"id": "int", "props": {"note": "string"}}}}
SETTINGS = {"retention_ms": 200, "transfer_bytes_per_second": 16 << 20}
REPORT_DELAY_S = 3  # The sequencers learn the sizes from periodic reports.
LAYOUT = {"partitions": 2, "replicas": 1, "storage_nodes": 4, "sequencers": 1, "gateways": 1}


def mount_as_subvolume(disk: Path, data_directory: Path) -> None:
    """Like a subvolume, an overlay has a device number of its own, and the space of `disk`."""
    lower, upper, work = (disk / data_directory.name / name for name in ("lower", "upper", "work"))
    lower.mkdir(parents=True)
    work.mkdir()
    shutil.move(data_directory, upper)
    data_directory.mkdir()
    options = f"lowerdir={lower},upperdir={upper},workdir={work}"
    try:
        run_mount("-t", "overlay", "-o", options, "overlay", data_directory)
    except subprocess.CalledProcessError as error:
        pytest.skip(f"cannot mount an overlay: {error}")


@expect_bug("R43")
def test_moves_to_subvolumes_of_one_disk_stop_no_ingestion(tmp_path: Path) -> None:
    """The disk has room for one of the two replicas of 70 MB, with its next checkpoint."""
    with enter_mount_namespace(), Cluster(tmp_path / "cluster", SETTINGS, **LAYOUT) as cluster:
        cluster.stop_nodes()
        disk = tmp_path / "disk"
        disk.mkdir()
        run_mount("-t", "tmpfs", "-o", "size=256m", "tmpfs", disk)
        for node in cluster.get_nodes("storage"):
            if not node["partitions"]:
                mount_as_subvolume(disk, Path(node["data_dir"]))
        cluster.start_nodes()
        client = cluster.create_client()
        client.put_schema(SCHEMA)
        for first_id in range(0, 1400, 20):
            ids = range(first_id, first_id + 20)
            client.append_events(upsert_node(("A", i), note=f"{i:08}" * 12_500) for i in ids)
        time.sleep(REPORT_DELAY_S)
        for node in cluster.get_nodes("storage"):
            if node["partitions"]:
                reply = client.send_request("POST", f"/v1/nodes/{node['id']}/drain", {})
                assert reply.status == 200 or "disk space" in str(reply.body), reply.body

        def is_move_running() -> bool:
            nodes = client.send_request("GET", "/v1/nodes").get_success_body()["nodes"]
            return any(node["incoming_partitions"] for node in nodes)

        wait_until(is_move_running, "move")
        wait_until(lambda: not is_move_running(), "end of the moves")
        time.sleep(REPORT_DELAY_S)
        reply = client.post_events("s", [upsert_node(("A", 1))], 1, timeout_ms=2000)
    if "low on disk space" in str(reply.body):
        raise BugIsPresent(reply.body)
    reply.get_success_body()
