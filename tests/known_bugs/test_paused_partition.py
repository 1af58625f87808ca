"""A paused partition stops the closing of epochs for the whole graph."""

import signal
from collections.abc import Callable

from harness.cluster import Cluster
from harness.markers import BugIsPresent, expect_bug


@expect_bug("R19")
def test_queries_that_read_no_paused_partition_stay_fresh_and_closed(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(partitions=2)
    client = cluster.create_client()
    paused_ids = [node["id"] for node in cluster.get_nodes("storage") if 0 in node["partitions"]]
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)
    try:
        client.post_events("other", [{"op": "noop"}], 1, timeout_ms=10_000)
        age_ms = client.post_query("RETURN 1").get_success_body()["age_ms"]
        bounded = client.post_query("RETURN 1", max_staleness_ms=2000).get_success_body()
    finally:
        cluster.signal_nodes(paused_ids, signal.SIGCONT)
    if age_ms > 2000 or not bounded["closed"]:
        raise BugIsPresent(f"default read: age_ms={age_ms}; bounded: closed={bounded['closed']}")
