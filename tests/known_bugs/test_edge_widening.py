"""An edge upsert can widen every row of its blocks, but is charged only for its own rows."""

import random
import resource
import time

import pytest

from harness.client import wait_until
from harness.events import upsert_edge
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

EDGE_COUNT = 200_000
LIST_LENGTH = 100
# Values in these columns add about 200 MB to the blocks.
SCORES = [f"score{index}" for index in range(60)]


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


def make_schema(names: list[str]) -> dict:
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": dict.fromkeys(names, "float")}
    return {"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}}


def make_upsert(index: int, **props) -> dict:
    source_id = index // LIST_LENGTH
    return upsert_edge("E", ("A", source_id), ("A", source_id + 1), index, **props)


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="CRASH-75")
def test_updates_that_widen_blocks_into_the_reserve_are_throttled(start_cluster) -> None:
    cluster = start_cluster(partitions=2, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    client.put_schema(make_schema([]))
    for first in range(0, EDGE_COUNT, 50_000):
        client.append_events(make_upsert(first + index) for index in range(50_000))
    client.put_schema(make_schema(SCORES))
    generator = random.Random(1)
    updates = [
        make_upsert(index, **{name: generator.uniform(-1, 1) for name in SCORES})
        for index in range(0, EDGE_COUNT, LIST_LENGTH)
    ]
    set_memory_limit(pid, compute_limit_bytes(pid, 60 << 20))
    time.sleep(2)  # Eight samples of the memory. Nothing shows them while ingestion is idle.
    reply = client.post_events("scores", updates, 1, wait="accepted", timeout_ms=20_000)
    if reply.error_code == "THROTTLED":
        return
    assert reply.status == 202, reply.body

    def is_acknowledged() -> bool:
        return client.get_stream("scores")["acknowledged_seq"] == len(updates)

    # The reserve grows with the number of threads, and may hold the epoch.
    wait_until(
        lambda: is_acknowledged() or "next epoch waits" in str(client.get_status()["problems"]),
        "acknowledgement or waiting epoch",
    )
    set_memory_limit(pid, resource.getrlimit(resource.RLIMIT_DATA)[1])
    wait_until(is_acknowledged, "acknowledgement without the limit")
    raise BugIsPresent("updates that take 200 MB were accepted with 60 MiB above the reserve")
