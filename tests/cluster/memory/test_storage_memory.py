"""No request and no committed epoch ends a storage node that has a memory limit."""

import json
import resource
import shutil
import signal
from typing import Callable, Optional

import pytest

from harness.client import Reply, format_events, wait_until
from harness.cluster import is_process_running, run_command
from harness.events import delete_edge, delete_node, upsert_edge, upsert_node
from harness.memory_limits import (
    compute_limit_bytes,
    read_memory_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)

MIB = 1 << 20
WIDE_PROPERTIES = {f"p{index}": "int" for index in range(1000)}
NOTES = ["note", "note2", "note3", "note4"]
SCHEMA = {
    "nodes": {"A": {"id": "int", "props": {"note": "string"}}},
    "edges": {
        "WIDE": {"endpoints": [["A", "A"]], "props": WIDE_PROPERTIES},
        "NOTED": {"endpoints": [["A", "A"]], "id": "int", "props": dict.fromkeys(NOTES, "string")},
    },
}
FREQUENT_CHECKPOINTS = {
    "retention_ms": 500,
    "checkpoint_min_wal_bytes": MIB,
    "checkpoint_wal_percent": 1,
    "checkpoint_disk_percent": 100,
    "checkpoint_bytes_per_second": 1 << 30,
}


class LimitedCluster:
    """A cluster with one storage node."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.client = cluster.create_client()
        self.node_id = cluster.get_nodes("storage")[0]["id"]
        self.limit_bytes = 0
        skip_under_sanitizer(self.get_pid())
        self.client.put_schema(SCHEMA)

    def get_pid(self) -> int:
        return self.cluster.get_node(self.node_id)["pid"]

    def limit_growth(self, growth_bytes: int) -> None:
        self.set_limit(compute_limit_bytes(self.get_pid(), growth_bytes))

    def set_limit(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        set_memory_limit(self.get_pid(), self.limit_bytes)
        # These events change nothing but node -1, and are charged more than fits.
        events = [upsert_node(("A", -1))] + [delete_edge("WIDE", ("A", -1), ("A", -1))] * 20_000

        def is_limit_known() -> bool:
            return "RLIMIT_DATA" in str(self.post_events(events, "probe", timeout_ms=1000).body)

        self.wait_until(is_limit_known, "measurement of the limit")

    def remove_limit(self) -> None:
        set_memory_limit(self.get_pid(), resource.getrlimit(resource.RLIMIT_DATA)[1])

    def restart_node(self) -> None:
        restart_with_limit(self.cluster, self.node_id, self.limit_bytes)

    def post_events(self, events: list[dict], stream: str = "events", **options) -> Reply:
        first_seq = self.client.get_stream(stream)["accepted_seq"] + 1
        return self.client.post_events(stream, events, first_seq, **options)

    def append_events(self, events: list[dict], batch_size: int = 50_000) -> None:
        for first in range(0, len(events), batch_size):
            reply = self.post_events(events[first : first + batch_size], timeout_ms=50_000)
            reply.get_success_body()

    def commit_while_node_is_down(self, events: list[dict], growth_bytes: int) -> None:
        """The sequencers admit `events` by a measurement without a limit."""
        self.limit_bytes = compute_limit_bytes(self.get_pid(), growth_bytes)
        self.cluster.signal_nodes([self.node_id], signal.SIGKILL)
        assert self.post_events(events, wait="accepted", timeout_ms=50_000).status == 202
        self.restart_node()

    def wait_until(self, condition: Callable[[], object], description: str) -> None:
        pid = self.get_pid()
        wait_until(lambda: not is_process_running(pid) or condition(), description)
        assert is_process_running(pid), f"the storage node exited before the {description}"

    def has_problem(self, text: str) -> bool:
        return any(text in problem for problem in self.client.get_status()["problems"])

    def is_acknowledged(self) -> bool:
        stream = self.client.get_stream("events")
        return stream["acknowledged_seq"] == stream["accepted_seq"]

    def fetch_count(self, pattern: str) -> Optional[int]:
        reply = self.client.post_query(f"MATCH {pattern} RETURN count(*)", timeout_ms=20_000)
        return reply.body["rows"][0][0] if reply.status == 200 else None

    def wait_for_count(self, pattern: str, expected_count: int) -> None:
        self.wait_until(lambda: self.fetch_count(pattern) == expected_count, f"count of {pattern}")


@pytest.fixture
def start_limited_cluster(start_cluster) -> Callable[..., LimitedCluster]:
    def start(partition_count: int, **settings) -> LimitedCluster:
        options = {"replicas": 1, "sequencers": 1, "storage_nodes": 1, "gateways": 1}
        return LimitedCluster(start_cluster(settings, partitions=partition_count, **options))

    return start


def make_wide_edges(first_id: int, count: int) -> list[dict]:
    """Each takes 16 KB, for a descriptor of every column in two new lists."""
    ids = range(first_id, first_id + count)
    return [upsert_edge("WIDE", ("A", index), ("A", index + 1), p999=1) for index in ids]


def make_node_deletes(first_id: int, count: int) -> list[dict]:
    return [delete_node(("A", index)) for index in range(first_id, first_id + count)]


def test_node_deletes_are_charged_for_each_replica(start_limited_cluster) -> None:
    limited = start_limited_cluster(24, retention_ms=500, max_broadcast_deletes=24 * 250_000)
    limited.append_events([upsert_node(("A", index)) for index in range(20_000)])
    limited.limit_growth(20 * MIB)
    reply = limited.post_events(make_node_deletes(0, 250_000), timeout_ms=5000)
    assert reply.error_code == "THROTTLED" and "KiB of deletes" in reply.body["error"]["message"]
    limited.append_events(make_node_deletes(0, 20_000), batch_size=5000)
    limited.wait_for_count("(a:A) WHERE a.id >= 0", 0)


def test_ingest_divides_requests_that_do_not_fit(start_limited_cluster, tmp_path) -> None:
    limited = start_limited_cluster(2)
    limited.limit_growth(100 * MIB)
    path = tmp_path / "edges.jsonl"
    # They take little memory, but are charged 150 MB.
    edges = [upsert_edge("WIDE", ("A", index), ("A", -2), p0=1) for index in range(6000)]
    path.write_text(format_events(edges, 1))
    run_command("ingest", "--url", limited.cluster.get_url(), "--stream", "file", path)
    limited.wait_for_count("()-[:WIDE]->()", 6000)


def test_committed_node_deletes_are_applied_in_parts(start_limited_cluster) -> None:
    limited = start_limited_cluster(24, max_broadcast_deletes=24 * 250_000)
    limited.append_events(
        [upsert_edge("NOTED", ("A", index), ("A", -1), index) for index in range(1000)]
    )
    # Their tombstones take about 250 MB.
    limited.commit_while_node_is_down(make_node_deletes(10, 250_000), 100 * MIB)
    limited.wait_until(limited.is_acknowledged, "acknowledgement")
    limited.wait_for_count("(:A {id: -1})<-[:NOTED]-()", 10)
    limited.restart_node()
    limited.wait_for_count("(:A {id: -1})<-[:NOTED]-()", 10)


def test_hub_delete_writes_no_versions_beyond_the_reserve(start_limited_cluster) -> None:
    limited = start_limited_cluster(1, retention_ms=10_000)
    # The undo record of each of these halves has a byte for each of the 1,000 columns.
    limited.append_events(
        [upsert_edge("WIDE", ("A", index), ("A", -2), p0=1) for index in range(200_000)]
    )
    # This limit is too large for a reserve of a third. Early purges get 32 MiB above 9/8 of it.
    pid = limited.get_pid()
    reserve_bytes = 256 * MIB + read_memory_bytes(pid, "VmRSS") // 8
    limited.set_limit(read_memory_bytes(pid) + reserve_bytes * 9 // 8 + 32 * MIB)
    # The load starts a sweep before the horizon has passed this delete.
    limited.append_events([delete_node(("A", -2))])

    def is_purged() -> bool:
        has_edges = limited.client.fetch_metric("replica_half_edges") != [0]
        assert sum(limited.client.fetch_metric("replica_version_bytes")) < 100e6
        return not has_edges

    limited.wait_until(is_purged, "purge")
    limited.wait_until(lambda: limited.client.fetch_metric("replica_tombstones") == [0], "sweep")


def test_index_that_does_not_fit_waits_across_a_restart(start_limited_cluster) -> None:
    limited = start_limited_cluster(2, max_replicated_index_bytes=0, **FREQUENT_CHECKPOINTS)
    names = [f"p{index}" for index in range(100)]
    label = {"id": "int", "props": dict.fromkeys(names, "int")}
    limited.client.put_schema(SCHEMA | {"nodes": SCHEMA["nodes"] | {"B": label}})
    props = json.dumps(dict.fromkeys(names, 7))
    body = "".join(
        f'{{"seq":{seq},"op":"upsert_node","label":"B","id":{seq},"props":{props}}}\n'
        for seq in range(1, 50_001)
    )
    limited.client.send_request("POST", "/v1/streams/load/events", body).get_success_body()
    limited.limit_growth(40 * MIB)
    # The indexes take about 200 MB.
    nodes = SCHEMA["nodes"] | {"B": label | {"index": names}}
    epoch = limited.client.put_schema(SCHEMA | {"nodes": nodes})

    def has_checkpoints_with_indexes() -> bool:
        limited.post_events([upsert_node(("A", 0), note="x" * 200_000)])
        return min(limited.client.fetch_metric("replica_checkpoint_epoch"), default=0) > epoch

    for is_restarted in (False, True):
        limited.wait_until(lambda: limited.has_problem("its index build waits"), "problem")
        limited.wait_for_count("(b:B) WHERE b.p99 = 7", 50_000)
        limited.append_events([upsert_node(("A", 0))])
        if not is_restarted:
            limited.wait_until(has_checkpoints_with_indexes, "checkpoints")
            limited.restart_node()
    limited.remove_limit()
    limited.wait_until(
        lambda: sum(limited.client.fetch_metric("replica_index_bytes")) > 200e6, "indexes"
    )
    limited.wait_for_count("(b:B) WHERE b.p99 = 7", 50_000)


def test_edges_are_charged_for_their_declared_properties(start_limited_cluster) -> None:
    limited = start_limited_cluster(2)
    limited.limit_growth(40 * MIB)
    reply = limited.post_events(make_wide_edges(0, 20_000), timeout_ms=2000)
    assert reply.error_code == "THROTTLED" and "low on memory" in reply.body["error"]["message"]
    limited.append_events(make_wide_edges(0, 200))
    limited.wait_for_count("()-[:WIDE]->()", 200)


def test_committed_epoch_that_does_not_fit_waits_while_the_node_serves(
    start_limited_cluster,
) -> None:
    limited = start_limited_cluster(2)
    limited.append_events(make_wide_edges(0, 10))
    limited.commit_while_node_is_down(make_wide_edges(10, 20_000), 20 * MIB)
    # The epoch comes from a sequencer at first, and from the WAL after the restart.
    for is_restarted in (False, True):
        limited.wait_until(lambda: limited.has_problem("memory: its next epoch waits"), "problem")
        limited.wait_for_count("()-[:WIDE]->()", 10)
        if not is_restarted:
            limited.restart_node()
    limited.remove_limit()
    limited.wait_until(limited.is_acknowledged, "acknowledgement")
    limited.wait_for_count("()-[:WIDE]->()", 20_010)


def test_hub_split_that_does_not_fit_is_abandoned(start_limited_cluster) -> None:
    # The degree starts the split. A rate could start it during the load, before the limit.
    limited = start_limited_cluster(
        8, hub_split_updates_per_second=10**9, hub_split_degree=160_100
    )
    edges = [(("A", index % 1000), ("A", -2), index) for index in range(160_000)]
    limited.append_events(
        [upsert_edge("NOTED", *edge, **dict.fromkeys(NOTES, f"{edge[2]:0240}")) for edge in edges],
        batch_size=2000,
    )
    # This leaves 28 MiB above 5/4 of the reserve, and the fragments take about 150 MB.
    limited.limit_growth(read_memory_bytes(limited.get_pid()) // 7 + 32 * MIB)
    remaining_edges, added_edges = list(edges), []
    log_path = next(limited.cluster.directory.glob(f"**/{limited.cluster.get_leader_id()}.log"))

    def delete_edges_until_split_ends() -> bool:
        limited.append_events([delete_edge("NOTED", *remaining_edges.pop()) for _ in range(200)])
        added_edges.extend([(("A", 0), ("A", -2), -len(added_edges) - n) for n in range(1, 401)])
        limited.append_events([upsert_edge("NOTED", *edge) for edge in added_edges[-400:]])
        assert "splitting a hub" not in log_path.read_text()
        return "abandoning the splits of 1 hubs" in log_path.read_text()

    limited.wait_until(delete_edges_until_split_ends, "end of the split")
    limited.wait_for_count("(:A {id: -2})<-[:NOTED]-()", len(remaining_edges + added_edges))


def test_freed_heap_memory_stops_counting_against_the_limit(start_limited_cluster) -> None:
    limited = start_limited_cluster(1, retention_ms=500)
    limited.limit_growth(200 * MIB)
    nodes = [upsert_node(("A", index), note="x" * 50_000) for index in range(1200)]
    limited.append_events(nodes, batch_size=50)
    full_bytes = read_memory_bytes(limited.get_pid())
    limited.append_events(make_node_deletes(0, len(nodes)))
    limited.wait_until(
        lambda: read_memory_bytes(limited.get_pid()) < full_bytes - 40 * MIB, "release of memory"
    )


def test_wide_edges_leave_no_buffer_in_each_replica(start_limited_cluster) -> None:
    limited = start_limited_cluster(60, retention_ms=500, worker_threads=1)

    def add_and_delete_edges(edge_type: str, *edge_id: int) -> None:
        edges = [(("A", index % 600), ("A", index // 5), *edge_id) for index in range(1500)]
        limited.append_events([upsert_edge(edge_type, *edge) for edge in edges], batch_size=100)
        limited.append_events(make_node_deletes(-1, 601))
        limited.wait_until(
            lambda: sum(limited.client.fetch_metric("replica_nodes")) == 0, "sweep of the nodes"
        )

    add_and_delete_edges("NOTED", 1)  # Maps the first region of each replica.
    empty_bytes = read_memory_bytes(limited.get_pid())
    limited.limit_growth(200 * MIB)
    add_and_delete_edges("WIDE")
    limited.wait_until(
        lambda: read_memory_bytes(limited.get_pid()) < empty_bytes + 25 * MIB, "release of memory"
    )


@pytest.mark.parametrize("settings", [{}, FREQUENT_CHECKPOINTS], ids=["wal", "checkpoints"])
def test_throttled_node_restarts_under_its_limit(start_limited_cluster, settings: dict) -> None:
    limited = start_limited_cluster(4, **settings)
    limited.limit_growth(100 * MIB)
    edge_count = 0

    def append_until_throttled() -> bool:
        nonlocal edge_count
        edge_count = limited.client.get_stream("events")["accepted_seq"]
        edge = upsert_edge("NOTED", ("A", edge_count), ("A", -2), edge_count, note="x" * MIB)
        reply = limited.post_events([edge], timeout_ms=2000)
        return reply.error_code == "THROTTLED" and "memory" in reply.body["error"]["message"]

    limited.wait_until(append_until_throttled, "throttled request")
    assert edge_count > 10
    for _ in range(2):
        limited.restart_node()
        limited.wait_for_count("()-[:NOTED]->()", edge_count)


def prepare_rebuild(start_cluster, partition_count: int, retention_ms: int):
    """Returns a cluster with two replicas and an indexed property, and its last storage node."""
    settings = {"retention_ms": retention_ms, "snapshot_interval_ms": 250}
    cluster = start_cluster(
        settings, partitions=partition_count, replicas=2, storage_nodes=2, sequencers=1, gateways=1
    )
    node = cluster.get_nodes("storage")[-1]
    skip_under_sanitizer(node["pid"])
    cluster.create_client().put_schema({"nodes": {"A": SCHEMA["nodes"]["A"] | {"index": ["note"]}}})
    return cluster, node


def wait_for_log_trim(client) -> None:
    wait_until(
        lambda: max(client.fetch_metric("sequencer_log_bytes"), default=MIB) < 100_000,
        "trim of the log",
    )


def rebuild_node(cluster, node: dict, limit_bytes: int, partition_count: int) -> None:
    cluster.signal_nodes([node["id"]], signal.SIGKILL)
    shutil.rmtree(f"{node['data_dir']}/storage")
    restart_with_limit(cluster, node["id"], limit_bytes)
    pid = cluster.get_node(node["id"])["pid"]
    client = cluster.create_client()

    def is_rebuilt() -> bool:
        assert is_process_running(pid)
        return (
            sum(client.fetch_metric("storage_replica_copies_total")) >= partition_count
            and sum(client.fetch_metric("replica_serving")) == 2 * partition_count
        )

    wait_until(is_rebuilt, "rebuild")


def test_rebuild_fits_without_one_replicated_index_per_copy(start_cluster) -> None:
    cluster, node = prepare_rebuild(start_cluster, 16, retention_ms=500)
    client = cluster.create_client()
    nodes = [upsert_node(("A", index), note=f"{index:010000}") for index in range(2000)]
    client.append_events(nodes)
    wait_for_log_trim(client)
    rebuild_node(cluster, node, 330 * MIB, 16)


def test_rebuild_logs_each_indexed_update_once(start_cluster) -> None:
    cluster, node = prepare_rebuild(start_cluster, 16, retention_ms=5000)
    client = cluster.create_client()
    client.append_events([upsert_node(("A", 0), note="x" * 100_000)])
    wait_for_log_trim(client)
    client.append_events([upsert_node(("A", 0), note=f"{index:010000}") for index in range(200)])
    rebuild_node(cluster, node, 64 << 30, 16)
    # The updates take 2 MB in the owner's slice, and as much in the replicated one.
    assert max(client.fetch_metric("storage_wal_written_bytes_total")) < 20e6
