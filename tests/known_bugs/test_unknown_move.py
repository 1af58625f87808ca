"""An election with two old sequencer disks, in which no running node knows of a move."""

import contextlib
import shutil
import signal
import time
from pathlib import Path
from typing import Callable

import pytest
from harness.client import wait_until
from harness.cluster import Cluster, run_command


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="LOSS-52")
def test_replicas_from_before_a_move_elect_no_old_log(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(
        partitions=1, sequencers=5, storage_nodes=3, settings={"rebuild_delay_ms": 3000}
    )
    cluster.wait_until_healthy()
    client = cluster.create_client()
    old_replica_ids = [node["id"] for node in cluster.get_nodes("storage")[:2]]
    run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "storage")
    spare_id = cluster.get_nodes()[-1]["id"]
    cluster.signal_nodes(old_replica_ids, signal.SIGKILL)
    last_epoch = client.get_status()["committed_epoch"] + 3
    wait_until(lambda: client.get_status()["committed_epoch"] > last_epoch, "later epochs")
    cluster.signal_nodes(["n1", "n2", "n3", "n4"], signal.SIGKILL)
    for node_id in ("n3", "n4"):
        shutil.copytree(cluster.get_node(node_id)["data_dir"], tmp_path / f"old-{node_id}")
        cluster.start_node(node_id)

    def has_replica_moved() -> bool:
        replicas = client.get_status()["partitions"][0]["replicas"]
        return len(replicas) == 3 and spare_id in [replica["node"] for replica in replicas]

    wait_until(has_replica_moved, "rebuild")
    client.append_events([{"op": "noop"}])
    cluster.stop_nodes()
    for node_id in ("n3", "n4"):
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
        shutil.copytree(tmp_path / f"old-{node_id}", cluster.get_node(node_id)["data_dir"])
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    for node_id in ("n1", "n2", "n3", "n4", *old_replica_ids, gateway_id):
        cluster.start_node(node_id)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            if cluster.create_client().get_status()["leader"]:
                pytest.fail("a sequencer without the acknowledged epoch leads")
        time.sleep(0.1)
