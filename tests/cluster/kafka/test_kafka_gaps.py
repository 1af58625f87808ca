"""A source passes an offset only if its record is a marker or aborted, and halts only on proof."""

import struct

import pytest

from cluster.kafka.test_kafka_protocol import append_person, broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.scripted_broker import PartitionLog, ScriptedBroker

ZSTD_ATTRIBUTE = 4


def make_log(person_ids: range) -> PartitionLog:
    log = PartitionLog()
    for person_id in person_ids:
        append_person(log, person_id)
    return log


def test_markers_and_aborted_messages_pass_on_a_compacted_topic(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.cleanup_policy = "compact"
    log = PartitionLog()
    broker.partitions.append(log)
    source.put_definition()
    for first_id in (0, 10):
        with broker.lock:
            for person_id in range(first_id, first_id + 10):
                log.append_transaction(make_people([person_id] * 2), person_id % 3 != 0)
        source.wait_for_offsets([len(log.batches)])
    assert fetch_person_ids(source.client) == [id for id in range(20) if id % 3 != 0]


def test_markers_of_all_partitions_are_fetched_together(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    """A scan that starts later waits for the running fetch of the others."""
    log = PartitionLog()
    log.append_transaction(make_people([1]))
    broker.partitions += [log] * 100
    source.put_definition()
    source.wait_for_offsets([2] * 100)
    assert len(broker.uncommitted_fetch_sizes) < 50


def test_distant_marker_passes(broker: ScriptedBroker, source: Source) -> None:  # noqa: F811
    """The scan of gaps restarts for the second marker, which it has already prefetched."""
    log = PartitionLog()
    log.append_transaction(make_people([1]))
    log.append_message([])
    batch_tail = log.batches[-1][8:]
    log.batches += [struct.pack(">q", offset) + batch_tail for offset in range(3, 100_100)]
    log.append_transaction(make_people([2]))
    broker.partitions.append(log)
    source.put_definition()
    status = source.wait_for_status(
        lambda status: status["state"] == "halted" or status["lag_ms"] is not None, "halt or end"
    )
    assert status["state"] != "halted", status["error"]
    assert fetch_person_ids(source.client) == [1, 2]


@pytest.mark.parametrize("removed_offset", [2, 4])
def test_removed_message_halts_whatever_the_cleanup_policy(
    broker: ScriptedBroker, source: Source, removed_offset: int  # noqa: F811
) -> None:
    broker.cleanup_policy = "delete"
    log = PartitionLog()
    for person_id in range(4):
        log.append_transaction(make_people([person_id]))
    log.batches[removed_offset] = b""
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_state("halted", f"offset {removed_offset} of partition 0 has no record")
    assert "must list" in source.send_definition(allow_compaction=True).body["error"]["message"]
    source.put_definition(allow_compaction={"Person": ["name"]})
    source.wait_for_state("halted", '"allow_compaction" lists [name]')
    source.put_definition(allow_compaction=[])
    source.wait_for_offsets([8])


def test_corrupt_base_offset_skips_nothing(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = make_log(range(10))
    intact_batch = log.batches[2]
    log.batches[2] = struct.pack(">q", 6) + intact_batch[8:]
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_state("halted", "offset 2 of partition 0 has no record")
    log.batches[2] = intact_batch
    source.put_definition()
    source.wait_for_offsets([10])
    assert fetch_person_ids(source.client) == list(range(10))


@pytest.mark.parametrize("start", ["latest", {"0": 5}])
def test_truncation_before_the_first_message_halts(
    broker: ScriptedBroker, source: Source, start: str | dict  # noqa: F811
) -> None:
    broker.partitions.append(make_log(range(5)))
    source.put_definition(start=start)
    wait_until(lambda: source.client.get_stream("orders%2F0")["acknowledged_seq"] == 5, "position")
    source.delete_definition()
    broker.partitions[0] = make_log(range(100, 108))
    source.put_definition(start=start)
    source.wait_for_state("halted", "does not lead to offset 5")
    assert fetch_person_ids(source.client) == []


def test_truncation_behind_aborted_messages_halts(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = make_log(range(1))
    log.append_transaction([[]] * 1198, is_committed=False)
    broker.partitions.append(log)
    source.put_definition(start="latest")
    wait_until(lambda: source.client.get_stream("orders%2F0")["acknowledged_seq"], "position")
    source.delete_definition()
    broker.partitions[0] = make_log(range(100, 1400))
    source.put_definition(start="latest")
    source.wait_for_state("halted", "does not lead to offset 1200")
    assert fetch_person_ids(source.client) == []


def test_put_resumes_once_the_log_is_intact_again(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions.append(make_log(range(5)))
    source.put_definition()
    source.wait_for_offsets([5])
    source.delete_definition()
    broker.partitions[0] = make_log(range(3))
    source.put_definition()
    source.wait_for_state("halted", "does not lead to offset 5")
    broker.partitions[0] = make_log(range(7))
    source.put_definition()
    source.wait_for_offsets([7])
    wait_until_fresh(source.client)
    assert fetch_person_ids(source.client) == list(range(7))


def test_batch_that_cannot_be_decompressed_halts(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = make_log(range(1))
    log.append_record(None, b"[]", ZSTD_ATTRIBUTE)
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_state("halted", "receive.message.max.bytes")
    source.wait_for_offsets([1])
