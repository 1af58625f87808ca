"""Queries that wait for paused storage nodes stay within their gateway's memory limit."""

import contextlib
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest

from harness.cluster import Cluster, is_process_running
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "id": "int", "props": {"amount": "int"}}},
}
REQUEST_COUNT = 500
PRODUCER_COUNT = 32
STREAM_COUNT = 4000


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(
        {"worker_threads": 8}, partitions=1, replicas=1, sequencers=1, gateways=1
    )
    skip_under_sanitizer(cluster.get_nodes("gateway")[0]["pid"])
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def send_requests_during_pause(cluster: Cluster, body: dict) -> list[int]:
    """Returns the status of each request, and checks that the gateway answers afterwards."""
    pid = cluster.get_nodes("gateway")[0]["pid"]
    set_memory_limit(pid, compute_limit_bytes(pid, 96 << 20))
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    time.sleep(1)  # The gateway measures its memory periodically.
    cluster.signal_nodes(storage_ids, signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        connections = [cluster.create_client().connection for _ in range(REQUEST_COUNT)]
        for connection in connections:
            stack.callback(connection.close)
            connection.request("POST", "/v1/queries", json.dumps(body | {"timeout_ms": 30_000}))
        time.sleep(1)
        cluster.signal_nodes(storage_ids, signal.SIGCONT)
        statuses = [connection.getresponse().status for connection in connections]
    assert is_process_running(pid) and set(statuses) <= {200, 429, 503}
    assert cluster.create_client().fetch_rows("RETURN 1") == [[1]]
    return statuses


def test_requests_with_positions(cluster: Cluster) -> None:
    def create_streams(first_index: int) -> None:
        client = cluster.create_client()
        for index in range(first_index, STREAM_COUNT, PRODUCER_COUNT):
            reply = client.post_events(f"{index:0120}", [{"op": "noop"}], 1, wait="accepted")
            reply.get_success_body()

    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        list(executor.map(create_streams, range(PRODUCER_COUNT)))
    body = {"queries": [{"query": "MATCH (c:Card {id: 1}) RETURN c"}], "include_positions": True}
    assert 200 in send_requests_during_pause(cluster, body)


@pytest.mark.parametrize("aggregate_count, literal_bytes", [(30, 0), (1, 50_000)])
def test_requests_for_a_query_set(
    cluster: Cluster, aggregate_count: int, literal_bytes: int
) -> None:
    def create_query(index: int) -> dict:
        columns = [
            f"sum(CASE WHEN q.amount > {index + offset} THEN p.amount END)"
            for offset in range(aggregate_count)
        ]
        pattern = "(:Card {id: $card})-[p:PAID]->()-[q:PAID]->()"
        query = (
            f"MATCH {pattern} RETURN size('{'x' * literal_bytes}') AS size, {', '.join(columns)}"
        )
        return {"name": f"feature_{index}", "query": query}

    definition = {"queries": [create_query(index) for index in range(100)]}
    client = cluster.create_client()
    client.send_request("PUT", "/v1/query-sets/checkout", definition).get_success_body()
    body = {"query_set": "checkout", "params": {"card": 1}}
    client.send_request("POST", "/v1/queries", body | {"timeout_ms": 30_000}).get_success_body()
    assert 200 in send_requests_during_pause(cluster, body)
