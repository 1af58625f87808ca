"""Open bugs of the sequencers."""

import signal
import subprocess
from pathlib import Path
from typing import Callable

from harness.client import wait_until
from harness.cluster import BINARY, Cluster
from harness.host_rollback import grow_and_roll_back, start_rolled_back_host
from harness.markers import BugIsPresent, expect_bug, require_fix

NOOP = {"op": "noop"}


@expect_bug("CRASH-27")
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
            reply = cluster.create_client().post_events("s", [NOOP], 1, timeout_ms=5000)
            assert node.poll() is None and reply.status in (200, 503, 504)
            require_fix(reply.status == 200)
        finally:
            node.kill()


@expect_bug("LOSS-11")
def test_rolled_back_host_accepts_nothing_while_the_others_are_down(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    grow_and_roll_back(cluster, tmp_path)
    start_rolled_back_host(cluster, tmp_path)
    client = cluster.create_client()
    wait_until(client.get_status, "gateway")
    if client.post_events("other", [NOOP], 1, timeout_ms=30_000).status == 200:
        raise BugIsPresent("a log without the acknowledged event was continued")
