"""Checkouts while a storage node is within its memory reserve."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checkouts import make_checkout, post_checkout, send_checkout, throttle_upserts
from harness.events import delete_node, upsert_node
from harness.memory_limits import set_memory_limit, skip_under_sanitizer

UPSERT = upsert_node(("Card", 1))
TIMEOUT_MS = 20_000


def test_throttled_checkouts_block_no_retry_and_no_delete(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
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
