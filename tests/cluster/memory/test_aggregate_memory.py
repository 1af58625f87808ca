"""Stored aggregates on a storage node whose memory is short."""

import time

from cluster.queries.test_aggregate_builds import (  # noqa: F401
    EDGE_COUNT,
    PARAMETER_QUERY,
    SUM_QUERY,
    DISTINCT_QUERY,
    profile_query,
    put_query_set,
    start_hub_cluster,
)
from harness.client import wait_until
from harness.memory_limits import read_memory_bytes, set_memory_limit, skip_under_sanitizer


def limit_available_memory(pid: int, reserve_factor: float) -> None:
    # The reserve is a third of a small limit.
    set_memory_limit(pid, int(read_memory_bytes(pid) / (1 - reserve_factor / 3)))
    time.sleep(0.1)


def test_only_the_aggregates_of_sets_stay_in_the_reserve(start_hub_cluster) -> None:  # noqa: F811
    cluster = start_hub_cluster(retention_ms=60_000)
    client = cluster.create_client()
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    put_query_set(client, [SUM_QUERY])
    wait_until(lambda: not profile_query(client, PARAMETER_QUERY)[1], "read of stored aggregates")

    def is_other_query_cold() -> bool:
        limit_available_memory(pid, 1.0)
        return profile_query(client, PARAMETER_QUERY)[1]

    wait_until(is_other_query_cold, "discard of the aggregate outside the set")
    assert profile_query(client, SUM_QUERY) == ([2 * EDGE_COUNT], False)


def test_set_is_not_replaced_if_its_aggregates_do_not_fit(start_hub_cluster) -> None:  # noqa: F811
    cluster = start_hub_cluster()
    client = cluster.create_client()
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    put_query_set(client, [SUM_QUERY])

    def is_stored_aggregate_oversized() -> bool:
        limit_available_memory(pid, 0.7)
        return sum(client.fetch_metric("storage_oversized_aggregates")) > 0

    def send_replacement():
        query_set = {"queries": [{"query": DISTINCT_QUERY}]}
        return client.send_request("PUT", "/v1/query-sets/checkout?timeout_ms=20000", query_set)

    wait_until(is_stored_aggregate_oversized, "report of the discarded aggregate")
    response = send_replacement()
    assert response.status == 422, response.body
    set_memory_limit(pid, 4 << 30)
    wait_until(lambda: send_replacement().status == 200, "replacement with enough memory")
    assert profile_query(client, DISTINCT_QUERY) == ([EDGE_COUNT], False)
