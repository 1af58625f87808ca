"""A host that returns to a time before its cluster grew, with its configuration file."""

import shutil
import signal
from pathlib import Path

from harness.client import wait_until
from harness.cluster import Cluster, run_command


def grow_and_roll_back(cluster: Cluster, copy_directory: Path) -> None:
    """Replaces the only sequencer by three and the storage node by another, and appends an event.

    Then stops all nodes, and restores the disks of the first two. The configuration of their time
    is `copy_directory`/cluster.toml.
    """
    old_ids = ["n1", cluster.get_nodes("storage")[0]["id"]]
    cluster.stop_nodes()
    shutil.copy(cluster.directory / "cluster.toml", copy_directory)
    for node_id in old_ids:
        shutil.copytree(cluster.get_node(node_id)["data_dir"], copy_directory / node_id)
    cluster.start_nodes()
    for role in ("sequencer", "sequencer", "storage"):
        run_command("cluster", "add-node", "--dir", cluster.directory, "--role", role)
    cluster.wait_until_healthy()
    run_command("nodes", "drain", old_ids[1], "--url", cluster.get_url())
    client = cluster.create_client()

    def commits_without_first_host() -> bool:
        cluster.signal_nodes(old_ids, signal.SIGSTOP)
        response = client.post_events("events", [{"op": "noop"}], 1, timeout_ms=2000)
        cluster.signal_nodes(old_ids, signal.SIGCONT)
        return response.status == 200

    wait_until(commits_without_first_host, "commit without the first host")
    cluster.stop_nodes()
    for node_id in old_ids:
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
        shutil.copytree(copy_directory / node_id, cluster.get_node(node_id)["data_dir"])


def start_rolled_back_host(cluster: Cluster, copy_directory: Path) -> None:
    """Starts the nodes of the old configuration, which replaces the current one."""
    shutil.copy(copy_directory / "cluster.toml", cluster.directory)
    for role in ("storage", "gateway", "sequencer"):
        cluster.start_node(cluster.get_nodes(role)[0]["id"])
