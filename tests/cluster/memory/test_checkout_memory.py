"""Checkouts while a storage node is within its memory reserve."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checkouts import make_checkout, post_checkout, send_checkout, throttle_upserts
from harness.client import wait_until
from harness.events import delete_node, upsert_node
from harness.memory_limits import set_memory_limit, skip_under_sanitizer

UPSERT = upsert_node(("Card", 1))
TIMEOUT_MS = 20_000
MAX_PENDING_QUERIES = 64
LAYOUT = {"partitions": 1, "replicas": 1, "storage_nodes": 1, "sequencers": 1, "gateways": 1}


def test_throttled_checkouts_block_no_retry_and_no_delete(start_cluster) -> None:
    cluster = start_cluster(**LAYOUT)
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    cluster.create_client().put_schema({"nodes": {"Card": {"id": "int"}}})
    applied = make_checkout(UPSERT)
    applied["request_time"] += 25_000  # It can be repeated for 55 s.
    send_checkout(cluster, applied, TIMEOUT_MS).get_success_body()
    throttle_upserts(cluster, pid, UPSERT)

    with ThreadPoolExecutor(32) as executor:
        upserts = [executor.submit(post_checkout, cluster, UPSERT, TIMEOUT_MS)]
        time.sleep(0.2)
        retries, deletes = [], []
        for _ in range(10):  # Some of these share a batch.
            upserts.append(executor.submit(post_checkout, cluster, UPSERT, TIMEOUT_MS))
            retries.append(executor.submit(send_checkout, cluster, applied, TIMEOUT_MS // 2))
            deletes.append(
                executor.submit(post_checkout, cluster, delete_node(("Card", 2)), TIMEOUT_MS // 2)
            )
        assert {retry.result().get_success_body()["skipped_count"] for retry in retries} == {1}
        for delete in deletes:
            delete.result().get_success_body()
        set_memory_limit(pid, 8 << 30)
        bodies = [request.result().get_success_body() for request in upserts + deletes]
    assert len({body["acknowledged_seq"] for body in bodies}) == len(bodies)


def test_retry_and_delete_pass_throttled_checkouts_at_the_gateway(start_cluster) -> None:
    cluster = start_cluster({"max_pending_queries": MAX_PENDING_QUERIES}, **LAYOUT)
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": {"id": "int"}}})
    applied = make_checkout(UPSERT)
    applied["request_time"] += 25_000  # It can be repeated for 55 s.
    first_body = send_checkout(cluster, applied, TIMEOUT_MS).get_success_body()
    throttle_upserts(cluster, pid, UPSERT)

    queries = [{"query": "RETURN 1"}] * MAX_PENDING_QUERIES
    throttled = {**make_checkout(UPSERT), "queries": queries, "timeout_ms": 30_000}
    refused = make_checkout(upsert_node(("Card", 3)))
    with contextlib.closing(cluster.create_client().connection) as connection:
        connection.request("POST", "/v1/queries", json.dumps(throttled))
        wait_until(
            lambda: client.send_request("GET", "/v1/running-queries").body["queries"],
            "pending checkout",
        )
        for _ in range(10):  # More than the reserve holds at once.
            body = send_checkout(cluster, applied, TIMEOUT_MS).get_success_body()
            assert body["skipped_count"] == 1
            assert body["acknowledged_seq"] == first_body["acknowledged_seq"]
            post_checkout(cluster, delete_node(("Card", 1)), TIMEOUT_MS).get_success_body()
            reply = send_checkout(cluster, refused, TIMEOUT_MS)
            assert reply.error_code == "THROTTLED"
            assert "max_pending_queries" in reply.body["error"]["message"]
        other_events = {**applied, "events": refused["events"]}
        assert send_checkout(cluster, other_events, TIMEOUT_MS).error_code == "THROTTLED"
        set_memory_limit(pid, 8 << 30)
        assert connection.getresponse().status == 200
    assert send_checkout(cluster, refused, TIMEOUT_MS).get_success_body()["skipped_count"] == 0
