"""The last release's binary and this one in one cluster. scripts/test-upgrade builds the former."""

import json
import os
import signal
import time
from pathlib import Path
from typing import Callable, Optional

import pytest

from harness import cluster as cluster_module
from harness.checked_load import STREAM, CheckedLoad
from harness.client import wait_until
from harness.cluster import BINARY, Cluster, is_process_running, run_command
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from harness.model import EventGenerator
from harness.random_queries import list_dump_queries

RELEASE_DIRECTORY = Path(os.environ["EPOCHGRAPH_RELEASE_DIRECTORY"])
RELEASE_BINARY = RELEASE_DIRECTORY / "build/release/epochgraph"
# These make a small graph produce checkpoints, snapshots and split hubs in each phase.
EAGER_SETTINGS = {
    "hub_split_degree": 8,
    "retention_ms": 2000,
    "checkpoint_min_wal_bytes": 4096,
    "checkpoint_wal_percent": 1,
    "snapshot_interval_ms": 500,
}
ROLE_ORDERS = [
    ("gateway", "sequencer", "storage"),
    ("sequencer", "storage", "gateway"),
    ("storage", "gateway", "sequencer"),
]


@pytest.fixture
def select_binary(monkeypatch) -> Callable[[Path], None]:
    """A function that sets the binary of later commands, and of the nodes that they start."""
    monkeypatch.setattr(cluster_module, "BINARY", RELEASE_BINARY)
    return lambda path: monkeypatch.setattr(cluster_module, "BINARY", path)


def restart_node(cluster: Cluster, node_id: str) -> None:
    pid = cluster.get_node(node_id)["pid"]
    cluster.signal_nodes([node_id], signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid), f"exit of {node_id}")
    cluster.start_nodes()
    assert Path(f"/proc/{cluster.get_node(node_id)['pid']}/exe").samefile(cluster_module.BINARY)
    cluster.wait_until_healthy()


def get_cluster_version(cluster: Cluster) -> int:
    return cluster.create_client().get_status()["cluster_version"]


@pytest.mark.parametrize("roles", ROLE_ORDERS, ids="-".join)
def test_rolling_upgrade_and_rollback_under_load(roles, select_binary, start_cluster) -> None:
    cluster = start_cluster(EAGER_SETTINGS, partitions=4, storage_nodes=3)
    node_ids = [node["id"] for role in roles for node in cluster.get_nodes(role)]
    release_version = get_cluster_version(cluster)
    with CheckedLoad(cluster) as load:
        for binary in (BINARY, RELEASE_BINARY, BINARY):
            select_binary(binary)
            for node_id in node_ids[:-1]:
                restart_node(cluster, node_id)
                load.wait_for_progress()
            assert get_cluster_version(cluster) == release_version
            # A node that discarded its files and copied a peer's would also answer correctly.
            assert not any(cluster.create_client().fetch_metric("storage_corrupt_files_total"))
        restart_node(cluster, node_ids[-1])
        wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
    assert all(is_process_running(node["pid"]) for node in cluster.get_nodes())
    for log_path in cluster.directory.glob("**/*.log"):
        assert "malformed" not in log_path.read_text(), log_path


def test_sequencer_keeps_its_vote_after_a_rollback(select_binary, start_cluster) -> None:
    """CRASH-401: no leader has recorded the start of the new release."""
    cluster = start_cluster(partitions=1, sequencers=3, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    cluster.wait_until_healthy()
    down_id, paused_id, upgraded_id = [node["id"] for node in cluster.get_nodes("sequencer")]
    cluster.signal_nodes([down_id], signal.SIGKILL)

    def is_acknowledged(seq: int) -> bool:
        return client.post_events("events", [upsert_node(("A", seq))], seq).status == 200

    wait_until(lambda: is_acknowledged(1), "acknowledgement before the upgrade")
    cluster.signal_nodes([paused_id], signal.SIGSTOP)
    for binary in (BINARY, RELEASE_BINARY):
        select_binary(binary)
        cluster.signal_nodes([upgraded_id], signal.SIGKILL)
        cluster.start_node(upgraded_id)
        time.sleep(1)  # The process writes its restart record.
    cluster.signal_nodes([paused_id], signal.SIGCONT)
    wait_until(lambda: is_acknowledged(2), "acknowledgement after the rollback")


@pytest.mark.parametrize("roles", ROLE_ORDERS, ids="-".join)
def test_source_and_commands_work_at_each_step(
    roles, select_binary, start_cluster, tmp_path: Path
) -> None:
    """The source has the mapping that the release shipped."""
    examples = RELEASE_DIRECTORY / "examples/kafka"
    schema = json.loads((examples / "schema.json").read_text())
    definition = json.loads((examples / "authorizations.json").read_text())
    lines = (examples / "authorizations.jsonl").read_text().splitlines()
    messages = [json.loads(line)["value"] for line in lines]
    erased_cards = [message["card"] for message in messages if message["type"] == "card_erased"]
    payments = [message for message in messages if message["type"] == "authorization"]
    amounts = [
        payment["amount_minor"] for payment in payments if payment["card"] not in erased_cards
    ]
    cluster = start_cluster(partitions=2, storage_nodes=3)
    release_version = get_cluster_version(cluster)
    step_count = 0

    def run_step() -> None:
        nonlocal step_count
        step_count += 1
        gateway_index = step_count % 2
        client = source.client = cluster.create_client(gateway_index)
        url_flag = ("--url", cluster.get_url(gateway_index))
        for message in messages:
            if "payment_id" in message:
                message["payment_id"] += "x"
        kafka.produce_messages(source.name, 0, messages)
        source.wait_for_offsets([step_count * len(messages)])

        label = f"Label{step_count}"
        schema["nodes"][label] = {"id": "int", "props": {"n": "int"}, "index": ["n"]}
        client.put_schema(schema)
        (tmp_path / "nodes.csv").write_text("id,n\n1,7\n2,8\n")
        run_command("import", *url_flag, "--force", "--nodes", f"{label}={tmp_path / 'nodes.csv'}")
        run_command("backup", *url_flag, "--to", tmp_path / f"backup{step_count}")

        assert client.fetch_rows(f"MATCH (a:{label} {{n: 8}}) RETURN a.id") == [[2]]
        rows = client.fetch_rows("MATCH ()-[p:PAID]->() RETURN count(p), sum(p.amount)")
        assert rows == [[step_count * len(amounts), step_count * sum(amounts)]]

    with MockKafka() as kafka:
        source = Source(cluster.create_client(), "authorizations", kafka.brokers)
        kafka.create_topic(source.name, 1)
        source.client.put_schema(schema)
        source.put_definition(**definition | {"brokers": kafka.brokers, "topic": source.name})
        run_step()
        select_binary(BINARY)
        for node in [node for role in roles for node in cluster.get_nodes(role)]:
            restart_node(cluster, node["id"])
            run_step()
        wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
        run_step()


def test_stored_and_saved_mappings_keep_their_meaning(
    select_binary, start_cluster, tmp_path: Path
) -> None:
    examples = RELEASE_DIRECTORY / "examples/kafka"
    example = json.loads((examples / "debezium.json").read_text())
    cluster = start_cluster(partitions=1, storage_nodes=3)

    def produce_change(operation: str, account_id: int, email: Optional[str]) -> None:
        row = {"id": account_id, "email": email, "flagged_at": None, "card_token": None}
        change = {"op": operation, "before": row if operation == "u" else None, "after": row}
        kafka.produce_messages(source.name, 0, [change])

    def assert_updates_are_applied() -> None:
        source.wait_for_offsets([5])
        query = "MATCH (a:Account) RETURN a.id, a.email ORDER BY a.id"
        assert source.client.fetch_rows(query) == [[1, "a"], [2, None]]

    with MockKafka() as kafka:
        source = Source(cluster.create_client(), "accounts", kafka.brokers)
        kafka.create_topic(source.name, 1)
        source.client.put_schema(json.loads((examples / "schema.json").read_text()))
        source.put_definition(mapping=example["mapping"], node_deletes=example["node_deletes"])
        for account_id, email in enumerate("ABC", 1):
            produce_change("c", account_id, email)
        source.wait_for_offsets([3])
        run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")

        select_binary(BINARY)
        for node in [node for role in ROLE_ORDERS[0] for node in cluster.get_nodes(role)]:
            restart_node(cluster, node["id"])
        source.client = cluster.create_client()
        assert source.get_status()["mapping"] == example["mapping"]
        produce_change("u", 2, None)
        kafka.produce_messages(source.name, 0, [b'{"id": 3}\t'], "-K", "\t", "-Z")
        assert_updates_are_applied()
        cluster.stop_nodes()

        target = start_cluster(partitions=1, replicas=1)
        url_flag = ("--url", target.get_url())
        output = run_command("restore", *url_flag, "--from", tmp_path / "backup").stdout
        definition = output.splitlines()[-1].split(maxsplit=1)[1]
        run_command("source", "put", source.name, "-", *url_flag, input=definition)
        source.client = target.create_client()
        assert_updates_are_applied()


def test_backup_of_the_release_under_load_is_restored(
    select_binary, start_cluster, tmp_path: Path
) -> None:
    source = start_cluster(partitions=3, storage_nodes=3)
    with CheckedLoad(source) as load:
        wait_until(lambda: load.acknowledgement["acknowledged_seq"] >= 2000, "2,000 events")
        run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    source.stop_nodes()
    select_binary(BINARY)
    target = start_cluster(partitions=2, storage_nodes=3)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    position = client.get_stream(STREAM)["accepted_seq"]
    assert position >= 2000
    for query in list_dump_queries(EventGenerator(load.seed)):
        query.check_rows(client.fetch_rows(query.text, query.params), load.graphs[position])
    # The producer continues at the restored position.
    load.cluster, load.acknowledgement = target, {"acknowledged_seq": position}
    load.verify_final_graph()
