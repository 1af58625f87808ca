"""An election in which no running node knows of a move of replicas."""

import shutil
import signal
from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster, run_command


def test_empty_disks_elect_no_log_from_before_a_move(start_cluster: Callable[..., Cluster]) -> None:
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
    cluster.signal_nodes(["n1", "n2"], signal.SIGKILL)

    def has_replica_moved() -> bool:
        replicas = client.get_status()["partitions"][0]["replicas"]
        return len(replicas) == 3 and spare_id in [replica["node"] for replica in replicas]

    wait_until(has_replica_moved, "rebuild")
    client.append_events([{"op": "noop"}])
    cluster.stop_nodes()
    for node_id in ("n3", "n4"):
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    for node_id in ("n1", "n2", "n3", "n4", *old_replica_ids, gateway_id):
        cluster.start_node(node_id)

    def is_wait_reported() -> bool:
        status = cluster.create_client().get_status()
        assert not status["leader"], "a sequencer without the acknowledged epoch leads"
        problems = "\n".join(status["problems"])
        return "lost their logs" in problems and "waits for replicas" not in problems

    wait_until(is_wait_reported, "problem that names the lost logs")
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert cluster.create_client().get_stream("events")["acknowledged_seq"] == 1
