"""The changelog's upgrade steps for Kafka sources. steps.py describes the form."""

from typing import Callable, Iterator

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from upgrade.steps import Upgrade, list_steps, run_upgrade

PLACEHOLDER = "__debezium_unavailable_value"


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


def step_quarantine(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Invalid")
    topic.source.put_definition(on_invalid="quarantine")
    topic.produce_message(upsert_node(("Invalid", "a"), risk=1))
    assert topic.fetch_values() == []
    yield
    upgrade.extend_schema(Invalid={"id": "string", "props": {"risk": "int"}})
    assert topic.source.get_status()["on_invalid"] == "halt"
    (message,) = topic.source.get_quarantine()["messages"]
    assert "risk" in message["cause"] and topic.fetch_values() == []
    topic.produce_message(message["value"].encode())
    assert topic.fetch_values("n.risk") == [1]
    upgrade.run_command("source", "quarantine", topic.name, "--clear")
    assert topic.source.get_quarantine()["messages"] == []
    reply = upgrade.client.post_query("RETURN 1", fresh_sources=[topic.name])
    assert reply.get_success_body()["fresh_sources"] == [topic.name]


def step_tombstone_and_compaction(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Compacted", risk="int")
    topic.source.put_definition(allow_compaction=True)
    topic.produce_message(b"a\t", "-K", "\t", "-Z")
    assert topic.fetch_values() == []
    yield
    topic.produce_message(b"b\t", "-K", "\t", "-Z")
    topic.produce_message(upsert_node(("Compacted", "c"), risk=1))
    topic.source.wait_for_state("halted", "tombstone")
    assert topic.source.send_definition(allow_compaction=True).status == 400
    topic.source.put_definition(allow_compaction=["risk"], tombstones="ignore")
    assert topic.fetch_values() == ["c"]


def step_mapping_from_a_file(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Optional", risk="int")
    mapping = topic.make_mapping(props={"risk": "value.risk"})
    topic.source.put_definition(mapping=mapping)
    for message in ({"id": "a", "risk": 1}, {"id": "a"}):
        topic.produce_message(message)
    assert topic.fetch_values("n.risk") == [1]
    yield
    topic.source.put_definition(mapping=mapping)
    topic.produce_message({"id": "a"})
    topic.source.wait_for_state("halted", "absent")
    risk = {"when": "has(value.risk)", "value": "value.risk"}
    topic.source.put_definition(mapping=topic.make_mapping(props={"risk": risk}))
    assert topic.fetch_values("n.risk") == [1]


def step_time_near_1970(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Born", at="timestamp")
    props = {"at": "datetime.fromEpochMillis(value.at)"}
    topic.source.put_definition(mapping=topic.make_mapping(props=props))
    topic.produce_message({"id": "a", "at": 86_400_000})
    (old_time,) = topic.fetch_values("n.at")
    yield
    topic.source.put_definition(mapping=topic.make_mapping(props=props))
    topic.produce_message({"id": "b", "at": 86_400_000})
    topic.source.wait_for_state("halted", "1970")
    props = {"at": "datetime('1970-01-01T00:00Z') + duration({milliseconds: value.at})"}
    topic.source.put_definition(mapping=topic.make_mapping(props=props))
    assert topic.fetch_values("n.at") == 2 * [old_time]


def step_debezium_placeholder(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Toasted", text="string")
    props = {"text": "value.text"}
    mapping = topic.make_mapping(when=f"value.text <> '{PLACEHOLDER}'", props=props)
    topic.source.put_definition(mapping=mapping)
    for text in ("long", PLACEHOLDER):
        topic.produce_message({"id": "a", "text": text})
    assert topic.fetch_values("n.text") == ["long"]
    yield
    topic.source.put_definition(mapping=mapping)
    topic.produce_message({"id": "a", "text": PLACEHOLDER})
    topic.source.wait_for_state("halted")
    topic.source.put_definition(mapping=topic.make_mapping(props=props))
    assert topic.fetch_values("n.text") == ["long"]


def step_key_with_a_control_character(upgrade: Upgrade) -> Iterator[None]:
    topic = Topic(upgrade, "Keyed")
    topic.source.put_definition(mapping=topic.make_mapping("key"))
    topic.produce_message(b"\x01a\t{}", "-K", "\t")
    assert topic.fetch_values() == ["\x01a"]
    yield
    topic.produce_message(b"\x01b\t{}", "-K", "\t")
    topic.source.wait_for_state("halted", "key")
    topic.source.put_definition(mapping=topic.make_mapping("key"), key_format="text")
    assert topic.fetch_values() == ["\x01a", "\x01b"]


def step_updates_from_several_partitions(upgrade: Upgrade) -> Iterator[None]:
    name, offsets = "Rekeyed", [0, 0]
    kafka = upgrade.resources.enter_context(MockKafka(2))
    kafka.create_topic(name, 2)
    for partition in (0, 1):
        kafka.set_leader(name, partition, partition + 1)
    definition: dict = {"id": "string", "props": {"plain": "int", "merged": "int", "at": "int"}}
    upgrade.extend_schema(**{name: definition})

    def apply_updates(node_id: str, partitions: list[int], is_delayed: bool = True) -> list[int]:
        """Sends update N to partitions[N]. With is_delayed, partition 0 is read first."""
        source = Source(upgrade.client, name, kafka.brokers)
        source.client.send_request("DELETE", source.path)
        for number, partition in enumerate(partitions):
            event = upsert_node((name, node_id), plain=number, merged=number, at=number)
            kafka.produce_messages(name, partition, [event])
            offsets[partition] += 1
        if is_delayed:
            kafka.set_leader(name, 1, -1)
        source.put_definition()
        if is_delayed:
            path = f"/v1/streams/{name}%2F0"
            wait_until(
                lambda: source.client.send_request("GET", path).body["accepted_seq"] == offsets[0],
                f"offset {offsets[0]} of partition 0",
            )
            kafka.set_leader(name, 1, 2)
        source.wait_for_offsets(offsets)
        query = f"MATCH (n:{name} {{id: $id}}) RETURN n.plain, n.merged"
        return source.client.fetch_rows(query, {"id": node_id})[0]

    # The last release ordered partitions only around node deletes.
    assert apply_updates("old", [0, 1], is_delayed=False)[0] in (0, 1)
    yield
    assert apply_updates("unordered", [1, 0]) == [0, 0]
    assert apply_updates("keyed", [1, 1]) == [1, 1]
    upgrade.extend_schema(**{name: definition | {"merge": {"merged": {"latest_by": "at"}}}})
    assert apply_updates("merged", [1, 0]) == [0, 1]


def test_source_steps(start_cluster: Callable[..., Cluster]) -> None:
    run_upgrade(start_cluster, list_steps(globals()))
