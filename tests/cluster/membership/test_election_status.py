"""The status of a cluster that lacks sequencers or storage nodes."""

import shutil
import signal
from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster


def test_status_names_the_awaited_storage_nodes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(partitions=1, storage_nodes=3)
    cluster.wait_until_healthy()
    cluster.stop_nodes()
    running_id, *stopped_ids = (node["id"] for node in cluster.get_nodes("storage"))
    for node_id in ("n1", running_id, cluster.get_nodes("gateway")[0]["id"]):
        cluster.start_node(node_id)

    def is_wait_reported() -> bool:
        problems = cluster.create_client().get_status()["problems"]
        return any(f"(down or loading: {', '.join(stopped_ids)})" in text for text in problems)

    wait_until(is_wait_reported, "problem that names the stopped storage nodes")
    cluster.start_nodes()
    cluster.wait_until_healthy()


def test_gateway_with_an_empty_disk_names_the_wait(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(partitions=1, storage_nodes=3, gateways=1, colocate_gateways=True)
    cluster.wait_until_healthy()
    cluster.stop_nodes()
    gateway = cluster.get_nodes("gateway")[0]
    shutil.rmtree(gateway["data_dir"])
    for node in cluster.get_nodes():
        if node["id"] != "n3":
            cluster.start_node(node["id"])

    def is_wait_reported() -> bool:
        problems = cluster.create_client().get_status()["problems"]
        return "down: n3 (sequencer)" in problems and "that are down (n3)" in "".join(problems)

    wait_until(is_wait_reported, "problem that names only the stopped sequencer")


def test_first_status_of_a_gateway_shows_a_stopped_sequencer(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(partitions=1, gateways=2)
    cluster.wait_until_healthy()
    gateway_id = cluster.get_nodes("gateway")[1]["id"]
    cluster.signal_nodes([gateway_id], signal.SIGKILL)
    cluster.start_node(gateway_id)
    client = cluster.create_client(1)
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")
    leader_id = cluster.get_leader_id()
    follower_id = min({node["id"] for node in cluster.get_nodes("sequencer")} - {leader_id})
    cluster.signal_nodes([follower_id], signal.SIGKILL)
    for _ in range(2):
        states = {node["id"]: node["state"] for node in client.get_status()["nodes"]}
        assert states[follower_id] == "down"
