"""RLIMIT_DATA for the nodes of a local cluster."""

import re
import resource
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY, Cluster, assert_no_crash_report, is_process_running


def read_memory_bytes(pid: int, field: str = "VmData") -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+)", status)[1]) * 1024


def skip_under_sanitizer(pid: int) -> None:
    if read_memory_bytes(pid, "VmSize") > 1 << 40:
        pytest.skip("a sanitizer's allocator does not return freed memory")


def set_memory_limit(pid: int, limit_bytes: int) -> None:
    """Sets only the soft limit, so that a later call can raise it. 0 is the current process."""
    hard_limit = resource.prlimit(pid, resource.RLIMIT_DATA)[1]
    resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, hard_limit))


def compute_limit_bytes(pid: int, growth_bytes: int) -> int:
    """The limit that leaves `growth_bytes` above the reserve, which is a third of a small limit."""
    return (read_memory_bytes(pid) + growth_bytes) * 3 // 2


def restart_with_limit(cluster: Cluster, node_id: str, limit_bytes: int) -> None:
    restart_with_prefix(cluster, node_id, ["prlimit", f"--data={limit_bytes}:"])


def restart_with_prefix(
    cluster: Cluster, node_id: str, command_prefix: list[str], check: bool = True
) -> None:
    pid = cluster.get_node(node_id)["pid"]
    if pid and is_process_running(pid):
        cluster.signal_nodes([node_id], signal.SIGKILL)
    command = [BINARY, "cluster", "start", "--dir", cluster.directory, "--node", node_id]
    result = subprocess.run(
        [*command_prefix, *command], capture_output=True, text=True, timeout=120
    )
    assert_no_crash_report(result.stderr)
    assert not check or result.returncode == 0, result.stderr
