"""A clock of its own for each node. The machine's clock is never changed."""

import mmap
import os
import struct
import subprocess
from pathlib import Path

OFFSET = struct.Struct("q")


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
            path.write_bytes(OFFSET.pack(0))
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

    def set_offset(self, node_id: str, offset_s: int) -> None:
        """Steps the node's wall clock, at once if it is running."""
        with open(self.get_offset_path(node_id), "r+b") as file:
            with mmap.mmap(file.fileno(), OFFSET.size) as mapping:
                with memoryview(mapping).cast(OFFSET.format) as offsets:
                    offsets[0] = offset_s  # One aligned store, so no reader sees half of it.
