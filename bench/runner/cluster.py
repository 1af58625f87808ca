"""A cluster under test, seen through its command line and its HTTP API."""

import collections
import contextlib
import ipaddress
import itertools
import json
import os
import re
import shutil
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

from .system import BUILD_DIRECTORY, SERVER_PROGRAM, BenchmarkError, find_free_ports, pin_command

PORTS_PER_GATEWAY = 3
MAX_SEQUENCER_COUNT = 7
ZONE_COUNT = 3
FIRST_HOST = ipaddress.IPv4Address("127.0.0.1")
NODE_ADDRESS_PATTERN = re.compile(r'"(127[.\d]+):\d+"')


class Cluster:
    """A running cluster, possibly on other machines. Its processes are not visible."""

    def __init__(self, program, urls, ca_file=None):
        self.program = program
        self.urls = urls
        self.ca_file = ca_file
        self.tls_context = ssl.create_default_context(cafile=ca_file)
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=self.tls_context),
        )

    def get_nodes(self):
        return []

    def send_request(self, path, method="GET", body=None, url=None, timeout=15):
        """Returns the reply's text from url, or from the first gateway that answers."""
        token = os.environ.get("EPOCHGRAPH_TOKEN")
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        for base_url in [url] if url else self.urls:
            request = urllib.request.Request(base_url + path, body, headers, method=method)
            try:
                with self.opener.open(request, timeout=timeout) as response:
                    return response.read().decode()
            except urllib.error.HTTPError as error:
                raise BenchmarkError(f"{method} {path}: {error.read().decode()}") from error
            except OSError as error:
                last_error = f"{method} {base_url}{path}: {error}"
        raise BenchmarkError(last_error)

    def get_status(self, timeout=15):
        return json.loads(self.send_request("/v1/status", timeout=timeout))

    def get_stream(self, stream):
        return json.loads(self.send_request("/v1/streams/" + urllib.parse.quote(stream, safe="")))

    def put_schema(self, schema_path):
        self.send_request("/v1/schema", "PUT", schema_path.read_bytes())

    def run_query(self, request):
        return json.loads(
            self.send_request("/v1/query", "POST", json.dumps(request).encode(), timeout=120)
        )

    def import_files(self, node_files, edge_files):
        command = [self.program, "import", "--url", self.urls[0]]
        command += ["--ca-file", self.ca_file] if self.ca_file else []
        command += [word for value in node_files for word in ("--nodes", value)]
        command += [word for value in edge_files for word in ("--edges", value)]
        run_command(command)

    def read_metrics(self):
        """Returns the value of each series, such as 'name{node="n1"}', for the whole cluster."""
        lines = self.send_request("/metrics").splitlines()
        samples = [line.rsplit(" ", 1) for line in lines if line and not line.startswith("#")]
        return collections.Counter({series: float(value) for series, value in samples})

    def measure_round_trip_ms(self):
        """Returns the median time of a TCP handshake with the first gateway."""
        address = urllib.parse.urlsplit(self.urls[0])
        target = socket.getaddrinfo(address.hostname, address.port, type=socket.SOCK_STREAM)[0]
        durations = []
        for _ in range(21):
            with socket.socket(target[0]) as connection:
                start_time = time.perf_counter()
                connection.connect(target[4])
                durations.append(time.perf_counter() - start_time)
        return 1000 * statistics.median(durations)


class LocalCluster(Cluster):
    """A cluster of processes on this machine, managed with `epochgraph cluster`."""

    def __init__(self, program, directory, cpu_list=None):
        super().__init__(program, [])
        self.directory = directory
        self.cpu_list = cpu_list

    def is_created(self):
        return (self.directory / "cluster.json").exists()

    def create_cluster(self, partitions, replicas, storage_nodes, gateways, extra_arguments=()):
        """Starts a development cluster, which has neither TLS nor tokens."""
        port_count = storage_nodes + PORTS_PER_GATEWAY * gateways + MAX_SEQUENCER_COUNT
        self.start_nodes(
            *("--partitions", partitions, "--replicas", replicas),
            *("--storage-nodes", storage_nodes, "--gateways", gateways),
            *("--base-port", find_free_ports(port_count), *extra_arguments),
        )

    def generate_cluster(
        self, host_count: int, replica_count: int, arguments: list, has_sites: bool = False
    ) -> None:
        """Starts the cluster that `config generate` plans for hosts with loopback addresses."""
        zone_count = max(ZONE_COUNT, replica_count)
        group = "site=site" if has_sites else "zone"
        hosts = [
            f"{FIRST_HOST + index} {group}-{index % zone_count}\n" for index in range(host_count)
        ]
        command = [self.program, "config", "generate", "--hosts", "/dev/stdin"]
        command += ["--out", self.directory, "--replicas", replica_count]
        command += ["--set", "shutdown_delay_ms=1000", *arguments]
        run_command(command, input="".join(hosts))
        for path in list((self.directory / "nodes").iterdir()):
            path.rename(self.directory / path.name)
        # The network faults identify a node by its port, so no two hosts may use the same one.
        config_path = self.directory / "cluster.toml"
        config = config_path.read_text()
        ports = itertools.count(find_free_ports(len(NODE_ADDRESS_PATTERN.findall(config))))
        config_path.write_text(
            NODE_ADDRESS_PATTERN.sub(lambda match: f'"{match[1]}:{next(ports)}"', config)
        )
        for node_id, roles, *_ in self.list_configured_nodes():
            if "sequencer" in roles:
                command = [self.program, "init", "--config", config_path, "--id", node_id]
                run_command(command + ["--data-dir", self.directory / node_id])
        self.start_nodes()

    def list_configured_nodes(self) -> list[list[str]]:
        """Returns the rows of `config nodes`, which start with the id, roles and address."""
        command = [self.program, "config", "nodes", "--config", self.directory / "cluster.toml"]
        return [line.split("\t") for line in run_command(command).splitlines()]

    def export_credentials(self, client_directory: Path) -> None:
        """Makes this process and its children use the token and CA of `config generate`."""
        os.environ["EPOCHGRAPH_TOKEN"] = (client_directory / "admin.token").read_text().strip()
        self.ca_file = os.environ["EPOCHGRAPH_CA_FILE"] = str(client_directory / "ca.crt")
        self.tls_context.load_verify_locations(self.ca_file)

    def start_nodes(self, *arguments, **process_options):
        if (self.directory / "clients").exists():
            self.export_credentials(self.directory / "clients")
        command = [self.program, "cluster", "start", "--dir", self.directory, *arguments]
        if self.ca_file:  # For the readiness probe; the command has no --ca-file.
            command = ["env", f"SSL_CERT_FILE={self.ca_file}", *command]
        run_command(pin_command(command, self.cpu_list), **process_options)
        self.urls = self.get_urls("http")

    def stop_nodes(self):
        if self.is_created():
            run_command([self.program, "cluster", "stop", "--dir", self.directory])

    def get_nodes(self):
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def get_urls(self, protocol):
        scheme = {"http": "https", "bolt": "bolt+s"}[protocol] if self.ca_file else protocol
        return [f"{scheme}://{node[protocol]}" for node in self.get_nodes() if protocol in node]


def discard_cluster(directory):
    LocalCluster(SERVER_PROGRAM, directory / "cluster").stop_nodes()
    shutil.rmtree(directory)


@contextlib.contextmanager
def create_directory(parent=None):
    """Yields a new directory, by default on the build's disk, because /tmp may be in memory.

    Afterwards it stops the cluster in its subdirectory `cluster`, if any, and deletes it."""
    directory = Path(tempfile.mkdtemp(prefix="bench-", dir=parent or BUILD_DIRECTORY.parent))
    try:
        yield directory
    finally:
        discard_cluster(directory)


def run_command(command, **options):
    """Returns the command's standard output, or raises an error with all of its output."""
    words = [str(word) for word in command]
    result = subprocess.run(words, capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise BenchmarkError(
            f"{' '.join(words)} exited with status {result.returncode}:\n"
            f"{result.stdout[-2000:]}{result.stderr[-2000:]}"
        )
    return result.stdout
