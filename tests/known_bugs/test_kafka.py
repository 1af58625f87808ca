"""Open bugs of Kafka sources. Each test passes once its bug is fixed."""

import pytest

from cluster.test_kafka import kafka, start_source_cluster  # noqa: F401
from cluster.test_kafka_order import STORE_SCHEMA
from cluster.test_kafka_protocol import append_person, broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.events import delete_node, upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids
from harness.scripted_broker import PartitionLog, ScriptedBroker


def wait_until_settled(source: Source, offsets: list[int]) -> None:  # noqa: F811
    source.wait_for_status(
        lambda status: status["state"] == "halted"
        or [entry["next_offset"] for entry in status["partitions"]] == offsets,
        "halt or end of the topic",
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-28")
def test_conflicting_event_before_its_schema_change_is_applied(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message([delete_node(("Person", 1)), upsert_node(("Store", 1))])
    append_person(log, 1)
    broker.partitions.append(log)
    source.put_definition()
    wait_until_settled(source, [2])
    source.client.put_schema(STORE_SCHEMA)
    wait_until(lambda: source.client.fetch_rows("MATCH (s:Store) RETURN s.id"), "store", 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-30")
def test_allow_compaction_notices_a_partial_upsert(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message(upsert_node(("Person", 1), name="Ada"))
    log.append_message(upsert_node(("Person", 1), score=7))
    log.batches[0] = b""
    broker.partitions.append(log)
    source.put_definition(allow_compaction=True)
    wait_until_settled(source, [2])
    assert source.client.fetch_rows("MATCH (p:Person) RETURN p.name") != [[None]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-15")
def test_skewed_timestamp_does_not_restore_a_deleted_node(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    """The logs equal those of a delete that preceded the upsert, so the source only reports it."""
    broker.partitions += [PartitionLog(), PartitionLog()]
    broker.partitions[0].append_message(upsert_node(("Person", 1)), timestamp_ms=9000)
    broker.partitions[1].append_message(delete_node(("Person", 1)), timestamp_ms=4000)
    source.put_definition()
    wait_until_settled(source, [1, 1])
    assert fetch_person_ids(source.client) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CRASH-30")
def test_leaderless_partition_does_not_stop_a_source_with_node_deletes(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    _, orders = start_source_cluster(2)
    kafka.produce_messages("orders", 1, [upsert_node(("Person", 2))])
    kafka.set_leader("orders", 0, -1)
    orders.put_definition()
    wait_until(lambda: fetch_person_ids(orders.client), "message of partition 1", 6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SEC-8")
def test_deleted_value_leaves_the_quarantine(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    _, orders = start_source_cluster(settings={"erasure_delay_ms": 4000, "retention_ms": 1000})
    person = upsert_node(("Person", 1), name="Ada")
    kafka.produce_messages("orders", 0, [person, [person, "?"], delete_node(("Person", 1))])
    orders.put_definition()
    orders.wait_for_offsets([3])
    wait_until(lambda: "Ada" not in str(orders.get_quarantine()), "erasure", 6)
