"""Combinations of faults and operations, within the limits of docs/guarantees.md.

The scenario NAME is the method run_NAME. It starts on a healthy cluster, and ends with every member
running.
"""

import contextlib
import json
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import wait_until
from harness.cluster import REPOSITORY
from harness.kafka_source import wait_until_fresh
from history.clients import OVERLOAD_DURATION_S
from history.credentials import replace_file
from history.disks import Ext4Disk
from history.faults import FaultInjector
from history.growth import GrowthClient
from history.recreation import start_survivor
from history.sites import cut_off_leader_site, lose_and_return_host

SCENARIOS = ["overlap", "paused_partition", "minority", "overlap", "restart_all"] + 3 * ["overlap"]
SCENARIOS += ["rolling_restart", "restart_without_partition", "query_overload", "healthy"]
SCENARIOS += ["corruption", "wrong_clocks", "power_loss", "token_rotation", "secret_rotation"]
SCENARIOS += ["replace_storage", "replace_sequencer", "replace_gateway", "rebalance"]
SCENARIOS += ["memory_limit", "disk_limit", "full_disks", "slow_links", "packet_loss"]
SCENARIOS += ["brief_clock_steps", "broker_restart", "host_faults", "survivors"]
SCENARIOS += ["site_loss", "self_repair"]
OVERLOAD_CLIENT_COUNT = 4
CLOCK_OFFSETS_S = [-315_000_000, -172_800, -3, 3, 172_800, 315_000_000]
# A gateway rereads the token file every second.
TOKEN_RELOAD_S = 2


class ScenarioRunner:
    """`client_config` is the part of the clients' config.json that never changes."""

    def __init__(
        self, injector: FaultInjector, kafka, seed: int, client_config: dict, scenarios: list
    ):
        self.injector, self.cluster = injector, injector.cluster
        self.generator, self.client_config = random.Random(seed), client_config
        self.loss_faults = ["old_disk", "no_disk"] + ("corruption" in scenarios) * ["corrupt_disk"]
        self.revoked_tokens = []
        self.kafka, self.growth_client = kafka, GrowthClient(injector.recorder)
        self.record_membership()

    def run_scenario(self, scenario: str) -> None:
        getattr(self, f"run_{scenario}")()

    def publish_client_config(self) -> None:
        config = {**self.client_config, "gateways": self.cluster.get_nodes("gateway")}
        config.update(tokens=self.cluster.tokens, revoked_tokens=self.revoked_tokens)
        replace_file(self.injector.recorder.directory / "config.json", json.dumps(config))

    def fetch_placement(self) -> list[list[str]]:
        partitions = self.cluster.create_client().get_status()["partitions"]
        return [[replica["node"] for replica in item["replicas"]] for item in partitions]

    def record_membership(self) -> None:
        self.publish_client_config()
        record = {"kind": "membership", "placement": self.fetch_placement()}
        record.update(sequencers=self.injector.list_ids("sequencer"), start=time.monotonic())
        self.injector.recorder.write_record(record)

    @contextlib.contextmanager
    def change_membership(self, fault: str):
        """Within the block, the checker knows no group whose majority it could count."""
        record = {"kind": "membership", "placement": [], "sequencers": []}
        self.injector.recorder.write_record({**record, "start": time.monotonic()})
        with self.injector.record_fault(fault, []):
            yield
        self.cluster.wait_until_healthy()
        self.record_membership()

    def list_transient_faults(self) -> list[str]:
        """Returns the faults that lose nothing which a node has synced."""
        names = ["kill", "pause"]
        if self.injector.is_isolated:
            names += ["cut_off", "packet_loss", "full_disk", "full_disk_and_kill"]
        return names + (self.injector.disk_type is Ext4Disk) * ["power_loss", "failing_disk"]

    def inject_faults(self, faults: dict[str, str]) -> None:
        """Injects each node's fault within 2 s, and returns when all have ended."""

        def inject_fault(node_id: str, delay_s: float, duration_s: float, seed: int) -> None:
            time.sleep(delay_s)
            self.injector.inject_fault(faults[node_id], [node_id], duration_s, seed)

        generator, durations_s = self.generator, [0.1, 0.5, 1.5, 3, 7]
        calls = [
            (node_id, generator.uniform(0, 2), generator.choice(durations_s), generator.random())
            for node_id in faults
        ]
        with ThreadPoolExecutor(len(calls)) as pool:
            list(pool.map(lambda arguments: inject_fault(*arguments), calls))

    def choose_nodes(self, max_count: int) -> list[str]:
        """The leader is usually among them."""
        leader_id, count = self.cluster.get_leader_id(), self.generator.randint(1, max_count)
        node_ids = self.generator.sample(list(self.injector.nodes), count)
        if leader_id not in node_ids and self.generator.random() < 0.6:
            node_ids.insert(0, leader_id)
        return node_ids

    def choose_node(self, role: str) -> str:
        return self.generator.choice(self.injector.list_ids(role))

    def shuffle_nodes(self) -> list[str]:
        return self.generator.sample(list(self.injector.nodes), len(self.injector.nodes))

    def run_healthy(self) -> None:
        self.injector.hold_state("none", [], 20)

    def run_overlap(self, max_storage_losses: int = 2) -> None:
        """At most one sequencer and `max_storage_losses` storage nodes lose data."""
        loss_budget, faults = {"sequencer": 1, "storage": max_storage_losses, "gateway": 2}, {}
        for node_id in self.choose_nodes(5):
            role = max(self.injector.nodes[node_id]["roles"])  # "storage" for a colocated gateway.
            names = self.list_transient_faults() + (loss_budget[role] > 0) * self.loss_faults
            faults[node_id] = self.generator.choice(names)
            loss_budget[role] -= faults[node_id] in self.loss_faults
        self.inject_faults(faults)

    def run_load_faults(self) -> None:
        """A bulk load's runs are on a majority of replicas, so it tolerates one lost disk."""
        self.run_overlap(max_storage_losses=1)

    def run_host_faults(self) -> None:
        """Faults hit all nodes of a host. Then one host loses its disk while another is down."""
        injector, generator = self.injector, self.generator
        for fault in ["pause", *generator.sample(self.list_transient_faults(), 2), "old_disk"]:
            node_ids = generator.choice(injector.list_hosts())
            injector.inject_fault(fault, node_ids, generator.choice([0.5, 3]), generator.random())
            self.cluster.wait_until_healthy()
        stopped_ids, erased_ids = generator.sample(injector.list_hosts(), 2)
        for node_id in stopped_ids:
            injector.kill_node(node_id)
        with injector.record_fault("kill", stopped_ids):
            time.sleep(1)
            injector.restart_nodes(erased_ids, 0.1, "no_disk")
            time.sleep(3)
        for node_id in stopped_ids:
            injector.start_node(node_id)

    def run_site_loss(self) -> None:
        cut_off_leader_site(self.injector)

    def run_self_repair(self) -> None:
        with self.change_membership("self_repair"):
            lose_and_return_host(self.injector, self.generator.choice(self.injector.list_hosts()))

    def run_survivors(self) -> None:
        for node_id in self.choose_one_node_per_role():
            start_survivor(self.injector, node_id)
            self.cluster.wait_until_healthy()

    def run_paused_partition(self) -> None:
        replica_ids = self.generator.choice(self.fetch_placement())
        self.injector.pause_nodes(replica_ids, 7, "paused_partition")

    def run_minority(self) -> None:
        if not self.injector.is_isolated:
            return self.run_overlap()
        other_ids = sorted({self.choose_node(role) for role in ("gateway", "storage")})
        self.injector.cut_off_nodes([self.cluster.get_leader_id(), *other_ids], 4)

    def run_restart_all(self) -> None:
        self.injector.restart_nodes(self.shuffle_nodes(), 0.2)

    def run_rolling_restart(self) -> None:
        for node_id in [self.cluster.get_leader_id(), *self.shuffle_nodes()]:
            self.injector.restart_gracefully(node_id)

    def run_restart_without_partition(self) -> None:
        self.injector.restart_without(self.generator.choice(self.fetch_placement()), 4)

    def run_query_overload(self) -> None:
        directory = self.injector.recorder.directory
        command = [sys.executable, "-m", "history.clients", directory, "run_overload"]
        processes = [
            subprocess.Popen([*command, f"overload{index}"], cwd=REPOSITORY / "tests")
            for index in range(OVERLOAD_CLIENT_COUNT)
        ]
        self.injector.hold_state("query_overload", [], OVERLOAD_DURATION_S)
        assert not any([process.wait(60) for process in processes]), "an overload client failed"

    def run_corruption(self) -> None:
        """Damages one sequencer and two replicas of a partition, half of the time with all down."""
        for _ in range(3):
            replica_ids = self.generator.sample(self.generator.choice(self.fetch_placement()), 2)
            node_ids = [self.choose_node("sequencer"), *replica_ids]
            other_ids = [node_id for node_id in self.shuffle_nodes() if node_id not in node_ids]
            if self.generator.random() < 0.5:
                other_ids = []
            for node_id in other_ids:
                self.injector.kill_node(node_id)
            self.injector.corrupt_disks(node_ids, 0.1, self.generator.random())
            self.injector.start_nodes_after("kill", other_ids, 0.3)
            self.cluster.wait_until_healthy()
            time.sleep(1)

    def run_wrong_clocks(self) -> None:
        """Steps the clocks of one sequencer, and of all gateways and storage nodes."""
        injector, leader_id = self.injector, self.cluster.get_leader_id()
        node_ids = [self.generator.choice([leader_id, self.choose_node("sequencer")])]
        node_ids += injector.list_ids("gateway") + injector.list_ids("storage")
        with injector.record_fault("wrong_clock", node_ids):
            for step in range(3):
                for node_id in node_ids:
                    injector.clocks.set_offset(node_id, self.generator.choice(CLOCK_OFFSETS_S))
                injector.hold_state("none", [], 3.5) if step == 0 else self.run_overlap()
                self.cluster.wait_until_healthy()
            for node_id in node_ids:
                injector.clocks.set_offset(node_id, 0)

    def run_brief_clock_steps(self) -> None:
        """Steps all clocks for less than the 30 s after which a sequencer may adopt a step."""
        injector = self.injector
        for offset_s, is_leader_only in ((31_536_000, False), (3600, True), (-172_800, False)):
            leader_id = self.cluster.get_leader_id()
            killed_ids = [leader_id] if is_leader_only else injector.list_ids("sequencer")
            with injector.record_fault("wrong_clock", list(injector.nodes), offset_s=offset_s):
                for node_id in injector.nodes:
                    injector.clocks.set_offset(node_id, offset_s)
                injector.hold_state("none", [], 3.5)
                injector.restart_nodes(killed_ids, 0.2)
                time.sleep(2)
                for node_id in injector.nodes:
                    injector.clocks.set_offset(node_id, 0)
            self.cluster.wait_until_healthy()

    def grow_to_limit(self, resource_name: str, node_ids: list[str]) -> None:
        with self.injector.record_fault("resource_limit", node_ids, resource=resource_name):
            self.growth_client.grow_until_throttled(resource_name)
            time.sleep(3)
            self.growth_client.delete_added_nodes()

    def run_memory_limit(self) -> None:
        node_ids = self.generator.choice(self.fetch_placement())
        with self.injector.limit_memory(node_ids, 320 << 20):
            self.grow_to_limit("memory", node_ids)

    def run_disk_limit(self) -> None:
        node_ids = self.injector.list_ids("sequencer") + self.injector.list_ids("storage")
        with self.injector.limit_disks(node_ids, 96 << 20):
            self.grow_to_limit("disk", node_ids)

    def run_full_disks(self) -> None:
        """Of all sequencers; of all storage nodes. The nodes must recover without a restart."""
        for role in ("sequencer", "storage"):
            self.injector.fill_disks(self.injector.list_ids(role), 5)
            self.cluster.wait_until_healthy()

    def choose_one_node_per_role(self) -> list[str]:
        return [self.cluster.get_leader_id(), *map(self.choose_node, ("gateway", "storage"))]

    def run_slow_links(self) -> None:
        for node_id in self.choose_one_node_per_role():
            self.injector.limit_link([node_id], 5, self.generator.choice([2, 5, 20]))

    def run_packet_loss(self) -> None:
        for node_id in self.choose_one_node_per_role():
            self.injector.drop_packets([node_id], 5, self.generator.choice([10, 30]))

    def run_broker_restart(self) -> None:
        """Broker 2 leads a partition at first. Broker 1 is the only controller."""
        with self.injector.record_fault("broker_restart", []):
            self.kafka.stop_broker(2, self.generator.choice([signal.SIGKILL, signal.SIGTERM]))
            self.run_overlap()
            self.kafka.start_brokers([2])
            wait_until_fresh(self.cluster.create_client())

    def run_power_loss(self) -> None:
        """Of all nodes; of all sequencers; of all storage nodes."""
        groups = [self.injector.list_ids(role) for role in ("sequencer", "storage")]
        for node_ids in (self.shuffle_nodes(), *groups):
            self.injector.cut_power(node_ids, 0.2)
            self.cluster.wait_until_healthy()
            time.sleep(self.generator.uniform(0, 2))

    def run_token_rotation(self) -> None:
        old_tokens = self.cluster.tokens
        new_tokens = {role: self.cluster.add_token(role) for role in ("read", "ingest")}
        self.injector.hold_state("token_rotation", [], TOKEN_RELOAD_S)
        self.cluster.tokens = {**old_tokens, **new_tokens}
        self.publish_client_config()
        time.sleep(TOKEN_RELOAD_S)
        for role in new_tokens:
            self.cluster.revoke_token(old_tokens[role])
        time.sleep(TOKEN_RELOAD_S)
        self.revoked_tokens += [old_tokens[role] for role in new_tokens]
        self.publish_client_config()

    def run_secret_rotation(self) -> None:
        with self.injector.record_fault("secret_rotation", []):
            for text in self.cluster.plan_secret_rotation():
                replace_file(self.cluster.secret_path, text)
                for node_id in self.shuffle_nodes():
                    self.injector.restart_gracefully(node_id)

    def inject_faults_during_moves(self, new_id: str, dead_id: str = "") -> None:
        # With one of three sequencers dead, the restart of another stalls the group for good.
        is_vote_lost = dead_id in self.injector.list_ids("sequencer")
        names = ["pause"] if is_vote_lost else self.list_transient_faults()
        node_ids = self.choose_nodes(2) + self.generator.choice([[], [new_id]])
        faults = {name: self.generator.choice(names) for name in node_ids if name != dead_id}
        self.inject_faults(faults or {new_id: "pause"})

    def replace_node(self, role: str, old_id: str) -> None:
        """Half of the time, the old node is dead."""
        with self.change_membership(f"replace_{role}"):
            is_dead = self.generator.random() < 0.5
            if is_dead:
                self.injector.kill_node(old_id)
            roles = self.injector.nodes[old_id]["roles"]
            new_id = self.injector.add_node(roles, self.injector.failure_domains[old_id])
            self.publish_client_config()
            if roles != ["gateway"]:
                self.injector.run_nodes_command("drain", old_id, "--no-wait")
                self.inject_faults_during_moves(new_id, old_id * is_dead)
            self.injector.remove_node(old_id)

    def run_replace_storage(self) -> None:
        self.replace_node("storage", self.choose_node("storage"))

    def run_replace_sequencer(self) -> None:
        candidate_ids = [self.cluster.get_leader_id(), self.choose_node("sequencer")]
        self.replace_node("sequencer", self.generator.choice(candidate_ids))

    def run_replace_gateway(self) -> None:
        """Replaces the gateway that consumes the Kafka source."""
        reply = self.cluster.create_client().send_request("GET", "/v1/sources/topic")
        self.replace_node("gateway", reply.get_success_body()["node"])

    def run_rebalance(self) -> None:
        """Adds a storage node and moves replicas to it, then removes a node without a successor."""

        def is_rebalanced() -> bool:
            reply = self.cluster.create_client().send_request("GET", "/v1/nodes")
            return reply.status == 200 and not reply.body["rebalancing"]

        with self.change_membership("rebalance"):
            new_id = self.injector.add_node(["storage"])
            self.injector.run_nodes_command("rebalance", "--no-wait")
            self.inject_faults_during_moves(new_id)
            wait_until(is_rebalanced, "end of the rebalance")
            self.injector.remove_node(self.choose_node("storage"))
