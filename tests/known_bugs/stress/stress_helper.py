"""Starts an epochgraph cluster in the layout of `config generate` on loopback addresses.

Every node runs under RLIMIT_DATA, so that a defect cannot exhaust the host's memory.
"""

import http.client
import json
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

PORT_RANGE = range(23000, 23990, 10)
MIB = 1 << 20

PAYMENTS_SCHEMA = {
    "nodes": {
        "Account": {"id": "int", "props": {"name": "string", "country": "string", "risk": "int"}},
        "Probe": {"id": "int", "props": {"counter": "int"}},
    },
    "edges": {
        "SENT": {"endpoints": [["Account", "Account"]], "id": "int", "props": {"amount": "int"}}
    },
}


class HarnessError(Exception):
    pass


def find_free_base_port(hosts):
    for base_port in random.SystemRandom().sample(PORT_RANGE, len(PORT_RANGE)):
        try:
            for host in hosts:
                for port in range(base_port, base_port + 10):
                    with socket.socket() as probe:
                        probe.bind((host, port))
            return base_port
        except OSError:
            continue
    raise HarnessError(f"no free port in {PORT_RANGE}")


def wait_until(predicate, description, timeout_s=30, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        result = predicate()
        if result:
            return result
        time.sleep(interval_s)
    raise HarnessError(f"timeout after {timeout_s} s: {description}")


class Cluster:
    """A context manager. Each host has one server with the gateway and storage roles, and one
    sequencer."""

    def __init__(
        self, binary, data_limit_mib=3072, settings=None, flags=(), host_count=3, host_roles=None
    ):
        """`host_roles` has the roles of each host, such as "sequencer,storage", and overrides
        `host_count`."""
        host_roles = host_roles or [""] * host_count
        self.binary = str(Path(binary).resolve())
        self.directory = Path(tempfile.mkdtemp(prefix="epochgraph-"))
        self.data_limit_bytes = data_limit_mib * MIB
        self.processes = {}
        self.next_seq = {}
        self.command_prefix = []
        hosts = [f"127.0.0.{index + 1}" for index in range(len(host_roles))]
        (self.directory / "hosts").write_text(
            "".join(f"{host} zone-{host[-1]} {roles}\n" for host, roles in zip(hosts, host_roles))
        )
        arguments = [
            "config",
            "generate",
            "--hosts",
            self.directory / "hosts",
            "--out",
            self.directory / "config",
        ]
        arguments += ["--base-port", find_free_base_port(hosts), "--allow-plain-text", *flags]
        # The automatic number of workers depends on the CPU count, and queues and caches exist
        # once per worker.
        for name, value in {"worker_threads": 0, **(settings or {})}.items():
            arguments += ["--set", f"{name}={value}"]
        self.run_command(*arguments)
        self.config_path = self.directory / "config/nodes/cluster.toml"
        self.nodes = {
            node["id"]: node for node in tomllib.loads(self.config_path.read_text())["nodes"]
        }
        self.token = (self.directory / "config/clients/admin.token").read_text().strip()
        self.sequencers, self.gateways, self.storage_nodes = (
            [node_id for node_id, node in self.nodes.items() if role in node["roles"]]
            for role in ("sequencer", "gateway", "storage")
        )

    def __enter__(self):
        try:
            for node_id in self.sequencers:
                self.run_command("init", *self.get_node_flags(node_id))
            for node_id in self.nodes:
                self.start_node(node_id)
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node_id in list(self.processes):
            self.stop_node(node_id)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments):
        result = subprocess.run(
            [self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=60
        )
        if result.returncode != 0:
            raise HarnessError(f"{arguments}: {result.stdout}{result.stderr}")
        return result.stdout

    def get_node_flags(self, node_id):
        return [
            "--config",
            str(self.config_path),
            "--id",
            node_id,
            "--data-dir",
            str(self.directory / node_id),
        ]

    def start_node(self, node_id):
        limit = f"--data={self.data_limit_bytes}"
        with open(self.directory / f"{node_id}.log", "ab") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [
                    *self.command_prefix,
                    "prlimit",
                    limit,
                    "--core=0",
                    self.binary,
                    "node",
                    *self.get_node_flags(node_id),
                ],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def stop_node(self, node_id):
        process = self.processes.pop(node_id)
        process.kill()
        process.wait()

    def restart_exited_nodes(self):
        for node_id in self.list_exited_nodes():
            self.stop_node(node_id)
            self.start_node(node_id)

    def list_exited_nodes(self):
        return {
            node_id: process.returncode
            for node_id, process in list(self.processes.items())
            if process.poll() is not None
        }

    def read_memory_mib(self, node_id, field="VmHWM"):
        """`field` is a key of /proc/PID/status. Returns 0 for a process that has exited."""
        try:
            match = re.search(
                rf"{field}:\s+(\d+)",
                Path(f"/proc/{self.processes[node_id].pid}/status").read_text(),
            )
        except (FileNotFoundError, ProcessLookupError):
            return 0
        return int(match[1]) // 1024 if match else 0

    def read_log(self, node_id):
        return (self.directory / f"{node_id}.log").read_text(errors="replace")

    def describe_exits(self):
        """Returns the exit status and the last log line of each node that has exited, or an
        empty string."""
        time.sleep(0.5)
        return "; ".join(
            f"{node_id} exited with status {status} "
            f"({self.read_log(node_id).strip().splitlines()[-1].strip()[-160:]})"
            for node_id, status in self.list_exited_nodes().items()
        )

    def get_address(self, gateway=None, protocol="http"):
        host, port = self.nodes[gateway or self.gateways[0]][protocol].rsplit(":", 1)
        return host, int(port)

    def open_connection(self, gateway=None, timeout_s=60):
        return http.client.HTTPConnection(*self.get_address(gateway), timeout=timeout_s)

    def send_request(self, method, path, body=None, gateway=None, timeout_s=60):
        """Returns (status, reply). The status is 0 after a connection error. A reply above 4
        MiB is not parsed."""
        if isinstance(body, dict):
            body = json.dumps(body, separators=(",", ":"))
        connection = self.open_connection(gateway, timeout_s)
        try:
            connection.request(
                method,
                path,
                body.encode() if isinstance(body, str) else body,
                {"Authorization": f"Bearer {self.token}"},
            )
            response = connection.getresponse()
            head = response.read(4 * MIB)
            byte_count = len(head)
            while chunk := response.read(4 * MIB):
                byte_count += len(chunk)
            if byte_count > len(head):
                return response.status, {"byte_count": byte_count}
            return response.status, json.loads(head) if head.startswith(b"{") else head.decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": {"code": "CONNECTION", "message": repr(error), "retryable": True}}
        finally:
            connection.close()

    def get_status(self, gateway=None):
        status, reply = self.send_request("GET", "/v1/status", gateway=gateway, timeout_s=5)
        return reply if status == 200 else None

    def is_healthy(self, gateway=None):
        status = self.get_status(gateway)
        if not status or not status.get("leader"):
            return False
        members = [member for partition in status["partitions"] for member in partition["replicas"]]
        return all(member["state"] == "serving" for member in members + status["sequencers"])

    def wait_until_healthy(self, timeout_s=40):
        wait_until(lambda: all(map(self.is_healthy, self.gateways)), "healthy cluster", timeout_s)

    def put_schema(self, schema):
        status, reply = self.send_request("PUT", "/v1/schema", schema)
        if status != 200:
            raise HarnessError(f"PUT /v1/schema: {status} {reply}")

    def send_events(self, events, stream="events", gateway=None, parameters=""):
        """Sends `events` once, and returns (status, reply)."""
        first_seq = self.next_seq.get(stream, 1)
        body = "\n".join(
            json.dumps({"seq": first_seq + index, **event}, separators=(",", ":"))
            for index, event in enumerate(events)
        )
        status, reply = self.send_request(
            "POST", f"/v1/streams/{stream}/events{parameters}", body, gateway
        )
        if status in (200, 202):
            self.next_seq[stream] = first_seq + len(events)
        return status, reply

    def append_events(self, events, batch_size=20_000, stream="events", timeout_s=60):
        """Sends `events` in batches, and repeats a request after a retryable error."""
        events = list(events)
        for start in range(0, len(events), batch_size):
            deadline = time.monotonic() + timeout_s
            while (result := self.send_events(events[start : start + batch_size], stream))[
                0
            ] != 200:
                if not result[1]["error"]["retryable"] or time.monotonic() > deadline:
                    raise HarnessError(f"ingestion of event {start}: {result}")
                time.sleep(0.1)

    def run_query(self, query, gateway=None, **options):
        return self.send_request("POST", "/v1/query", {"query": query, **options}, gateway)


class CheckoutTraffic:
    """A context manager. Sends key lookups and upserts of `Probe` nodes through each gateway,
    and records their delays."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.max_delay_s = {"query": 0.0, "upsert": 0.0}
        self.request_count = 0
        self.errors = {}
        self.is_stopped = threading.Event()
        self.threads = [
            threading.Thread(target=self.send_requests, args=(kind, gateway), daemon=True)
            for gateway in cluster.gateways
            for kind in self.max_delay_s
        ]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        time.sleep(0.2)
        return self

    def __exit__(self, *_):
        time.sleep(0.2)
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()

    def send_requests(self, kind, gateway):
        while not self.is_stopped.wait(0.03):
            start = time.monotonic()
            node_id = random.randrange(64)
            if kind == "query":
                status, reply = self.cluster.run_query(
                    "MATCH (p:Probe {id: $id}) RETURN p.counter",
                    gateway,
                    params={"id": node_id},
                    timeout_ms=1000,
                )
            else:
                stream = f"probe-{gateway}"
                seq = self.cluster.next_seq.get(stream, 1)
                event = {
                    "op": "upsert_node",
                    "label": "Probe",
                    "id": seq % 64,
                    "props": {"counter": seq},
                }
                status, reply = self.cluster.send_events([event], stream, gateway)
            self.request_count += 1
            self.max_delay_s[kind] = max(self.max_delay_s[kind], time.monotonic() - start)
            if status != 200:
                key = f"{kind} {reply['error']['code']}"
                self.errors[key] = self.errors.get(key, 0) + 1

    def describe_delays(self):
        return (
            f"longest key lookup {self.max_delay_s['query']:.2f} s, "
            f"longest upsert {self.max_delay_s['upsert']:.2f} s, "
            f"errors {self.errors or 'none'} in {self.request_count} requests"
        )


def make_account(account_id, **properties):
    return {"op": "upsert_node", "label": "Account", "id": account_id, "props": properties}


def make_transfer(source_id, target_id, edge_id, **properties):
    return {
        "op": "upsert_edge",
        "type": "SENT",
        "from": {"label": "Account", "id": source_id},
        "to": {"label": "Account", "id": target_id},
        "id": edge_id,
        "props": properties,
    }


def summarize_reply(result, max_length=200):
    status, reply = result
    detail = reply.get("error", reply) if isinstance(reply, dict) else reply
    return f"{status} {json.dumps(detail)[:max_length]}"


def run_concurrently(functions):
    """Returns the results of `functions`, each of which runs on its own thread."""
    results = [None] * len(functions)

    def store_result(index):
        results[index] = functions[index]()

    threads = [
        threading.Thread(target=store_result, args=(index,)) for index in range(len(functions))
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


def run_script(find_bug):
    """`find_bug(binary, is_control)` returns a description of the bug, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        description = find_bug(sys.argv[1], "--control" in sys.argv[2:])
    except Exception:
        traceback.print_exc(file=sys.stdout)
        print("VERDICT: harness error")
        sys.exit(2)
    print(f"VERDICT: bug present: {description}" if description else "VERDICT: no bug")
    sys.exit(1 if description else 0)
