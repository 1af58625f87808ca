"""The ids and values of mapped sources across an upgrade. steps.py describes the form."""

import base64
from typing import Callable, Iterator

from harness.cluster import Cluster
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from upgrade.steps import SMALL_LAYOUT, Upgrade, list_steps, run_upgrade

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
