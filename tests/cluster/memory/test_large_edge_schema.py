"""A schema is refused if the replicas' structures for it do not fit."""

import itertools
import signal
from typing import Callable

import pytest

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running
from harness.events import upsert_node
from harness.memory_limits import (
    compute_limit_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)


def make_schema(edge_type_count: int, property_count: int = 64) -> dict:
    properties = {f"p{index}": "int" for index in range(property_count)}
    edge_type = {"endpoints": [["A", "A"]], "props": properties}
    edges = {f"E{index}": edge_type for index in range(edge_type_count)}
    return {"nodes": {"A": {"id": "int"}}, "edges": edges}


def make_indexed_schema(label_count: int) -> dict:
    properties = {f"p{index}": "int" for index in range(16)}
    label = {"id": "int", "props": properties, "index": list(properties)}
    return {"nodes": {"A": {"id": "int"}} | {f"L{index}": label for index in range(label_count)}}


def start_limited_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Its storage node has 60 replicas, and 200 MiB above its reserve."""
    cluster = start_cluster(partitions=60, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    node = cluster.get_nodes("storage")[0]
    skip_under_sanitizer(node["pid"])
    restart_with_limit(cluster, node["id"], compute_limit_bytes(node["pid"], 200 << 20))
    # A new leader has no report from before the limit.
    sequencer_id = cluster.get_nodes("sequencer")[0]["id"]
    cluster.signal_nodes([sequencer_id], signal.SIGKILL)
    cluster.start_node(sequencer_id)
    cluster.wait_until_healthy()
    # Recovery starts a varying number of threads, whose stacks count towards RLIMIT_DATA.
    pid = cluster.get_node(node["id"])["pid"]
    set_memory_limit(pid, compute_limit_bytes(pid, 200 << 20))
    return cluster


@pytest.mark.parametrize("property_count", [0, 64])
def test_schema_that_exceeds_the_memory_is_throttled(
    start_cluster: Callable[..., Cluster], property_count: int
) -> None:
    cluster = start_cluster(
        {"retention_ms": 1000}, partitions=60, replicas=1, storage_nodes=1, sequencers=1, gateways=1
    )
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(make_schema(0))
    set_memory_limit(pid, compute_limit_bytes(pid, -(4 << 20)))
    stream_numbers = itertools.count()

    def is_upsert_throttled() -> bool:
        events = [upsert_node(("A", 1))]
        reply = client.post_events(f"s{next(stream_numbers)}", events, 1, timeout_ms=500)
        return reply.status == 429

    wait_until(is_upsert_throttled, "report of the limit")

    def is_refused_for_its_properties() -> bool:
        reply = client.send_request("PUT", "/v1/schema", make_schema(1000, property_count))
        assert reply.error_code == "THROTTLED", reply.body
        return f"{1000 * property_count} new edge properties take" in str(reply.body)

    # The retained copy of the first schema is the cause at first.
    wait_until(is_refused_for_its_properties, "refusal")
    client.put_schema(make_schema(1))
    assert client.fetch_rows("MATCH ()-[e:E0]->() RETURN count(e)") == [[0]]
    assert is_process_running(pid)


def test_first_schema_may_take_all_memory_above_the_reserve(
    start_cluster: Callable[..., Cluster]
) -> None:
    client = start_limited_cluster(start_cluster).create_client()
    client.put_schema(make_schema(230))  # Charged 125 MiB.
    assert client.fetch_rows("MATCH ()-[e:E229]->() RETURN count(e)") == [[0]]


def test_empty_indexes_that_exceed_the_memory_are_throttled(
    start_cluster: Callable[..., Cluster]
) -> None:
    client = start_limited_cluster(start_cluster).create_client()
    reply = client.send_request("PUT", "/v1/schema", make_indexed_schema(500))
    assert reply.error_code == "THROTTLED" and "8000 new indexes" in str(reply.body), reply.body
    client.put_schema(make_indexed_schema(5))
    assert client.fetch_rows("MATCH (n:L4 {p0: 1}) RETURN count(n)") == [[0]]
