"""Memory cgroups for the nodes of a local cluster.

Each is a new child of this process's cgroup, so every existing limit still applies to it.
"""

import contextlib
import os
import re
from pathlib import Path
from typing import Iterator

import pytest

from harness.client import wait_until

CGROUP_ROOT = Path("/sys/fs/cgroup")


def find_own_cgroup() -> Path:
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    paths = dict(line.split(":", 2)[1:] for line in lines)
    controller = "memory" if "memory" in paths else ""  # Version 2 has one unnamed hierarchy.
    if controller not in paths:
        pytest.skip("this process has no memory cgroup")
    return CGROUP_ROOT / controller / paths[controller].lstrip("/")


class MemoryCgroup:
    def __init__(self, directory: Path):
        self.directory = directory

    def find_file(self, *names: str) -> Path:
        for name in names:
            if (self.directory / name).exists():
                return self.directory / name
        pytest.skip(f"a child cgroup has none of {names}: the memory controller is not delegated")

    def get_command_prefix(self) -> list[str]:
        """Runs the remaining arguments in this cgroup."""
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(self.directory / "cgroup.procs")]

    def list_pids(self) -> list[int]:
        return [int(pid) for pid in (self.directory / "cgroup.procs").read_text().split()]

    def count_oom_kills(self) -> int:
        events = self.find_file("memory.events", "memory.oom_control").read_text()
        return int(re.search(r"^oom_kill (\d+)", events, re.MULTILINE)[1])

    def try_remove_directory(self) -> bool:
        """Fails while an ended process has not released its memory."""
        with contextlib.suppress(OSError):
            self.directory.rmdir()
        return not self.directory.exists()


@contextlib.contextmanager
def create_memory_cgroup(name: str, limit_bytes: int) -> Iterator[MemoryCgroup]:
    """Skips the test if the machine refuses. The caller ends the processes in the cgroup."""
    cgroup = MemoryCgroup(find_own_cgroup() / f"epochgraph-test-{os.getpid()}-{name}")
    with contextlib.ExitStack() as stack:
        try:
            cgroup.directory.mkdir()
            stack.callback(wait_until, cgroup.try_remove_directory, "removal of the cgroup")
            cgroup.find_file("memory.max", "memory.limit_in_bytes").write_text(str(limit_bytes))
        except OSError as error:
            pytest.skip(f"cannot create a memory cgroup: {error}")
        yield cgroup
