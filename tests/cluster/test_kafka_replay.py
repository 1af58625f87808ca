"""A source applies a quarantined message once a schema change makes it valid."""

import time

import pytest

from cluster.test_kafka import kafka, start_source_cluster  # noqa: F401
from cluster.test_kafka_order import STORE_SCHEMA
from cluster.test_kafka_protocol import append_person, broker, cluster, source  # noqa: F401
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.scripted_broker import PartitionLog, ScriptedBroker


def wait_for_replay(source: Source, remaining_count: int = 0) -> None:  # noqa: F811
    source.wait_for_status(
        lambda status: status["quarantined_count"] == remaining_count and status["lag_ms"], "replay"
    )
    wait_until_fresh(source.client)


@pytest.mark.parametrize("is_consumer_replaced", [False, True])
def test_event_before_its_schema_change_is_applied_in_its_order(
    broker: ScriptedBroker, source: Source, is_consumer_replaced: bool  # noqa: F811
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    second.append_message(delete_node(("Person", 1)), 100_000)
    events = [
        upsert_node(("Store", 1)),
        upsert_node(("Person", 1), name="Ada", score=1),
        upsert_edge("KNOWS", ("Person", 2), ("Person", 3)),
    ]
    first.append_message(events, 200_000)
    first.append_message(b"?", 200_001)
    first.append_message(upsert_node(("Person", 1), score=2), 300_000)
    second.append_message(delete_node(("Person", 2)), 400_000)
    source.put_definition()
    assert source.wait_for_offsets([3, 2])["quarantined_count"] == 2
    if is_consumer_replaced:
        source.delete_definition()
    source.client.put_schema(STORE_SCHEMA)
    if is_consumer_replaced:
        source.put_definition()
    wait_for_replay(source, 1)
    assert source.client.fetch_rows("MATCH (s:Store) RETURN s.id") == [[1]]
    rows = source.client.fetch_rows("MATCH (p:Person) RETURN p.id, p.name, p.score ORDER BY p.id")
    assert rows == [[1, "Ada", 2], [3, None, None]]


def test_replayed_delete_keeps_only_the_later_upserts(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message(upsert_node(("Person", 1), name="Ada", score=1))
    log.append_message(upsert_edge("KNOWS", ("Person", 1), ("Person", 2)))
    log.append_message([delete_node(("Person", 1)), upsert_node(("Store", 1))])
    log.append_message(upsert_node(("Person", 1), score=2))
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_offsets([4])
    source.client.put_schema(STORE_SCHEMA)
    wait_for_replay(source)
    assert source.client.fetch_rows("MATCH (s:Store) RETURN s.id") == [[1]]
    assert source.client.fetch_rows("MATCH ()-[k:KNOWS]->() RETURN count(k)") == [[0]]
    rows = source.client.fetch_rows("MATCH (p:Person) RETURN p.id, p.name, p.score ORDER BY p.id")
    assert rows == [[1, None, 2], [2, None, None]]


@pytest.mark.parametrize(
    "fields, is_skipped",
    [
        ({"start": {"0": 2}}, False),
        ({"start": {"0": 3}}, True),
        ({"mapping": [{"when": "false", "op": "noop"}]}, True),
    ],
)
def test_replay_never_applies_a_skipped_message(
    broker: ScriptedBroker, source: Source, fields: dict, is_skipped: bool  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message([delete_node(("Person", 1)), upsert_node(("Store", 1))])
    append_person(log, 2)
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_offsets([2])
    source.delete_definition()
    with broker.lock:
        append_person(log, 1)
        append_person(log, 2)
    source.put_definition(**fields)
    source.wait_for_offsets([4])
    source.delete_definition()
    source.put_definition(start={"0": 1})
    source.client.put_schema(STORE_SCHEMA)
    if is_skipped:
        status = source.wait_for_state("retrying", "cannot be applied in its order")
        assert (status["lag_ms"], status["quarantined_count"]) == (None, 1)
    else:
        wait_for_replay(source)
    assert fetch_person_ids(source.client) == ([2] if is_skipped else [1, 2])


def test_replay_reaches_a_source_that_keeps_consuming(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    _, orders = start_source_cluster()
    late_events = [upsert_node(("Store", 1)), *make_people([-1, -2])]
    kafka.produce_messages("orders", 0, [late_events, *make_people(range(20_000))])
    orders.put_definition()
    orders.wait_for_offsets([20_001])
    orders.client.put_schema(STORE_SCHEMA)
    kafka.produce_messages("orders", 0, [*make_people(range(20_000)), delete_node(("Person", -1))])
    orders.wait_for_offsets([40_002])
    wait_for_replay(orders)
    assert orders.client.fetch_rows("MATCH (p:Person) WHERE p.id < 0 RETURN p.id") == [[-2]]


def test_message_stays_if_the_topic_has_lost_a_later_one(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message([upsert_node(("Store", 1)), upsert_node(("Person", 1))])
    log.append_message(delete_node(("Person", 1)))
    append_person(log, 2)
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_offsets([3])
    log.batches[1] = b""
    source.client.put_schema(STORE_SCHEMA)
    status = source.wait_for_state("retrying", "offset 1 of partition 0 has no record")
    assert (status["lag_ms"], status["quarantined_count"]) == (None, 1)
    assert fetch_person_ids(source.client) == [2]


def test_message_from_before_a_mapping_keeps_its_key(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message([])
    log.append_record(b"7", b"{}")
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_offsets([2])
    source.put_definition(mapping=[upsert_node(("Person", "toInteger(key)"))])
    source.wait_for_state("retrying", "offset 1 of partition 0 is valid now")
    assert source.get_quarantine()["messages"][0]["key"] == "7"


@pytest.mark.parametrize("is_write_later", [False, True])
def test_replay_never_overwrites_another_stream(
    broker: ScriptedBroker, source: Source, is_write_later: bool  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message([upsert_node(("Store", 1)), upsert_node(("Person", 1))])
    append_person(log, 2)
    broker.partitions.append(log)
    source.client.append_events([delete_node(("Person", 1))], "earlier")
    source.client.fetch_rows("RETURN 1", max_staleness_ms=0)
    source.put_definition()
    source.wait_for_offsets([2])
    if is_write_later:
        source.client.append_events([delete_node(("Person", 1))], "later")
    source.client.put_schema(STORE_SCHEMA)
    if is_write_later:
        status = source.wait_for_state("retrying", "cannot be applied in its order")
        assert (status["lag_ms"], status["quarantined_count"]) == (None, 1)
    else:
        wait_for_replay(source)
    assert fetch_person_ids(source.client) == ([2] if is_write_later else [1, 2])


@pytest.mark.parametrize("is_first_invalid", [False, True])
@pytest.mark.parametrize("is_delete_first", [False, True])
def test_invalid_message_keeps_its_order_behind_an_open_transaction(
    broker: ScriptedBroker,  # noqa: F811
    source: Source,  # noqa: F811
    is_first_invalid: bool,
    is_delete_first: bool,
) -> None:
    first, second = [upsert_node(("Person", 1))], [delete_node(("Person", 1))]
    if is_delete_first:
        first, second = second, first
    (first if is_first_invalid else second).append(upsert_node(("Store", 1)))
    blocked, other = broker.partitions = [PartitionLog(stable_offset=0), PartitionLog()]
    blocked.append_transaction([[]], True)
    blocked.append_message(first, 200_000)
    other.append_message([], 100_000)
    other.append_message(second, 300_000)
    other.append_message([], 400_000)
    source.put_definition()
    # Only a lower bound: the unstable messages are read after 1 s.
    time.sleep(3)
    assert source.wait_for_status(bool, "status")["partitions"][1]["next_offset"] <= 1
    blocked.stable_offset = None
    source.wait_for_offsets([3, 3])
