"""A stalled partition takes no gateway out of a load balancer, also when it resumes."""

import signal
import time
from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster

MAX_READY_AGE_MS = 3000


def test_gateway_stays_ready_when_a_partition_resumes(
    start_cluster: Callable[..., Cluster]
) -> None:
    settings = {"min_epoch_interval_ms": 200, "max_ready_age_ms": MAX_READY_AGE_MS}
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, settings=settings)
    client = cluster.create_client()
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    cluster.signal_nodes(storage_ids, signal.SIGSTOP)
    try:
        time.sleep(MAX_READY_AGE_MS / 1000 + 0.5)
        stalled_epoch = client.post_query("RETURN 1").get_success_body()["epoch"]
    finally:
        cluster.signal_nodes(storage_ids, signal.SIGCONT)

    def has_closed_later_epoch() -> bool:
        for _ in range(100):
            reply = client.send_request("GET", "/readyz")
            assert reply.status == 200, reply.body
        return client.post_query("RETURN 1").get_success_body()["epoch"] > stalled_epoch

    wait_until(has_closed_later_epoch, "the end of the stall")
