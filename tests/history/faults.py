"""Faults of a local cluster's nodes, each recorded with the interval in which it surely held.

In private network and mount namespaces, each node runs with its own group id, by which nftables
recognizes its connections, and has its data on its own file system.
"""

import contextlib
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Iterator, Optional

from harness import cluster as cluster_module
from harness.client import wait_until
from harness.cluster import is_process_running, run_command
from history.clocks import NodeClocks
from history.credentials import SecurableCluster, replace_file
from history.delayed_links import delay_packets
from history.disks import clear_directory, corrupt_file
from history.links import add_table, apply_action, limit_rate
from history.recorder import Recorder

FIRST_GROUP_ID = 40000
BOOT_TIME_SPACING_S = 100_000
FREE_BYTES_OF_FULL_DISK = 65536


def parse_number(node_id: str) -> int:
    return int(node_id.removeprefix("n"))


def get_group_id(node_id: str) -> int:
    return FIRST_GROUP_ID + parse_number(node_id)


class FaultInjector:
    """Threads may inject faults at the same time into different nodes.

    `disk_type` is a class of disks.py, or None outside private namespaces.
    """

    def __init__(
        self,
        cluster: SecurableCluster,
        recorder: Recorder,
        disk_type: Optional[type],
        clocks: Optional[NodeClocks],
        stack: contextlib.ExitStack,
    ):
        self.cluster, self.recorder, self.stack = cluster, recorder, stack
        self.disk_type, self.is_isolated, self.clocks = disk_type, bool(disk_type), clocks
        self.disks, self.config_path = {}, cluster.directory / "cluster.toml"
        self.binaries: dict[str, Path] = {}  # Of the nodes that run another release.
        self.load_nodes()
        self.last_number = max(map(parse_number, self.nodes))
        self.last_port = max(map(int, re.findall(r':(\d+)"', self.config_path.read_text())))

    def load_nodes(self) -> None:
        self.nodes = {node["id"]: node for node in self.cluster.get_nodes()}
        listing = run_command("config", "nodes", "--config", self.config_path)
        rows = [line.split("\t") for line in listing.stdout.splitlines()]
        self.ports = {row[0]: row[2].split(":")[1] for row in rows}
        tables = tomllib.loads(self.config_path.read_text())["nodes"]
        self.failure_domains = {table["id"]: table["failure_domain"] for table in tables}
        self.sites = {table["id"]: table.get("site", "") for table in tables}

    def list_hosts(self) -> list[list[str]]:
        """Returns the node ids of each failure domain."""
        return [
            [node_id for node_id in self.nodes if self.failure_domains[node_id] == domain]
            for domain in sorted({self.failure_domains[node_id] for node_id in self.nodes})
        ]

    def list_site_ids(self, site: str) -> list[str]:
        return [node_id for node_id in self.nodes if self.sites[node_id] == site]

    def delay_links_between_sites(self, round_trip_s: float) -> None:
        """The delay lasts until the cluster stops."""
        groups = map(self.list_site_ids, set(self.sites.values()))
        matches = [match for node_ids in groups for match in self.match_packets(node_ids)]
        self.stack.enter_context(delay_packets(matches, round_trip_s / 2))

    def get_gateway_urls(self) -> str:
        scheme = "https" if self.cluster.ca_path else "http"
        return ",".join(f"{scheme}://{node['http']}" for node in self.cluster.get_nodes("gateway"))

    def list_ids(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if role in node["roles"]]

    def get_paths(self, node_id: str) -> tuple[Path, Path]:
        """Returns the node's data directory and its older copy."""
        return self.cluster.directory / node_id, self.cluster.directory / f"{node_id}.old"

    def isolate_node(self, node_id: str) -> None:
        """The node must not be running."""
        if not self.is_isolated:
            return
        group_id = get_group_id(node_id)
        rule = f"tcp flags == syn meta skgid {group_id} ct mark set {group_id}\n"
        add_table("mark_connections", "output", rule)
        data_directory, old_copy = self.get_paths(node_id)
        data_directory.mkdir(exist_ok=True)
        shutil.copytree(data_directory, old_copy)
        self.disks[node_id] = self.disk_type(data_directory)
        self.stack.callback(self.disks[node_id].unmount)
        self.stack.callback(self.cluster.stop_nodes)
        self.restore_old_copy(node_id)

    def restore_old_copy(self, node_id: str) -> None:
        data_directory, old_copy = self.get_paths(node_id)
        if old_copy.exists():
            shutil.copytree(old_copy, data_directory, dirs_exist_ok=True)
        self.sync_disk(node_id)

    def sync_disk(self, node_id: str) -> None:
        """Keeps a later power loss from undoing a change that this class made to the files."""
        subprocess.run(["sync", "--file-system", self.get_paths(node_id)[0]], check=True)

    def build_group_options(self, node_id: str) -> dict:
        return {"group": get_group_id(node_id)} if self.is_isolated else {}

    def start_node(self, node_id: str, may_exit: bool = False) -> None:
        binary = self.binaries.get(node_id, cluster_module.BINARY)
        command = [binary, "cluster", "start", "--dir", self.cluster.directory, "--node", node_id]
        options = self.build_group_options(node_id)
        if self.clocks:
            options["env"] = self.clocks.build_environment(node_id)
        if self.clocks and self.is_isolated:  # Monotonic clocks differ too, as on separate hosts.
            offset_s = parse_number(node_id) * BOOT_TIME_SPACING_S
            offsets = [f"--monotonic={offset_s}", f"--boottime={offset_s}"]
            command = ["unshare", "--time", "--fork", *offsets, *command]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
        assert may_exit or result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"

    def run_nodes_command(self, *arguments) -> None:
        scheme = "https" if self.cluster.ca_path else "http"
        urls = [f"{scheme}://{node['http']}" for node in self.cluster.get_nodes("gateway")]
        run_command("nodes", *arguments, "--url", ",".join(urls))

    def add_node(self, roles: list[str], failure_domain: str = "") -> str:
        """Follows the steps in docs/membership.md, as does remove_node."""
        self.last_number += 1
        node_id = f"n{self.last_number}"
        fields = {"id": node_id, "number": self.last_number, "roles": roles, "initial": False}
        fields["failure_domain"] = failure_domain or node_id
        for key in ["http", "bolt"] * ("gateway" in roles) + ["address"]:
            self.last_port += 1
            fields[key] = f"127.0.0.1:{self.last_port}"
        table = "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())
        replace_file(self.config_path, f"{self.config_path.read_text()}\n[[nodes]]\n{table}")
        self.isolate_node(node_id)
        self.start_node(node_id)
        self.run_nodes_command("add", node_id, "--config", self.config_path)
        self.load_nodes()
        return node_id

    def remove_node(self, node_id: str) -> None:
        self.run_nodes_command("remove", node_id)
        run_command("cluster", "stop", "--dir", self.cluster.directory, "--node", node_id)
        text, line = self.config_path.read_text(), f'id = "{node_id}"\n'
        replace_file(self.config_path, text.replace(line, line + "removed = true\n"))
        del self.nodes[node_id]
        self.start_node(next(iter(self.nodes)))  # It is running, so this only updates cluster.json.

    def is_running(self, node_id: str) -> bool:
        return is_process_running(self.cluster.get_node(node_id)["pid"])

    def kill_node(self, node_id: str) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.cluster.signal_nodes([node_id], signal.SIGKILL)

    def hold_state(self, fault: str, node_ids: list[str], duration_s: float, **fields) -> None:
        with self.record_fault(fault, node_ids, **fields):
            time.sleep(duration_s)

    @contextlib.contextmanager
    def record_fault(self, fault: str, node_ids: list[str], **fields):
        record = {"kind": "fault", "fault": fault, "nodes": node_ids, "start": time.monotonic()}
        yield
        self.recorder.write_record({**record, **fields, "end": time.monotonic()})

    def pause_nodes(self, node_ids: list[str], duration_s: float, fault: str = "pause") -> None:
        self.cluster.signal_nodes(node_ids, signal.SIGSTOP)
        try:
            with self.record_fault(fault, node_ids):
                time.sleep(duration_s)
                for node_id in node_ids:  # A stopped process's directory is a consistent old disk.
                    data_directory, old_copy = self.get_paths(node_id)
                    shutil.rmtree(old_copy, ignore_errors=True)
                    shutil.copytree(data_directory, old_copy)
        finally:
            self.cluster.signal_nodes(node_ids, signal.SIGCONT)

    def restart_nodes(self, node_ids: list[str], duration_s: float, fault: str = "kill") -> None:
        for node_id in node_ids:
            self.kill_node(node_id)
        for node_id in node_ids if fault != "kill" else []:
            clear_directory(self.get_paths(node_id)[0])
            self.restore_old_copy(node_id) if fault == "old_disk" else self.sync_disk(node_id)
        self.start_nodes_after(fault, node_ids, duration_s)

    def start_nodes_after(self, fault: str, node_ids: list[str], delay_s: float, **fields) -> None:
        self.hold_state(fault, node_ids, delay_s, **fields)
        for node_id in node_ids:
            self.start_node(node_id)

    def corrupt_disks(self, node_ids: list[str], duration_s: float, seed: int) -> None:
        generator, damages = random.Random(seed), []
        for node_id in node_ids:
            self.kill_node(node_id)
            for _ in range(generator.choice([1, 1, 3])):
                damages.append(corrupt_file(self.get_paths(node_id)[0], generator))
            self.sync_disk(node_id)
        self.start_nodes_after("corrupt_disk", node_ids, duration_s, damages=damages)

    def cut_power(self, node_ids: list[str], duration_s: float) -> None:
        """Does not wait for the processes to stop, so that writes in progress are interrupted."""
        for pid in [node["pid"] for node in self.cluster.get_nodes() if node["id"] in node_ids]:
            os.kill(pid, signal.SIGKILL)
        for node_id in node_ids:
            self.disks[node_id].shut_down()
        self.recover_disks("power_loss", node_ids, duration_s)

    def fail_disks(self, node_ids: list[str], duration_s: float) -> None:
        """Writes and syncs fail while the process runs, and what it has not synced is lost."""
        for node_id in node_ids:
            self.disks[node_id].shut_down()
        self.hold_state("failing_disk", node_ids, duration_s)
        self.recover_disks("power_loss", node_ids, 0)

    def recover_disks(self, fault: str, node_ids: list[str], duration_s: float) -> None:
        for node_id in node_ids:
            self.kill_node(node_id)
            self.disks[node_id].remount()
        self.start_nodes_after(fault, node_ids, duration_s)

    def restart_gracefully(self, node_id: str) -> None:
        self.cluster.signal_nodes([node_id], signal.SIGTERM)
        wait_until(lambda: not self.is_running(node_id), f"exit of {node_id}")
        self.start_nodes_after("terminate", [node_id], 0.1)
        self.cluster.wait_until_healthy()

    def restart_without(self, absent_ids: list[str], duration_s: float) -> None:
        """Kills all nodes at once, and starts `absent_ids` only `duration_s` after the others."""
        self.cluster.signal_nodes(list(self.nodes), signal.SIGKILL)
        self.hold_state("kill", list(self.nodes), 0.2)
        for node_id in self.nodes:
            if node_id not in absent_ids:
                self.start_node(node_id)
        self.restart_nodes(absent_ids, duration_s)

    def match_packets(self, node_ids: list[str]) -> list[str]:
        """Returns nftables matches for the packets between these nodes and the other nodes."""
        other_ids = [node_id for node_id in self.nodes if node_id not in node_ids]
        matches = []
        for initiators, acceptors in ((node_ids, other_ids), (other_ids, node_ids)):
            marks = ", ".join(str(get_group_id(node_id)) for node_id in initiators)
            ports = ", ".join(self.ports[node_id] for node_id in acceptors)
            for field in ("dport", "sport"):
                matches.append(f"ct mark {{ {marks} }} tcp {field} {{ {ports} }}")
        return matches

    @contextlib.contextmanager
    def disconnect_nodes(self, node_ids: list[str]) -> Iterator[None]:
        """Drops the packets between these nodes and the others. Clients reach all of them."""
        with apply_action(f"cut_{node_ids[0]}", "input", self.match_packets(node_ids), "drop"):
            with self.record_fault("cut_off", node_ids):
                yield

    def cut_off_nodes(self, node_ids: list[str], duration_s: float) -> None:
        with self.disconnect_nodes(node_ids):
            time.sleep(duration_s)

    def drop_packets(self, node_ids: list[str], duration_s: float, percent: int = 10) -> None:
        action = f"numgen random mod 100 < {percent} drop"
        with apply_action(f"loss_{node_ids[0]}", "input", self.match_packets(node_ids), action):
            self.hold_state("packet_loss", node_ids, duration_s, percent=percent)

    def limit_link(self, node_ids: list[str], duration_s: float, rate_mbit: int) -> None:
        with limit_rate(self.match_packets(node_ids), rate_mbit):
            self.hold_state("slow_link", node_ids, duration_s, rate_mbit=rate_mbit)

    def record_survival(self, fault: str, node_ids: list[str]) -> None:
        exited_ids = [node_id for node_id in node_ids if not self.is_running(node_id)]
        record = {"kind": "survival", "fault": fault, "exited_ids": exited_ids}
        self.recorder.write_record({**record, "start": time.monotonic()})

    def set_address_space_limit(self, node_id: str, soft_limit: int | str) -> None:
        # prlimit needs the group id of the target process.
        command = [
            "prlimit",
            f"--pid={self.cluster.get_node(node_id)['pid']}",
            f"--as={soft_limit}:",
        ]
        subprocess.run(command, check=True, **self.build_group_options(node_id))

    @contextlib.contextmanager
    def limit_memory(self, node_ids: list[str], free_bytes: int):
        """Lets each process map `free_bytes` more."""
        for node_id in node_ids:
            statm_path = Path(f"/proc/{self.cluster.get_node(node_id)['pid']}/statm")
            mapped_bytes = int(statm_path.read_text().split()[0]) * resource.getpagesize()
            self.set_address_space_limit(node_id, mapped_bytes + free_bytes)
        yield
        self.record_survival("memory_limit", node_ids)
        for node_id in filter(self.is_running, node_ids):
            self.set_address_space_limit(node_id, "unlimited")

    @contextlib.contextmanager
    def limit_disks(self, node_ids: list[str], free_bytes: int):
        for node_id in node_ids:
            self.disks[node_id].limit_free_space(free_bytes)
        yield
        self.record_survival("disk_limit", node_ids)
        for node_id in node_ids:
            self.disks[node_id].remove_limit()

    def fill_disks(self, node_ids: list[str], duration_s: float) -> None:
        """Like another program, keeps taking the space that the nodes free."""
        with self.limit_disks(node_ids, FREE_BYTES_OF_FULL_DISK):
            with self.record_fault("full_disk", node_ids):
                deadline = time.monotonic() + duration_s
                while time.monotonic() < deadline:
                    time.sleep(0.1)
                    for node_id in node_ids:
                        self.disks[node_id].limit_free_space(0)

    def fill_disks_and_restart(self, node_ids: list[str], duration_s: float) -> None:
        self.fill_disks(node_ids, duration_s)
        self.restart_nodes(node_ids, 0)

    def inject_fault(self, fault: str, node_ids: list[str], duration_s: float, seed: int) -> None:
        functions = {
            "pause": self.pause_nodes,
            "cut_off": self.cut_off_nodes,
            "packet_loss": self.drop_packets,
            "full_disk": self.fill_disks,
            "full_disk_and_kill": self.fill_disks_and_restart,
            "failing_disk": self.fail_disks,
            "power_loss": self.cut_power,
        }
        if fault in functions:
            functions[fault](node_ids, duration_s)
        elif fault == "corrupt_disk":
            self.corrupt_disks(node_ids, duration_s, seed)
        else:
            self.restart_nodes(node_ids, duration_s, fault)
