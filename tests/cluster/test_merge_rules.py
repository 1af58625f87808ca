"""Merge rules and suppress_for make the graph independent of the order of events."""

import copy
import json
import random
import signal

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import wait_until
from harness.cluster import run_command, select_node
from harness.events import delete_node, make_conditional, suppress_node, upsert_edge, upsert_node
from harness.kafka_source import Source
from harness.merge_model import (
    CARDS,
    DEVICES,
    SCHEMA,
    assert_graph_equals,
    compute_graph,
    draw_events,
)

CARD, DEVICE = CARDS[0], DEVICES[0]
ID_QUERY = "MATCH (n) RETURN n.id"


@pytest.fixture(scope="module")
def shared_client(start_module_cluster):
    client = start_module_cluster(partitions=2, replicas=1).create_client()
    client.put_schema(SCHEMA)
    return client


def is_replicated(client, name: str) -> bool:
    query = f"EXPLAIN MATCH (:Device {{id: 1}})<-[:USED]-(c) RETURN c.{name}"
    return "LoadReplicated" in str(client.fetch_rows(query))


def test_interleaving_replay_failover_and_restore_give_one_graph(start_cluster, tmp_path):
    generator = random.Random(1)
    events = draw_events(generator, 600)
    streams = {f"s{index}": events[index::3] for index in range(3)}
    positions = dict.fromkeys(streams, 0)

    def send_requests(cluster, request_count: int) -> None:
        client = cluster.create_client()
        for _ in range(request_count):
            stream = generator.choice(list(streams))
            start = generator.randint(0, positions[stream])
            positions[stream] = min(
                positions[stream] + generator.randint(1, 25), len(streams[stream])
            )
            reply = client.post_events(
                stream, streams[stream][start : positions[stream]], start + 1
            )
            sent = [event for name in streams for event in streams[name][: positions[name]]]
            assert_graph_equals(
                client, compute_graph(sent), min_epoch=reply.get_success_body()["epoch"]
            )

    source = start_cluster(partitions=3, storage_nodes=3)
    client = source.create_client()
    client.put_schema(SCHEMA)
    assert client.send_request("GET", "/v1/schema").body == SCHEMA
    assert is_replicated(client, "status") and is_replicated(client, "total")
    send_requests(source, 10)

    indexed = copy.deepcopy(SCHEMA)
    indexed["nodes"]["Card"]["index"] += ["tier", "high"]
    client.put_schema(indexed)
    source.signal_nodes([select_node(source, "leader")], signal.SIGKILL)
    send_requests(source, 5)
    wait_until(lambda: is_replicated(client, "tier") and is_replicated(client, "high"), "promotion")
    send_requests(source, 5)
    source.stop_nodes()
    source.start_nodes()
    send_requests(source, 10)

    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=2, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    send_requests(target, 25)


def test_suppression_is_counted_and_ends_at_the_later_deadline(start_cluster, tmp_path):
    source = start_cluster(partitions=3, replicas=1)
    client = source.create_client()
    client.put_schema(SCHEMA)
    upserts = [upsert_node(CARD, total=1), upsert_edge("USED", CARD, DEVICE)]
    assert client.append_events(upserts[:1])["suppressed_count"] == 0
    deletes = [suppress_node(CARD, "forever"), suppress_node(CARD, "PT0.001S"), delete_node(CARD)]
    assert client.append_events([upserts[0], *deletes, *upserts])["suppressed_count"] == 2
    assert client.fetch_rows(ID_QUERY) == [[DEVICE[1]]]
    # Only the new events of a request count. These need several lookups.
    events = 2000 * [*upserts, upsert_node(DEVICE)]
    for event_count, expected_count in ((3, 2), (6000, 3998), (6000, 0)):
        reply = client.post_events("late", events[:event_count], 1).get_success_body()
        assert reply["suppressed_count"] == expected_count
    wait_until(lambda: sum(client.fetch_metric("replica_suppressed_events_total")) == 4002, "count")

    client.append_events([suppress_node(DEVICE, "PT0.2S")])
    wait_until(lambda: client.append_events(events[:3])["suppressed_count"] == 2, "deadline")
    assert client.fetch_rows(ID_QUERY) == [[DEVICE[1]]]

    for generation in ("first", "second"):
        run_command("backup", "--url", source.get_url(), "--to", tmp_path / generation)
        source = start_cluster(partitions=2, replicas=1)
        run_command("restore", "--url", source.get_url(), "--from", tmp_path / generation)
    client = source.create_client()
    assert client.append_events(upserts)["suppressed_count"] == 2
    assert client.fetch_rows(ID_QUERY) == [[DEVICE[1]]]


def test_mapping_suppresses_a_node(shared_client, kafka):  # noqa: F811
    kafka.create_topic("cards", 1)
    source = Source(shared_client, "cards", kafka.brokers)
    card = ("Card", "value.card")
    upsert = upsert_node(card, total="1", tier="2", version="3")
    source.put_definition(mapping=[{"when": "has(value.erased)", **suppress_node(card)}, upsert])
    messages = [{"card": "a", "erased": True}, {"card": "a"}, {"card": "b"}, {"card": "b"}]
    kafka.produce_messages("cards", 0, [json.dumps(message).encode() for message in messages])
    source.wait_for_offsets([4])
    query = "MATCH (c:Card) RETURN c.id, c.total"
    assert shared_client.fetch_rows(query, min_positions={"cards/0": 4}) == [["b", 2]]


@pytest.mark.parametrize(
    "event, expected_text",
    [
        (upsert_node(CARD, status="active"), 'latest_by property "version"'),
        (upsert_edge("USED", CARD, DEVICE, tier=None, version=None), "non-null"),
        (suppress_node(CARD, "P1M"), '"suppress_for": "P1M" is not an ISO 8601 duration'),
        (make_conditional(delete_node(CARD)), 'not take the field "if_exists"'),
        ({**upsert_node(CARD), "if_exists": "true"}, "true or false"),
        ({**delete_node(CARD), "suppress_for": 30}, "must be a string"),
        ({**upsert_node(CARD), "suppress_for": "P1D"}, 'not take the field "suppress_for"'),
    ],
)
def test_invalid_event_is_refused(shared_client, event, expected_text):
    error = shared_client.post_events("invalid", [event], 1).body["error"]
    assert error["code"] == "INVALID_EVENT" and expected_text in error["message"]


@pytest.mark.parametrize(
    "rules, expected_text",
    [
        ({"low": "sum"}, "requires the type int"),
        ({"low": "average"}, 'must be "min", "max", "sum"'),
        ({"missing": "min"}, 'undeclared property "missing"'),
        ({"tier": {"latest_by": "missing"}}, 'undeclared property "missing"'),
        ({"tier": {"latest_by": "tier"}}, "merges as max"),
        ({"version": "min"}, "merges as max"),
        ({"low": "max"}, 'merge rule of property "low"'),
        ({"tier": {"latest_by": "high"}}, 'merge rule of property "tier"'),
    ],
)
def test_invalid_rule_is_refused(shared_client, rules, expected_text):
    schema = copy.deepcopy(SCHEMA)
    schema["nodes"]["Card"]["merge"].update(rules)
    error = shared_client.send_lossy_schema(schema).body["error"]
    assert error["code"] == "INVALID_SCHEMA" and expected_text in error["message"]
