"""Faults in a local cluster during a run."""

import contextlib
import os
import shutil
import signal
import threading
import time
from pathlib import Path

from .cluster import run_command
from .kafka_source import fetch_source_status
from .system import BUILD_DIRECTORY, BenchmarkError, log_progress

KAFKA_FAULT_NAMES = [
    *("kill-consumer", "pause-consumer", "kill-broker", "kill-consumer+broker"),
    *("kill-registry", "kill-consumer+broker+registry"),
]
FAULT_NAMES = [
    *(
        f"{action}-{role}"
        for role in ("storage", "leader")
        for action in ("kill", "pause", "cut-off", "slow-disk")
    ),
    *("kill-gateway", "pause-gateway", "pause-partition"),
    *KAFKA_FAULT_NAMES,
]
STATUS_INTERVAL_SECONDS = 0.25
RECOVERY_TIMEOUT_SECONDS = 300
SYNC_DELAY_MS = 400
SLOW_DISK_LIBRARY = BUILD_DIRECTORY / "libslow_disk.so"
# A node's group id is this plus its port, and so unique on the machine.
FIRST_GROUP_ID = 3_000_000


def select_nodes(cluster, target):
    nodes = cluster.get_nodes()
    if target == "leader":
        leader_id = cluster.get_status()["leader"]
        return [node for node in nodes if node["id"] == leader_id]
    if target in ("broker", "registry"):
        return []
    if target.startswith("consumer"):
        consumer_id = fetch_source_status(cluster)["node"]
        return [node for node in nodes if node["id"] == consumer_id]
    if target == "gateway":
        return [node for node in nodes if "gateway" in node["roles"]][-1:]
    replicas = [node for node in nodes if 0 in node["partitions"]]
    return replicas if target == "partition" else replicas[:1]


def is_healthy(status):
    members = status["sequencers"] + [
        replica for partition in status["partitions"] for replica in partition["replicas"]
    ]
    return status["leader"] and all(member["state"] == "serving" for member in members)


def wait_until_healthy(cluster, timeout_seconds=RECOVERY_TIMEOUT_SECONDS, stop_event=None):
    """Returns whether every replica and sequencer was serving within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    stop_event = stop_event or threading.Event()
    while not is_healthy(cluster.get_status()):
        if time.monotonic() > deadline or stop_event.wait(STATUS_INTERVAL_SECONDS):
            return False
    return True


def list_peer_ports(cluster):
    """Returns the port on which each node, by id, accepts other nodes."""
    return {row[0]: int(row[2].rsplit(":", 1)[1]) for row in cluster.list_configured_nodes()}


def get_sync_delay_path(cluster, node):
    return cluster.directory / f"{node['id']}.sync-delay"


def wait_until_exited(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        while Path(f"/proc/{pid}/cmdline").read_bytes():
            time.sleep(0.01)


def prepare_fault(cluster, name):
    """Restarts the nodes that the fault may affect, if it needs a property of their processes.

    nftables recognizes a node's connections by its group id; a slow disk needs a library."""
    action, target = name.rsplit("-", 1)
    if action not in ("cut-off", "slow-disk"):
        return
    if action == "cut-off" and (os.geteuid() != 0 or not shutil.which("nft")):
        raise BenchmarkError(f"--fault {name} needs root and the package nftables")
    sequencers = [node for node in cluster.get_nodes() if "sequencer" in node["roles"]]
    ports = list_peer_ports(cluster)
    for node in sequencers if target == "leader" else select_nodes(cluster, target):
        if action == "cut-off":
            options = {"group": FIRST_GROUP_ID + ports[node["id"]]}
        else:
            variables = {"LD_PRELOAD": str(SLOW_DISK_LIBRARY)}
            variables["EPOCHGRAPH_SYNC_DELAY_FILE"] = str(get_sync_delay_path(cluster, node))
            options = {"env": os.environ | variables}
        os.kill(node["pid"], signal.SIGTERM)
        wait_until_exited(node["pid"])
        cluster.start_nodes("--node", node["id"], **options)
        # The status describes the previous process until its last report has expired.
        time.sleep(1.5)
        if not wait_until_healthy(cluster):
            raise BenchmarkError(f"{node['id']} did not recover from its restart for {name}")


@contextlib.contextmanager
def kill_node(cluster, node, _seconds):
    os.kill(node["pid"], signal.SIGKILL)
    yield
    cluster.start_nodes("--node", node["id"])


@contextlib.contextmanager
def pause_node(_cluster, node, _seconds):
    os.kill(node["pid"], signal.SIGSTOP)
    yield
    os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def slow_node_disk(cluster, node, _seconds):
    path = get_sync_delay_path(cluster, node)
    path.write_text(str(SYNC_DELAY_MS))
    yield
    path.unlink()


@contextlib.contextmanager
def cut_off_node(cluster, node, seconds):
    """Drops the loopback packets between the node and the cluster's other nodes.

    Every rule depends on the set `ports`, which expires, so a killed benchmark drops nothing."""
    ports = list_peer_ports(cluster)
    own_port = ports[node["id"]]
    table = f"table ip epochgraph_cut_off_{own_port}"
    elements = ", ".join(map(str, ports.values()))
    rules = f"""{table} {{
        set ports {{ type inet_service; timeout {int(seconds) + 5}s; elements = {{ {elements} }}; }}
        set connections {{ type inet_service . inet_service; flags dynamic; }}
        chain output {{
            type filter hook output priority 0;
            oif lo meta skgid {FIRST_GROUP_ID + own_port} tcp dport @ports \
                add @connections {{ tcp sport . tcp dport }}
        }}
        chain input {{
            type filter hook input priority 0;
            iif != lo accept
            tcp dport @ports tcp dport {own_port} drop
            tcp sport @ports tcp sport {own_port} drop
            tcp dport @ports tcp sport . tcp dport @connections drop
            tcp sport @ports tcp dport . tcp sport @connections drop
        }}
    }}"""
    run_command(["nft", "-f", "-"], input=rules)
    yield
    run_command(["nft", f"delete {table}"])


FAULT_ACTIONS = {
    "kill": kill_node,
    "pause": pause_node,
    "cut-off": cut_off_node,
    "slow-disk": slow_node_disk,
}


class FaultInjector(threading.Thread):
    """Causes one fault start_seconds after start(), and undoes it duration_seconds later.

    Call prepare_fault first. Setting stop_event cancels the fault, or undoes it early."""

    def __init__(self, cluster, stop_event, name, start_seconds, duration_seconds, brokers=None):
        super().__init__(daemon=True)
        self.cluster = cluster
        self.action, target = name.rsplit("-", 1)
        self.nodes = select_nodes(cluster, target)
        self.brokers = brokers
        self.targets = target.split("+")
        self.stop_event = stop_event
        self.report = {
            "name": name,
            "nodes": [node["id"] for node in self.nodes],
            "start_seconds": start_seconds,
            "duration_seconds": duration_seconds,
            "recovery_seconds": None,
        }

    def run(self):
        if self.stop_event.wait(self.report["start_seconds"]):
            return
        log_progress(f"  {self.report['name']} {' '.join(self.report['nodes'])}")
        seconds = self.report["duration_seconds"]
        try:
            with contextlib.ExitStack() as faults:
                if "broker" in self.targets:
                    faults.enter_context(self.brokers.kill_partition_leader())
                if "registry" in self.targets:
                    faults.enter_context(self.brokers.kill_registry())
                for node in self.nodes:
                    faults.enter_context(FAULT_ACTIONS[self.action](self.cluster, node, seconds))
                self.stop_event.wait(seconds)
                undo_time = time.monotonic()
            if wait_until_healthy(self.cluster, float("inf"), self.stop_event):
                self.report["recovery_seconds"] = time.monotonic() - undo_time
        except (BenchmarkError, OSError) as error:
            self.report["error"] = str(error)
