"""Network partitions between real processes, under checked load."""

import contextlib
import time

import pytest

from harness.checked_load import CheckedLoad
from harness.client import wait_until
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


def test_gateway_without_a_link_to_the_leader_serves(cluster: NamespaceCluster) -> None:
    gateway, client = cluster.get_nodes("gateway")[0], cluster.create_client(0)
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"n": "int"}, "merge": {"n": "sum"}}}})
    event = {"op": "upsert_node", "label": "A", "id": 1, "props": {"n": 1}}
    query = "MATCH (a:A {id: 1}) RETURN a.n"

    def is_relaying() -> bool:
        return "only through" in str(client.get_status()["problems"])

    for seq, (hook, address) in enumerate([("input", "saddr"), ("output", "daddr")], start=1):
        leader_id = select_node(cluster, "leader")
        host = next(node["host"] for node in cluster.nodes if node["id"] == leader_id)
        rules = f"""table ip cut {{
            chain {hook} {{ type filter hook {hook} priority 0; ip {address} {host} drop; }}
        }}"""
        with cluster.filter_packets([gateway], rules):
            # On a loaded machine, an election may end the need for a relay.
            wait_until(
                lambda: is_relaying() or client.get_status()["leader"] not in (leader_id, None),
                "route to a leader",
            )
            wait_until(lambda: client.post_events("s", [event], seq).status == 200, "write")
            rows = wait_until(
                lambda: client.post_query(query, max_staleness_ms=0).body.get("rows"),
                "bounded read",
            )
            assert rows == [[seq]]
        wait_until_healthy(client)
        wait_until(lambda: not is_relaying(), "direct link")


def test_gateway_that_loses_packets_is_not_ready(cluster):
    lossy_client, other_client = cluster.create_client(0), cluster.create_client(1)

    def fetch_readiness(client):
        return client.send_request("GET", "/readyz")

    with CheckedLoad(cluster):
        with cluster.drop_packets(cluster.get_nodes("gateway")[0], percent=10):
            wait_until(
                lambda: fetch_readiness(lossy_client).headers["Connection"] == "close",
                "closed connection",
            )
            wait_until(
                lambda: "loses packets" in str(fetch_readiness(lossy_client).body),
                "failure of /readyz",
            )
            assert "loses packets" not in str(fetch_readiness(other_client).body)
        wait_until(lambda: fetch_readiness(lossy_client).status == 200, "readiness")


def test_gateway_that_loses_inbound_packets_is_not_ready(cluster):
    gateway, client = cluster.get_nodes("gateway")[0], cluster.create_client(0)
    peer_hosts = ", ".join(node["host"] for node in cluster.nodes if node != gateway)
    rules = f"""table ip cut {{
        chain input {{
            type filter hook input priority 0;
            ip saddr {{ {peer_hosts} }} numgen random mod 100 < 15 drop;
        }}
    }}"""
    with CheckedLoad(cluster):
        with cluster.filter_packets([gateway], rules):
            wait_until(
                lambda: "loses packets" in str(client.send_request("GET", "/readyz").body),
                "failure of /readyz",
            )
        wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")


def test_gateway_with_a_long_inbound_queue_is_not_ready(cluster: NamespaceCluster) -> None:
    gateway, client = cluster.get_nodes("gateway")[0], cluster.create_client(0)
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")
    with cluster.saturate_inbound_link(gateway):
        wait_until(
            lambda: "saturated" in str(client.send_request("GET", "/readyz").body),
            "failure of /readyz",
        )
        assert "saturated" not in str(cluster.create_client(1).send_request("GET", "/readyz").body)
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")
