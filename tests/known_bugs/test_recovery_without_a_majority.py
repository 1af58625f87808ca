"""`backup recover` of a partition whose replicas are missing, old and lagging, one each."""

import shutil
import signal
from pathlib import Path

import pytest

from cluster.test_backup_recovery import StartCluster, kill_nodes, list_directories, run_recovery
from harness.client import wait_until
from harness.kafka_source import make_people
from harness.model import SCHEMA


class LostEventError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LostEventError, reason="LOSS-66")
def test_old_and_lagging_replicas_are_refused(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=3, storage_nodes=3, sequencers=1)
    cluster.wait_until_healthy()
    cluster.create_client().put_schema(SCHEMA)
    _, second, lagging = list_directories(cluster, "storage")

    def has_schema(directory: Path) -> bool:
        return any(b"Person" in path.read_bytes() for path in directory.glob("storage/wal/*.wal"))

    wait_until(lambda: has_schema(second) and has_schema(lagging), "the schema in both WALs")
    cluster.stop_nodes()
    old = shutil.copytree(second, tmp_path / "old")
    cluster.start_nodes()
    cluster.signal_nodes([cluster.get_nodes("storage")[2]["id"]], signal.SIGKILL)
    cluster.create_client().append_events(make_people([1]))
    kill_nodes(cluster, exited_count=1)
    result = run_recovery([old, lagging], tmp_path / "backup", check=False)
    if result.returncode == 0 and " 0 nodes" in result.stdout:
        raise LostEventError(result.stdout)
