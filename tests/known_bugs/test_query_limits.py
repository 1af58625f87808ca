"""Open bugs of the cost of queries."""

import time

from harness.events import upsert_edge
from harness.markers import BugIsPresent, expect_bug

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "props": {"amount": "int"}}},
}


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
