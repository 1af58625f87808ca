"""A PostgreSQL server on loopback, with logical replication."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Callable, Iterator

from harness.client import wait_until


@contextlib.contextmanager
def run_postgresql(port: int) -> Iterator[Callable[[str], None]]:
    """Yields a function that runs SQL statements."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    # The server refuses to run as root, and its own user cannot enter pytest's directory.
    user = "postgres" if os.getuid() == 0 else None
    address = ["-h", "127.0.0.1", "-p", str(port)]

    def run_sql(statements: str) -> None:
        options = ["-qX", "-U", "postgres", "-v", "ON_ERROR_STOP=1", "-c", statements]
        subprocess.run([programs / "psql", *address, *options], check=True)

    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        if user:
            shutil.chown(directory, user)
        options = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL}
        initdb = [programs / "initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-sync"]
        subprocess.run([*initdb, "--no-locale", directory], check=True, **options)
        settings = ["-D", directory, "-k", directory, "-F", "-c", "wal_level=logical"]
        with subprocess.Popen([programs / "postgres", *address, *settings], **options) as server:
            try:
                is_ready = [programs / "pg_isready", "-q", *address]
                wait_until(lambda: subprocess.run(is_ready).returncode == 0, "started PostgreSQL")
                yield run_sql
            finally:
                server.send_signal(signal.SIGQUIT)
