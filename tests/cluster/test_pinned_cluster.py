"""A cluster with pin_threads, whose reads go through shared memory, under checked load."""

import os
import signal

import pytest

from harness.checked_load import CheckedLoad
from harness.client import wait_until

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="pinning needs 4 CPUs")

SETTINGS = {"pin_threads": "true", "polling_min_reads_per_second": 1}


def wait_for_shared_memory_use(cluster) -> None:
    client = cluster.create_client(-1)

    def count_messages() -> float:
        return sum(client.fetch_metric("peer_shared_memory_messages_total", "local"))

    start_count = count_messages()
    wait_until(lambda: count_messages() > start_count, "read through shared memory")


@pytest.mark.parametrize("role, node_index", [("storage", 0), ("gateway", -1)])
def test_reads_survive_a_paused_and_killed_peer(start_cluster, role, node_index):
    cluster = start_cluster(partitions=4, storage_nodes=3, settings=SETTINGS)
    for node in cluster.get_nodes(role):
        assert len(os.sched_getaffinity(node["pid"])) == 1
    with CheckedLoad(cluster) as load:
        wait_for_shared_memory_use(cluster)
        node_id = cluster.get_nodes(role)[node_index]["id"]
        for signal_number in (signal.SIGSTOP, signal.SIGCONT, signal.SIGKILL):
            cluster.signal_nodes([node_id], signal_number)
            load.wait_for_progress()
        cluster.start_nodes()
        wait_for_shared_memory_use(cluster)


def test_colocated_roles_survive_a_killed_node(start_cluster):
    cluster = start_cluster(
        partitions=3, storage_nodes=3, gateways=3, colocate_gateways=True, settings=SETTINGS
    )
    assert cluster.get_nodes("gateway") == cluster.get_nodes("storage")
    with CheckedLoad(cluster) as load:
        load.wait_for_progress()
        cluster.signal_nodes([cluster.get_nodes("storage")[-1]["id"]], signal.SIGKILL)
        load.wait_for_progress()
        cluster.start_nodes()
        load.wait_for_progress()
