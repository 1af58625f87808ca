"""Starts nodes whose reads fail with EIO."""

import os
import subprocess
from pathlib import Path

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running
from harness.memory_limits import restart_with_prefix


def make_fault_prefix(cluster: Cluster, path: Path) -> list[str]:
    """A prefix for a command whose reads of `path`, a file or a directory, fail."""
    library_path = cluster.directory / "read_faults.so"
    if not library_path.exists():
        source_path = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    return [
        "env",
        f"LD_PRELOAD={library_path}",
        f"UNREADABLE_PATH={path.resolve()}",
        f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
    ]


def restart_with_read_fault(cluster: Cluster, node_id: str, path: Path) -> None:
    """Returns once the node has logged a failed read."""
    restart_with_prefix(cluster, node_id, make_fault_prefix(cluster, path), check=False)
    log_path = cluster.directory / f"logs/{node_id}.log"
    wait_until(lambda: "Input/output error" in log_path.read_text(), "failed read")


def is_node_running(cluster: Cluster, node_id: str) -> bool:
    pid = cluster.get_node(node_id)["pid"]
    return bool(pid) and is_process_running(pid)
