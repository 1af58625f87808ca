"""A routing table lists the gateways that are ready, and never captures a driver."""

import re
import signal
from typing import Callable

from clients.test_bolt_protocol import BoltConnection
from harness.client import wait_until
from harness.cluster import Cluster

ROUTE = 0x66


def fetch_routers(cluster: Cluster, gateway_index: int = 0, role: bytes = b"ROUTE") -> list[str]:
    with BoltConnection(cluster, gateway_index=gateway_index) as connection:
        reply = connection.send_request(ROUTE, {}, {}, {})
    # A short list of short strings, each of which starts with a marker byte.
    marker, entries = re.search(role + rb"\x89addresses(.)(.*?)\xa2", reply, re.DOTALL).groups()
    addresses = [address.decode() for address in re.findall(rb"127[\d.]+:\d+", entries)]
    return addresses + [""] * (marker[0] - 0x90 - len(addresses))


def test_gateway_without_bolt_is_not_listed(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=3)
    first, second, third = (node["bolt"] for node in cluster.get_nodes("gateway"))
    cluster.stop_nodes()
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace(f'bolt = "{second}"\n', ""))
    cluster.start_nodes()
    wait_until(lambda: fetch_routers(cluster) == [first, third], "table of two gateways", 20)


def test_stopping_gateway_is_not_listed(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=2)
    first, second = cluster.get_nodes("gateway")
    cluster.signal_nodes([second["id"]], signal.SIGKILL)
    wait_until(lambda: fetch_routers(cluster) == [first["bolt"]], "removal of the killed gateway")
    path = cluster.directory / "cluster.toml"
    original_text = path.read_text()
    text = re.sub(r"shutdown_delay_ms = .*\n", "", original_text)
    path.write_text(text.replace("[settings]", "[settings]\nshutdown_delay_ms = 600000"))
    cluster.start_node(second["id"])
    wait_until(
        lambda: fetch_routers(cluster, 1) == [first["bolt"], second["bolt"]],
        "table of two gateways",
    )
    # Only now has the node read the file.
    path.write_text(original_text)
    cluster.signal_nodes([second["id"]], signal.SIGTERM)
    try:
        for index in (0, 1):
            wait_until(lambda: fetch_routers(cluster, index) == [first["bolt"]], "removal", 20)
    finally:
        cluster.signal_nodes([second["id"]], signal.SIGKILL)


def test_isolated_gateway_refers_to_the_others(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=2)
    first, second = cluster.get_nodes("gateway")
    cluster.signal_nodes(
        [node["id"] for node in cluster.get_nodes() if node != first], signal.SIGKILL
    )
    wait_until(lambda: fetch_routers(cluster, role=b"READ") == [second["bolt"]], "referral", 20)
    assert fetch_routers(cluster) == [second["bolt"], first["bolt"]]


def test_last_gateway_keeps_the_queries_while_it_reaches_replicas(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=2)
    first, second = cluster.get_nodes("gateway")
    stopped_ids = [node["id"] for node in [second, *cluster.get_nodes("sequencer")]]
    cluster.signal_nodes(stopped_ids, signal.SIGKILL)
    wait_until(lambda: fetch_routers(cluster) == [second["bolt"], first["bolt"]], "silent gateway")
    wait_until(lambda: first["bolt"] in fetch_routers(cluster, role=b"READ"), "reader", 20)
