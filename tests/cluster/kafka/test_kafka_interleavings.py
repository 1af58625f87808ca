"""Every delivery order of a topic's partitions gives one graph, whatever halts occur on the way."""

import random
from dataclasses import dataclass

import pytest

from cluster.kafka.test_kafka_protocol import broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_source import Source
from harness.model import SCHEMA
from harness.scripted_broker import PartitionLog, ScriptedBroker

PARTITION_COUNT = 3
PERSON_COUNT = 30
MALFORMED_MESSAGE = b"?"
LATE_LABELS = ["Store", "Bank"]  # Their messages precede their schema changes.


@dataclass
class Topic:
    partitions: list[list]
    expected_scores: dict[int, int | None]
    expected_edges: set[tuple[int, int]]


def generate_topic(generator: random.Random) -> Topic:
    """Keys each upsert by its element, and puts the other messages anywhere."""
    topic = Topic([[] for _ in range(PARTITION_COUNT)], {}, set())
    for score in range(60):
        first, second = generator.sample(range(PERSON_COUNT), 2)
        if generator.random() < 0.3:
            key, message = first, upsert_node(("Person", first), score=score)
            topic.expected_scores[first] = score
        else:
            key, message = first + second, upsert_edge(
                "KNOWS", ("Person", first), ("Person", second)
            )
            topic.expected_scores = {first: None, second: None, **topic.expected_scores}
            topic.expected_edges.add((first, second))
        topic.partitions[key % PARTITION_COUNT].append(message)
    messages = [MALFORMED_MESSAGE, *(upsert_node((label, 1)) for label in LATE_LABELS)]
    for person_id in generator.sample(range(PERSON_COUNT), 10):
        messages.append(delete_node(("Person", person_id)))
        topic.expected_scores.pop(person_id, None)
        topic.expected_edges = {edge for edge in topic.expected_edges if person_id not in edge}
    for message in messages:
        partition = generator.choice(topic.partitions)
        partition.insert(generator.randint(0, len(partition)), message)
    return topic


@pytest.mark.parametrize("topic_seed, order_seed", [(1, 1), (1, 2), (2, 3)])
def test_every_interleaving_gives_one_graph(
    broker: ScriptedBroker, source: Source, topic_seed: int, order_seed: int  # noqa: F811
) -> None:
    topic, generator = generate_topic(random.Random(topic_seed)), random.Random(order_seed)
    client, labels = source.client, dict(SCHEMA["nodes"])
    logs = broker.partitions = [PartitionLog() for _ in topic.partitions]

    def resolve_halt_or_finish() -> bool:
        status = source.get_status()
        if halt := status["halt"]:
            message = topic.partitions[halt["partition"]][halt["offset"]]
            if message == MALFORMED_MESSAGE:
                source.skip_message(halt["partition"], halt["offset"])
            else:
                assert message["label"] in LATE_LABELS, status["error"]
                labels[message["label"]] = {"id": "int"}
                client.put_schema({**SCHEMA, "nodes": labels})
        offsets = [entry["next_offset"] for entry in status["partitions"]]
        return offsets == [len(log.batches) for log in logs]

    source.put_definition(node_deletes="final")
    for _ in range(8):
        log, messages = generator.choice(list(zip(logs, topic.partitions)))
        with broker.lock:
            for message in messages[len(log.batches) :][: generator.randint(1, 20)]:  # noqa: E203
                log.append_message(message, timestamp_ms=generator.randrange(10_000))
        wait_until(resolve_halt_or_finish, "end of the delivered messages")
    with broker.lock:
        for log, messages in zip(logs, topic.partitions):
            while len(log.batches) < len(messages):
                log.append_message(messages[len(log.batches)])
    wait_until(resolve_halt_or_finish, "end of the topic")

    assert dict(client.fetch_rows("MATCH (p:Person) RETURN p.id, p.score")) == topic.expected_scores
    edges = client.fetch_rows("MATCH (a)-[:KNOWS]->(b) RETURN a.id, b.id")
    assert sorted(map(tuple, edges)) == sorted(topic.expected_edges)
    for label in LATE_LABELS:
        assert client.fetch_rows(f"MATCH (n:{label}) RETURN n.id") == [[1]]
    assert source.get_quarantine()["count"] == 1
