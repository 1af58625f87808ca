"""Open bugs of hubs near the memory reserve."""

import time

from harness.client import Client, wait_until
from harness.events import upsert_edge
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import read_memory_bytes, set_memory_limit

EDGE_COUNT = 20_000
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


def append_payments(client: Client, merchant_id: int) -> None:
    client.append_events(
        upsert_edge("PAID", ("Card", index), ("Merchant", merchant_id), index, at=index, amount=2)
        for index in range(EDGE_COUNT)
    )


@expect_bug("CRASH-105", is_race=True)
def test_aggregates_of_a_hub_remain_while_upserts_are_accepted(start_small_cluster) -> None:
    cluster = start_small_cluster()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    append_payments(client, 1)

    def is_hub_scanned() -> bool:
        query = "PROFILE MATCH (:Merchant {id: 1})<-[p:PAID]-() RETURN sum(p.amount)"
        reply = client.post_query(query, timeout_ms=30_000)
        return reply.status == 200 and reply.body["profile"]["edges_read"] >= EDGE_COUNT

    wait_until(lambda: not is_hub_scanned(), "read of partial aggregates")
    pid = cluster.get_nodes("storage")[0]["pid"]
    scan_count = 0
    for _ in range(40):
        # The reserve is a third of a small limit, and 1.07 times the reserve stays available.
        set_memory_limit(pid, int(read_memory_bytes(pid) / (1 - 1.07 / 3)))
        time.sleep(0.1)
        scan_count = scan_count + 1 if is_hub_scanned() else 0
    upsert = upsert_edge("PAID", ("Card", -1), ("Merchant", 2), 0)
    if scan_count >= 10 and client.post_events("s", [upsert], 1, timeout_ms=3000).status == 200:
        raise BugIsPresent(f"the last {scan_count} queries scanned the hub")
