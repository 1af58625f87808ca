"""A replica that lacks the memory to follow the log keeps its last checkpoint."""

import contextlib
import time
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.events import delete_node, upsert_node
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

ERASURE_DELAY_S = 10


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


def has_checkpoint_with(node: dict, value: bytes) -> bool:
    for path in Path(node["data_dir"]).glob("storage/checkpoints/*"):
        with contextlib.suppress(FileNotFoundError):
            if value in path.read_bytes():
                return True
    return False


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="SEC-12")
def test_deleted_value_leaves_a_replica_without_memory(start_cluster) -> None:
    settings = {"erasure_delay_ms": ERASURE_DELAY_S * 1000, "retention_ms": 1000}
    cluster = start_cluster(settings, partitions=1, replicas=3, sequencers=1, gateways=1)
    node = cluster.get_nodes("storage")[0]
    skip_under_sanitizer(node["pid"])
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events([upsert_node(("A", -1), note="removed value")])
    wait_until(lambda: has_checkpoint_with(node, b"removed value"), "checkpoint with the value")
    set_memory_limit(node["pid"], compute_limit_bytes(node["pid"], 0))
    for first_id in range(0, 2000, 10):
        client.append_events(
            upsert_node(("A", first_id + i), note="x" * 10**5) for i in range(10)
        )
    client.append_events([delete_node(("A", -1))])
    time.sleep(3 * ERASURE_DELAY_S)
    if has_checkpoint_with(node, b"removed value"):
        raise BugIsPresent(client.get_status()["problems"])
