"""The changelog's upgrade steps for Kafka sources. steps.py describes the form."""

import json
from functools import partial
from http.server import HTTPServer
from typing import Callable, Iterator

from cluster.kafka.test_kafka_registry import PASSWORD, registry  # noqa: F401
from harness.cluster import Cluster
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from upgrade.steps import SMALL_LAYOUT, Upgrade, list_steps, run_upgrade


class Topic:
    """A topic of one partition, its source, and a label of the same name."""

    def __init__(self, upgrade: Upgrade, name: str, **properties: str):
        self.upgrade, self.name, self.message_count = upgrade, name, 0
        self.kafka = upgrade.resources.enter_context(MockKafka(1))
        self.kafka.create_topic(name, 1)
        upgrade.extend_schema(**{name: {"id": "string", "props": properties}})

    @property
    def source(self) -> Source:
        return Source(self.upgrade.client, self.name, self.kafka.brokers)

    def make_mapping(self, id_expression: str = "value.id", **fields: object) -> list[dict]:
        return [{"op": "upsert_node", "label": self.name, "id": id_expression, **fields}]

    def produce_message(self, message: object, *arguments: str) -> None:
        self.kafka.produce_messages(self.name, 0, [message], *arguments)
        self.message_count += 1

    def fetch_values(self, expression: str = "n.id") -> list:
        """Waits for all messages first."""
        self.source.wait_for_offsets([self.message_count])
        query = f"MATCH (n:{self.name}) RETURN {expression} ORDER BY n.id"
        return [value for (value,) in self.upgrade.client.fetch_rows(query)]


class AvroTopic(Topic):
    """A Topic whose schemas are the versions of one subject in a scripted registry."""

    def __init__(self, upgrade: Upgrade, server: HTTPServer, name: str, *schemas: dict):
        super().__init__(upgrade, name)
        self.first_id = 100 + len(server.responses)
        for index, schema in enumerate(schemas):
            body, path = {"schema": json.dumps(schema)}, f"/schemas/ids/{self.first_id + index}"
            server.responses |= {
                path: body,
                f"{path}/versions": [{"subject": name, "version": index + 1}],
                f"/subjects/{name}/versions/{index + 1}?deleted=true": body,
            }
        url = f"http://127.0.0.1:{server.server_port}"
        self.access = {"url": url, "username": "scorer", "password": PASSWORD}

    def put_mapping(self, id_expression: str, **fields: object) -> None:
        mapping = self.make_mapping(id_expression, **fields)
        self.source.put_definition(
            mapping=mapping, value_format="avro", schema_registry=self.access
        )

    def produce_datum(self, version: int, datum: bytes) -> None:
        self.produce_message(bytes([0, 0, 0, 0, self.first_id + version - 1]) + datum)


def make_record(name: str, field_type: object) -> dict:
    return {"type": "record", "name": "R", "fields": [{"name": name, "type": field_type}]}


def run_decimal_step(upgrade: Upgrade, server: HTTPServer) -> Iterator[None]:
    decimal = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 1}
    topics = [
        AvroTopic(upgrade, server, name, make_record("n", decimal)) for name in ("Exact", "Kept")
    ]
    for topic, expression in zip(topics, ("toString(value.n)", "toString(toFloat(value.n))")):
        topic.put_mapping(expression)
        topic.produce_datum(1, bytes([2, 70]))
        assert topic.fetch_values() == ["7.0"]
    yield
    for topic in topics:
        topic.produce_datum(1, bytes([2, 70]))
    assert [topic.fetch_values() for topic in topics] == [["7", "7.0"], ["7.0"]]


def run_renamed_field_step(upgrade: Upgrade, server: HTTPServer) -> Iterator[None]:
    topic = AvroTopic(
        upgrade, server, "Renamed", make_record("old", "long"), make_record("new", "long")
    )
    topic.put_mapping("toString(coalesce(optional(value.old), 0))")
    topic.produce_datum(1, bytes([2]))
    assert topic.fetch_values() == ["1"]
    yield
    topic.produce_datum(2, bytes([4]))
    topic.source.wait_for_state("halted", 'lost the field "old"')
    topic.put_mapping("toString(coalesce(optional(value.old), optional(value.new)))")
    assert topic.fetch_values() == ["1", "2"]


def step_text_key_like_an_avro_string(upgrade: Upgrade) -> Iterator[None]:
    topic, keys = Topic(upgrade, "Keyed"), ["F" + 35 * letter for letter in "ab"]
    topic.source.put_definition(mapping=topic.make_mapping("key"))
    topic.produce_message(keys[0].encode() + b"\t{}", "-K", "\t")
    assert topic.fetch_values() == keys[:1]
    yield
    topic.produce_message(keys[1].encode() + b"\t{}", "-K", "\t")
    topic.source.wait_for_state("halted", "key")
    topic.source.put_definition(mapping=topic.make_mapping("key"), key_format="text")
    assert topic.fetch_values() == keys


def step_milliseconds_like_a_date(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Born", at="timestamp")
    topic.source.put_definition(mapping=topic.make_mapping(props={"at": "value.at"}))
    topic.produce_message({"id": "a", "at": 202_701_060_930})
    (old_time,) = topic.fetch_values("n.at")
    yield
    topic.produce_message({"id": "b", "at": 202_701_060_930})
    topic.source.wait_for_state("halted", "202701060930")
    props = {"at": "datetime('1970-01-01T00:00Z') + duration({milliseconds: value.at})"}
    topic.source.put_definition(mapping=topic.make_mapping(props=props))
    assert topic.fetch_values("n.at") == 2 * [old_time]


def step_outdated_command(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Commanded")
    epoch = topic.source.put_definition()
    topic.source.put_definition(on_invalid="skip")
    path = f"{topic.source.path}?command_id=1&command_epoch={epoch}"
    assert upgrade.client.send_request("DELETE", path).status == 400
    yield
    assert upgrade.client.send_request("DELETE", path).error_code == "SEQUENCE_CONFLICT"


def test_source_steps(
    start_cluster: Callable[..., Cluster], registry: HTTPServer  # noqa: F811
) -> None:
    steps = [partial(step, server=registry) for step in (run_decimal_step, run_renamed_field_step)]
    run_upgrade(start_cluster, steps + list_steps(globals()), **SMALL_LAYOUT)
