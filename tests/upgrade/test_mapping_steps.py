"""The ids and values of mapped sources across an upgrade. steps.py describes the form."""

import base64
from typing import Callable, Iterator

from cluster.kafka.test_kafka import kafka  # noqa: F401
from cluster.kafka.test_kafka_registry import PASSWORD, registry  # noqa: F401
from harness.client import wait_until
from harness.cluster import BINARY, Cluster
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids
from upgrade.steps import SMALL_LAYOUT, Upgrade, list_steps, run_upgrade
from upgrade.test_upgrade import get_cluster_version, restart_node, select_binary  # noqa: F401

PLACEHOLDER = "__debezium_unavailable_value"


def make_decimal(whole_number: int) -> dict:
    schema = {"name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}
    payload = base64.b64encode((100 * whole_number).to_bytes(16, "big")).decode()
    return {"schema": schema, "payload": payload}


class MappedTopic:
    """A topic of one partition, with a source and a label of the same name."""

    def __init__(self, upgrade: Upgrade, name: str, id_expression: str, **properties: str):
        self.upgrade, self.name, self.message_count = upgrade, name, 0
        self.mapping = [upsert_node((name, id_expression), **properties)]
        self.kafka = upgrade.resources.enter_context(MockKafka(1))
        self.kafka.create_topic(name, 1)
        upgrade.extend_schema(**{name: {"id": "string", "props": {"text": "string"}}})
        self.put_definition()

    @property
    def source(self) -> Source:
        return Source(self.upgrade.client, self.name, self.kafka.brokers)

    def put_definition(self, **fields: object) -> None:
        self.source.put_definition(
            mapping=self.mapping, value_format="json", on_invalid="skip", **fields
        )

    def apply_messages(self, *messages: object, result: str = "n.id") -> list:
        """Returns `result` for each node."""
        if messages:
            self.kafka.produce_messages(self.name, 0, messages)
        self.message_count += len(messages)
        self.source.wait_for_offsets([self.message_count])
        query = f"MATCH (n:{self.name}) RETURN {result} ORDER BY n.id"
        return [value for (value,) in self.upgrade.client.fetch_rows(query)]


def step_decimal_ids(upgrade: Upgrade) -> Iterator[None]:
    topic = MappedTopic(upgrade, "Decimal", "toString(value.payload)")
    messages = [make_decimal(number) for number in (10**18, 12_345_678, 4711)]
    ids = ["1.0E18", "1.2345678E7", "4711.0"]
    assert topic.apply_messages(*messages) == ids
    yield
    assert topic.apply_messages(*messages) == ids
    topic.source.delete_definition()
    topic.put_definition()
    assert topic.source.get_status()["legacy_ids"] is True
    assert topic.apply_messages(*messages) == ids
    topic.kafka.produce_messages(topic.name, 0, [make_decimal(10**18 + 1)])
    topic.message_count += 1
    topic.source.wait_for_state("halted", "rounded decimal")
    topic.source.wait_for_state("halted", "also changes the source's other ids")
    topic.put_definition(legacy_ids=False)
    assert topic.apply_messages() == sorted([*ids, str(10**18 + 1)])
    new_topic = MappedTopic(upgrade, "NewDecimal", "toString(value.payload)")
    assert new_topic.apply_messages(make_decimal(4711)) == ["4711"]


def step_timestamp_ids(upgrade: Upgrade) -> Iterator[None]:
    message = {"schema": {"name": "io.debezium.time.MicroTimestamp"}, "payload": 1772360100250800}
    topic = MappedTopic(upgrade, "Time", "value.payload")
    assert topic.apply_messages(message) == ["2026-03-01T10:15:00.250Z"]
    yield
    assert topic.apply_messages(message) == ["2026-03-01T10:15:00.250Z"]
    new_topic = MappedTopic(upgrade, "NewTime", "value.payload")
    assert new_topic.apply_messages(message) == ["2026-03-01T10:15:00.250800Z"]


def step_placeholder_without_an_envelope(upgrade: Upgrade) -> Iterator[None]:
    topic = MappedTopic(upgrade, "Flattened", "'a'", text="value.text")
    assert topic.apply_messages({"text": "long"}, {"text": PLACEHOLDER}, result="n.text") == [
        "long"
    ]
    yield
    topic.put_definition(legacy_ids=False)
    assert topic.apply_messages({"text": PLACEHOLDER}, result="n.text") == ["long"]
    topic.put_definition(debezium=False)
    assert topic.apply_messages({"text": PLACEHOLDER}, result="n.text") == [PLACEHOLDER]
    new_topic = MappedTopic(upgrade, "NewFlattened", "'a'", text="value.text")
    new_topic.apply_messages({"text": "long"})
    new_topic.kafka.produce_messages(new_topic.name, 0, [{"text": PLACEHOLDER}])
    new_topic.message_count += 1
    new_topic.source.wait_for_state("halted", "placeholder")
    new_topic.put_definition(debezium=True)
    assert new_topic.apply_messages(result="n.text") == ["long"]


def test_mapping_steps(start_cluster: Callable[..., Cluster]) -> None:
    run_upgrade(start_cluster, list_steps(globals()), **SMALL_LAYOUT)


def test_protobuf_indexes_count_maps_until_a_put_can_choose(
    select_binary, start_cluster, kafka, registry  # noqa: F811
) -> None:
    cluster = start_cluster(gateways=1, **SMALL_LAYOUT)
    Upgrade(cluster).extend_schema(Person={"id": "int"})
    schema = """syntax = "proto3"; message P { map<string, string> tags = 1;
        message A { int32 id = 1; } message B { int32 size = 1; int32 id = 2; } }"""
    registry.responses["/schemas/ids/1"] = {"schemaType": "PROTOBUF", "schema": schema}
    kafka.create_topic("people", 1)
    url = f"http://127.0.0.1:{registry.server_port}"
    definition = {
        "schema_registry": {"url": url, "username": "scorer", "password": PASSWORD},
        "value_format": "protobuf",
        "mapping": [upsert_node(("Person", "value.id"))],
    }

    def produce_person(person_id: int) -> Source:
        """Sends an A, with the message indexes [0, 1] of Confluent's Python serializer."""
        kafka.produce_messages("people", 0, [bytes([0, 0, 0, 0, 1, 4, 0, 2, 8, person_id])])
        return Source(cluster.create_client(), "people", kafka.brokers)

    source = produce_person(1)
    source.put_definition(**definition)
    source.wait_for_offsets([1])
    select_binary(BINARY)
    for role in ("sequencer", "gateway"):
        restart_node(cluster, cluster.get_nodes(role)[0]["id"])
    produce_person(2).wait_for_offsets([2])

    restart_node(cluster, cluster.get_nodes("storage")[0]["id"])
    wait_until(lambda: get_cluster_version(cluster) == 5, "raised version")
    source = produce_person(3)
    source.wait_for_state("halted", "protobuf_counts_maps")
    source.put_definition(**definition, protobuf_counts_maps=True)
    source.wait_for_offsets([3])
    assert fetch_person_ids(cluster.create_client()) == [1, 2, 3]
