"""Requests that a sequencer has no memory for are refused, and end no process."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running, select_node
from harness.events import upsert_node
from harness.memory_limits import (
    compute_limit_bytes,
    read_memory_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)

MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    skip_under_sanitizer(cluster.get_nodes("sequencer")[0]["pid"])
    schema = {"nodes": {"A": {"id": "int", "props": {"note": "string"}}}}
    cluster.create_client().put_schema(schema)
    return cluster


def limit_sequencer(cluster: Cluster, available_bytes: int) -> int:
    """Returns its pid."""
    pid = cluster.get_nodes("sequencer")[0]["pid"]
    set_memory_limit(pid, read_memory_bytes(pid) + available_bytes)
    time.sleep(1)  # Four samples of the memory. Nothing shows them while ingestion is idle.
    return pid


def make_events(mebibyte_count: int) -> list[dict]:
    return [upsert_node(("A", i), note="x" * 100_000) for i in range(10 * mebibyte_count)]


def test_waiting_requests_fit_in_the_leader(cluster: Cluster) -> None:
    pid = limit_sequencer(cluster, 48 * MIB)
    events = make_events(2)

    def post_early_request(index: int) -> int:
        return cluster.create_client().post_events(f"s{index}", events, 2, timeout_ms=3000).status

    with ThreadPoolExecutor(50) as executor:
        statuses = set(executor.map(post_early_request, range(50)))
    assert is_process_running(pid)
    assert 429 in statuses


@pytest.mark.parametrize("available_mib", [8, 24])
def test_request_above_the_available_memory_fails(cluster: Cluster, available_mib: int) -> None:
    """With 8 MiB the receive buffer does not fit, and with 24 MiB its copy does not."""
    pid = limit_sequencer(cluster, available_mib * MIB)
    client = cluster.create_client()
    assert client.post_events("s", make_events(15), 1, timeout_ms=2000).status in (429, 503, 504)
    assert is_process_running(pid)
    set_memory_limit(pid, 16 << 30)
    wait_until(lambda: client.post_events("s", make_events(15), 1).status == 200, "acceptance")


def test_caches_leave_room_for_ingestion(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    (node,) = cluster.get_nodes("sequencer")
    skip_under_sanitizer(node["pid"])
    restart_with_limit(cluster, node["id"], compute_limit_bytes(node["pid"], 80 * MIB))
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    events = make_events(2)
    for index in range(80):
        assert client.post_events("s", events, 1 + index * len(events)).status == 200


@pytest.mark.parametrize("mebibyte_count", [14, 40])
def test_follower_survives_an_entry_that_fits_only_once(start_cluster, mebibyte_count: int) -> None:
    settings = {"retention_ms": 1000, "snapshot_interval_ms": 500}
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=3, gateways=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    follower = cluster.get_node(select_node(cluster, "sequencer"))
    skip_under_sanitizer(follower["pid"])
    set_memory_limit(follower["pid"], read_memory_bytes(follower["pid"]) + 64 * MIB)
    time.sleep(1)  # Four samples of the memory.
    client.append_events(make_events(mebibyte_count))
    last_epoch = client.get_status()["committed_epoch"]

    def has_follower_caught_up() -> bool:
        assert is_process_running(follower["pid"])
        epochs = client.fetch_metric("sequencer_committed_epoch")
        return len(epochs) == 3 and min(epochs) > last_epoch + 5

    wait_until(has_follower_caught_up, "catch-up of the follower")
