"""A follower with much less memory than a majority lags instead of ending."""

import time

import pytest

from harness.cluster import is_process_running, select_node
from harness.events import upsert_node
from harness.memory_limits import (
    read_memory_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)


@pytest.mark.parametrize(
    "is_limited_at_start, available_mib, event_count", [(False, 24, 5), (True, 64, 140)]
)
def test_follower_with_little_memory_survives_upserts(
    start_cluster, is_limited_at_start: bool, available_mib: int, event_count: int
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=3, gateways=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"text": "string"}}}})
    follower_id = select_node(cluster, "sequencer")
    pid = cluster.get_node(follower_id)["pid"]
    skip_under_sanitizer(pid)
    limit_bytes = read_memory_bytes(pid) + (available_mib << 20)
    if is_limited_at_start:
        restart_with_limit(cluster, follower_id, limit_bytes)
        cluster.wait_until_healthy()
        pid = cluster.get_node(follower_id)["pid"]
    else:
        set_memory_limit(pid, limit_bytes)
    time.sleep(1)  # Four samples of the memory. Nothing shows them while ingestion is idle.
    events = [upsert_node(("A", 0), text="x" * 100_000)] * event_count
    deadline = time.monotonic() + 15
    for index in range(4200 // event_count):
        if not is_process_running(pid) or time.monotonic() > deadline:
            break
        client.post_events(f"s{index}", events, 1, timeout_ms=3000)
    assert is_process_running(pid)
