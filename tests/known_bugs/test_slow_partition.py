"""A bounded query on a partition whose only replica is silent for half of the query's timeout."""

import signal
import threading

import pytest

SCHEMA = {"nodes": {"Card": {"id": "int"}}}
QUERY = "MATCH (c:Card {id: 1}) RETURN count(c)"
TIMEOUT_MS = 1500
# A delay of the gateway can hide the silence in one attempt.
ATTEMPT_COUNT = 10


class EarlyFailureError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=EarlyFailureError, reason="CRASH-282")
def test_bounded_query_outlasts_a_pause_within_its_timeout(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    node_ids = [cluster.get_nodes("storage")[0]["id"]]
    for _ in range(ATTEMPT_COUNT):
        client.post_query(QUERY, timeout_ms=50_000).get_success_body()
        cluster.signal_nodes(node_ids, signal.SIGSTOP)
        timer = threading.Timer(TIMEOUT_MS / 2000, cluster.signal_nodes, [node_ids, signal.SIGCONT])
        timer.start()
        reply = client.post_query(QUERY, timeout_ms=TIMEOUT_MS, max_staleness_ms=60_000)
        timer.join()
        if reply.status == 503 and "have been silent" in reply.body["error"]["message"]:
            raise EarlyFailureError(reply.body)
