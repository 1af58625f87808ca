"""Network partitions between real processes, under checked load."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.checked_load import CheckedLoad
from harness.client import CONNECTION_ERRORS, wait_until
from harness.cluster import select_node, wait_until_healthy
from harness.namespace_cluster import NamespaceCluster, can_create_namespaces

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")


@pytest.fixture
def cluster(tmp_path):
    with contextlib.ExitStack() as stack:
        yield NamespaceCluster(tmp_path, stack)


@pytest.mark.parametrize("role", ["leader", "sequencer", "storage", "gateway"])
def test_cut_off_node(cluster, role):
    with CheckedLoad(cluster) as load:
        for _ in range(2):
            with cluster.disconnect_nodes([select_node(cluster, role)]):
                load.wait_for_progress()
                time.sleep(2)
                load.wait_for_progress()
            wait_until_healthy(cluster.create_client())


def test_minority_with_gateway_acknowledges_nothing(cluster):
    with CheckedLoad(cluster) as load:
        minority = [select_node(cluster, role) for role in ("leader", "gateway", "storage")]
        client = cluster.create_client(-1)
        with cluster.disconnect_nodes(minority):
            cut_time = time.monotonic()
            for wait in ({}, {"wait": "accepted"}):
                reply = client.post_events("minority", [{"op": "noop"}], 1, timeout_ms=1200, **wait)
                assert reply.error_code in ("UNAVAILABLE", "DEADLINE_EXCEEDED")
            load.wait_for_progress()
            time.sleep(max(0, cut_time + 2.1 - time.monotonic()))

            elapsed_ms = (time.monotonic() - cut_time) * 1000
            assert client.post_query("RETURN 1").get_success_body()["age_ms"] >= elapsed_ms
            reply = client.post_query("RETURN 1", max_staleness_ms=2000, timeout_ms=500)
            assert reply.error_code in ("STALE_SNAPSHOT", "UNAVAILABLE")
            assert cluster.create_client(0).get_stream("minority")["accepted_seq"] == 0
        wait_until_healthy(client)


def fetch_readiness(client):
    return client.send_request("GET", "/readyz")


def assert_only_first_gateway_withdraws(cluster) -> None:
    client = cluster.create_client(0)
    wait_until(
        lambda: fetch_readiness(client).headers["Connection"] == "close", "closed connection"
    )
    wait_until(lambda: "network link" in str(fetch_readiness(client).body), "failure of /readyz")
    assert list_withdrawn_gateways(cluster) == cluster.get_nodes("gateway")[:1]


def list_withdrawn_gateways(cluster) -> list[dict]:
    """Includes those that have recovered."""
    return [
        node
        for node in cluster.get_nodes("gateway")
        if "/readyz fails" in (cluster.directory / f"{node['id']}.log").read_text()
    ]


@pytest.mark.parametrize("direction", ["outbound", "inbound"])
def test_gateway_that_loses_packets_is_not_ready(cluster, direction):
    gateway, client = cluster.get_nodes("gateway")[0], cluster.create_client(0)
    faults = {
        "outbound": cluster.drop_packets(gateway, percent=10),
        "inbound": cluster.drop_inbound_packets([gateway], percent=10),
    }
    with CheckedLoad(cluster):
        with faults[direction]:
            assert_only_first_gateway_withdraws(cluster)
        wait_until(lambda: fetch_readiness(client).status == 200, "readiness")


def test_loss_on_all_links_withdraws_no_gateway(cluster):
    with CheckedLoad(cluster), cluster.drop_inbound_packets(cluster.nodes, percent=3):
        time.sleep(4)
        assert list_withdrawn_gateways(cluster) == []


def test_gateway_with_a_saturated_link_is_not_ready(cluster):
    client, stop_event = cluster.create_client(0), threading.Event()

    def send_large_queries() -> None:
        query_client = cluster.create_client(0)
        while not stop_event.is_set():
            with contextlib.suppress(*CONNECTION_ERRORS):
                query_client.post_query("RETURN size($text)", {"text": "x" * 200_000})

    wait_until(lambda: fetch_readiness(client).status == 200, "readiness")
    time.sleep(2)  # The gateway measures the round-trip times of the idle link.
    with cluster.limit_bandwidth(cluster.get_nodes("gateway")[0], "20mbit"):
        with ThreadPoolExecutor(8) as pool:
            tasks = [pool.submit(send_large_queries) for _ in range(8)]
            try:
                assert_only_first_gateway_withdraws(cluster)
            finally:
                stop_event.set()
        for task in tasks:
            task.result()
        wait_until(lambda: fetch_readiness(client).status == 200, "readiness below the limit")
