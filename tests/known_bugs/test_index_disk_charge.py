"""Open bugs of the disk charge of replicated indexes."""

import signal
import time
from pathlib import Path
from typing import Iterator

import pytest

from harness.cluster import Cluster
from harness.events import upsert_node
from harness.small_disks import enter_mount_namespace, move_to_new_disk

LABEL = {"id": "int", "props": {"note": "string"}}
INDEXED_SCHEMA = {"nodes": {"A": LABEL | {"index": ["note"]}}}


class WrongChargeError(Exception):
    """The leader has admitted more than fits, or has delayed a page that fits."""


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Each storage node has 24 replicas and its own disk of 256 MiB."""
    options = {"partitions": 24, "storage_nodes": 3, "sequencers": 3, "gateways": 1}
    with enter_mount_namespace(), Cluster(tmp_path / "cluster", **options) as cluster:
        cluster.stop_nodes()
        for node in cluster.get_nodes("storage"):
            move_to_new_disk(tmp_path / f"disk-{node['id']}", 256, [Path(node["data_dir"])])
        cluster.start_nodes()
        cluster.wait_until_healthy()
        time.sleep(3)  # Several reports of the disks' free space.
        yield cluster


@pytest.mark.xfail(strict=True, raises=WrongChargeError, reason="CRASH-78")
def test_new_leader_charges_the_backlog_to_the_disks(cluster: Cluster) -> None:
    client = cluster.create_client()
    client.put_schema(INDEXED_SCHEMA)
    paused_ids = [node["id"] for node in cluster.get_nodes("storage")[:2]]
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)

    def load_until_throttled(first_seq: int) -> int:
        for seq in range(first_seq, 100_000, 100):
            events = [upsert_node(("A", seq + i), note=f"{seq + i:0128}") for i in range(100)]
            reply = client.post_events("s", events, seq, wait="accepted", timeout_ms=10_000)
            if reply.error_code:
                break
        assert "disk" in str(reply.body), reply.body
        return seq

    refused_seq = load_until_throttled(1)
    cluster.signal_nodes([cluster.get_leader_id()], signal.SIGKILL)
    next_refused_seq = load_until_throttled(refused_seq)
    cluster.signal_nodes(paused_ids, signal.SIGKILL)
    if next_refused_seq > refused_seq * 3 // 2:
        raise WrongChargeError(f"throttled at seq {refused_seq}, and then at {next_refused_seq}")


@pytest.mark.xfail(strict=True, raises=WrongChargeError, reason="PROMISE-121")
def test_long_value_that_fits_is_promoted(cluster: Cluster) -> None:
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": LABEL}})
    client.append_events([upsert_node(("A", 1), note="x" * 2_000_000)])  # 48 MB on each disk.
    client.put_schema(INDEXED_SCHEMA)
    time.sleep(15)
    if max(client.fetch_metric("sequencer_replicated_indexes"), default=0) == 0:
        raise WrongChargeError("the promotion is incomplete")
