"""A Bolt rollback in a stall, while only some links are cut."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from clients.test_bolt_sessions import read_session_epochs
from harness.client import Client, wait_until
from harness.events import upsert_node
from harness.namespace_cluster import NamespaceCluster, can_create_namespaces

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[NamespaceCluster]:
    with contextlib.ExitStack() as stack:
        yield NamespaceCluster(tmp_path, stack, {"worker_threads": 2})


def cut_sequencer_links(
    cluster: NamespaceCluster, nodes: list[dict]
) -> contextlib.AbstractContextManager:
    hosts = ", ".join(node["host"] for node in cluster.get_nodes("sequencer"))
    rules = f"""table ip cut {{
        chain input {{ type filter hook input priority 0; ip saddr {{ {hosts} }} drop; }}
        chain output {{ type filter hook output priority 0; ip daddr {{ {hosts} }} drop; }}
    }}"""
    return cluster.filter_packets(nodes, rules)


def list_tls_urls(gateways: list[dict]) -> list[str]:
    addresses = [node["http"].split(":") for node in gateways]
    return [f"bolt+ssc://{host}:{int(port) + 1}" for host, port in addresses]


def kill_node(cluster: NamespaceCluster, node: dict) -> None:
    command = ["ip", "netns", "pids", f"{cluster.prefix}-{node['host']}"]
    for pid in subprocess.check_output(command).split():
        os.kill(int(pid), signal.SIGKILL)
    wait_until(lambda: not subprocess.check_output(command), "exit of the node")


def roll_back_and_read(cluster: NamespaceCluster, directory: Path, query: str) -> list[int]:
    """Returns the epoch of a bounded transaction on the first gateway, and `query`'s value."""
    urls = list_tls_urls(cluster.get_nodes("gateway")[:1]) * 2
    token = (directory / "config/clients/read.token").read_text().strip()
    return read_session_epochs(urls, "rollback", '{"max_staleness_ms": 0}', token, query)


def test_rollback_fails_no_default_read(cluster: NamespaceCluster, tmp_path: Path) -> None:
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    client.append_events([upsert_node(("A", index)) for index in range(40)])
    replica_ids = [replica["node"] for replica in client.get_status()["partitions"][0]["replicas"]]

    def is_reported_down() -> bool:
        status = client.get_status()
        states = {replica["state"] for replica in status["partitions"][0]["replicas"]}
        return "serving" not in states and status["blocking_partition"] is not None

    with cut_sequencer_links(cluster, [n for n in cluster.nodes if n["id"] in replica_ids]):
        wait_until(is_reported_down, "stalled partition without replicas")
        time.sleep(3)  # For the first second of their lag, the replicas may still catch up.
        epoch, node_count = roll_back_and_read(cluster, tmp_path, "MATCH (a:A) RETURN count(a)")
        assert epoch > client.post_query("RETURN 1").body["epoch"]
    assert node_count == 40


def test_rollback_ends_beside_a_gateway_without_a_catalog(
    cluster: NamespaceCluster, tmp_path: Path
) -> None:
    client, other_gateway = cluster.create_client(), cluster.get_nodes("gateway")[1]
    client.put_schema({"nodes": {"A": {"id": "int"}}})

    def is_other_gateway_running() -> bool:
        return cluster.create_client(1).send_request("GET", "/readyz").status != 200

    with cut_sequencer_links(cluster, [other_gateway]):
        for node in [*cluster.get_nodes("storage")[:2], other_gateway]:
            kill_node(cluster, node)
        cluster.start_node(other_gateway)
        wait_until(is_other_gateway_running, "unready gateway")
        wait_until(lambda: client.get_status()["blocking_partition"] is not None, "stall")
        epoch, next_epoch = roll_back_and_read(cluster, tmp_path, "RETURN epochgraph.epoch()")
        assert next_epoch >= epoch > client.post_query("RETURN 1").body["epoch"]


def test_rollback_binds_a_gateway_behind_a_cut_link(
    cluster: NamespaceCluster, tmp_path: Path
) -> None:
    gateways = cluster.get_nodes("gateway")
    clients = [cluster.create_client(index) for index in range(len(gateways))]
    token = (tmp_path / "config/clients/read.token").read_text().strip()
    first_host = gateways[0]["host"]
    rules = f"""table ip cut {{
        chain input {{ type filter hook input priority 0; ip saddr {first_host} drop; }}
    }}"""

    def is_stalled(client: Client) -> bool:
        reply = client.post_query("RETURN 1", max_staleness_ms=0)
        return reply.status == 200 and not reply.body["closed"]

    with cluster.filter_packets([gateways[1]], rules):
        for node in cluster.get_nodes("storage"):
            kill_node(cluster, node)
        wait_until(lambda: all(map(is_stalled, clients)), "stall on both gateways")
        first_epoch, next_epoch = read_session_epochs(
            list_tls_urls(gateways), "rollback", '{"max_staleness_ms": 0}', token
        )
    assert next_epoch >= first_epoch
