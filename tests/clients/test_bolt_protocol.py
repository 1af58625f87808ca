"""Bolt, through a minimal client that can do what drivers do not."""

import contextlib
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import wait_until
from harness.cluster import Cluster
from harness.markers import HAS_SANITIZER

HELLO, RESET, RUN, BEGIN, DISCARD, PULL, SUCCESS = 0x01, 0x0F, 0x10, 0x11, 0x2F, 0x3F, 0x70
IGNORED = 0x7E
MAX_OPEN_RESULT_BYTES = 2 << 20


def pack_value(value: int | str | dict) -> bytes:
    if isinstance(value, int):
        return struct.pack(">Bq", 0xCB, value)
    if isinstance(value, str):
        return struct.pack(">BH", 0xD1, len(value.encode())) + value.encode()
    entries = (pack_value(key) + pack_value(element) for key, element in value.items())
    return bytes([0xA0 + len(value)]) + b"".join(entries)


def pack_message(tag: int, *fields: str | dict) -> bytes:
    body = bytes([0xB0 + len(fields), tag]) + b"".join(map(pack_value, fields))
    return struct.pack(">H", len(body)) + body + bytes(2)


class BoltConnection(contextlib.ExitStack):
    def __init__(self, cluster: Cluster, hello: dict | None = None, gateway_index: int = 0):
        super().__init__()
        host, port = cluster.get_nodes("gateway")[gateway_index]["bolt"].split(":")
        self.socket = self.enter_context(socket.create_connection((host, int(port)), timeout=60))
        self.input = self.enter_context(self.socket.makefile("rb"))
        self.socket.sendall(bytes.fromhex("6060b017 00000005") + bytes(12))
        assert self.input.read(4) == bytes.fromhex("00000005")
        assert self.send_request(HELLO, hello or {})[1] == SUCCESS

    def send_request(self, tag: int, *fields: str | dict) -> bytes:
        """Returns the next message from the server."""
        self.socket.sendall(pack_message(tag, *fields))
        return self.receive_message()

    def receive_message(self) -> bytes:
        message = b""
        while header := self.input.read(2):
            chunk = self.input.read(int.from_bytes(header, "big"))
            if message and not chunk:
                return message
            message += chunk
        raise ConnectionError("the server closed the connection")


@pytest.fixture(scope="module")
def cluster(start_module_cluster) -> Cluster:
    settings = {"bolt_max_open_result_bytes": MAX_OPEN_RESULT_BYTES}
    return start_module_cluster(partitions=1, replicas=1, settings=settings)


@pytest.mark.parametrize(
    "key",
    [
        "max_staleness",
        "maxStalenessMs",
        "max_stalness_ms",
        "staleness_s",
        "minEpoch",
        "min_epcoh",
        "min_position",
        "timeout",
    ],
)
def test_misspelled_option_is_refused(cluster, key):
    with BoltConnection(cluster) as connection:
        assert b"resembles the option" in connection.send_request(BEGIN, {"tx_metadata": {key: 1}})


def test_metadata_of_the_application_is_accepted(cluster):
    metadata = {"app": "scorer", "epoch": 1, "timestamp_ms": 1, "max_staleness_ms": 2000}
    with BoltConnection(cluster) as connection:
        assert connection.send_request(BEGIN, {"tx_metadata": metadata})[1] == SUCCESS


@pytest.mark.parametrize("is_pipelined", [False, True])
@pytest.mark.parametrize("metadata", [{}, {"min_epoch": 10**12}], ids=["running", "waiting"])
def test_reset_interrupts_a_query(cluster: Cluster, metadata: dict, is_pipelined: bool) -> None:
    query = "UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN sum(a % b)"
    extra = {"tx_timeout": 40_000, "tx_metadata": metadata}
    messages = pack_message(RUN, query, {}, extra) + pack_message(PULL, {"n": -1})
    client = cluster.create_client()

    def is_query_listed() -> bool:
        return "UNWIND" in str(client.send_request("GET", "/v1/running-queries").get_success_body())

    with BoltConnection(cluster) as connection:
        if not is_pipelined:
            connection.socket.sendall(messages)
            wait_until(is_query_listed, "running query")
        connection.socket.sendall((messages if is_pipelined else b"") + pack_message(RESET))
        assert b"CANCELLED" in connection.receive_message()
        assert [connection.receive_message()[1] for _ in range(2)] == [IGNORED, SUCCESS]
        assert not is_query_listed()
        assert connection.send_request(RUN, "RETURN 1", {}, {})[1] == SUCCESS


def test_timeout_while_awaiting_freshness_is_not_transient(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1)
    sequencer_ids = [node["id"] for node in cluster.get_nodes("sequencer")]
    extra = {"tx_timeout": 50, "tx_metadata": {"max_staleness_ms": 100}}

    def is_timeout_reported() -> bool:
        with BoltConnection(cluster) as connection:
            reply = connection.send_request(RUN, "RETURN 1", {}, extra)
        return b"ClientError.Transaction.TransactionTimedOut" in reply and b"STALE" in reply

    cluster.signal_nodes(sequencer_ids, signal.SIGKILL)
    wait_until(is_timeout_reported, "a stale snapshot")


def test_stale_snapshot_is_transient_without_a_client_timeout(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.signal_nodes([node["id"] for node in cluster.get_nodes("sequencer")], signal.SIGKILL)
    with BoltConnection(cluster) as connection:
        extra = {"tx_metadata": {"max_staleness_ms": 0}}
        assert b"Neo.TransientError" in connection.send_request(RUN, "RETURN 1", {}, extra)


def test_immediate_failure_within_a_short_timeout_is_not_transient(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    cluster.signal_nodes([cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    wait_until(lambda: client.get_status()["blocking_partition"] == 0, "stalled partition")
    extra = {"tx_timeout": 900, "tx_metadata": {"max_staleness_ms": 100}}
    with BoltConnection(cluster) as connection:
        reply = connection.send_request(RUN, "MATCH (a:A {id: 1}) RETURN a", {}, extra)
    assert b"ClientError.Transaction.TransactionTimedOut" in reply


def test_later_query_of_a_transaction_does_not_wait_for_a_silent_partition(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema({"nodes": {"A": {"id": "int"}}})
    with BoltConnection(cluster) as connection:
        connection.send_request(
            BEGIN, {"tx_timeout": 12_000, "tx_metadata": {"max_staleness_ms": 9000}}
        )
        assert connection.send_request(RUN, "RETURN 1", {}, {})[1] == SUCCESS
        storage_ids = [cluster.get_nodes("storage")[0]["id"]]
        cluster.signal_nodes(storage_ids, signal.SIGSTOP)
        reply = connection.send_request(RUN, "MATCH (a:A {id: 1}) RETURN a", {}, {})
        cluster.signal_nodes(storage_ids, signal.SIGKILL)
    assert b"TransientError.General.Unavailable" in reply


def test_server_stops_reading_from_a_client_that_never_reads(cluster):
    requests = pack_message(RUN, "RETURN $text", {"text": "x" * 60_000}, {})
    requests += pack_message(PULL, {"n": -1})
    with BoltConnection(cluster) as connection, pytest.raises(TimeoutError):
        connection.socket.settimeout(2)
        for _ in range(2000):
            connection.socket.sendall(requests)


def test_unfetched_empty_results_count_toward_the_limit(cluster):
    query = f"UNWIND [] AS n RETURN '{'x' * 30_000}'"
    with BoltConnection(cluster) as connection:
        connection.send_request(BEGIN, {})
        query_count = MAX_OPEN_RESULT_BYTES // len(query) + 2
        replies = (connection.send_request(RUN, query, {}, {}) for _ in range(query_count))
        assert any(b"bolt_max_open_result_bytes" in reply for reply in replies)


def test_stalled_connections_are_closed_when_all_exceed_the_limit(cluster):
    query = f"RETURN range(1, {MAX_OPEN_RESULT_BYTES // 32})"
    with contextlib.ExitStack() as stack:
        idle, *stalled = [stack.enter_context(BoltConnection(cluster)) for _ in range(9)]
        for connection in stalled:
            assert connection.send_request(RUN, query, {}, {})[1] == SUCCESS
        assert stalled[-1].send_request(DISCARD, {"n": -1})[1] == SUCCESS
        assert idle.send_request(RESET)[1] == SUCCESS
        with pytest.raises(ConnectionError):
            stalled[0].send_request(DISCARD, {"n": -1})


def run_pipelined_queries(cluster: Cluster, is_stopping: threading.Event) -> None:
    """Checks that every reply arrives, in order."""
    query = "RETURN $index + size([x IN range(1, 5000) WHERE x < 0])"
    requests = b"".join(
        pack_message(RUN, query, {"index": index}, {}) + pack_message(PULL, {"n": -1})
        for index in range(8)
    )
    with BoltConnection(cluster) as connection:
        while not is_stopping.is_set():
            connection.socket.sendall(requests)
            for index in range(8):
                header, record, summary = (connection.receive_message() for _ in range(3))
                assert (header[1], record[-1], summary[1]) == (SUCCESS, index, SUCCESS)


def test_connections_move_to_more_workers_under_load(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, settings={"worker_threads": 3})
    client = cluster.create_client()
    long_query = "UNWIND range(1, 1000) AS x UNWIND range(1, 2000) AS y RETURN sum(x * y)"

    def has_load_moved_connections() -> bool:
        # Connections that open while several workers are active need not move.
        wait_until(lambda: client.fetch_metric("http_active_loops", "local") == [1], "one worker")
        is_stopping = threading.Event()
        with ThreadPoolExecutor(6) as executor:
            results = executor.map(run_pipelined_queries, [cluster] * 6, [is_stopping] * 6)
            try:
                for _ in range(3):
                    client.fetch_rows(long_query, timeout_ms=60_000)
            finally:
                is_stopping.set()
            list(results)
        return client.fetch_metric("bolt_moved_connections_total", "local")[0] >= 3

    # One attempt takes a minute under ThreadSanitizer.
    wait_until(has_load_moved_connections, "moved connections", 240 if HAS_SANITIZER else 60)
