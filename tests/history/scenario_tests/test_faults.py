"""Recorded histories of each kind of fault, most in the layout that `config generate` creates."""

import os
import subprocess
from pathlib import Path

import pytest

from history.test_history import LIGHT_LOAD, run_history

MOUNT_LOOP_DEVICE = (
    "truncate -s 16M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk"
)
ADD_TUN_DEVICE = "ip tuntap add dev probe mode tun && ip rule add fwmark 1 table 1"
# Name: scenarios, further options, and a shell command that needs the same kernel features.
RUNS = {
    "disks": (
        "power_loss,corruption,host_faults,restart_all",
        ["--file-system", "ext4"],
        MOUNT_LOOP_DEVICE,
    ),
    "membership": ("replace_sequencer,replace_storage,replace_gateway,rebalance", [], "true"),
    "limits": ("memory_limit,disk_limit,full_disks", [], "true"),
    "links": ("slow_links,packet_loss", [], "tc qdisc add dev lo root handle 1: htb"),
    "clocks": (
        "wrong_clocks,brief_clock_steps",
        ["--separate-clocks"],
        "unshare --time --fork true",
    ),
    "credentials": ("token_rotation,secret_rotation", [], "true"),
    "site_loss": ("site_loss", ["--sites"], ADD_TUN_DEVICE),
    "self_repair": ("self_repair", ["--sites", "--set", "rebuild_delay_ms=3000"], ADD_TUN_DEVICE),
}


@pytest.mark.parametrize("name", RUNS)
def test_history_keeps_the_promises(tmp_path: Path, name: str) -> None:
    scenarios, options, probe = RUNS[name]
    command = ["unshare", "--net", "--mount", "sh", "-c", probe]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    if result.returncode != 0:
        # In CI, a missing kernel feature must not remove a fault test unnoticed.
        end_test = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        end_test(f"`{probe}` fails in private namespaces: {result.stderr}")
    options = [*options, "--generated-layout", "--skip-timing", *LIGHT_LOAD]
    assert "SKIPPED" not in run_history(tmp_path, scenarios, options)


def test_restored_cluster_keeps_the_promises_beside_survivors(tmp_path: Path) -> None:
    options = ["--recreate", "--storage-nodes", "4", "--skip-timing", *LIGHT_LOAD]
    assert " fault survivor\n" in run_history(tmp_path, "survivors", options)
