"""The request ids that the last release has stored, during and after a rolling upgrade."""

import time
from collections.abc import Callable
from pathlib import Path

from harness.client import wait_until
from harness.cluster import BINARY, Cluster
from harness.events import upsert_node
from upgrade.test_upgrade import (  # noqa: F401
    EAGER_SETTINGS,
    get_cluster_version,
    restart_node,
    select_binary,
)

LABEL = {"id": "int", "props": {"total": "int"}, "merge": {"total": "sum"}}
# A request_time this far ahead is accepted for nearly a minute.
LEAD_MS = 28_000
RETRY_PERIOD_MS = 40_000


def test_retries_are_skipped_across_the_upgrade(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    cluster = start_cluster(EAGER_SETTINGS, partitions=1, replicas=1, storage_nodes=1)
    cluster.create_client().put_schema({"nodes": {"Card": LABEL}})
    release_version = get_cluster_version(cluster)
    send_times: list[int] = []

    def fetch_skipped_count(index: int) -> int:
        request = {"queries": [], "events": [upsert_node(("Card", 1), total=1)]}
        request |= {"request_id": str(index), "request_time": send_times[index] + LEAD_MS}
        reply = cluster.create_client().send_request("POST", "/v1/queries", request)
        return reply.get_success_body()["skipped_count"]

    def retry_and_add_request() -> None:
        for index, send_time in enumerate(send_times):
            if time.time() * 1000 < send_time + RETRY_PERIOD_MS:
                assert fetch_skipped_count(index) == 1
        send_times.append(int(time.time() * 1000))
        assert fetch_skipped_count(len(send_times) - 1) == 0

    retry_and_add_request()
    select_binary(BINARY)
    for node in cluster.get_nodes():
        restart_node(cluster, node["id"])
        retry_and_add_request()
    wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
    for node in cluster.get_nodes("sequencer"):
        restart_node(cluster, node["id"])
        retry_and_add_request()
    rows = cluster.create_client().fetch_rows("MATCH (c:Card) RETURN c.total", max_staleness_ms=0)
    assert rows == [[len(send_times)]]
