"""The built binary searches only fixed directories for its shared libraries."""

import subprocess
from pathlib import Path

from harness.cluster import BINARY


def test_binary_loads_no_library_from_the_working_directory(tmp_path: Path) -> None:
    for name in ("libstdc++.so.6", "libc.so.6"):
        (tmp_path / name).write_text("not a library")
    subprocess.run([BINARY, "--version"], cwd=tmp_path, check=True)
