"""Servers with several workers, which have the gateway and storage roles."""

import http.client
import json
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.checked_load import CheckedLoad
from harness.client import wait_until
from harness.thread_stalls import stall_waiting_workers

PIPELINE_DEPTH = 8


def start_servers(start_cluster, **settings):
    return start_cluster(
        partitions=4,
        storage_nodes=6,
        gateways=4,
        colocate_gateways=True,
        settings={"worker_threads": 3, **settings},
    )


def run_pipelined_queries(address: str, is_stopping: threading.Event) -> None:
    """Checks that every reply arrives in order, and that the epochs never decrease."""
    host, port = address.split(":")
    query = "RETURN $index, size([x IN range(1, 500) WHERE x % 2 = 0])"
    bodies = [json.dumps({"query": query, "params": {"index": i}}) for i in range(PIPELINE_DEPTH)]
    head = "POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n"
    requests = "".join(head.format(len(body)) + body for body in bodies).encode()
    last_epoch = 0
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        with connection.makefile("rb") as responses:
            while not is_stopping.is_set():
                connection.sendall(requests)
                for index in range(PIPELINE_DEPTH):
                    responses.readline()
                    size = int(http.client.parse_headers(responses)["Content-Length"])
                    reply = json.loads(responses.read(size))
                    assert reply.get("rows") == [[index, 250]], reply
                    assert reply["epoch"] >= last_epoch
                    last_epoch = reply["epoch"]


@pytest.mark.parametrize("node_index", [3, 5], ids=["gateway", "storage"])
@pytest.mark.parametrize("worker_count", [0, 3])
def test_reads_survive_a_paused_and_killed_server(start_cluster, node_index, worker_count):
    cluster = start_servers(start_cluster, worker_threads=worker_count)
    with CheckedLoad(cluster) as load:
        node_id = cluster.get_nodes("storage")[node_index]["id"]
        for signal_number in (signal.SIGSTOP, signal.SIGCONT, signal.SIGKILL):
            cluster.signal_nodes([node_id], signal_number)
            load.wait_for_progress()
        cluster.start_nodes()


def test_connections_move_to_more_workers_under_load(start_cluster):
    cluster = start_servers(start_cluster)
    client, analyst = cluster.create_client(), cluster.create_client()
    long_query = "UNWIND range(1, 1000) AS x UNWIND range(1, 2000) AS y RETURN sum(x * y)"

    def has_load_moved_connections() -> bool:
        # Connections that open while several workers are active need not move.
        wait_until(lambda: client.fetch_metric("http_active_loops", "local") == [1], "one worker")
        is_stopping = threading.Event()
        with ThreadPoolExecutor(6) as executor:
            results = executor.map(run_pipelined_queries, [client.address] * 6, [is_stopping] * 6)
            try:
                for _ in range(3):
                    analyst.fetch_rows(long_query, timeout_ms=60_000)
            finally:
                is_stopping.set()
            list(results)
        return client.fetch_metric("http_moved_connections_total", "local")[0] >= 3

    wait_until(has_load_moved_connections, "moved connections")


def test_standby_thread_serves_the_connections_of_a_stalled_worker(start_cluster):
    cluster = start_servers(start_cluster, worker_threads=1)
    client, pid = cluster.create_client(), cluster.get_nodes("gateway")[0]["pid"]
    batch = {"queries": [{"query": "RETURN 1"}] * 32, "timeout_ms": 60_000}

    def is_answered_during_stall() -> bool:
        # The standbys watch only a worker that has many requests.
        for _ in range(3):
            client.send_request("POST", "/v1/queries", batch).get_success_body()
        with ThreadPoolExecutor(1) as executor, stall_waiting_workers(pid) as stalled_count:
            answer = executor.submit(client.fetch_rows, "RETURN 7", timeout_ms=60_000)
            is_answered = stalled_count > 0 and bool(wait([answer], timeout=1).done)
        assert answer.result() == [[7]]
        return is_answered

    with CheckedLoad(cluster):
        for _ in range(5):
            wait_until(is_answered_during_stall, "an answer during a stall")
    assert client.fetch_metric("worker_takeovers_total", "local")[0] > 0

    def is_at_rest() -> bool:
        names = ["standby_wakeups_total", "event_loop_poll_seconds_total"]
        first = [sum(client.fetch_metric(name, "local")) for name in names]
        time.sleep(0.5)
        last = [sum(client.fetch_metric(name, "local")) for name in names]
        return last[0] == first[0] and last[1] - first[1] < 0.01

    wait_until(is_at_rest, "an idle server without polls or wake-ups of standbys")


def test_metrics_and_limits_cover_the_whole_process(start_cluster):
    cluster = start_servers(start_cluster, max_connections=8)
    clients = [cluster.create_client() for _ in range(8)]
    (query_count,) = clients[0].fetch_metric("queries_total", "local")
    for client in clients:
        assert client.fetch_rows("RETURN 1") == [[1]]
    assert clients[0].fetch_metric("queries_total", "local") == [query_count + 8]
    assert clients[0].fetch_metric("http_connections", "local") == [8]
    assert cluster.create_client().post_query("RETURN 1").error_code == "UNAVAILABLE"
