"""Random schema changes, upserts, deletes, queries and restarts with little memory and disk space.

The layout is that of `config generate` for three hosts: each has a sequencer, and a server that is
a gateway and a storage node. MEMORY_TEST_SEEDS and DISK_TEST_SEEDS set the numbers of seeds.
"""

import copy
import os
import random
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running
from harness.events import delete_edge, delete_node, upsert_edge, upsert_node
from harness.memory_limits import (
    compute_limit_bytes,
    restart_with_limit,
    set_memory_limit,
    skip_under_sanitizer,
)
from harness.small_disks import enter_mount_namespace, move_to_new_disk

SEED_COUNT = int(os.environ.get("MEMORY_TEST_SEEDS", "2"))
DISK_SEED_COUNT = int(os.environ.get("DISK_TEST_SEEDS", "2"))
STEP_COUNT = 40
LAYOUT = {"partitions": 12, "storage_nodes": 3, "gateways": 3, "colocate_gateways": True}
NUMBER_NAMES = [f"p{index}" for index in range(20)]
INITIAL_SCHEMA = {
    "nodes": {"A": {"id": "int", "props": {"note": "string"} | dict.fromkeys(NUMBER_NAMES, "int")}},
    "edges": {},
}
HUB = ("A", -1)


class RandomWorkload:
    """Sends one request at a time, and keeps the nodes and edges that were acknowledged."""

    def __init__(self, cluster, seed: int):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.client = cluster.create_client()
        self.schema = copy.deepcopy(INITIAL_SCHEMA)
        self.node_ids: set[int] = set()
        self.edge_types: dict[int, str] = {}  # A node has at most one edge, which leads to HUB.
        self.next_id = 0
        self.positions = {"upserts": 0, "deletes": 0}
        self.client.put_schema(self.schema)
        self.client.append_events([upsert_node(HUB)])
        self.add_edge_type()
        pids = [node["pid"] for node in cluster.get_nodes("storage")]
        skip_under_sanitizer(pids[0])
        self.limit_bytes = max(compute_limit_bytes(pid, 120 << 20) for pid in pids)
        for pid in pids:
            set_memory_limit(pid, self.limit_bytes)

    def assert_nodes_run(self) -> None:
        exited = [node for node in self.cluster.get_nodes() if not is_process_running(node["pid"])]
        assert [node["id"] for node in exited] == []

    def try_append_events(self, stream: str, events: list[dict]) -> bool:
        """Returns False if the request is refused. Repeats it while its outcome is unknown."""
        statuses = []

        def has_outcome() -> bool:
            self.assert_nodes_run()
            first_seq = self.positions[stream] + 1
            statuses.append(None)
            reply = self.client.post_events(stream, events, first_seq, timeout_ms=1000)
            statuses[-1] = reply.status
            assert reply.status in (200, 429, 503, 504), reply.body
            if reply.status != 429 or len(statuses) == 1:
                return reply.status in (200, 429)
            return self.client.get_stream(stream)["accepted_seq"] < first_seq

        wait_until(has_outcome, "outcome of a request")
        if statuses[-1] == 200:
            self.positions[stream] += len(events)
        return statuses[-1] == 200

    def take_ids(self, count: int) -> range:
        self.next_id += count
        return range(self.next_id - count, self.next_id)

    def put_schema(self, schema: dict) -> None:
        def has_outcome() -> bool:
            reply = self.client.send_request("PUT", "/v1/schema", schema)
            assert reply.status in (200, 429, 503, 504), reply.body
            if reply.status == 200:
                self.schema = schema
            return reply.status in (200, 429)

        wait_until(has_outcome, "outcome of a schema change")

    def add_edge_type(self) -> None:
        schema = copy.deepcopy(self.schema)
        props = {f"p{index}": "int" for index in range(self.random.choice([1, 30, 300, 1000]))}
        schema["edges"][f"E{len(schema['edges'])}"] = {"endpoints": [["A", "A"]], "props": props}
        self.put_schema(schema)

    def add_indexes(self) -> None:
        schema = copy.deepcopy(self.schema)
        names = set(schema["nodes"]["A"].get("index", []) + self.random.sample(NUMBER_NAMES, 8))
        schema["nodes"]["A"]["index"] = sorted(names)
        self.put_schema(schema)

    def upsert_nodes(self) -> bool:
        count, props = self.random.choice(
            [
                (8, {"note": "x" * 500_000}),
                (1000, {"note": "x" * 5000}),
                (8000, dict.fromkeys(NUMBER_NAMES, 7)),
            ]
        )
        ids = self.take_ids(count)
        is_applied = self.try_append_events(
            "upserts", [upsert_node(("A", i), **props) for i in ids]
        )
        self.node_ids.update(ids if is_applied else [])
        return is_applied

    def upsert_edges(self) -> None:
        edge_type = self.random.choice(sorted(self.schema["edges"]))
        name = list(self.schema["edges"][edge_type]["props"])[self.random.choice([0, -1])]
        ids = self.take_ids(self.random.choice([500, 3000, 20_000]))
        events = [upsert_edge(edge_type, ("A", i), HUB, **{name: i}) for i in ids]
        if self.try_append_events("upserts", events):
            self.node_ids.update(ids)
            self.edge_types.update(dict.fromkeys(ids, edge_type))

    def delete_nodes(self, ids: list[int]) -> None:
        if self.try_append_events("deletes", [delete_node(("A", i)) for i in ids]):
            self.node_ids.difference_update(ids)
            for node_id in ids:
                self.edge_types.pop(node_id, None)

    def delete_random_nodes(self) -> None:
        ids = self.random.sample(sorted(self.node_ids), len(self.node_ids) // 8)
        self.delete_nodes(ids + list(self.take_ids(self.random.choice([1, 50_000]))))

    def delete_edges(self) -> None:
        ids = self.random.sample(sorted(self.edge_types), len(self.edge_types) // 4)
        events = [delete_edge(self.edge_types[i], ("A", i), HUB) for i in ids]
        if events and self.try_append_events("deletes", events):
            for node_id in ids:
                del self.edge_types[node_id]

    def check_graph(self) -> None:
        for pattern, ids in (("(a:A)", self.node_ids), ("(a:A)-->()", self.edge_types)):
            query = f"MATCH {pattern} WHERE a.id >= 0 RETURN count(a), sum(a.id)"

            def fetch_rows(query: str = query) -> list:
                self.assert_nodes_run()
                reply = self.client.post_query(query, timeout_ms=20_000, max_staleness_ms=0)
                return reply.body["rows"] if reply.status == 200 else []

            assert wait_until(fetch_rows, "answer") == [[len(ids), sum(ids)]]

    def restart_nodes(self) -> None:
        self.assert_nodes_run()
        for node in self.random.sample(
            self.cluster.get_nodes("storage"), self.random.randint(1, 3)
        ):
            restart_with_limit(self.cluster, node["id"], self.limit_bytes)
        self.wait_for_restarted_nodes()

    def wait_for_restarted_nodes(self) -> None:
        self.cluster.wait_until_healthy()

    def run_random_step(self) -> None:
        weights = {
            self.upsert_nodes: 16,
            self.upsert_edges: 8,
            self.add_edge_type: 2,
            self.add_indexes: 2,
            self.delete_random_nodes: 2,
            self.delete_edges: 2,
            self.check_graph: 3,
            self.restart_nodes: 2,
        }
        self.random.choices(list(weights), list(weights.values()))[0]()

    def run_and_check(self) -> None:
        for _ in range(STEP_COUNT):
            self.run_random_step()
        wait_until(lambda: not self.upsert_nodes(), "throttled upsert")
        self.restart_nodes()
        self.check_graph()

        def delete_remaining_nodes() -> bool:
            self.delete_nodes(sorted(self.node_ids)[:5000] or [0])
            return not self.node_ids

        wait_until(delete_remaining_nodes, "deletion of all nodes")
        wait_until(self.upsert_nodes, "upsert after the deletes")
        self.check_graph()


class SequencerRestartWorkload(RandomWorkload):
    """Also limits the memory of the sequencers, and restarts one with the storage nodes."""

    def __init__(self, cluster: Cluster, seed: int):
        super().__init__(cluster, seed)
        pids = [node["pid"] for node in cluster.get_nodes("sequencer")]
        self.sequencer_limit_bytes = max(compute_limit_bytes(pid, 120 << 20) for pid in pids)
        for pid in pids:
            set_memory_limit(pid, self.sequencer_limit_bytes)

    def restart_nodes(self) -> None:
        self.assert_nodes_run()
        node = self.random.choice(self.cluster.get_nodes("sequencer"))
        restart_with_limit(self.cluster, node["id"], self.sequencer_limit_bytes)
        super().restart_nodes()

    def wait_for_restarted_nodes(self) -> None:
        """The node with the smallest disk may stay behind until data is deleted."""

        def has_majorities() -> bool:
            status = self.client.get_status()
            return all(member["state"] == "serving" for member in status["sequencers"]) and all(
                sum(replica["state"] == "serving" for replica in partition["replicas"]) >= 2
                for partition in status["partitions"]
            )

        wait_until(has_majorities, "majority of each partition")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_request_ends_a_server(start_cluster, seed: int) -> None:
    settings = {"retention_ms": 1000, "checkpoint_min_wal_bytes": 4 << 20}
    RandomWorkload(start_cluster(settings, **LAYOUT), seed).run_and_check()


@pytest.mark.parametrize("seed", range(DISK_SEED_COUNT))
def test_ingestion_resumes_with_little_memory_and_disk_space(tmp_path: Path, seed: int) -> None:
    """With an even seed, each host has one disk. With an odd seed, each node has its own."""
    generator = random.Random(seed)
    settings = {"retention_ms": generator.choice([1000, 3000]), "worker_threads": 2}
    disk_mib = generator.choice([192, 256, 384])
    with enter_mount_namespace(), Cluster(tmp_path / "cluster", settings, **LAYOUT) as cluster:
        cluster.stop_nodes()
        for nodes in zip(cluster.get_nodes("sequencer"), cluster.get_nodes("storage")):
            paths = [Path(node["data_dir"]) for node in nodes]
            for group in [[path] for path in paths] if seed % 2 else [paths]:
                size_mib = disk_mib + generator.choice([0, 32, 64])
                move_to_new_disk(tmp_path / f"disk-{group[0].name}", size_mib, group)
        cluster.start_nodes()
        cluster.wait_until_healthy()
        SequencerRestartWorkload(cluster, seed).run_and_check()
        cluster.wait_until_healthy()
