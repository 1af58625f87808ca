"""A source reports each message whose order or effect it cannot prove."""

import time

import pytest

from cluster.test_kafka import kafka, start_source_cluster  # noqa: F401
from cluster.test_kafka_protocol import broker, source  # noqa: F401
from harness.cluster import Cluster
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_mock import MockKafka, encode_message
from harness.kafka_source import Source, fetch_person_ids, wait_until_fresh
from harness.model import SCHEMA
from harness.scripted_broker import LOG_APPEND_TIME, PartitionLog, ScriptedBroker

EDGE = upsert_edge("KNOWS", ("Person", 1), ("Person", 2))
DELETE = delete_node(("Person", 1))


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    """A new consumer would not know the messages of the previous one."""
    settings = {"source_failover_timeout_ms": 3_600_000}
    cluster = start_cluster(partitions=1, storage_nodes=3, settings=settings)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def consume_in_turn(
    broker: ScriptedBroker, source: Source, messages: list[tuple], attributes: int = 0  # noqa: F811
) -> dict:
    """Appends each (event, timestamp) to its own partition, once the previous one is applied."""
    broker.partitions += [PartitionLog() for _ in messages]
    source.put_definition()
    for log, (event, timestamp_ms) in zip(broker.partitions, messages):
        with broker.lock:
            log.append_record(None, encode_message(event), attributes, timestamp_ms)
        status = source.wait_for_offsets([len(log.batches) for log in broker.partitions])
    return status


def assert_reported_until_cleared(source: Source, text: str) -> None:  # noqa: F811
    for _ in range(2):
        wait_until_fresh(source.client)
        assert text in source.get_status()["anomalies"][0]
        assert "anomalies" in str(source.client.get_status()["problems"])
        source.put_definition()
    source.client.send_request("DELETE", f"{source.path}/quarantine").get_success_body()
    wait_until_fresh(source.client)
    assert source.get_status()["anomalies"] == []


@pytest.mark.parametrize("events", [(EDGE, DELETE), (DELETE, EDGE)])
def test_observed_order_that_matches_the_timestamps_is_proven(
    broker: ScriptedBroker, source: Source, events: tuple  # noqa: F811
) -> None:
    assert consume_in_turn(broker, source, list(zip(events, (1000, 1001))))["anomalies"] == []
    wait_until_fresh(source.client)


@pytest.mark.parametrize("events, expected_ids", [((EDGE, DELETE), [2]), ((DELETE, EDGE), [1, 2])])
def test_order_against_the_timestamps_is_reported(
    broker: ScriptedBroker, source: Source, events: tuple, expected_ids: list[int]  # noqa: F811
) -> None:
    consume_in_turn(broker, source, list(zip(events, (9000, 4000))))
    assert fetch_person_ids(source.client) == expected_ids
    assert_reported_until_cleared(source, "its timestamp is 5000 ms earlier")


def test_late_replication_does_not_restore_a_deleted_node(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    status = consume_in_turn(broker, source, [(DELETE, 1200), (EDGE, 1000)], LOG_APPEND_TIME)
    assert fetch_person_ids(source.client) == [2]
    assert "stays deleted" in status["anomalies"][0]
    wait_until_fresh(source.client)


@pytest.mark.parametrize("delete_attributes, lead_ms", [(0, -60_000), (LOG_APPEND_TIME, 600_000)])
def test_delete_from_another_clock_does_not_remove_a_later_upsert(
    broker: ScriptedBroker, source: Source, delete_attributes: int, lead_ms: int  # noqa: F811
) -> None:
    """The delete has a producer's timestamp, or that of a broker whose clock is ahead."""
    deleted, upserted = broker.partitions = [PartitionLog(), PartitionLog()]
    delete_time_ms = int(1000 * time.time()) + lead_ms
    deleted.append_record(None, encode_message(DELETE), delete_attributes, delete_time_ms)
    source.put_definition()
    source.wait_for_offsets([1, 0])
    upsert_time_ms = min(int(1000 * time.time()) + 1, delete_time_ms - 1)
    with broker.lock:
        upserted.append_record(None, encode_message(EDGE), LOG_APPEND_TIME, upsert_time_ms)
    source.wait_for_offsets([1, 1])
    assert fetch_person_ids(source.client) == [1, 2]
    wait_until_fresh(source.client)


@pytest.mark.parametrize("attributes, anomaly_count", [(0, 1), (LOG_APPEND_TIME, 0)])
def test_order_by_producer_timestamps_alone_is_reported(
    broker: ScriptedBroker, source: Source, attributes: int, anomaly_count: int  # noqa: F811
) -> None:
    broker.partitions += [PartitionLog(), PartitionLog()]
    broker.partitions[0].append_record(None, encode_message(EDGE), attributes, 9000)
    broker.partitions[1].append_record(None, encode_message(DELETE), attributes, 4000)
    source.put_definition()
    assert len(source.wait_for_offsets([1, 1])["anomalies"]) == anomaly_count
    assert ("anomalies" in str(source.client.get_status()["problems"])) == bool(anomaly_count)
    wait_until_fresh(source.client)


def test_order_within_the_skew_of_a_partition_is_reported(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions += [PartitionLog(), PartitionLog()]
    broker.partitions[0].append_message(EDGE, 9000)
    broker.partitions[1].append_message([], 8000)
    broker.partitions[1].append_message(delete_node(("Person", 3)), 1000)
    broker.partitions[1].append_message(DELETE, 4000)
    source.put_definition()
    assert_reported_until_cleared(source, "decrease by up to 7000 ms")


def test_delete_is_last_among_very_many_equal_timestamps(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message(DELETE)
    second.append_message(delete_node(("Person", 3)))
    second.append_message([])
    batch_tail = second.batches[-1][8:]
    second.batches += [offset.to_bytes(8, "big") + batch_tail for offset in range(2, 17_000)]
    second.append_message(EDGE)
    source.put_definition()
    source.wait_for_offsets([1, 17_001])
    assert fetch_person_ids(source.client) == [2]


@pytest.mark.parametrize("event, anomaly_count", [(upsert_node(("Person", 1)), 1), (DELETE, 0)])
def test_tombstone_without_a_delete_is_reported(
    kafka: MockKafka, start_source_cluster, event: dict, anomaly_count: int  # noqa: F811
) -> None:
    _, orders = start_source_cluster()
    messages = [b"1\t" + encode_message(DELETE), b"1\t" + encode_message(event), b"1\t"]
    kafka.produce_messages("orders", 0, messages, "-Z", "-K", "\t")
    orders.put_definition()
    assert len(orders.wait_for_offsets([3])["anomalies"]) == anomaly_count
    assert ("tombstone" in str(orders.client.get_status()["problems"])) == bool(anomaly_count)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_partial_upsert_behind_a_compacted_message_is_reported(
    broker: ScriptedBroker, source: Source, is_compacted: bool  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_transaction([upsert_node(("Person", 1), name="Ada")])
    log.append_message(upsert_node(("Person", 1), score=7))
    if is_compacted:
        log.batches[0] = b""
    broker.partitions.append(log)
    source.put_definition(allow_compaction=True)
    anomalies = source.wait_for_offsets([3])["anomalies"]
    assert ["offset 2 omits" in text for text in anomalies] == [True] * is_compacted


@pytest.mark.parametrize("flag_interval, anomaly_count", [(50, 0), (1000, 1)])
def test_renamed_field_of_one_entry_is_reported(
    broker: ScriptedBroker, source: Source, flag_interval: int, anomaly_count: int  # noqa: F811
) -> None:
    log = PartitionLog()
    for index in range(500):
        log.append_message({"id": index, "renamed" if index % flag_interval else "flag": True})
    broker.partitions.append(log)
    person = upsert_node(("Person", "value.id"))
    source.put_definition(mapping=[person, {"when": "value.flag", **person}])
    anomalies = source.wait_for_offsets([500])["anomalies"]
    assert [text.startswith("mapping[1].when") for text in anomalies] == [True] * anomaly_count


def test_unproven_orders_leave_room_for_other_anomalies(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    upserts, deletes = broker.partitions = [PartitionLog(), PartitionLog()]
    for person_id in range(110):
        upserts.append_message(upsert_node(("Person", person_id)), 1000 + 2 * person_id)
        deletes.append_message(delete_node(("Person", person_id)), 1001 + 2 * person_id)
    deletes.append_record(b"1", None, 0, 2000)
    source.put_definition()
    anomalies = source.wait_for_offsets([110, 111])["anomalies"]
    assert sum("tombstone" in anomaly for anomaly in anomalies) == 1
    assert len(anomalies) == 101
