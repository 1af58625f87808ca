"""A sequencer sends and loads a snapshot without holding its whole encoding in memory."""

import shutil
import signal
from pathlib import Path

from harness.client import wait_until
from harness.cluster import is_process_running, select_node
from harness.memory_limits import (
    read_memory_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)

STREAM_COUNT, EVENT_COUNT, REQUEST_EVENT_COUNT = 16, 1_000_000, 100_000
SNAPSHOT_BYTES = 4 * STREAM_COUNT * EVENT_COUNT


def test_snapshot_is_transferred_under_a_memory_limit(start_cluster) -> None:
    settings = {
        "retention_ms": 200,
        "snapshot_interval_ms": 200,
        "erasure_delay_ms": 60_000,
        "cache_bytes": 4 << 20,
    }
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=3, gateways=1)
    skip_under_sanitizer(cluster.get_nodes("sequencer")[0]["pid"])
    client = cluster.create_client()
    for first_seq in range(1, EVENT_COUNT, REQUEST_EVENT_COUNT):
        seqs = range(first_seq, first_seq + REQUEST_EVENT_COUNT)
        body = "".join(f'{{"seq":{seq},"op":"noop"}}\n' for seq in seqs)
        for index in range(STREAM_COUNT):
            client.send_request("POST", f"/v1/streams/s{index}/events", body).get_success_body()

    def has_whole_snapshot(node: dict) -> bool:
        try:
            paths = Path(node["data_dir"]).glob("sequencer/snapshot-*[0-9]")
            return any(path.stat().st_size >= SNAPSHOT_BYTES for path in paths)
        except FileNotFoundError:
            return False  # A newer snapshot has replaced it.

    nodes = cluster.get_nodes("sequencer")
    wait_until(lambda: all(map(has_whole_snapshot, nodes)), "snapshots")
    follower = cluster.get_node(select_node(cluster, "sequencer"))
    for node in nodes:
        set_memory_limit(node["pid"], read_memory_bytes(node["pid"]) + SNAPSHOT_BYTES // 2)
    limit_bytes = read_memory_bytes(follower["pid"]) + SNAPSHOT_BYTES // 2
    cluster.signal_nodes([follower["id"]], signal.SIGKILL)
    shutil.rmtree(follower["data_dir"])
    restart_with_limit(cluster, follower["id"], limit_bytes)

    def is_serving() -> bool:
        assert all(is_process_running(node["pid"]) for node in cluster.get_nodes("sequencer"))
        return all(member["state"] == "serving" for member in client.get_status()["sequencers"])

    wait_until(lambda: is_serving() and has_whole_snapshot(follower), "transfer of the snapshot")
    restart_with_limit(cluster, follower["id"], limit_bytes)
    wait_until(is_serving, "restart from the snapshot")
