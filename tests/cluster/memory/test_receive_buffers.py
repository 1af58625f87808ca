"""Input that connections have sent ahead, or only in part, does not end a gateway."""

import contextlib
import json
import re
import resource
import socket
import time
from pathlib import Path
from typing import Callable, Iterator

import pytest

from clients.test_bolt_protocol import RUN, SUCCESS, BoltConnection, pack_message
from cluster.memory.test_client_memory import MIB, pytestmark  # noqa: F401
from cluster.memory.test_query_isolation import limit_memory
from harness.cluster import Cluster

CONNECTION_COUNT = 900
FULL_CHUNK = b"\xff\xff" + bytes(0xFFFF)
FUTURE_EPOCH = 1 << 40


@pytest.fixture
def cluster(start_cluster: Callable) -> Iterator[Cluster]:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, 4096), hard_limit))
    cluster = start_cluster(
        partitions=1, replicas=1, sequencers=1, settings={"max_pipelined_requests": 16}
    )
    limit_memory(cluster, 200 * MIB)
    time.sleep(2)  # The gateway reads its limits once a second.
    yield cluster
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def read_data_bytes(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.get_nodes('gateway')[0]['pid']}/status").read_text()
    return int(re.search(r"VmData:\s+(\d+)", status)[1]) * 1024


@pytest.mark.parametrize("is_query_running", [False, True])
def test_bolt_input_stays_within_the_memory_limit(cluster: Cluster, is_query_running: bool) -> None:
    options = {"tx_timeout": 30_000, "tx_metadata": {"min_epoch": FUTURE_EPOCH}}
    query = pack_message(RUN, "RETURN 1", {}, options) if is_query_running else b""
    initial_bytes = read_data_bytes(cluster)
    with contextlib.ExitStack() as stack:
        idle_connection = stack.enter_context(BoltConnection(cluster))
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(BoltConnection(cluster))
            with contextlib.suppress(ConnectionError):
                connection.socket.sendall(query + (10 if is_query_running else 3) * FULL_CHUNK)
        assert idle_connection.send_request(RUN, "RETURN 1", {}, {})[1] == SUCCESS
        assert read_data_bytes(cluster) - initial_bytes < 170 * MIB


def format_query_request(body: bytes) -> bytes:
    return b"POST /v1/query HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)


def test_pipelined_requests_stay_within_the_memory_limit(cluster: Cluster) -> None:
    host, port = cluster.get_nodes("gateway")[0]["http"].split(":")
    query = json.dumps({"query": "RETURN 1", "min_epoch": FUTURE_EPOCH, "timeout_ms": 30_000})
    # A large body raises the size of the connection's reads.
    large_request = format_query_request(b'{"query": "RETURN 1"}'.ljust(MIB))
    backlog = format_query_request(query.encode()) + b"GET /healthz HTTP/1.1\r\n\r\n" * 1000
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection((host, int(port)), 60))
            connection.sendall(large_request + backlog)
            assert connection.recv(12) == b"HTTP/1.1 200"
        assert cluster.create_client().fetch_rows("RETURN 1") == [[1]]
