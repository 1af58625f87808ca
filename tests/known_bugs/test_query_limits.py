"""Open bugs of the cost of queries."""

import time

import pytest

from harness.events import upsert_edge
from harness.markers import BugIsPresent, expect_bug

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "props": {"amount": "int"}}},
}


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
