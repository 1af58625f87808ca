"""Damage to the memory of a running node."""

import re
import signal
from pathlib import Path

import pytest

from harness.memory_limits import skip_under_sanitizer


def overwrite_memory(pid: int, old_bytes: bytes, new_bytes: bytes) -> None:
    """Stands for a hardware fault in a stopped process."""
    maps = Path(f"/proc/{pid}/maps").read_text()
    try:
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            for first, end in re.findall(r"^(\w+)-(\w+) rw-p \S+ 00:00 0 *$", maps, re.MULTILINE):
                memory.seek(int(first, 16))
                for match in re.finditer(
                    re.escape(old_bytes), memory.read(int(end, 16) - int(first, 16))
                ):
                    memory.seek(int(first, 16) + match.start())
                    memory.write(new_bytes)
    except OSError as error:
        pytest.skip(f"cannot write the memory of a node: {error}")


def corrupt_node(cluster, node: dict, old_bytes: bytes, new_bytes: bytes) -> None:
    skip_under_sanitizer(node["pid"])
    cluster.signal_nodes([node["id"]], signal.SIGSTOP)
    try:
        overwrite_memory(node["pid"], old_bytes, new_bytes)
    finally:
        cluster.signal_nodes([node["id"]], signal.SIGCONT)
