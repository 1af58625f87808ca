"""A clock of its own for each node. The machine's clock is never changed."""

import contextlib
import mmap
import os
import subprocess
from pathlib import Path

OFFSETS_BYTES = 16  # The size of `struct offsets` in clock_offset.c.


class NodeClocks:
    def __init__(self, directory: Path):
        directory.mkdir()
        self.directory, self.library_path = directory, directory / "clock_offset.so"
        source_path = Path(__file__).with_name("clock_offset.c")
        command = ["cc", "-O2", "-shared", "-fPIC", "-o", self.library_path, source_path]
        subprocess.run(command, check=True)

    def get_offset_path(self, node_id: str) -> Path:
        path = self.directory / node_id
        if not path.exists():
            path.write_bytes(bytes(OFFSETS_BYTES))
        return path

    def build_environment(self, node_id: str) -> dict:
        libraries = f"{os.environ.get('LD_PRELOAD', '')} {self.library_path}"
        offset_path = self.get_offset_path(node_id)
        asan_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        return {
            **os.environ,
            "ASAN_OPTIONS": asan_options,
            "LD_PRELOAD": libraries,
            "CLOCK_OFFSET_PATH": str(offset_path),
        }

    @contextlib.contextmanager
    def map_offsets(self, node_id: str):
        """Each assignment to an element is one aligned store, so no reader sees half of it."""
        with open(self.get_offset_path(node_id), "r+b") as file:
            with mmap.mmap(file.fileno(), OFFSETS_BYTES) as mapping:
                with memoryview(mapping).cast("q") as offsets:
                    yield offsets

    def set_offset(self, node_id: str, offset_s: int) -> None:
        """Steps the node's wall clock, at once if it is running."""
        with self.map_offsets(node_id) as offsets:
            offsets[0] = offset_s

    def add_frozen_time(self, node_id: str, duration_s: float) -> None:
        """Sets the monotonic clocks back. The node must have been stopped for `duration_s`."""
        with self.map_offsets(node_id) as offsets:
            offsets[1] += int(duration_s * 1e9)
