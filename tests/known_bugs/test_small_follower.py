"""A follower with much less memory than a majority ends instead of lagging."""

import contextlib
import signal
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


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


@pytest.mark.xfail(strict=False, raises=BugIsPresent, reason="CRASH-70")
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
    has_ended = not is_process_running(pid)
    # A crash report, also one after this check, would fail the teardown.
    if not has_ended:
        with contextlib.suppress(ProcessLookupError):
            cluster.signal_nodes([follower_id], signal.SIGKILL)
    log_path = cluster.directory / "logs" / f"{follower_id}.log"
    log_text = log_path.read_text()
    log_path.unlink()
    if has_ended:
        raise BugIsPresent(log_text[-500:])
