"""Open bugs of the sequencers."""

import shutil
import signal
import subprocess
from pathlib import Path
from typing import Callable

import pytest
from harness.cluster import BINARY, Cluster, run_command

NOOP = {"op": "noop"}


@pytest.mark.xfail(strict=True, reason="LOSS-29")
def test_replicas_restore_epochs_that_no_sequencer_has(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(partitions=1)
    cluster.wait_until_healthy()
    cluster.signal_nodes(["n1"], signal.SIGKILL)
    cluster.create_client().append_events([NOOP])
    cluster.stop_nodes()
    for node_id in ("n2", "n3"):
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
    run_command("cluster", "start", "--dir", cluster.directory, "--timeout", 5)
    assert cluster.create_client().get_stream("events")["acknowledged_seq"] == 1


@pytest.mark.xfail(strict=True, reason="CRASH-27")
def test_writes_continue_with_one_sequencer_down_and_another_rebooted(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1)
    cluster.wait_until_healthy()
    cluster.signal_nodes(["n1", "n2"], signal.SIGKILL)
    # Under another path, the member finds no record in /dev/shm, as after a reboot.
    (tmp_path / "rebooted").symlink_to(cluster.get_node("n2")["data_dir"])
    flags = ["--config", cluster.directory / "cluster.toml", "--data-dir", tmp_path / "rebooted"]
    with subprocess.Popen([BINARY, "node", "--id", "n2", *flags]) as node:
        try:
            assert (
                cluster.create_client().post_events("s", [NOOP], 1, timeout_ms=5000).status == 200
            )
        finally:
            node.kill()
