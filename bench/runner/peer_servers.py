"""Installs, starts and stops the servers that scripts/bench-peers compares.

Each start_* function is a context manager that yields a Server on an empty data directory."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Callable, Sequence

from .cluster import LocalCluster, create_directory, run_command
from .driver import get_connection_arguments
from .resource_monitor import TICKS_PER_SECOND
from .system import REPOSITORY_ROOT, BenchmarkError
from .system import find_free_ports, get_memory_bytes, log_progress, pin_command

PEER_DIRECTORY = REPOSITORY_ROOT / "bench" / "peers"
# Outside the checkout, which the unprivileged user that runs PostgreSQL may be unable to read.
INSTALL_DIRECTORY = Path(f"/var/tmp/epochgraph-peers-{os.getuid()}")
FALKORDB_PACKAGE = "@falkordblite/linux-x64@8.2.3-falkordb.4.16.3"
START_TIMEOUT_SECONDS = 120
POSTGRESQL_SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "max_connections": 200,
    "work_mem": "64MB",
    "maintenance_work_mem": "1GB",
    "max_parallel_maintenance_workers": 7,
    "max_parallel_workers_per_gather": 0,
    "jit": "off",
    "random_page_cost": 1.0,
    "wal_level": "minimal",
    "max_wal_senders": 0,
    "wal_buffers": "64MB",
    "max_wal_size": "8GB",
    "checkpoint_timeout": "30min",
    "full_page_writes": "off",
    "autovacuum_naptime": "5s",
    "autovacuum_vacuum_cost_delay": 0,
}


@dataclasses.dataclass
class Server:
    name: str
    version: str
    directory: Path
    driver_arguments: list
    # Runs the statements named "before load" or "after load".
    prepare_database: Callable[[str], None]
    client: object = None
    process_ids: Sequence[int] = ()

    def read_cpu_seconds(self) -> float:
        """Returns the CPU time of the server's processes and of their children, dead or alive."""
        # A child that exits during a pass may count twice, or not at all.
        previous, current = None, self.read_tick_counts()
        while previous is None or previous.keys() != current.keys():
            previous, current = current, self.read_tick_counts()
        return sum(current.values()) / TICKS_PER_SECOND

    def read_tick_counts(self) -> dict[Path, int]:
        tick_counts = {}
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = path.read_text().rsplit(")", 1)[1].split()
                if {int(path.parent.name), int(fields[1])} & set(self.process_ids):
                    tick_counts[path] = sum(map(int, fields[11:15]))
        return tick_counts


def read_statements(path):
    """Returns the statements of a file by name."""
    parts = re.split(r"^(?:--|//) name: (.*)$", path.read_text(), flags=re.MULTILINE)
    return dict(zip(parts[1::2], map(str.strip, parts[2::2])))


def install_peers():
    """Returns the paths of PostgreSQL's programs, of redis-server and of FalkorDB's module."""
    INSTALL_DIRECTORY.mkdir(exist_ok=True)
    if INSTALL_DIRECTORY.lstat().st_uid != os.getuid():
        raise BenchmarkError(f"{INSTALL_DIRECTORY} belongs to another user")
    install_packages = REPOSITORY_ROOT / "scripts" / "install-packages"
    falkordb_programs = INSTALL_DIRECTORY / "node_modules/@falkordblite/linux-x64/bin"
    if not falkordb_programs.exists():
        log_progress("Installing FalkorDB from npm")
        if not shutil.which("npm"):
            run_command([install_packages, PEER_DIRECTORY / "packages.txt"])
        run_command(
            ["npm", "install", "--ignore-scripts", "--prefix", INSTALL_DIRECTORY, FALKORDB_PACKAGE]
        )
        for program in falkordb_programs.iterdir():
            program.chmod(0o755)
    programs = INSTALL_DIRECTORY / "conda" / "bin"
    if not programs.exists() and shutil.which("micromamba"):
        log_progress("Installing PostgreSQL and Redis from conda-forge")
        command = ["micromamba", "create", "--yes", "--always-copy", "--prefix", programs.parent]
        run_command(command + ["-c", "conda-forge", "postgresql=18", "redis-server>=8"])
    module = falkordb_programs / "falkordb.so"
    if programs.exists():
        return programs, programs / "redis-server", module
    log_progress("micromamba is missing, so Debian's PostgreSQL is used")
    run_command([install_packages, PEER_DIRECTORY / "packages.txt"])
    return (
        max(Path("/usr/lib/postgresql").glob("*/bin")),
        falkordb_programs / "redis-server",
        module,
    )


@contextlib.contextmanager
def run_server(command, directory, stop_signal, check_ready, **options):
    """Runs the server until the context ends. check_ready raises an error while it starts."""
    log_path = directory / "server.log"
    with log_path.open("w") as log:
        process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log, **options)
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            with contextlib.suppress(BenchmarkError, OSError):
                check_ready()
                break
            if process.poll() is not None or time.monotonic() > deadline:
                raise BenchmarkError(f"{command} did not start:\n{log_path.read_text()[-2000:]}")
            time.sleep(0.1)
        yield process.pid
    finally:
        process.send_signal(stop_signal)
        process.wait()


@contextlib.contextmanager
def start_postgresql(cpu_list, statement_paths, extra_settings):
    programs, _, _ = install_peers()
    # PostgreSQL refuses to run as root.
    user = {"user": "nobody"} if os.getuid() == 0 else {}
    port = find_free_ports(1)
    settings = POSTGRESQL_SETTINGS | extra_settings | {"port": port}
    settings["shared_buffers"] = f"{min(8192, get_memory_bytes() // 2**22)}MB"

    def run_sql(text):
        command = [programs / "psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1"]
        return run_command(command + ["-p", port, "-U", "postgres"], input=text).strip()

    with tempfile.TemporaryDirectory(dir=INSTALL_DIRECTORY) as directory_name:
        directory = Path(directory_name)
        if user:
            shutil.chown(directory, **user)
        command = [programs / "initdb", "--no-sync", "--locale=C", "-A", "trust", "-U", "postgres"]
        run_command(command + ["data"], cwd=directory, **user)
        command = [programs / "postgres", "-D", "data"]
        command += [f"--{name}={value}" for name, value in settings.items()]
        with run_server(
            pin_command(command, cpu_list),
            directory,
            signal.SIGQUIT,
            lambda: run_sql("SELECT 1"),
            **user,
        ) as process_id:
            yield Server(
                "postgresql",
                run_sql("SHOW server_version"),
                directory,
                ["--url", f"postgresql://127.0.0.1:{port}", "--statements", *statement_paths],
                lambda name: run_sql(
                    "\n".join(read_statements(path)[name] for path in statement_paths)
                ),
                run_sql,
                [process_id],
            )


def send_redis_command(port, *words):
    """Sends one command, and returns the start of the reply, unless that is an error."""
    request = f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(request.encode())
        reply = connection.recv(65536).decode()
    if not reply or reply.startswith("-"):
        raise BenchmarkError(f"{words} failed: {reply}")
    return reply


@contextlib.contextmanager
def start_falkordb(cpu_list, core_count):
    """In FalkorDB's favour, it writes nothing to disk."""
    _, redis_server, module = install_peers()
    port = find_free_ports(1)
    statement_path = PEER_DIRECTORY / "falkordb_payments.cypher"
    command = [redis_server, "--bind", "127.0.0.1", "--port", port, "--save", ""]
    command += ["--loadmodule", module, "THREAD_COUNT", core_count, "OMP_THREAD_COUNT", 1]
    command += ["CMD_INFO", "no", "CACHE_SIZE", 100]

    def prepare_database(name):
        for statement in read_statements(statement_path)[name].split(";")[:-1]:
            send_redis_command(port, "GRAPH.QUERY", "payments", statement)
        # Indexes are built in the background.
        query = ("GRAPH.RO_QUERY", "payments", "CALL db.indexes() YIELD status RETURN status")
        while name == "after load" and "UNDER CONSTRUCTION" in send_redis_command(port, *query):
            time.sleep(0.2)

    with create_directory() as directory:
        with run_server(
            pin_command(command, cpu_list),
            directory,
            signal.SIGKILL,
            lambda: send_redis_command(port, "PING"),
        ):
            arguments = ["--url", f"redis://127.0.0.1:{port}", "--statements", statement_path]
            yield Server(
                "falkordb",
                FALKORDB_PACKAGE.split("falkordb.")[1],
                directory,
                arguments,
                prepare_database,
            )


@contextlib.contextmanager
def start_epochgraph(options, schema_path):
    with create_directory() as directory:
        cluster = LocalCluster(options.server, directory / "cluster", options.server_cpus)
        cluster.generate_cluster(1, 1, ["--partitions", options.partitions, *options.cluster_args])
        cluster.put_schema(schema_path)
        yield Server(
            "epochgraph",
            "",
            directory,
            get_connection_arguments(cluster),
            lambda _: None,
            cluster,
            [node["pid"] for node in cluster.get_nodes()],
        )
