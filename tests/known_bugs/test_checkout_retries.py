"""Open bugs of the retry of an applied checkout."""

import contextlib
import json

from harness.checkouts import make_checkout, send_checkout, throttle_upserts
from harness.client import wait_until
from harness.events import upsert_node
from harness.markers import expect_bug, require_fix
from harness.memory_limits import skip_under_sanitizer

UPSERT = upsert_node(("Card", 1))
MAX_PENDING_QUERIES = 64


@expect_bug("PROMISE-411")
def test_retry_passes_throttled_checkouts_at_the_gateway(start_small_cluster) -> None:
    cluster = start_small_cluster({"max_pending_queries": MAX_PENDING_QUERIES})
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": {"id": "int"}}})
    applied = make_checkout(UPSERT)
    applied["request_time"] += 25_000  # It can be repeated for 55 s.
    send_checkout(cluster, applied, 20_000).get_success_body()
    throttle_upserts(cluster, pid, UPSERT)

    queries = [{"query": "RETURN 1"}] * MAX_PENDING_QUERIES
    throttled = {**make_checkout(UPSERT), "queries": queries, "timeout_ms": 30_000}
    with contextlib.closing(cluster.create_client().connection) as connection:
        connection.request("POST", "/v1/queries", json.dumps(throttled))
        wait_until(
            lambda: client.send_request("GET", "/v1/running-queries").body["queries"],
            "pending checkout",
        )
        reply = send_checkout(cluster, applied, 20_000)
    require_fix(reply.error_code != "THROTTLED")
    assert reply.get_success_body()["skipped_count"] == 1
