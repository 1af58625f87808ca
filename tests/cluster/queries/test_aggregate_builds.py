"""The stored aggregates of a hub are ready for the first query, and stay ready without any."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster, run_command
from harness.events import upsert_edge
from harness.hub_stalls import stall_other_partition, wait_for_bounded_row
from harness.memory_limits import read_memory_bytes, set_memory_limit, skip_under_sanitizer

EDGE_COUNT = 20_000
RETENTION_MS = 2000
SCHEMA = {
    "nodes": {"Card": {"id": "int"}, "Merchant": {"id": "int"}},
    "edges": {
        "PAID": {
            "endpoints": [["Card", "Merchant"]],
            "id": "int",
            "props": {"at": "timestamp", "amount": "int"},
        }
    },
}
HUB = "MATCH (:Merchant {id: $merchant})<-[p:PAID]-(c) "
MONTH = "p.at > datetime() - duration('P28D')"
SUM_QUERY = f"{HUB} RETURN sum(p.amount)"
DISTINCT_QUERY = f"{HUB} WHERE {MONTH} AND p.amount > 1 RETURN count(DISTINCT c)"
PARAMETERS = {"merchant": 1, "card": 0, "payment": 0, "since": 0, "limit": 1}
# The first row of each, while every payment has the amount 2 and a card of its own.
RESULTS = {
    SUM_QUERY: [2 * EDGE_COUNT],
    DISTINCT_QUERY: [EDGE_COUNT],
    f"{HUB} WHERE {MONTH} AND p.id <> $payment RETURN count(*), avg(p.amount / 2.0)": [
        EDGE_COUNT - 1,
        1.0,
    ],
    f"{HUB} WHERE p.at > datetime({{epochMillis: $since}}) RETURN max(p.amount + 1)": [3],
    f"{HUB} WHERE {MONTH} AND p.id <> $payment RETURN count(DISTINCT p.amount)": [1],
    "MATCH (:Card {id: $card})-[:PAID {id: $payment}]->()<-[p:PAID]-() "
    "RETURN min(p.amount), count(*)": [2, EDGE_COUNT - 1],
    "MATCH (:Card {id: $card})-[q:PAID {id: $payment}]->()<-[p:PAID]-() "
    "WHERE p.at > q.at - duration('P1D') RETURN sum(p.amount - 1)": [EDGE_COUNT - 1],
    f"RETURN COUNT {{ {HUB} WHERE p.amount % 2 = 0 }}": [EDGE_COUNT],
}
# Its aggregate depends on a parameter, so only its executions show what to keep.
PARAMETER_QUERY = f"{HUB} WHERE p.amount > $limit RETURN sum(p.amount * 3)"


@pytest.fixture
def start_hub_cluster(start_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    def start(has_payments: bool = True, retention_ms: int = RETENTION_MS, **options) -> Cluster:
        settings = {"retention_ms": retention_ms, "shutdown_delay_ms": 0}
        layout = {"partitions": 1, "replicas": 1, "storage_nodes": 1, "sequencers": 1}
        cluster = start_cluster(settings, **{**layout, "gateways": 1, **options})
        cluster.create_client().put_schema(SCHEMA)
        if has_payments:
            append_payments(cluster.create_client(), range(EDGE_COUNT))
        return cluster

    return start


def get_past_time_ms() -> int:
    return int(time.time() * 1000) - 3_600_000


def make_payments(edge_ids: range, amount: int = 2) -> list[dict]:
    start_ms = get_past_time_ms()
    return [
        upsert_edge(
            "PAID", ("Card", each), ("Merchant", 1), each, at=start_ms + each, amount=amount
        )
        for each in edge_ids
    ]


def append_payments(client: Client, edge_ids: range, amount: int = 2) -> None:
    client.append_events(make_payments(edge_ids, amount))


def put_query_set(client: Client, queries: list[str]) -> None:
    query_set = {"queries": [{"query": query} for query in queries]}
    path = "/v1/query-sets/checkout?timeout_ms=50000"
    client.send_request("PUT", path, query_set).get_success_body()


def profile_query(client: Client, query: str) -> tuple[list, bool]:
    """Returns the first row, and whether the query has read a large part of the hub."""
    body = client.post_query(f"PROFILE {query}", PARAMETERS, timeout_ms=50_000).get_success_body()
    return body["rows"][0], body["profile"]["edges_read"] >= EDGE_COUNT // 4


def assert_warm_results(client: Client) -> None:
    for query, row in RESULTS.items():
        assert profile_query(client, query) == (row, False), query


def wait_until_ready(client: Client) -> None:
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")


def test_new_queries_of_a_set_are_warm_at_once_and_after_a_restart(start_hub_cluster) -> None:
    cluster = start_hub_cluster()
    client = cluster.create_client()
    put_query_set(client, [SUM_QUERY])
    put_query_set(client, [*RESULTS, PARAMETER_QUERY])
    assert_warm_results(client)
    cluster.stop_nodes()
    cluster.start_nodes()
    client = cluster.create_client()
    wait_until_ready(client)
    assert_warm_results(client)

    client.send_request("DELETE", "/v1/query-sets/checkout").get_success_body()
    # Those that the queries above have used remain.
    wait_until(
        lambda: sum(client.fetch_metric("storage_kept_aggregates")) <= len(RESULTS),
        "removal of the set's aggregates",
    )


@pytest.mark.parametrize("aggregate", ["count(DISTINCT c)", "sum(p.amount + 1)"])
def test_replaced_set_with_many_aggregates_of_one_hub_is_warm(start_hub_cluster, aggregate) -> None:
    client = start_hub_cluster(retention_ms=60_000).create_client()
    # Queries outside the sets get 32 windows, which both versions exceed, and 64 sets of tiles.
    query_count = 20 if "DISTINCT" in aggregate else 66
    for version in range(2):
        queries = [
            f"{HUB} WHERE p.amount < {100 * version + index + 3} RETURN {aggregate}"
            for index in range(query_count)
        ]
        put_query_set(client, queries)
    assert [query for query in queries if profile_query(client, query)[1]] == []


def test_bulk_load_ends_with_the_aggregates_of_the_sets(start_hub_cluster, tmp_path) -> None:
    cluster = start_hub_cluster(has_payments=False)
    client = cluster.create_client()
    put_query_set(client, list(RESULTS))
    start_ms = get_past_time_ms()
    path = tmp_path / "payments.csv"
    rows = [f"{each},1,{each},{start_ms + each},2\n" for each in range(EDGE_COUNT)]
    path.write_text("".join(["from,to,id,at,amount\n", *rows]))
    command = ["import", "--url", cluster.get_url(), "--edges", f"PAID:Card:Merchant={path}"]
    run_command(*command, "--shard-index", 0, "--shard-count", 1)  # Always a bulk load.
    assert_warm_results(client)


def test_aggregates_outlast_the_retention_and_many_changes(start_hub_cluster) -> None:
    client = start_hub_cluster().create_client()
    put_query_set(client, [SUM_QUERY, DISTINCT_QUERY])
    wait_until(lambda: not profile_query(client, PARAMETER_QUERY)[1], "read of stored aggregates")
    time.sleep(2.5 * RETENTION_MS / 1000)
    assert profile_query(client, SUM_QUERY) == ([2 * EDGE_COUNT], False)
    assert profile_query(client, DISTINCT_QUERY) == ([EDGE_COUNT], False)
    assert profile_query(client, PARAMETER_QUERY) == ([6 * EDGE_COUNT], False)


def test_answers_are_exact_beside_builds_and_changes(start_hub_cluster) -> None:
    cluster = start_hub_cluster()
    stop_event = threading.Event()

    def write_events() -> None:
        client = cluster.create_client()
        for start in range(0, EDGE_COUNT // 2, 100):
            append_payments(client, range(start, start + 100), amount=start % 3)
            client.append_events([{"op": "delete_node", "label": "Card", "id": EDGE_COUNT - start}])
            if stop_event.is_set():
                return

    def compare_with_scans(factor: int) -> None:
        client = cluster.create_client()
        stored = [f"{HUB} RETURN sum(p.amount * {factor})", DISTINCT_QUERY, SUM_QUERY]
        put_query_set(client, stored)
        # No aggregate is stored for a predicate with rand().
        scans = [query.replace(HUB, f"{HUB} WHERE rand() < 2 WITH p, c ") for query in stored]
        request = {
            "queries": [{"query": query, "params": PARAMETERS} for query in stored + scans],
            "timeout_ms": 50_000,
        }
        results = client.send_request("POST", "/v1/queries", request).get_success_body()["results"]
        rows = [result["rows"] for result in results]
        assert rows[: len(stored)] == rows[len(stored) :]

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_events)
        try:
            for factor in range(2, 8):
                compare_with_scans(factor)
        finally:
            stop_event.set()
        writer.result()


def test_paused_replica_delays_neither_a_set_nor_a_gateway(start_hub_cluster) -> None:
    cluster = start_hub_cluster(replicas=3, storage_nodes=3)
    paused_ids = [cluster.get_nodes("storage")[-1]["id"]]
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)
    try:
        put_query_set(cluster.create_client(), [SUM_QUERY])
        cluster.signal_nodes([gateway_id], signal.SIGKILL)
        cluster.start_node(gateway_id)
        wait_until_ready(cluster.create_client())
    finally:
        cluster.signal_nodes(paused_ids, signal.SIGCONT)


@pytest.mark.parametrize("has_bounded_reads", [False, True])
def test_default_reads_stay_warm_in_a_stall(start_hub_cluster, has_bounded_reads: bool) -> None:
    """The hub receives more changes than its log holds without a stall."""
    cluster = start_hub_cluster(retention_ms=60_000, partitions=2, storage_nodes=2)
    client = cluster.create_client()
    queries = [SUM_QUERY, DISTINCT_QUERY]
    put_query_set(client, queries)
    with stall_other_partition(cluster, client):
        for count in (EDGE_COUNT, 2 * EDGE_COUNT):
            events = make_payments(range(count, count + EDGE_COUNT))
            first_seq = count - EDGE_COUNT + 1
            client.post_events("late", events, first_seq, wait="accepted").get_success_body()
            total_count = count + EDGE_COUNT
            # This query has no stored aggregate to move.
            last_query = f"{HUB} WHERE p.id = {total_count - 1} RETURN p.amount"
            wait_for_bounded_row(cluster, last_query, PARAMETERS, [2])
            if has_bounded_reads:
                wait_for_bounded_row(cluster, SUM_QUERY, PARAMETERS, [2 * total_count])
                wait_for_bounded_row(cluster, DISTINCT_QUERY, PARAMETERS, [total_count])
                # The first read back counts the changes that it reverts as edges.
                for query in queries:
                    assert profile_query(client, query)[0] == RESULTS[query], query
            for query in queries:
                assert profile_query(client, query) == (RESULTS[query], False), query


def test_upserts_stop_before_the_aggregates_of_a_hub_are_discarded(start_hub_cluster) -> None:
    cluster = start_hub_cluster()
    client = cluster.create_client()
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    put_query_set(client, [SUM_QUERY, DISTINCT_QUERY])

    def is_throttled() -> bool:
        upsert = upsert_edge("PAID", ("Card", -1), ("Merchant", 2), 0)
        return client.post_events(str(time.time_ns()), [upsert], 1, timeout_ms=500).status == 429

    def keep_available_memory(reserve_factor: float) -> None:
        for _ in range(25):
            # The reserve is a third of a small limit.
            set_memory_limit(pid, int(read_memory_bytes(pid) / (1 - reserve_factor / 3)))
            time.sleep(0.1)
        assert profile_query(client, SUM_QUERY) == ([2 * EDGE_COUNT], False)
        assert profile_query(client, DISTINCT_QUERY) == ([EDGE_COUNT], False)

    keep_available_memory(1.07)
    keep_available_memory(0.95)
    assert is_throttled()
