"""An edge upsert widens the other rows of its blocks only out of spare memory."""

import random
import time

from harness.events import upsert_edge
from harness.memory_limits import (
    compute_limit_bytes,
    read_memory_bytes,
    set_memory_limit,
    skip_under_sanitizer,
)

EDGE_COUNT = 200_000
LIST_LENGTH = 100
ROOM_BYTES = 60 << 20
# Widening these columns in all blocks would take about 200 MB.
SCORES = [f"score{index}" for index in range(60)]


def make_schema(names: list[str]) -> dict:
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": dict.fromkeys(names, "float")}
    return {"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}}


def make_upsert(index: int, **props) -> dict:
    source_id = index // LIST_LENGTH
    return upsert_edge("E", ("A", source_id), ("A", source_id + 1), index, **props)


def test_updates_that_would_widen_blocks_leave_the_reserve(start_cluster) -> None:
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
    old_bytes = read_memory_bytes(pid)
    set_memory_limit(pid, compute_limit_bytes(pid, ROOM_BYTES))
    time.sleep(2)  # Eight samples of the memory. Nothing shows them while ingestion is idle.
    reply = client.post_events("scores", updates, 1, timeout_ms=20_000)
    assert reply.status == 200, reply.body
    assert read_memory_bytes(pid) - old_bytes < ROOM_BYTES
    rows = client.post_query("MATCH (:A)-[e:E]->(:A) WHERE e.score59 > -2 RETURN count(e)")
    assert rows.body["rows"] == [[len(updates)]]
    client.append_events([{"op": "delete_node", "label": "A", "id": 1}])
