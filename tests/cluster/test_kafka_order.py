"""A source keeps the order of node deletes, and claims freshness only with proof."""

import time

import pytest

from cluster.test_kafka import kafka, start_source_cluster  # noqa: F401
from cluster.test_kafka_protocol import append_person, broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.events import delete_node, upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, wait_until_fresh
from harness.model import SCHEMA
from harness.scripted_broker import PartitionLog, ScriptedBroker

STORE_SCHEMA = {**SCHEMA, "nodes": {**SCHEMA["nodes"], "Store": {"id": "int"}}}


@pytest.mark.parametrize("is_successor_reachable", [True, False])
def test_deposed_leader_does_not_prove_freshness(
    broker: ScriptedBroker, source: Source, is_successor_reachable: bool  # noqa: F811
) -> None:
    with ScriptedBroker("orders", broker_id=2) as successor:
        for replica in (broker, successor):
            replica.replicas = [broker, successor]
            replica.partitions.append(PartitionLog())
            append_person(replica.partitions[0], 1)
        source.put_definition()
        wait_until_fresh(source.client)
        with successor.lock:
            successor.replicas = [successor]
            successor.is_stopped = not is_successor_reachable
            append_person(successor.partitions[0], 2)
        produce_time = time.monotonic()

        def has_message_or_reports_age() -> bool:
            elapsed_ms = 1000 * (time.monotonic() - produce_time)
            body = source.client.post_query("MATCH (p:Person) RETURN count(p)").get_success_body()
            has_message = body["rows"] == [[2]]
            assert has_message or elapsed_ms < 1000 or body["age_ms"] > elapsed_ms - 1000
            return has_message or elapsed_ms > 3000

        wait_until(has_message_or_reports_age, "message or growing age")


def test_recovery_from_a_halt_keeps_the_order_of_node_deletes(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions += [PartitionLog(), PartitionLog()]
    for person_id in range(12):
        events = [upsert_node(("Person", person_id)), upsert_node(("Store", 1))]
        broker.partitions[0].append_message(events, 2 * person_id)
        broker.partitions[1].append_message(delete_node(("Person", person_id)), 2 * person_id + 1)
    source.put_definition()
    source.wait_for_state("halted", "Store")
    source.client.put_schema(STORE_SCHEMA)
    source.put_definition()
    source.wait_for_offsets([12, 12])
    assert fetch_person_ids(source.client) == []


@pytest.mark.parametrize("is_delete_first", [False, True])
def test_added_partition_is_merged_with_later_messages(
    broker: ScriptedBroker, source: Source, is_delete_first: bool  # noqa: F811
) -> None:
    broker.partitions.append(PartitionLog())
    source.put_definition()
    for person_id in range(5):
        source.wait_for_offsets([person_id] + [1] * person_id)
        wait_until_fresh(source.client)
        events = [upsert_node(("Person", person_id)), delete_node(("Person", person_id))]
        with broker.lock:
            broker.partitions.append(PartitionLog())
            broker.partitions[-1].append_message(events[is_delete_first], 2 * person_id)
            broker.partitions[0].append_message(events[not is_delete_first], 2 * person_id + 1)
    source.wait_for_offsets([5] + [1] * 5)
    assert fetch_person_ids(source.client) == (list(range(5)) if is_delete_first else [])


def test_open_transaction_does_not_stop_a_source_without_node_deletes(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions += [PartitionLog(stable_offset=0), PartitionLog()]
    broker.partitions[0].append_transaction([1])
    broker.partitions[1].append_message(2)
    source.put_definition(mapping=[upsert_node(("Person", "value"))])
    assert source.wait_for_offsets([0, 1])["lag_ms"] is None
    broker.partitions[0].stable_offset = None
    source.wait_for_offsets([2, 1])
    assert fetch_person_ids(source.client) == [1, 2]


@pytest.mark.parametrize("is_committed", [False, True])
def test_open_transaction_stops_only_a_conflicting_message(
    broker: ScriptedBroker, source: Source, is_committed: bool  # noqa: F811
) -> None:
    blocked, other = broker.partitions = [PartitionLog(stable_offset=0), PartitionLog()]
    blocked.append_transaction([upsert_node(("Person", 1))], is_committed)
    blocked.append_message(upsert_node(("Person", 3)), 1)
    other.append_message([upsert_node(("Person", 2)), delete_node(("Person", 9))], 2)
    source.put_definition()
    assert source.wait_for_offsets([0, 1])["lag_ms"] is None
    with broker.lock:
        blocked.append_message(delete_node(("Person", 4)), 3)
        other.append_message(upsert_node(("Person", 5)), 4)
        other.append_message([upsert_node(("Person", 4)), delete_node(("Person", 3))], 5)
    source.wait_for_offsets([0, 2])
    assert fetch_person_ids(source.client) == [2, 5]
    blocked.stable_offset = None
    source.wait_for_offsets([4, 3])
    assert fetch_person_ids(source.client) == [1] * is_committed + [2, 4, 5]


@pytest.mark.parametrize("is_consumer_replaced", [False, True])
def test_leaderless_partition_does_not_stop_a_source_without_node_deletes(
    kafka: MockKafka, start_source_cluster, is_consumer_replaced: bool  # noqa: F811
) -> None:
    _, orders = start_source_cluster(2)
    mapping = [upsert_node(("Person", "value"))]
    kafka.produce_messages("orders", 0, [1])
    orders.put_definition(mapping=mapping)
    orders.wait_for_offsets([1, 0])
    kafka.set_leader("orders", 0, -1)
    orders.wait_for_state("retrying", "partition 0 has no leader")
    if is_consumer_replaced:
        orders.put_definition(mapping=mapping)
    kafka.produce_messages("orders", 1, [2])
    orders.wait_for_offsets([1, 1])
    reply = orders.client.post_query("RETURN 1", max_staleness_ms=0, timeout_ms=500)
    assert reply.error_code == "STALE_SNAPSHOT"
    kafka.set_leader("orders", 0, 1)
    kafka.produce_messages("orders", 0, [3])
    orders.wait_for_offsets([2, 1])
    wait_until_fresh(orders.client)
    assert fetch_person_ids(orders.client) == [1, 2, 3]


def test_start_offset_above_an_open_transaction_outlives_its_definition(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    [log] = broker.partitions = [PartitionLog(stable_offset=0)]
    log.append_transaction([upsert_node(("Person", 1))])
    log.append_message(upsert_node(("Person", 2)))
    log.append_message(upsert_node(("Person", 3)))
    source.put_definition(start={"0": 3})
    source.put_definition(start="earliest")
    log.stable_offset = None
    source.wait_for_offsets([4])
    assert fetch_person_ids(source.client) == [3]
