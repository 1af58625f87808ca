"""An election in which no running node knows of a move of replicas."""

import shutil
import signal
from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster
from harness.moved_replica import ReplicaMove


def test_empty_disks_elect_no_log_from_before_a_move(start_cluster: Callable[..., Cluster]) -> None:
    move = ReplicaMove(start_cluster)
    cluster = move.cluster
    cluster.signal_nodes(["n1", "n2"], signal.SIGKILL)
    move.stop_after_move()
    for node_id in ("n3", "n4"):
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
    move.start_uninformed_nodes()

    def is_wait_reported() -> bool:
        status = cluster.create_client().get_status()
        assert not status["leader"], "a sequencer without the acknowledged epoch leads"
        problems = "\n".join(status["problems"])
        return "lost their logs" in problems and "waits for replicas" not in problems

    wait_until(is_wait_reported, "problem that names the lost logs")
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert cluster.create_client().get_stream("events")["acknowledged_seq"] == 1
