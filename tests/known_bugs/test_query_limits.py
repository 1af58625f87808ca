"""Open bugs of the admission, the cost and the statistics of queries."""

import contextlib
import json
import time
from typing import Iterator

import pytest

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_edge
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import read_memory_bytes

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "props": {"amount": "int"}}},
}
UNREACHABLE_EPOCH = 10**12


def list_running_queries(cluster: Cluster) -> list[dict]:
    reply = cluster.create_client().send_request("GET", "/v1/running-queries")
    return reply.get_success_body()["queries"]


@contextlib.contextmanager
def keep_request_pending(cluster: Cluster, request: dict) -> Iterator[None]:
    """The request waits for an epoch. Its connection is closed at the end."""
    with contextlib.closing(cluster.create_client().connection) as connection:
        body = json.dumps({**request, "min_epoch": UNREACHABLE_EPOCH, "timeout_ms": 120_000})
        connection.request("POST", "/v1/queries", body)
        wait_until(lambda: list_running_queries(cluster), "pending request")
        yield


@expect_bug("CRASH-95")
def test_request_with_shared_parameters_throttles_no_other(start_small_cluster) -> None:
    cluster = start_small_cluster()
    queries = [{"query": "RETURN $ids[0]"}] * 300
    with keep_request_pending(cluster, {"queries": queries, "params": {"ids": [0] * 300_000}}):
        reply = cluster.create_client().post_query("RETURN 1", timeout_ms=30_000)
    if reply.error_code == "THROTTLED":
        raise BugIsPresent(reply.body)
    reply.get_success_body()


@expect_bug("CRASH-96")
def test_planning_stays_within_max_memory_bytes(start_small_cluster) -> None:
    max_memory_bytes = 16 << 20
    cluster = start_small_cluster({"max_memory_bytes": max_memory_bytes})
    client = cluster.create_client()
    labels = [f"L{index}" for index in range(10)]
    edges = {
        f"T{index}": {
            "props": {"b": "bool"},
            "endpoints": [
                [labels[(index + k) % 10], labels[(3 * index + 2 * k + 1) % 10]] for k in range(3)
            ],
        }
        for index in range(20)
    }
    client.put_schema({"nodes": {label: {"id": "int"} for label in labels}, "edges": edges})
    condition = " AND ".join(["p.b"] * 60)
    aggregates = [f"count(CASE WHEN {condition} THEN {index} END)" for index in range(32)]
    pid = cluster.get_nodes("gateway")[0]["pid"]
    initial_bytes = read_memory_bytes(pid, "VmHWM")
    query = "MATCH (a)-[p]-(b) RETURN " + ", ".join(aggregates)
    reply = client.post_query(query, timeout_ms=50_000)
    assert reply.error_code in (None, "LIMIT_EXCEEDED"), reply.body
    if (growth_bytes := read_memory_bytes(pid, "VmHWM") - initial_bytes) > 4 * max_memory_bytes:
        raise BugIsPresent(f"the gateway's peak memory grew by {growth_bytes} bytes")


@expect_bug("PROMISE-140")
@pytest.mark.parametrize(
    "clauses",
    [
        "WHERE p.amount > 0 OR null WITH p, c WHERE 1000 / p.amount > 100",
        f"WHERE [p.amount, 0] IN {[[index, index % 5] for index in range(5000)]}",
    ],
    ids=["guard", "step_limit"],
)
def test_distinct_count_fails_only_where_count_fails(start_small_cluster, clauses: str) -> None:
    client = start_small_cluster().create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_edge("PAID", ("Card", index), ("Card", -1), amount=index) for index in range(1000)
    )
    prefix = f"MATCH (:Card {{id: -1}})<-[p:PAID]-(c:Card) {clauses} RETURN "
    expected_rows = client.fetch_rows(prefix + "count(c)", timeout_ms=50_000)
    reply = client.post_query(prefix + "count(DISTINCT c)", timeout_ms=50_000)
    if reply.error_code in ("EVALUATION_ERROR", "LIMIT_EXCEEDED"):
        raise BugIsPresent(reply.body)
    assert reply.get_success_body()["rows"] == expected_rows


@expect_bug("PROMISE-147")
def test_latency_statistics_exclude_the_wait_for_an_epoch(start_small_cluster) -> None:
    client = start_small_cluster().create_client()
    queries = [{"name": "constant", "query": "RETURN 1"}]
    request = {"queries": queries, "min_epoch": UNREACHABLE_EPOCH, "timeout_ms": 1000}

    def find_entries() -> list[dict]:
        assert client.send_request("POST", "/v1/queries", request).status in (503, 504)
        reply = client.send_request("GET", "/v1/query-statistics")
        return [entry for entry in reply.body["queries"] if entry.get("name") == "constant"]

    if ((entry := wait_until(find_entries, "statistics")[0])["p99_ms"] or 0) > 500:
        raise BugIsPresent(entry)


@expect_bug("PROMISE-150", is_race=True)
def test_time_of_a_path_is_proportional_to_its_length(start_small_cluster) -> None:
    client = start_small_cluster().create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_edge("PAID", ("Card", index + 1), ("Card", index)) for index in range(8000)
    )
    durations_s = []
    for length in (800, 8000):
        start_time = time.monotonic()
        query = "MATCH (:Card {id: $length})-[:PAID*]->(c) RETURN count(c)"
        assert client.fetch_rows(query, {"length": length}, timeout_ms=50_000) == [[length]]
        durations_s.append(time.monotonic() - start_time)
    if durations_s[1] > 20 * durations_s[0]:
        raise BugIsPresent(durations_s)
