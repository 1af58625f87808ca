"""A cluster with one network namespace per node, TLS and tokens, whose links nftables can cut."""

import contextlib
import ctypes
import os
import socket
import ssl
import subprocess
import threading
import uuid
from pathlib import Path
from typing import Iterator, Optional

from harness.client import Client
from harness.cluster import BINARY, assert_no_crash_in_logs, run_command, wait_until_healthy

CLONE_NEWNET = 0x40000000
SUBNET = "192.0.2"  # Reserved for documentation; it exists only inside the namespaces.
DISCARD_PORT = 9
ROLES = ["sequencer"] * 3 + ["gateway"] * 2 + ["storage"] * 4


def run_ip(*commands: str, namespace: Optional[str] = None) -> None:
    arguments = ["ip", *(["-n", namespace] if namespace else []), "-batch", "-"]
    subprocess.run(arguments, input="\n".join(commands), text=True, check=True)


def can_create_namespaces() -> bool:
    return subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


@contextlib.contextmanager
def enter_namespace(name: str) -> Iterator[None]:
    """Moves this thread, and the threads and processes that it starts, into the namespace."""

    def set_namespace(file) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{name}") as target:
        set_namespace(target)
        try:
            yield
        finally:
            set_namespace(original)


class NamespaceCluster:
    """Clients run in the namespace of the bridge, and reach every node whatever is cut off."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack, settings: dict | None = None):
        """`stack` stops the nodes and removes the namespaces."""
        self.directory = directory
        self.stack = stack
        self.prefix = "epochgraph-" + uuid.uuid4().hex[:8]
        self.config_path = directory / "config/nodes/cluster.toml"
        hosts = [f"{SUBNET}.{index}" for index in range(1, len(ROLES) + 1)]
        self.create_network(hosts)
        self.nodes = self.generate_config(hosts)
        for name, value in (settings or {}).items():
            text = self.config_path.read_text()
            self.config_path.write_text(text.replace("[settings]", f"[settings]\n{name} = {value}"))
        stack.callback(assert_no_crash_in_logs, self.directory)
        for node in self.nodes:
            self.start_node(node)
        wait_until_healthy(self.create_client())

    def create_namespace(self, suffix: str) -> str:
        name = f"{self.prefix}-{suffix}"
        run_ip(f"netns add {name}")
        self.stack.callback(run_ip, f"netns delete {name}")
        return name

    def create_network(self, hosts: list[str]) -> None:
        self.stack.enter_context(enter_namespace(self.create_namespace("bridge")))
        run_ip("link add name switch type bridge", f"addr add {SUBNET}.254/24 dev switch")
        run_ip("link set switch up")
        for index, host in enumerate(hosts):
            namespace = self.create_namespace(host)
            run_ip(
                f"link add port{index} type veth peer name eth0 netns {namespace}",
                f"link set port{index} master switch up",
            )
            commands = (f"addr add {host}/24 dev eth0", "link set eth0 up", "link set lo up")
            run_ip(*commands, namespace=namespace)

    def generate_config(self, hosts: list[str]) -> list[dict]:
        hosts_path = self.directory / "hosts"
        hosts_path.write_text("".join(f"{h} {h} {role}\n" for h, role in zip(hosts, ROLES)))
        counts = ["--partitions", 4, "--storage-nodes", ROLES.count("storage")]
        output_directory = self.directory / "config"
        run_command("config", "generate", "--hosts", hosts_path, "--out", output_directory, *counts)
        listing = run_command("config", "nodes", "--config", self.config_path).stdout
        rows = [line.split("\t") for line in listing.splitlines()]
        return [
            {"id": row[0], "roles": row[1].split(","), "host": row[2].split(":")[0], "http": row[4]}
            for row in rows
        ]

    def prefix_command(self, node: dict, *command) -> list:
        return ["ip", "netns", "exec", f"{self.prefix}-{node['host']}", *command]

    def start_node(self, node: dict) -> None:
        data_directory = self.directory / node["id"]
        flags = ["--config", self.config_path, "--id", node["id"], "--data-dir", data_directory]
        if "sequencer" in node["roles"]:
            run_command("init", *flags)
        with open(self.directory / f"{node['id']}.log", "w") as log_file:
            command = self.prefix_command(node, BINARY, "node", *flags)
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def get_nodes(self, role: str) -> list[dict]:
        return [node for node in self.nodes if role in node["roles"]]

    def create_client(self, gateway_index: int = 0, socket_timeout_s: float = 60) -> Client:
        credentials = self.directory / "config/clients"
        return Client(
            self.get_nodes("gateway")[gateway_index]["http"],
            socket_timeout_s,
            token=(credentials / "admin.token").read_text().strip(),
            tls_context=ssl.create_default_context(cafile=credentials / "ca.crt"),
        )

    def disconnect_nodes(self, node_ids: list[str]) -> contextlib.AbstractContextManager:
        """Drops all packets between these nodes and the other nodes."""
        inside = [node for node in self.nodes if node["id"] in node_ids]
        outside = ", ".join(node["host"] for node in self.nodes if node not in inside)
        rules = f"""table ip cut {{
            chain input {{ type filter hook input priority 0; ip saddr {{ {outside} }} drop; }}
            chain output {{ type filter hook output priority 0; ip daddr {{ {outside} }} drop; }}
        }}"""
        return self.filter_packets(inside, rules)

    def drop_packets(self, node: dict, percent: int) -> contextlib.AbstractContextManager:
        """Drops a share of the node's packets at their receivers, where its kernel cannot tell."""
        rules = f"""table ip cut {{
            chain input {{
                type filter hook input priority 0;
                ip saddr {node["host"]} numgen random mod 100 < {percent} drop;
            }}
        }}"""
        return self.filter_packets([other for other in self.nodes if other != node], rules)

    @contextlib.contextmanager
    def saturate_inbound_link(self, node: dict) -> Iterator[None]:
        """Keeps about 100 ms of datagrams queued before the node, without dropping a packet."""
        port_index = int(node["host"].split(".")[3]) - 1
        device = ["dev", f"port{port_index}", "root"]
        limits = ["rate", "8mbit", "burst", "4k", "limit", "10m"]
        subprocess.run(["tc", "qdisc", "add", *device, "tbf", *limits], check=True)
        is_stopped = threading.Event()

        def send_datagrams() -> None:
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                # A send blocks while the queue holds this much of the socket's data.
                sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
                while not is_stopped.is_set():
                    sender.sendto(bytes(1400), (node["host"], DISCARD_PORT))

        thread = threading.Thread(target=send_datagrams)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()
            subprocess.run(["tc", "qdisc", "delete", *device], check=True)

    @contextlib.contextmanager
    def filter_packets(self, nodes: list[dict], rules: str) -> Iterator[None]:
        def apply_rules(text: str) -> None:
            for node in nodes:
                command = self.prefix_command(node, "nft", "-f", "-")
                subprocess.run(command, input=text, text=True, check=True)

        apply_rules(rules)
        try:
            yield
        finally:
            apply_rules("delete table ip cut")
