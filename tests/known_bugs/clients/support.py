"""Shared helpers: a cluster of separate processes, TCP proxies, and HTTP and Bolt clients."""

import argparse
import contextlib
import http.client
import io
import json
import logging
import os
import random
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

DRIVER_PYTHON = Path("build/python-driver/bin/python")
SCHEMA = {
    "nodes": {
        "Account": {"id": "int", "props": {"flagged_at": "timestamp", "note": "string"}},
        "Card": {"id": "string"},
        "Device": {"id": "string"},
    },
    "edges": {"USED": {"endpoints": [["Card", "Device"], ["Account", "Device"]]}},
}
allocated_ports = set()


class HarnessError(Exception):
    """The scenario could not be set up, so the script has no verdict."""


def allocate_port():
    """Returns a free loopback port in $REPRO_PORT_RANGE (FIRST-LAST, default 20000-29999)."""
    first, last = map(int, os.environ.get("REPRO_PORT_RANGE", "20000-29999").split("-"))
    for _ in range(1000):
        port = random.randint(first, last)
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            if port not in allocated_ports:
                allocated_ports.add(port)
                return port
    raise HarnessError(f"no free port from {first} to {last}")


def wait_until(condition, description, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := condition():
                return result
        time.sleep(0.05)
    raise HarnessError(f"timeout after {timeout_s} s: {description}")


def send_request(port, method, target, body=None, headers=None, timeout_s=20):
    """Returns the HTTP status and the decoded JSON body."""
    if body is not None and not isinstance(body, (str, bytes)):
        body = json.dumps(body)
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request(method, target, body, headers or {})
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "null")
    finally:
        connection.close()


def get_success_body(response):
    status, body = response
    if status // 100 != 2:
        raise HarnessError(f"unexpected HTTP status {status}: {body}")
    return body


def format_events(events, first_seq=1):
    return "".join(
        json.dumps({"seq": seq, **event}) + "\n" for seq, event in enumerate(events, first_seq)
    )


def upsert_account(account_id, **properties):
    return {"op": "upsert_node", "label": "Account", "id": account_id, "props": properties}


class Proxy:
    """Forwards TCP connections to `target_port`. While `is_blocked` is set, it forwards nothing.

    Each read of up to 64 KiB is delayed by `delay_s`, and by its size over `bytes_per_second`.
    """

    def __init__(self, target_port, is_blocked=None, bytes_per_second=float("inf")):
        self.target_port = target_port
        self.is_blocked = is_blocked or threading.Event()
        self.bytes_per_second = bytes_per_second
        self.delay_s = 0
        self.port = allocate_port()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            threading.Thread(target=self.forward_bytes, args=(client,), daemon=True).start()

    def wait_while_blocked(self):
        while self.is_blocked.is_set():
            time.sleep(0.02)

    def forward_bytes(self, client):
        with client, contextlib.suppress(OSError):
            self.wait_while_blocked()
            with socket.create_connection(("127.0.0.1", self.target_port)) as server:
                peers = {client: server, server: client}
                poller = select.poll()
                for peer in peers:
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    poller.register(peer, select.POLLIN)
                while True:
                    for descriptor, _ in poller.poll():
                        source = client if descriptor == client.fileno() else server
                        if not (data := source.recv(1 << 16)):
                            return
                        self.wait_while_blocked()
                        if delay_s := self.delay_s + len(data) / self.bytes_per_second:
                            time.sleep(delay_s)
                        peers[source].sendall(data)


class Cluster:
    """One sequencer, one storage node with two partitions, and the gateways g0, g1 and so on.

    The links between `proxied_gateway` and all other nodes pass through proxies, which forward
    nothing while `is_partitioned` is set. Client connections never pass through them.
    With `is_colocated`, g0 is also the storage node.
    """

    def __init__(
        self,
        binary,
        gateway_count=1,
        proxied_gateway=None,
        gateways_without_bolt=(),
        settings=None,
        tokens=None,
        is_colocated=False,
    ):
        self.binary = binary
        self.temporary_directory = tempfile.TemporaryDirectory(prefix="epochgraph-repro-")
        self.directory = Path(self.temporary_directory.name)
        self.gateways = [f"g{index}" for index in range(gateway_count)]
        self.roles = {"q": "sequencer", "s": "storage", **dict.fromkeys(self.gateways, "gateway")}
        self.storage_node = "g0" if is_colocated else "s"
        if is_colocated:
            del self.roles["s"]
            self.roles["g0"] = "gateway,storage"
        self.peer_ports = {node: allocate_port() for node in self.roles}
        self.http_ports = {node: allocate_port() for node in self.gateways}
        self.bolt_ports = {
            node: allocate_port() for node in self.gateways if node not in gateways_without_bolt
        }
        self.proxied_gateway = proxied_gateway
        self.is_partitioned = threading.Event()
        self.proxies = {
            node: Proxy(port, self.is_partitioned)
            for node, port in self.peer_ports.items()
            if proxied_gateway
        }
        self.settings = settings or {}
        self.tokens = tokens
        self.admin_headers = {"Authorization": f"Bearer {tokens['admin']}"} if tokens else {}
        self.processes = {}

    def write_tokens(self, tokens):
        path = self.directory / "tokens.new"
        path.write_text("".join(f"{role} {token}\n" for role, token in tokens.items()))
        path.rename(self.directory / "tokens")

    def write_config(self, owner):
        lines = [
            "version = 1",
            "[cluster]",
            'id = "0123456789abcdef"',
            f'id_hash_key = "{"5a" * 16}"',
            f"placement = {json.dumps([[self.storage_node]] * 2)}",
            "[security]",
        ]
        if self.tokens:
            lines += [
                'token_file = "tokens"',
                'cluster_secret_file = "cluster.secret"',
                "allow_plain_text = true",
            ]
        lines += ["[settings]", *(f"{name} = {value}" for name, value in self.settings.items())]
        for number, (node, role) in enumerate(self.roles.items(), 1):
            is_proxied = node != owner and self.proxied_gateway in (node, owner)
            port = self.proxies[node].port if is_proxied else self.peer_ports[node]
            lines += [
                "[[nodes]]",
                f'id = "{node}"',
                f"number = {number}",
                f"roles = {json.dumps(role.split(','))}",
                f'address = "127.0.0.1:{port}"',
            ]
            for key, ports in (("http", self.http_ports), ("bolt", self.bolt_ports)):
                if node in ports:
                    lines.append(f'{key} = "127.0.0.1:{ports[node]}"')
        (self.directory / f"{owner}.toml").write_text("\n".join(lines) + "\n")

    def get_node_arguments(self, node):
        return [
            "--config",
            self.directory / f"{node}.toml",
            "--id",
            node,
            "--data-dir",
            self.directory / node,
        ]

    def start_node(self, node):
        with open(self.directory / f"{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(
                [self.binary, "node", *self.get_node_arguments(node)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def wait_until_ready(self, gateway):
        wait_until(
            lambda: send_request(self.http_ports[gateway], "GET", "/readyz")[0] == 200,
            f"/readyz of {gateway}",
        )

    def __enter__(self):
        try:
            if self.tokens:
                self.write_tokens(self.tokens)
                (self.directory / "cluster.secret").write_text(os.urandom(32).hex() + "\n")
            for node in self.roles:
                self.write_config(node)
            subprocess.run(
                [self.binary, "init", *self.get_node_arguments("q")],
                check=True,
                capture_output=True,
            )
            for node in self.roles:
                self.start_node(node)
            for gateway in self.gateways:
                self.wait_until_ready(gateway)
            get_success_body(self.send_request("g0", "PUT", "/v1/schema", SCHEMA))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.temporary_directory.cleanup()

    def get_url(self, gateway):
        return f"http://127.0.0.1:{self.http_ports[gateway]}"

    def get_bolt_address(self, gateway):
        return f"127.0.0.1:{self.bolt_ports[gateway]}"

    def send_request(self, gateway, method, target, body=None):
        return send_request(self.http_ports[gateway], method, target, body, self.admin_headers)

    def ingest_events(self, gateway, stream, events, first_seq=1):
        return get_success_body(
            self.send_request(
                gateway, "POST", f"/v1/streams/{stream}/events", format_events(events, first_seq)
            )
        )

    def run_query(self, gateway, query, **options):
        return get_success_body(
            self.send_request(gateway, "POST", "/v1/query", {"query": query, **options})
        )

    def partition_gateway(self):
        """Blocks the links of `proxied_gateway`, and waits until its /readyz fails."""
        self.is_partitioned.set()
        port = self.http_ports[self.proxied_gateway]
        wait_until(
            lambda: send_request(port, "GET", "/readyz")[0] == 503,
            f"a failed /readyz of {self.proxied_gateway}",
        )


def encode_packstream(value):
    if value is None:
        return b"\xc0"
    if isinstance(value, bool):
        return b"\xc3" if value else b"\xc2"
    if isinstance(value, int):
        return b"\xcb" + struct.pack(">q", value)
    if isinstance(value, str):
        return b"\xd2" + struct.pack(">I", len(value.encode())) + value.encode()
    if isinstance(value, list):
        return b"\xd6" + struct.pack(">I", len(value)) + b"".join(map(encode_packstream, value))
    return (
        b"\xda"
        + struct.pack(">I", len(value))
        + b"".join(
            encode_packstream(key) + encode_packstream(entry) for key, entry in value.items()
        )
    )


def decode_packstream(stream):
    """Decodes one value from the binary file `stream`; a structure becomes (tag, fields)."""
    marker = stream.read(1)[0]
    if marker < 0x80 or marker >= 0xF0:
        return marker - 256 * (marker >= 0xF0)
    if marker in (0xC0, 0xC2, 0xC3):
        return {0xC0: None, 0xC2: False, 0xC3: True}[marker]
    if marker == 0xC1:
        return struct.unpack(">d", stream.read(8))[0]
    if marker < 0xC0:
        kind, size = marker & 0xF0, marker & 0x0F
    else:
        size = int.from_bytes(stream.read(1 << (marker & 3)), "big", signed=marker < 0xCC)
        if marker < 0xCC:
            return size
        kind = {0xD0: 0x80, 0xD4: 0x90, 0xD8: 0xA0}[marker & ~3]
    if kind == 0x80:
        return stream.read(size).decode()
    if kind == 0xB0:
        return stream.read(1)[0], [decode_packstream(stream) for _ in range(size)]
    values = [decode_packstream(stream) for _ in range(size * (2 if kind == 0xA0 else 1))]
    return dict(zip(values[::2], values[1::2])) if kind == 0xA0 else values


class BoltConnection:
    """A minimal client of Bolt 5.0."""

    TAGS = {
        "HELLO": 0x01,
        "RESET": 0x0F,
        "RUN": 0x10,
        "BEGIN": 0x11,
        "COMMIT": 0x12,
        "ROLLBACK": 0x13,
        "DISCARD": 0x2F,
        "PULL": 0x3F,
        "ROUTE": 0x66,
    }
    REPLY_NAMES = {0x70: "SUCCESS", 0x71: "RECORD", 0x7E: "IGNORED", 0x7F: "FAILURE"}

    def __init__(self, port, token=""):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=30)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(b"\x60\x60\xb0\x17\x00\x00\x00\x05" + bytes(12))
        self.input.read(4)
        hello = {"user_agent": "repro", "scheme": "bearer", "credentials": token}
        if (reply := self.exchange_message("HELLO", hello))[0] != "SUCCESS":
            raise HarnessError(f"HELLO failed: {reply}")

    def send_message(self, name, *fields):
        message = bytes([0xB0 + len(fields), self.TAGS[name]])
        message += b"".join(map(encode_packstream, fields))
        chunks = [message[offset : offset + 0xFFFF] for offset in range(0, len(message), 0xFFFF)]
        self.socket.sendall(b"".join(struct.pack(">H", len(c)) + c for c in [*chunks, b""]))

    def receive_message(self):
        message = b""
        while (size := struct.unpack(">H", self.input.read(2))[0]) or not message:
            message += self.input.read(size)
        tag, fields = decode_packstream(io.BytesIO(message))
        return self.REPLY_NAMES[tag], fields[0] if fields else None

    def exchange_message(self, name, *fields):
        self.send_message(name, *fields)
        return self.receive_message()

    def fetch_routing_table(self):
        """Returns the addresses of each role."""
        _, reply = self.exchange_message("ROUTE", {}, [], {})
        return {server["role"]: server["addresses"] for server in reply["rt"]["servers"]}


def import_driver():
    """Returns the module neo4j. Restarts the script under DRIVER_PYTHON if that is necessary."""
    try:
        import neo4j

        logging.getLogger("neo4j").setLevel(logging.CRITICAL)
        return neo4j
    except ImportError:
        if "REPRO_RESTARTED" in os.environ or not DRIVER_PYTHON.exists():
            print(f"HARNESS ERROR: the Neo4j driver is missing; expected it in {DRIVER_PYTHON}")
            sys.exit(2)
        os.environ["REPRO_RESTARTED"] = "1"
        os.execv(DRIVER_PYTHON, [str(DRIVER_PYTHON), "-B", *sys.argv])


def run_script(check_bug, description):
    """Calls `check_bug(binary, is_control)`, which returns (has_bug, summary), and exits."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    arguments = parser.parse_args()

    def raise_timeout(*_):
        raise HarnessError("the script was terminated or exceeded 170 s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(170)
    for name in ("EPOCHGRAPH_URL", "EPOCHGRAPH_TOKEN", "EPOCHGRAPH_CA_FILE"):
        os.environ.pop(name, None)
    try:
        has_bug, summary = check_bug(os.path.abspath(arguments.binary), arguments.control)
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print(f"HARNESS ERROR: {error}", flush=True)
        os._exit(2)
    print(f"{'BUG' if has_bug else 'PASS'}: {summary}", flush=True)
    os._exit(1 if has_bug else 0)
