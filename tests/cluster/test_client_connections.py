"""Slow, idle and excess connections neither lose responses nor harm other clients."""

import contextlib
import json
import re
import resource
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest

from clients.test_bolt_protocol import DISCARD, RUN, SUCCESS, BoltConnection
from cluster.cli.test_cli_security import Deployment, run_deployment
from harness.client import CONNECTION_ERRORS, wait_until
from harness.cluster import BINARY, is_process_running

MIB = 1 << 20
TEXT_QUERY = "UNWIND range(1, $count) AS number RETURN $text"

skip_under_sanitizers = pytest.mark.skipif(
    BINARY.parent.name in ("address", "thread"), reason="needs the release build's allocator"
)


def format_text_query(kilobyte_count: int) -> str:
    parameters = {"count": kilobyte_count, "text": "x" * 1000}
    return json.dumps({"query": TEXT_QUERY, "params": parameters, "timeout_ms": 60_000})


def get_gateway_process(deployment: Deployment) -> subprocess.Popen:
    node_id = next(node[0] for node in deployment.nodes if node[4] == deployment.address)
    return deployment.processes[node_id]


@skip_under_sanitizers
def test_steady_reader_of_a_large_result_is_not_closed(start_cluster: Callable) -> None:
    connection = start_cluster(partitions=1, replicas=1).create_client().connection
    connection.request("POST", "/v1/query", format_text_query(150_000))
    response = connection.getresponse()
    assert response.status == 200
    remaining_bytes = response.length
    for _ in range(100):
        remaining_bytes -= len(response.read(12_500))
        time.sleep(0.05)
    assert len(response.read()) == remaining_bytes


def test_query_ends_when_its_client_disconnects(start_cluster: Callable) -> None:
    cluster = start_cluster({"worker_threads": 1}, partitions=1, replicas=1, sequencers=1)
    client = cluster.create_client()

    def list_running_queries() -> list[dict]:
        return client.send_request("GET", "/v1/running-queries").get_success_body()["queries"]

    with contextlib.closing(cluster.create_client().connection) as connection:
        request = {"query": "RETURN 1", "min_epoch": 10**12, "timeout_ms": 3_600_000}
        connection.request("POST", "/v1/query", json.dumps(request))
        wait_until(list_running_queries, "a pending query")
    wait_until(lambda: not list_running_queries(), "the query's cancellation")


def test_stopping_gateway_waits_until_the_response_is_delivered(start_cluster: Callable) -> None:
    settings = {"shutdown_delay_ms": 0, "shutdown_timeout_ms": 600_000}
    cluster = start_cluster(settings, partitions=1, replicas=1)
    gateway, connection = cluster.get_nodes("gateway")[0], cluster.create_client().connection
    connection.request("POST", "/v1/query", format_text_query(1000))
    response = connection.getresponse()
    cluster.signal_nodes([gateway["id"]], signal.SIGTERM)
    time.sleep(1)
    # A socket without a process answers with a reset, and discards its unsent bytes.
    connection.sock.sendall(b"\r\n")
    assert len(json.loads(response.read())["rows"]) == 1000
    wait_until(lambda: not is_process_running(gateway["pid"]), "exit of the gateway")


@skip_under_sanitizers
def test_idle_connections_release_their_buffers(tmp_path: Path) -> None:
    with run_deployment(tmp_path) as deployment:
        status_path = Path(f"/proc/{get_gateway_process(deployment).pid}/status")

        def read_resident_bytes() -> int:
            return int(re.search(r"VmRSS:\s+(\d+)", status_path.read_text())[1]) * 1024

        initial_bytes = read_resident_bytes()
        clients = [deployment.create_client(deployment.read_token("read")) for _ in range(300)]
        for client in clients:
            body = format_text_query(900) + " " * 900_000
            assert client.send_request("POST", "/v1/query", body).status == 200
        wait_until(lambda: read_resident_bytes() - initial_bytes < 150 * MIB, "release", 20)


@pytest.mark.parametrize("limit_name", ["descriptors", "max_connections"])
def test_connections_without_a_token_yield_to_new_clients(tmp_path: Path, limit_name: str) -> None:
    flags = ["--set", "max_connections=100"] if limit_name == "max_connections" else []
    with run_deployment(tmp_path, *flags) as deployment:
        if limit_name == "descriptors":
            resource.prlimit(
                get_gateway_process(deployment).pid, resource.RLIMIT_NOFILE, (512, 512)
            )
        token = deployment.read_token("read")
        first_client = deployment.create_client(token)
        assert first_client.fetch_rows("RETURN 1") == [[1]]
        idle_clients = [deployment.create_client("") for _ in range(450)]
        for client in idle_clients:
            with contextlib.suppress(*CONNECTION_ERRORS):
                client.send_request("GET", "/readyz")
        time.sleep(1.1)  # At max_connections, younger connections are not evicted.
        for client in [first_client, *(deployment.create_client(token) for _ in range(20))]:
            assert client.fetch_rows("RETURN 1") == [[1]]


def test_connection_limit_is_reported_over_tls(tmp_path: Path) -> None:
    with run_deployment(tmp_path, "--set", "max_connections=5") as deployment:
        clients = [deployment.create_client(deployment.read_token("read")) for _ in range(5)]
        for client in clients:
            wait_until(lambda: client.post_query("RETURN 1").status == 200, "free connection")
        host, port = deployment.address.split(":")
        context = ssl.create_default_context(cafile=deployment.ca_path)
        plain_socket = socket.create_connection((host, int(port)), timeout=60)
        with context.wrap_socket(plain_socket, server_hostname=host) as connection:
            assert connection.recv(4096).startswith(b"HTTP/1.1 503")


def test_bolt_limit_closes_stalled_connections_of_any_worker(start_cluster: Callable) -> None:
    cluster = start_cluster({"bolt_max_open_result_bytes": 2 * MIB}, partitions=1, replicas=1)

    def run_query(connection: BoltConnection, kilobyte_count: int) -> None:
        parameters = {"count": kilobyte_count, "text": "x" * 1000}
        assert connection.send_request(RUN, TEXT_QUERY, parameters, {})[1] == SUCCESS

    with contextlib.ExitStack() as stack:
        # The two workers take connections in turns.
        first, active, second = (stack.enter_context(BoltConnection(cluster)) for _ in range(3))
        run_query(first, 1800)
        run_query(second, 1800)
        time.sleep(1)
        run_query(active, 1000)
        assert active.send_request(DISCARD, {"n": -1})[1] == SUCCESS
