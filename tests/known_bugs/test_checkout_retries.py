"""Open bugs of the retry of an applied checkout."""

import pytest

from harness.checkouts import make_checkout, post_checkout, send_checkout
from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import compute_limit_bytes, set_memory_limit

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {"note": "string"}}}}
UPSERT = upsert_node(("Card", 1), note="x")


def apply_checkout(cluster: Cluster) -> dict:
    """Returns the request, which can be repeated for 45 s."""
    cluster.create_client().put_schema(SCHEMA)
    checkout = make_checkout(UPSERT)
    checkout["request_time"] += 15_000
    send_checkout(cluster, checkout, 20_000).get_success_body()
    return checkout


@expect_bug("PROMISE-138")
@pytest.mark.parametrize("is_added_again", [False, True])
def test_retry_succeeds_after_a_property_was_dropped(
    start_small_cluster, is_added_again: bool
) -> None:
    cluster = start_small_cluster()
    checkout = apply_checkout(cluster)
    client = cluster.create_client()
    client.send_lossy_schema({"nodes": {"Card": {"id": "int"}}}).get_success_body()
    if is_added_again:
        client.put_schema(SCHEMA)
    reply = send_checkout(cluster, checkout, 20_000)
    if reply.error_code in ("INVALID_EVENT", "SEQUENCE_CONFLICT"):
        raise BugIsPresent(reply.body)
    assert reply.get_success_body()["skipped_count"] == 1


@expect_bug("PROMISE-139", is_race=True)
def test_retry_is_not_throttled(start_small_cluster) -> None:
    cluster = start_small_cluster()
    checkout = apply_checkout(cluster)
    pid = cluster.get_nodes("storage")[0]["pid"]
    set_memory_limit(pid, compute_limit_bytes(pid, -8 << 20))
    wait_until(lambda: post_checkout(cluster, UPSERT, 500).status == 429, "throttled upsert")
    if (reply := send_checkout(cluster, checkout, 2000)).status in (429, 503, 504):
        raise BugIsPresent(reply.body)
    assert reply.get_success_body()["skipped_count"] == 1
