"""Compilation, cached plans and the plans of waiting queries stay within the memory limits."""

import contextlib
import json
import signal
import time
from typing import Callable

import pytest

from harness.cluster import Cluster, is_process_running
from harness.events import upsert_edge
from harness.memory_limits import (
    compute_limit_bytes,
    read_memory_bytes,
    set_memory_limit,
    skip_under_sanitizer,
)

PAYMENT_SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "id": "int", "props": {"amount": "int"}}},
}
WIDE_SCHEMA = {
    "nodes": {f"L{index}": {"id": "int"} for index in range(10)},
    "edges": {
        f"T{index}": {
            "props": {"b": "bool"},
            "endpoints": [
                [f"L{(index + offset) % 10}", f"L{(3 * index + 2 * offset + 1) % 10}"]
                for offset in range(3)
            ],
        }
        for index in range(20)
    },
}
MAX_MEMORY_BYTES = 16 << 20


@pytest.fixture
def start_with_schema(start_cluster: Callable[..., Cluster]) -> Callable[[dict, dict], Cluster]:
    def start(settings: dict, schema: dict) -> Cluster:
        cluster = start_cluster(
            settings, partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1
        )
        skip_under_sanitizer(cluster.get_nodes("gateway")[0]["pid"])
        cluster.create_client().put_schema(schema)
        return cluster

    return start


def limit_gateway_growth(cluster: Cluster, growth_bytes: int) -> int:
    """Returns the gateway's process id."""
    pid = cluster.get_nodes("gateway")[0]["pid"]
    set_memory_limit(pid, compute_limit_bytes(pid, growth_bytes))
    time.sleep(1)  # The gateway measures its memory periodically.
    return pid


def create_query(literal: int) -> dict:
    columns = ", ".join(
        f"sum(CASE WHEN q.amount > {literal + offset} THEN p.amount END)" for offset in range(30)
    )
    return {"query": f"MATCH (:Card {{id: 1}})-[p:PAID]->()-[q:PAID]->() RETURN {columns}"}


def test_waiting_queries_with_distinct_texts(start_with_schema) -> None:
    cluster = start_with_schema({"worker_threads": 8}, PAYMENT_SCHEMA)
    pid = limit_gateway_growth(cluster, 192 << 20)
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    cluster.signal_nodes(storage_ids, signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.signal_nodes, storage_ids, signal.SIGCONT)
        connections = [cluster.create_client().connection for _ in range(500)]
        for index, connection in enumerate(connections):
            stack.callback(connection.close)
            queries = [create_query(20 * index + offset) for offset in range(20)]
            body = json.dumps({"queries": queries, "timeout_ms": 30_000})
            connection.request("POST", "/v1/queries", body)
        time.sleep(2)
        cluster.signal_nodes(storage_ids, signal.SIGCONT)
        statuses = {connection.getresponse().status for connection in connections}
    assert is_process_running(pid) and statuses <= {200, 429, 503, 504}
    assert cluster.create_client().fetch_rows("RETURN 1") == [[1]]


def test_plan_cache_shrinks_to_the_spare_memory(start_with_schema) -> None:
    cluster = start_with_schema({"worker_threads": 1, "plan_cache_bytes": 1 << 30}, PAYMENT_SCHEMA)
    limit_gateway_growth(cluster, 32 << 20)
    client = cluster.create_client()
    for literal in range(800):
        client.fetch_rows(f"{create_query(literal)['query']} LIMIT 0", timeout_ms=30_000)


@pytest.mark.parametrize(
    "query, expected_rows",
    [
        (
            "MATCH (a)-[p]-(b) RETURN "
            + ", ".join(
                f"count(CASE WHEN {' AND '.join(['p.b'] * 60)} THEN {index} END)"
                for index in range(32)
            ),
            [[2] * 32],
        ),
        (f"RETURN size([{','.join(['1'] * 100_000)}])", None),
    ],
    ids=["conditional_aggregates", "long_list"],
)
def test_compilation_stays_within_max_memory_bytes(
    start_with_schema, query: str, expected_rows: list | None
) -> None:
    cluster = start_with_schema({"max_memory_bytes": MAX_MEMORY_BYTES}, WIDE_SCHEMA)
    client = cluster.create_client()
    client.append_events([upsert_edge("T0", ("L0", 1), ("L1", 2), b=True)])
    pids = [cluster.get_nodes(role)[0]["pid"] for role in ("gateway", "storage")]
    initial_bytes = {pid: read_memory_bytes(pid, "VmHWM") for pid in pids}
    reply = client.post_query(query, timeout_ms=50_000)
    if expected_rows is None:
        assert reply.error_code == "LIMIT_EXCEEDED"
        assert "max_memory_bytes" in reply.body["error"]["message"]
    else:
        assert reply.get_success_body()["rows"] == expected_rows
    for pid in pids:
        assert read_memory_bytes(pid, "VmHWM") - initial_bytes[pid] <= 4 * MAX_MEMORY_BYTES
