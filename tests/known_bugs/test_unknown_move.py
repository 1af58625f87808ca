"""An election with two old sequencer disks, in which no running node knows of a move."""

import contextlib
import shutil
import signal
import time
from pathlib import Path
from typing import Callable

from harness.cluster import Cluster
from harness.markers import BugIsPresent, expect_bug
from harness.moved_replica import ReplicaMove


@expect_bug("LOSS-52")
def test_replicas_from_before_a_move_elect_no_old_log(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    move = ReplicaMove(start_cluster)
    cluster = move.cluster
    cluster.signal_nodes(["n1", "n2", "n3", "n4"], signal.SIGKILL)
    for node_id in ("n3", "n4"):
        shutil.copytree(cluster.get_node(node_id)["data_dir"], tmp_path / f"old-{node_id}")
        cluster.start_node(node_id)
    move.stop_after_move()
    for node_id in ("n3", "n4"):
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
        shutil.copytree(tmp_path / f"old-{node_id}", cluster.get_node(node_id)["data_dir"])
    move.start_uninformed_nodes()
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            if cluster.create_client().get_status()["leader"]:
                raise BugIsPresent("a sequencer without the acknowledged epoch leads")
        time.sleep(0.1)
