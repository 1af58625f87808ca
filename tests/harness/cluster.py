"""A local cluster, managed with `epochgraph cluster`."""

import fcntl
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import IO, Optional

from harness.client import Client, wait_until

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("EPOCHGRAPH_BINARY", REPOSITORY / "build/release/epochgraph"))
TEST_DATA = REPOSITORY.parent / "shared/testdata"

PORTS_PER_RANGE = 50
CRASH_MARKERS = ("check failed", "Sanitizer", "runtime error:", "terminate called")


def assert_no_crash_report(output: str) -> None:
    assert not any(marker in output for marker in CRASH_MARKERS), output[-4000:]


def assert_no_crash_in_logs(directory: Path) -> None:
    for log_path in directory.glob("**/*.log"):
        assert_no_crash_report(log_path.read_text(errors="replace"))


def run_command(*arguments, check: bool = True, **options) -> subprocess.CompletedProcess:
    """Runs the binary with text output captured."""
    result = subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=300, **options
    )
    # A sanitizer exits with status 1, like an expected error.
    assert_no_crash_report(result.stderr or "")
    assert not check or result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def reserve_port_range() -> tuple[int, IO]:
    """Returns the first of PORTS_PER_RANGE free ports, reserved until the file is closed."""
    base_ports = list(range(26000, 32000, PORTS_PER_RANGE))
    random.SystemRandom().shuffle(base_ports)
    for base_port in base_ports:
        lock_file = open(Path(tempfile.gettempdir()) / f"epochgraph-ports-{base_port}.lock", "w")
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if all(map(is_port_free, range(base_port, base_port + PORTS_PER_RANGE))):
                return base_port, lock_file
        except BlockingIOError:
            pass
        lock_file.close()
    raise RuntimeError("no free port range")


def read_process_state(pid: int) -> str:
    """The main thread's state, such as R (runnable), S (sleeping) or Z (zombie)."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def is_process_running(pid: int) -> bool:
    """A zombie whose other threads have exited is not running."""
    try:
        return read_process_state(pid) != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_process_stopped(pid: int) -> bool:
    """The threads of a process stop one by one after SIGSTOP."""
    try:
        return all(read_process_state(int(name)) == "T" for name in os.listdir(f"/proc/{pid}/task"))
    except (FileNotFoundError, ProcessLookupError):
        return False  # A thread has exited since the listing.


class Cluster:
    """A context manager. `options` become flags of `cluster start`, as in storage_nodes=3."""

    def __init__(self, directory: Path, settings: Optional[dict] = None, **options):
        self.directory = directory
        self.base_port, self.port_lock = reserve_port_range()
        self.flags = ["--base-port", self.base_port]
        for name, value in options.items():
            self.flags += ["--" + name.replace("_", "-")] + ([] if value is True else [value])
        for name, value in (settings or {}).items():
            self.flags += ["--set", f"{name}={value}"]

    def __enter__(self) -> "Cluster":
        try:
            run_command("cluster", "start", "--dir", self.directory, *self.flags)
        except BaseException:
            run_command("cluster", "stop", "--dir", self.directory, check=False)
            raise
        return self

    def __exit__(self, exception_type, *_) -> None:
        self.stop_nodes()
        self.port_lock.close()
        assert_no_crash_in_logs(self.directory)
        if exception_type is None:
            for node in self.get_nodes():
                shutil.rmtree(node["data_dir"], ignore_errors=True)

    def get_nodes(self, role: Optional[str] = None) -> list[dict]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role is None or role in node["roles"]]

    def get_node(self, node_id: str) -> dict:
        return next(node for node in self.get_nodes() if node["id"] == node_id)

    def get_url(self, gateway_index: int = 0) -> str:
        return "http://" + self.get_nodes("gateway")[gateway_index]["http"]

    def create_client(self, gateway_index: int = 0, socket_timeout_s: float = 60) -> Client:
        return Client(self.get_nodes("gateway")[gateway_index]["http"], socket_timeout_s)

    def get_leader_id(self) -> str:
        client = self.create_client()
        return wait_until(lambda: client.get_status()["leader"], "leader")

    def start_nodes(self) -> None:
        """Starts the nodes that are down, and waits until the cluster answers queries."""
        run_command("cluster", "start", "--dir", self.directory)

    def start_node(self, node_id: str) -> None:
        run_command("cluster", "start", "--dir", self.directory, "--node", node_id)

    def stop_nodes(self) -> None:
        run_command("cluster", "stop", "--dir", self.directory)

    def signal_nodes(self, node_ids: list[str], signal_number: int) -> None:
        """After SIGKILL or SIGSTOP, waits until the processes have exited or stopped."""
        pids = [node["pid"] for node in self.get_nodes() if node["id"] in node_ids]
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number == signal.SIGKILL:
            wait_until(lambda: not any(map(is_process_running, pids)), "exit of killed nodes")
        elif signal_number == signal.SIGSTOP:
            wait_until(lambda: all(map(is_process_stopped, pids)), "stop of paused nodes")

    def wait_until_healthy(self) -> None:
        wait_until_healthy(self.create_client())


def wait_until_healthy(client: Client) -> None:
    def is_every_member_serving() -> bool:
        status = client.get_status()
        members = [member for partition in status["partitions"] for member in partition["replicas"]]
        members += status["sequencers"]
        return status["leader"] and all(member["state"] == "serving" for member in members)

    wait_until(is_every_member_serving, "healthy cluster")


def select_node(cluster, role: str) -> str:
    """Returns the id of the leader for the role "leader", otherwise of another node with `role`."""
    client = cluster.create_client()
    leader_id = wait_until(lambda: client.get_status()["leader"], "leader")
    if role == "leader":
        return leader_id
    return [node["id"] for node in cluster.get_nodes(role) if node["id"] != leader_id][-1]
