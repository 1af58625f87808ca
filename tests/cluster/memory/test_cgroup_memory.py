"""The random workload of test_random_memory_pressure, with each node in its own memory cgroup.

Unlike RLIMIT_DATA, a cgroup fails no allocation: the kernel kills the process. CGROUP_TEST_SEEDS
sets the number of seeds.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster.memory.test_client_memory import MIB, pytestmark  # noqa: F401
from cluster.memory.test_random_memory_pressure import HUB, LAYOUT, SequencerRestartWorkload
from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.memory_cgroups import MemoryCgroup, create_memory_cgroup
from harness.memory_limits import restart_with_prefix
from harness.small_disks import enter_mount_namespace, move_to_new_disk

LIMIT_MIB_BY_ROLE = {"sequencer": 192, "storage": 320}
DISK_MIB = 640
LARGE_QUERIES = [
    "MATCH (a:A) RETURN size(collect(a.note))",
    "UNWIND range(1, 1000) AS x UNWIND range(1, 1500) AS y RETURN count(DISTINCT [x, y])",
]


class CgroupWorkload(SequencerRestartWorkload):
    def __init__(self, cluster: Cluster, seed: int, cgroups: dict[str, MemoryCgroup]):
        self.cgroups = cgroups
        super().__init__(cluster, seed)
        # The new processes have no RLIMIT_DATA.
        for node in self.cluster.get_nodes():
            self.restart_node(node)
        self.cluster.wait_until_healthy()
        for node in self.cluster.get_nodes():
            assert self.cgroups[node["id"]].list_pids() == [node["pid"]]

    def restart_node(self, node: dict) -> None:
        restart_with_prefix(self.cluster, node["id"], self.cgroups[node["id"]].get_command_prefix())

    def restart_nodes(self) -> None:
        self.assert_nodes_run()
        nodes = self.random.sample(self.cluster.get_nodes("storage"), self.random.randint(1, 3))
        for node in [self.random.choice(self.cluster.get_nodes("sequencer")), *nodes]:
            self.restart_node(node)
        self.wait_for_restarted_nodes()

    def send_concurrent_requests(self) -> None:
        """Large queries and large updates of HUB compete for the memory of one process."""
        events = [upsert_node(HUB, note="x" * 500_000)] * self.random.choice([4, 16, 40])

        def send_request(stream_id: int, query: str | None) -> None:
            client = self.cluster.create_client()
            if query:
                reply = client.post_query(query, timeout_ms=2000)
            else:
                reply = client.post_events(f"s{stream_id}", events, 1, timeout_ms=1000)
            is_expected = reply.status in (200, 429, 503, 504)
            assert is_expected or reply.error_code == "LIMIT_EXCEEDED", reply.body

        queries = self.random.choices([*LARGE_QUERIES, None, None], k=12)
        with ThreadPoolExecutor(len(queries)) as executor:
            list(executor.map(send_request, self.take_ids(len(queries)), queries))
        self.assert_nodes_run()

    def run_random_step(self) -> None:
        if self.random.random() < 0.15:
            self.send_concurrent_requests()
        else:
            super().run_random_step()

    def fill_memory(self) -> None:
        def is_throttled_by_cgroup() -> bool:
            return not self.upsert_nodes() and "cgroup" in str(self.client.get_status())

        wait_until(is_throttled_by_cgroup, "upsert that the cgroup's limit throttles")


@pytest.mark.parametrize("seed", range(int(os.environ.get("CGROUP_TEST_SEEDS", "1"))))
def test_no_request_ends_a_server_in_a_cgroup(tmp_path: Path, seed: int) -> None:
    with contextlib.ExitStack() as stack:
        stack.enter_context(enter_mount_namespace())
        cgroup_stack = stack.enter_context(contextlib.ExitStack())  # Outlives the nodes.
        settings = {"retention_ms": 1000, "worker_threads": 2}
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", settings, **LAYOUT))
        cluster.stop_nodes()
        cgroups = {}
        for role, limit_mib in LIMIT_MIB_BY_ROLE.items():
            for node in cluster.get_nodes(role):
                cgroups[node["id"]] = cgroup_stack.enter_context(
                    create_memory_cgroup(node["id"], limit_mib * MIB)
                )
                disk = tmp_path / f"disk-{node['id']}"
                move_to_new_disk(disk, DISK_MIB, [Path(node["data_dir"])], is_in_memory=False)
        cluster.start_nodes()
        cluster.wait_until_healthy()
        workload = CgroupWorkload(cluster, seed, cgroups)
        workload.run_and_check()
        workload.fill_memory()
        workload.send_concurrent_requests()
        workload.check_graph()
        assert [cgroup.count_oom_kills() for cgroup in cgroups.values()] == [0] * len(cgroups)
