"""Open bugs of hubs under expensive queries, and near the memory reserve."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import Client, format_events, wait_until
from harness.cluster import Cluster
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
# `$amount` differs in each request, so no partial aggregate serves the query.
SCAN_QUERY = """
MATCH (:Merchant {id: $merchant})<-[p:PAID]-()
WHERE p.amount > $amount AND (datetime({datetime: p.at, timezone: 'America/New_York'}).hour < 5
                              OR toString(p.at) ENDS WITH ':00Z')
RETURN count(*)"""


def append_payments(client: Client, merchant_id: int) -> None:
    client.append_events(
        upsert_edge("PAID", ("Card", index), ("Merchant", merchant_id), index, at=index, amount=2)
        for index in range(EDGE_COUNT)
    )


def measure_update_seconds(cluster: Cluster, scanned_merchant_id: int) -> float:
    """Adds edges to merchant 1 beside twelve closed-loop clients."""
    stop_event = threading.Event()
    edge_ids = [random.getrandbits(40) for _ in range(2 * EDGE_COUNT)]
    body = format_events(
        (upsert_edge("PAID", ("Card", 1), ("Merchant", 1), each) for each in edge_ids), 1
    )

    def send_scans() -> None:
        client = cluster.create_client()
        while not stop_event.is_set():
            params = {"merchant": scanned_merchant_id, "amount": -random.randrange(10**9)}
            client.post_query(SCAN_QUERY, params)

    with ThreadPoolExecutor(12) as executor:
        try:
            for _ in range(12):
                executor.submit(send_scans)
            time.sleep(0.5)
            start_time = time.monotonic()
            path = f"/v1/streams/beside{scanned_merchant_id}/events?timeout_ms=6000"
            reply = cluster.create_client().send_request("POST", path, body)
            assert reply.status in (200, 429, 503, 504), reply.body
            return time.monotonic() - start_time
        finally:
            stop_event.set()


@expect_bug("CRASH-104", is_race=True)
def test_scans_of_a_hub_do_not_starve_its_updates(start_small_cluster) -> None:
    cluster = start_small_cluster({"worker_threads": 3}, partitions=16)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    append_payments(client, 1)
    append_payments(client, 4)  # In another partition.
    control_s, duration_s = measure_update_seconds(cluster, 4), measure_update_seconds(cluster, 1)
    if duration_s > 3 * control_s:
        raise BugIsPresent(f"the updates took {duration_s:.2f} s instead of {control_s:.2f} s")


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
