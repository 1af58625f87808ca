"""Incomplete requests and clients without a token hold little of a gateway's memory."""

import contextlib
import re
import resource
import socket
import ssl
import time
from pathlib import Path
from typing import Iterator

import pytest

from cluster.cli.test_cli_security import Deployment, run_deployment
from harness.client import Client, wait_until
from harness.cluster import BINARY

MIB = 1 << 20

pytestmark = pytest.mark.skipif(
    BINARY.parent.name in ("address", "thread"),
    reason="a sanitizer's allocator does not return freed memory",
)


class Gateway:
    def __init__(self, deployment: Deployment, stack: contextlib.ExitStack):
        self.deployment, self.stack = deployment, stack
        node_id = next(node[0] for node in deployment.nodes if node[4] == deployment.address)
        self.process = deployment.processes[node_id]
        self.tls_context = ssl.create_default_context(cafile=deployment.ca_path)
        self.client: Client = deployment.create_client(deployment.read_token("admin"))

    def read_memory_bytes(self, field: str) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(rf"{field}:\s+(\d+)", status)[1]) * 1024

    def open_connection(self) -> ssl.SSLSocket:
        host, port = self.deployment.address.split(":")
        connection = socket.create_connection((host, int(port)), timeout=60)
        return self.stack.enter_context(
            self.tls_context.wrap_socket(connection, server_hostname=host)
        )

    def begin_request(self, is_producer: bool, declared_size: int, body: bytes) -> None:
        head = "GET /readyz HTTP/1.1\r\n"
        if is_producer:
            token = self.deployment.read_token("ingest")
            head = f"POST /v1/streams/t/events HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"
        head += f"Content-Length: {declared_size}\r\n\r\n"
        self.open_connection().sendall(head.encode() + body)


@pytest.fixture
def gateway(tmp_path: Path) -> Iterator[Gateway]:
    with run_deployment(tmp_path) as deployment, contextlib.ExitStack() as stack:
        gateway = Gateway(deployment, stack)
        deployment.save_event()
        yield gateway
        assert gateway.process.poll() is None


def test_bytes_after_close_notify_are_discarded(gateway: Gateway) -> None:
    initial_bytes = gateway.read_memory_bytes("VmRSS")
    connection = gateway.open_connection()
    connection.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        connection.unwrap()
    connection.settimeout(60)
    for _ in range(256):
        socket.socket.sendall(connection, bytes(MIB))
    assert gateway.read_memory_bytes("VmRSS") - initial_bytes < 64 * MIB


@pytest.mark.parametrize("is_producer", [False, True])
def test_declared_size_is_not_allocated(gateway: Gateway, is_producer: bool) -> None:
    initial_bytes = gateway.read_memory_bytes("VmData")
    for _ in range(200):
        gateway.begin_request(is_producer, 8 * MIB, b" ")
    gateway.deployment.save_event()
    assert gateway.read_memory_bytes("VmData") - initial_bytes < 256 * MIB


def test_bodies_without_a_token_are_not_buffered(gateway: Gateway) -> None:
    initial_bytes = gateway.read_memory_bytes("VmRSS")
    for _ in range(400):
        gateway.begin_request(False, 8 * MIB, bytes(2 * MIB))
    gateway.deployment.save_event()
    assert gateway.read_memory_bytes("VmRSS") - initial_bytes < 100 * MIB


def test_stalled_uploads_stay_within_the_memory_limit(gateway: Gateway) -> None:
    limit_bytes = gateway.read_memory_bytes("VmData") + 768 * MIB
    resource.prlimit(gateway.process.pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    time.sleep(2)  # The gateway reads its limits once a second.
    for _ in range(30):
        gateway.begin_request(True, 64 * MIB, bytes(33 * MIB))
    assert gateway.client.fetch_rows("RETURN 1") == [[1]]
    gateway.stack.close()
    gateway.deployment.save_event()


def test_unread_responses_without_a_token_do_not_accumulate(gateway: Gateway) -> None:
    connection_count = 10
    for _ in range(connection_count):
        gateway.open_connection().sendall(b"GET /console/main.js HTTP/1.1\r\n\r\n" * 2000)

    def fetch_unsent_bytes() -> float:
        return gateway.client.fetch_metric("http_unsent_bytes", "local")[0]

    wait_until(lambda: 0 < fetch_unsent_bytes() == fetch_unsent_bytes(), "blocked connections")
    assert fetch_unsent_bytes() < connection_count * 64 * 1024
