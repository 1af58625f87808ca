"""Scans of a hub that stored aggregates should avoid, or that idle cores should shorten."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster
from harness.events import upsert_edge
from harness.hub_stalls import stall_other_partition, wait_for_bounded_row
from harness.markers import expect_bug, require_fix

EDGE_COUNT = 50_000
WORKER_COUNT = 4
SCHEMA = {
    "nodes": {"Card": {"id": "int"}, "Merchant": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Merchant"]], "props": {"amount": "int"}}},
}
HUB = "MATCH (:Merchant {id: 1})<-[p:PAID]-()"
SUM_QUERY = f"{HUB} RETURN sum(p.amount)"


def make_costly_query(list_size: int, modulus: int = 7) -> str:
    """Its list is evaluated once for each distinct amount."""
    elements = f"range(p.amount, p.amount + {list_size})"
    return f"{HUB} RETURN sum(size([x IN {elements} WHERE x % {modulus} = 0]))"


def make_payments(card_ids: range) -> list[dict]:
    return [upsert_edge("PAID", ("Card", each), ("Merchant", 1), amount=each) for each in card_ids]


def load_hub(cluster: Cluster) -> Client:
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(make_payments(range(EDGE_COUNT)))
    return client


def profile_query(client: Client, query: str) -> dict:
    return client.post_query(f"PROFILE {query}", timeout_ms=50_000).get_success_body()["profile"]


def is_hub_scanned(client: Client, query: str) -> bool:
    return profile_query(client, query)["edges_read"] >= EDGE_COUNT // 4


def store_queries(client: Client, queries: list[str]) -> None:
    query_set = {"queries": [{"query": query} for query in queries]}
    client.send_request("PUT", "/v1/query-sets/hub?timeout_ms=50000", query_set).get_success_body()


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@expect_bug("CRASH-313", is_race=True)
def test_stored_query_does_not_scan_a_hub_during_its_split(start_small_cluster) -> None:
    """A query has to arrive between the cutover and the end of the build."""
    cluster = start_small_cluster({"hub_split_degree": EDGE_COUNT + 2000}, partitions=2)
    client = load_hub(cluster)
    queries = [make_costly_query(20, modulus) for modulus in range(2, 10)]
    store_queries(client, queries)
    assert not any(is_hub_scanned(client, query) for query in queries)
    client.append_events(make_payments(range(EDGE_COUNT, EDGE_COUNT + 4000)))
    scan_flags = []

    def are_fragments_built() -> bool:
        has_split = profile_query(client, f"{HUB} RETURN count(*)")["partitions"] == 2
        scan_flags.append(any(is_hub_scanned(client, query) for query in queries))
        return has_split and not scan_flags[-1]

    wait_until(are_fragments_built, "aggregates of both fragments")
    require_fix(not any(scan_flags))


@expect_bug("CRASH-311")
def test_stored_query_does_not_scan_a_hub_after_a_restart_in_a_stall(start_small_cluster) -> None:
    cluster = start_small_cluster(partitions=2, storage_nodes=2)
    client = load_hub(cluster)
    store_queries(client, [SUM_QUERY])
    with stall_other_partition(cluster, client) as hub_id:
        client.post_events(
            "late", make_payments(range(EDGE_COUNT, EDGE_COUNT + 100)), 1, wait="accepted"
        ).get_success_body()
        assert not is_hub_scanned(client, SUM_QUERY)
        cluster.signal_nodes([hub_id], signal.SIGKILL)
        cluster.start_node(hub_id)
        wait_until(
            lambda: client.fetch_metric("storage_kept_aggregates") == [1]
            and client.fetch_metric("storage_unbuilt_aggregates") == [0],
            "build on the restarted node",
        )
        require_fix(not is_hub_scanned(client, SUM_QUERY))


@expect_bug("CRASH-520")
def test_stored_query_does_not_scan_a_hub_after_a_bounded_read_in_a_long_stall(
    start_small_cluster,
) -> None:
    """The hub's log of changes holds at most 256 bytes per edge, and a change takes 120."""
    cluster = start_small_cluster(partitions=2, storage_nodes=2)
    client = load_hub(cluster)
    store_queries(client, [SUM_QUERY])
    with stall_other_partition(cluster, client):
        assert not is_hub_scanned(client, SUM_QUERY)
        for amount in range(1, 4):
            events = [
                upsert_edge("PAID", ("Card", each), ("Merchant", 1), amount=amount)
                for each in range(EDGE_COUNT)
            ]
            first_seq = (amount - 1) * EDGE_COUNT + 1
            client.post_events("late", events, first_seq, wait="accepted").get_success_body()
        wait_for_bounded_row(cluster, SUM_QUERY, {}, [3 * EDGE_COUNT])
        profile_query(client, SUM_QUERY)  # It would count the changes that it reverts as edges.
        require_fix(not is_hub_scanned(client, SUM_QUERY))


@expect_bug("CRASH-114")
def test_costly_scan_of_a_hub_uses_several_cores(start_small_cluster) -> None:
    if len(os.sched_getaffinity(0)) < WORKER_COUNT:
        pytest.skip(f"needs {WORKER_COUNT} CPUs")
    cluster = start_small_cluster({"worker_threads": WORKER_COUNT})
    client = load_hub(cluster)
    pid = cluster.get_nodes("storage")[0]["pid"]
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pid)
    assert is_hub_scanned(client, make_costly_query(200))
    cpu_seconds = read_cpu_seconds(pid) - start_cpu_seconds
    assert cpu_seconds > 0.1, "the scan is too short for the resolution of the CPU time"
    require_fix(cpu_seconds / (time.monotonic() - start_time) > WORKER_COUNT / 2)


@expect_bug("CRASH-490")
def test_stored_query_with_a_costly_expression_does_not_scan_a_hub(start_small_cluster) -> None:
    client = load_hub(start_small_cluster())
    store_queries(client, [make_costly_query(20), make_costly_query(200)])
    assert not is_hub_scanned(client, make_costly_query(20))
    require_fix(not is_hub_scanned(client, make_costly_query(200)))
