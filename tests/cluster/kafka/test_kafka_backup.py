"""A restored source has the state that it had at the backup's epoch."""

import json
from pathlib import Path
from typing import Callable

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from cluster.kafka.test_kafka_protocol import append_person, broker  # noqa: F401
from harness.client import Client
from harness.cluster import Cluster, run_command
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.model import SCHEMA
from harness.scripted_broker import PartitionLog, ScriptedBroker

# Backs up the source's cluster and points it at a restored one. Returns the output of `restore`.
Restorer = Callable[[Source], str]


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@pytest.fixture
def client(cluster: Cluster) -> Client:
    return cluster.create_client()


@pytest.fixture
def source(kafka: MockKafka, client: Client) -> Source:  # noqa: F811
    kafka.create_topic("orders", 1)
    return Source(client, "orders", kafka.brokers)


@pytest.fixture
def restore_source(cluster: Cluster, start_cluster, tmp_path: Path) -> Restorer:
    def restore_backup(source: Source) -> str:
        run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
        cluster.stop_nodes()
        target = start_cluster(partitions=1, replicas=1)
        source.client = target.create_client()
        return run_command(
            "restore", "--url", target.get_url(), "--from", tmp_path / "backup"
        ).stdout

    return restore_backup


def test_deleted_source_keeps_its_topic_and_anchor(
    broker: ScriptedBroker, client: Client, restore_source: Restorer  # noqa: F811
) -> None:
    logs = [PartitionLog(), PartitionLog()]
    for person_id in range(8):
        append_person(logs[person_id >= 3], person_id)
    broker.partitions.append(logs[0])
    source = Source(client, "orders", broker.brokers)
    source.put_definition()
    source.wait_for_offsets([3])
    source.delete_definition()
    restore_source(source)
    assert source.client.send_request("GET", source.path).status == 404
    assert "belong to topic" in source.send_definition(topic="other").body["error"]["message"]
    broker.partitions[0] = logs[1]
    source.put_definition()
    source.wait_for_state("halted", "is not the one that the source read")


def test_original_definition_keeps_the_cluster_id(
    kafka: MockKafka, source: Source, restore_source: Restorer  # noqa: F811
) -> None:
    kafka.produce_messages("orders", 0, make_people([1]))
    source.put_definition()
    source.wait_for_offsets([1])
    restore_source(source)
    with MockKafka(1) as other:
        other.create_topic("orders", 1)
        source.put_definition(brokers=other.brokers)
        source.wait_for_state("halted", "belong to the Kafka cluster")


@pytest.mark.parametrize("start", ["earliest", "latest"])
def test_start_is_not_resolved_again(
    kafka: MockKafka, source: Source, restore_source: Restorer, start: str  # noqa: F811
) -> None:
    source.put_definition(start=start)
    wait_until_fresh(source.client)
    restore_source(source)
    kafka.produce_messages("orders", 0, [upsert_node(("Person", 2), name="x" * 100_000)] * 100)
    source.put_definition(start=start)
    source.wait_for_state("halted", "the broker has deleted offset 0")


def test_full_quarantine_is_restored(
    kafka: MockKafka, source: Source, restore_source: Restorer  # noqa: F811
) -> None:
    kafka.produce_messages("orders", 0, [b"?"] * 10_005)
    source.put_definition(on_invalid="skip")
    source.wait_for_offsets([10_005])
    quarantine = source.get_quarantine("?limit=10000")
    restore_source(source)
    assert quarantine["count"] == 10_005 and source.get_quarantine("?limit=10000") == quarantine


def test_largest_definition_is_restored(
    kafka: MockKafka, source: Source, restore_source: Restorer  # noqa: F811
) -> None:
    definition = {"brokers": source.brokers, "topic": "orders", "start": "earliest"}
    padding = "x" * (256 * 1024 - len(json.dumps(definition)) - 50)
    source.put_definition(properties={"ssl.ca.pem": padding})
    output = restore_source(source)
    source.put_definition(**json.loads(output.splitlines()[-1].split(maxsplit=1)[1]))
    kafka.produce_messages("orders", 0, make_people([1]))
    source.wait_for_offsets([1])
    assert fetch_person_ids(source.client) == [1]


def test_reserved_name_prefix_is_refused(source: Source) -> None:
    reserved = Source(source.client, "epochgraph-restore-orders", source.brokers)
    assert "reserved" in reserved.send_definition(topic="orders").body["error"]["message"]


@pytest.mark.parametrize("limit", [{"max_request_bytes": 300_000}, {"max_metadata_bytes": 1 << 20}])
def test_many_large_definitions_fit_the_limits_of_their_cluster(
    start_cluster, kafka: MockKafka, tmp_path: Path, limit: dict  # noqa: F811
) -> None:
    cluster, target = (start_cluster(partitions=1, replicas=1, settings=limit) for _ in range(2))
    kafka.create_topic("orders", 1)
    names = [f"orders-{index}" for index in range(4)]
    for name in names:
        source = Source(cluster.create_client(), name, kafka.brokers)
        source.put_definition(topic="orders", properties={"ssl.ca.pem": "x" * 200_000})
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    for name in names:
        Source(target.create_client(), name, kafka.brokers).wait_for_state("halted", "restored")


def test_restored_source_keeps_its_value_rules(source: Source, restore_source: Restorer) -> None:
    mapping = [upsert_node(("Person", "value.id"))]
    source.put_definition(
        mapping=mapping, debezium=False, avro_bytes_length=True, protobuf_counts_maps=False
    )
    restore_source(source)
    source.put_definition(mapping=mapping)
    status = source.get_status()
    assert status["debezium"] is False and "legacy_ids" not in status
    assert status["avro_bytes_length"] is True and status["protobuf_counts_maps"] is False
