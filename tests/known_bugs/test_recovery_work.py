"""Work that prolongs a storage node's recovery, counted in epochs and bytes instead of time."""

import os
import re
import secrets
import signal
import time
from collections.abc import Callable

from harness.client import Client, wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import expect_bug, require_fix

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {"note": "string"}}}}
MAX_WAL_BYTES = 128 << 10
SHORT_RETENTION_MS = 500
SMALL_WAL_SETTINGS = {
    "checkpoint_min_wal_bytes": MAX_WAL_BYTES // 4,
    "checkpoint_max_wal_bytes": MAX_WAL_BYTES,
    "checkpoint_disk_percent": 100,
}
CHECKPOINT_TIMEOUT_S = 4
NOTE_BYTES, BATCH_SIZE = 512, 256
BATCH_BYTES = NOTE_BYTES * BATCH_SIZE


def append_batches(client: Client, batch_count: int) -> list[int]:
    """Returns the epoch of each batch. Each call writes the same cards, with random notes."""
    epochs = []
    for batch_index in range(batch_count):
        card_ids = range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE)
        events = [
            upsert_node(("Card", card_id), note=secrets.token_hex(NOTE_BYTES // 2))
            for card_id in card_ids
        ]
        epochs.append(client.append_events(events)["epoch"])
    return epochs


def list_checkpoint_epochs(cluster: Cluster, node_id: str) -> list[int]:
    """Of complete files."""
    paths = (cluster.directory / node_id / "storage/checkpoints").iterdir()
    return [int(match[1]) for path in paths if (match := re.search(r"-(\d+)$", path.name))]


def wait_for_horizon(client: Client, epoch: int) -> None:
    wait_until(
        lambda: client.post_query("RETURN 1", at_epoch=epoch).error_code == "SNAPSHOT_EXPIRED",
        f"expiry of epoch {epoch}",
    )


def wait_for_checkpoint(cluster: Cluster, epoch: int) -> bool:
    """Returns whether a checkpoint has reached `epoch` within CHECKPOINT_TIMEOUT_S."""
    node_id = cluster.get_nodes("storage")[0]["id"]
    end_time = time.monotonic() + CHECKPOINT_TIMEOUT_S
    while max(list_checkpoint_epochs(cluster, node_id), default=0) < epoch:
        if time.monotonic() > end_time:
            return False
        time.sleep(0.05)
    return True


def measure_replayed_bytes(cluster: Cluster, batch_epochs: list[int]) -> int:
    """Kills and starts the storage node. Counts only the notes."""
    node_id = cluster.get_nodes("storage")[0]["id"]
    cluster.signal_nodes([node_id], signal.SIGKILL)
    cluster.start_node(node_id)
    cluster.wait_until_healthy()
    log = (cluster.directory / f"logs/{node_id}.log").read_text()
    pattern = r"restarts at epoch (\d+), from the checkpoint of epoch (\d+)"
    last_epoch, checkpoint_epoch = map(int, re.findall(pattern, log)[-1])
    assert last_epoch >= batch_epochs[-1]
    return BATCH_BYTES * sum(epoch > checkpoint_epoch for epoch in batch_epochs)


@expect_bug("CRASH-497")
def test_replay_is_bounded_within_the_retention(
    start_small_cluster: Callable[..., Cluster],
) -> None:
    """Passes with a retention_ms of SHORT_RETENTION_MS."""
    cluster = start_small_cluster({**SMALL_WAL_SETTINGS, "checkpoint_max_write_ratio": 0})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    epochs = append_batches(client, 16)
    wait_for_checkpoint(cluster, epochs[-1])
    require_fix(measure_replayed_bytes(cluster, epochs) <= 2 * MAX_WAL_BYTES)


@expect_bug("R34")
def test_replay_does_not_grow_with_the_replica(start_small_cluster: Callable[..., Cluster]) -> None:
    """Passes with a checkpoint_max_write_ratio of 0."""
    cluster = start_small_cluster({**SMALL_WAL_SETTINGS, "retention_ms": SHORT_RETENTION_MS})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    node_id = cluster.get_nodes("storage")[0]["id"]
    epochs = append_batches(client, 64)
    wait_for_horizon(client, epochs[-1])
    wait_until(lambda: list_checkpoint_epochs(cluster, node_id), "checkpoint")
    # A checkpoint may follow the first updates. It then has the whole graph, so none is due again.
    for _ in range(2):
        epochs += append_batches(client, 6)
        wait_for_horizon(client, epochs[-1])
        if not wait_for_checkpoint(cluster, epochs[-1]):
            break
    require_fix(measure_replayed_bytes(cluster, epochs) <= 2 * MAX_WAL_BYTES)


@expect_bug("CRASH-498", is_race=True)
def test_catch_up_precedes_an_optional_checkpoint(
    start_small_cluster: Callable[..., Cluster],
) -> None:
    """The periodic check of the WAL has to run during the catch-up, so the node is throttled.

    The backlog is below the horizon, and a thirtieth of checkpoint_max_wal_bytes.
    """
    settings = {"retention_ms": SHORT_RETENTION_MS, "checkpoint_min_wal_bytes": 1 << 20}
    cluster = start_small_cluster(settings, replicas=3, storage_nodes=3)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cluster.wait_until_healthy()
    node = cluster.get_nodes("storage")[0]
    cluster.signal_nodes([node["id"]], signal.SIGSTOP)
    try:
        # Overwrites keep the graph small, which the WAL has to outgrow.
        last_epoch = max(append_batches(client, 1)[-1] for _ in range(96))
        wait_for_horizon(client, last_epoch)
        end_time = time.monotonic() + 8
        while time.monotonic() < end_time and not list_checkpoint_epochs(cluster, node["id"]):
            os.kill(node["pid"], signal.SIGCONT)
            time.sleep(0.001)
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(0.25)
    finally:
        cluster.signal_nodes([node["id"]], signal.SIGCONT)
    epochs = wait_until(lambda: list_checkpoint_epochs(cluster, node["id"]), "checkpoint")
    require_fix(min(epochs) >= last_epoch)
