"""A cluster of five sequencers whose only partition is rebuilt on a spare storage node."""

import signal
from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster, run_command


class ReplicaMove:
    def __init__(self, start_cluster: Callable[..., Cluster]) -> None:
        """Kills two replicas, and returns once the log is ahead of them."""
        cluster = start_cluster(
            partitions=1, sequencers=5, storage_nodes=3, settings={"rebuild_delay_ms": 3000}
        )
        cluster.wait_until_healthy()
        client = cluster.create_client()
        self.cluster, self.client = cluster, client
        self.old_replica_ids = [node["id"] for node in cluster.get_nodes("storage")[:2]]
        run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "storage")
        self.spare_id = cluster.get_nodes()[-1]["id"]
        cluster.signal_nodes(self.old_replica_ids, signal.SIGKILL)
        last_epoch = client.get_status()["committed_epoch"] + 3
        wait_until(lambda: client.get_status()["committed_epoch"] > last_epoch, "later epochs")

    def stop_after_move(self) -> None:
        """Waits for the move, appends one event, and stops all nodes."""

        def has_replica_moved() -> bool:
            replicas = self.client.get_status()["partitions"][0]["replicas"]
            return len(replicas) == 3 and self.spare_id in [entry["node"] for entry in replicas]

        wait_until(has_replica_moved, "rebuild")
        self.client.append_events([{"op": "noop"}])
        self.cluster.stop_nodes()

    def start_uninformed_nodes(self) -> None:
        """Starts the sequencers n1 to n4, the killed replicas and a gateway."""
        gateway_id = self.cluster.get_nodes("gateway")[0]["id"]
        for node_id in ("n1", "n2", "n3", "n4", *self.old_replica_ids, gateway_id):
            self.cluster.start_node(node_id)
