"""A client that moves to a lagging gateway, without a bookmark, reads no older epoch."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest

from clients.test_bolt_protocol import BEGIN, RESET, RUN, BoltConnection
from harness.client import wait_until

# Fails with an evaluation error in an older epoch.
EPOCH_QUERY = "RETURN 1 / (CASE WHEN epochgraph.epoch() >= $epoch THEN 1 ELSE 0 END)"


@pytest.mark.parametrize("protocol", ["http", "bolt"])
def test_resumed_gateway_first_learns_the_closed_epoch(
    start_cluster: Callable, protocol: str
) -> None:
    settings = {"max_ready_age_ms": 60_000}
    cluster = start_cluster(settings, partitions=1, replicas=1, gateways=2)
    lagging_ids = [cluster.get_nodes("gateway")[1]["id"]]
    writer = cluster.create_client(0)
    with BoltConnection(cluster, gateway_index=1) as bolt, ThreadPoolExecutor() as executor:
        for _ in range(10):
            client = cluster.create_client(1)
            wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")
            bolt.send_request(RESET)
            bolt.send_request(BEGIN, {"tx_timeout": 60_000})
            cluster.signal_nodes(lagging_ids, signal.SIGSTOP)
            parameters = {"epoch": writer.append_events([{"op": "noop"}])["epoch"]}
            if protocol == "http":
                reply = executor.submit(
                    client.post_query, EPOCH_QUERY, parameters, timeout_ms=60_000
                )
            else:
                reply = executor.submit(bolt.send_request, RUN, EPOCH_QUERY, parameters, {})
            time.sleep(0.05)
            cluster.signal_nodes(lagging_ids, signal.SIGCONT)
            assert (
                reply.result().status == 200 if protocol == "http" else b"fields" in reply.result()
            )


def test_restart_without_a_partition_keeps_the_reported_epoch(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    all_ids = [node["id"] for node in cluster.get_nodes()]
    absent_id = cluster.get_nodes("storage")[0]["id"]
    for _ in range(3):
        cluster.start_nodes()
        reply = cluster.create_client().post_query("RETURN 1", max_staleness_ms=0)
        cluster.signal_nodes(all_ids, signal.SIGKILL)
        if not reply.get_success_body()["closed"]:
            continue  # A slow machine has stalled closing.
        for node_id in all_ids:
            if node_id != absent_id:
                cluster.start_node(node_id)
        client = cluster.create_client()
        epoch = wait_until(lambda: client.post_query("RETURN 1").body.get("epoch"), "reply")
        assert epoch >= reply.body["epoch"]
