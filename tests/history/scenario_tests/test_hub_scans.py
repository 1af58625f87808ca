"""Scans of a hub beside its updates."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client, format_events
from harness.cluster import Cluster
from harness.events import upsert_edge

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
            path = f"/v1/streams/beside{edge_ids[0]}/events?timeout_ms=6000"
            reply = cluster.create_client().send_request("POST", path, body)
            assert reply.status in (200, 429, 503, 504), reply.body
            return time.monotonic() - start_time
        finally:
            stop_event.set()


@pytest.fixture
def hub_cluster(start_cluster) -> Cluster:
    settings = {"worker_threads": 3, "shutdown_delay_ms": 0, "shutdown_timeout_ms": 100}
    cluster = start_cluster(
        settings, partitions=16, replicas=1, storage_nodes=1, sequencers=1, gateways=1
    )
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    append_payments(client, 1)
    append_payments(client, 4)  # In another partition.
    return cluster


def test_scans_of_a_hub_do_not_starve_its_updates(hub_cluster: Cluster) -> None:
    """CRASH-104. Compares durations, so nothing else may run on the machine."""
    control_s = measure_update_seconds(hub_cluster, 4)
    assert measure_update_seconds(hub_cluster, 1) <= 3 * control_s
