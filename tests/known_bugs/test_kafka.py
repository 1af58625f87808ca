"""Open bugs of Kafka sources. Each test passes once its bug is fixed."""

import time

import pytest

from cluster.test_kafka import kafka, start_source_cluster  # noqa: F401
from cluster.test_kafka_null_origins import wait_until_settled
from cluster.test_kafka_order import STORE_SCHEMA
from cluster.test_kafka_protocol import broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_mock import MockKafka, encode_message
from harness.kafka_source import Source, fetch_person_ids
from harness.model import SCHEMA
from harness.scripted_broker import LOG_APPEND_TIME, PartitionLog, ScriptedBroker

EDGE = upsert_edge("KNOWS", ("Person", 1), ("Person", 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-28")
@pytest.mark.parametrize("is_other_stream", [False, True])
def test_conflicting_event_before_its_schema_change_is_applied(
    broker: ScriptedBroker, source: Source, is_other_stream: bool  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message([delete_node(("Person", 1)), upsert_node(("Store", 1))])
    log.append_message([] if is_other_stream else EDGE)
    broker.partitions.append(log)
    source.put_definition()
    wait_until_settled(source, [2])
    if is_other_stream:
        source.client.append_events([upsert_node(("Person", 3))], "other")
    source.client.put_schema(STORE_SCHEMA)
    wait_until(lambda: source.client.fetch_rows("MATCH (s:Store) RETURN s.id"), "store", 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-49")
def test_renamed_field_of_one_entry_skips_no_event(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message({"id": 1, "renamed": True})
    broker.partitions.append(log)
    flagged = {"when": "value.flag", **upsert_node(("Person", "-value.id"))}
    source.put_definition(mapping=[upsert_node(("Person", "value.id")), flagged])
    wait_until_settled(source, [1])
    assert fetch_person_ids(source.client) != [1]


@pytest.mark.parametrize(
    "condition",
    [
        pytest.param(
            "value.amount IS NOT NULL AND value.amount > 100",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-19"),
        ),
    ],
)
def test_renamed_field_is_noticed(
    broker: ScriptedBroker, source: Source, condition: str  # noqa: F811
) -> None:
    log = PartitionLog()
    items = [{"kind": kind, "renamed": 500} for kind in ("card", "fee")]
    log.append_message({"id": 1, "renamed": 500, "items": items})
    broker.partitions.append(log)
    source.put_definition(mapping=[{"when": condition, **upsert_node(("Person", "value.id"))}])
    wait_until_settled(source, [1])
    status = source.get_status()
    assert status["state"] == "halted" or status["quarantined_count"] or status["anomalies"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-50")
def test_upsert_on_a_broker_with_a_slow_clock_follows_a_visible_delete(
    broker: ScriptedBroker, start_cluster  # noqa: F811
) -> None:
    """The broker returns what it would for an earlier upsert that was replicated late."""
    # A new consumer would not know the delete.
    settings = {"source_failover_timeout_ms": 3_600_000}
    client = start_cluster(partitions=1, storage_nodes=3, settings=settings).create_client()
    client.put_schema(SCHEMA)
    orders = Source(client, "orders", broker.brokers)
    deletes, upserts = broker.partitions = [PartitionLog(), PartitionLog()]
    deletes.append_record(None, encode_message(delete_node(("Person", 1))), LOG_APPEND_TIME, 9000)
    orders.put_definition()
    orders.wait_for_offsets([1, 0])
    with broker.lock:
        upserts.append_record(None, encode_message(EDGE), LOG_APPEND_TIME, 8000)
    orders.wait_for_offsets([1, 1])
    assert fetch_person_ids(client) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-30")
def test_tombstone_without_a_mapping_removes_its_node(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_record(b"1", encode_message(upsert_node(("Person", 1))))
    log.append_record(b"1", None)
    broker.partitions.append(log)
    source.put_definition()
    wait_until_settled(source, [2])
    assert source.get_status()["state"] == "halted" or fetch_person_ids(source.client) == []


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


class UnreportedReplayError(Exception):
    """A quarantined upsert was replayed after a delete with a later timestamp."""


@pytest.mark.xfail(strict=True, raises=UnreportedReplayError, reason="WRONG-15")
def test_upsert_behind_a_future_delete_is_not_replayed_after_a_restart(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    future_ms = int(time.time() + 3600) * 1000
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message(delete_node(("Person", 1)), future_ms)
    source.put_definition()
    source.wait_for_offsets([1, 0])
    source.delete_definition()
    source.put_definition()
    with broker.lock:
        second.append_message(
            [upsert_node(("Person", 1)), upsert_node(("Store", 1))], future_ms - 1
        )
    source.wait_for_offsets([1, 1])
    source.client.put_schema(STORE_SCHEMA)
    status = source.wait_for_status(
        lambda status: not status["quarantined_count"]
        or "cannot be applied" in (status["error"] or ""),
        "replay or refusal",
    )
    if not status["quarantined_count"] and not status["anomalies"]:
        raise UnreportedReplayError(fetch_person_ids(source.client))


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
