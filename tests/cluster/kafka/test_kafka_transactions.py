"""Only its marker decides a transaction's outcome. The broker here lists no aborted transaction."""

import random

import pytest

from cluster.kafka.test_kafka_protocol import append_person, broker, cluster, source  # noqa: F401
from harness.kafka_source import Source, fetch_person_ids, make_people
from harness.scripted_broker import PartitionLog, ScriptedBroker, pack_fields

RESULT_BYTES = 2000  # About 15 batches.


def append_interleaved_transactions(log: PartitionLog, person_ids: range) -> list[int]:
    """Returns the committed ids. The producers' transactions differ in length."""
    generator = random.Random(person_ids.start)
    end_probabilities = {1: 0.7, 2: 0.2, 3: 0.03}
    open_ids: dict[int, list[int]] = {producer_id: [] for producer_id in end_probabilities}
    committed_ids = []

    def end_transaction(producer_id: int) -> None:
        is_committed = generator.random() < 0.6
        log.append_marker(is_committed, producer_id)
        committed_ids.extend(open_ids[producer_id] if is_committed else [])
        open_ids[producer_id] = []

    for person_id in person_ids:
        producer_id = generator.choice([None, *end_probabilities])
        if producer_id is None:
            append_person(log, person_id)
            committed_ids.append(person_id)
            continue
        log.append_transactional_messages(make_people([person_id]), producer_id)
        open_ids[producer_id].append(person_id)
        while generator.random() < end_probabilities[producer_id]:
            end_transaction(producer_id)
    for producer_id in end_probabilities:
        end_transaction(producer_id)
    return committed_ids


@pytest.mark.parametrize("max_result_bytes", [RESULT_BYTES, None])
def test_unlisted_aborted_transactions_are_not_applied(
    broker: ScriptedBroker, source: Source, max_result_bytes: int | None  # noqa: F811
) -> None:
    broker.cleanup_policy = "compact"
    logs = [PartitionLog(max_result_bytes=max_result_bytes) for _ in range(4)]
    broker.partitions += logs
    source.put_definition()
    expected_ids = []
    for round_id in (0, 1000):
        with broker.lock:
            for index, log in enumerate(logs):
                first_id = round_id + 100 * index
                expected_ids += append_interleaved_transactions(
                    log, range(first_id, first_id + 100)
                )
        source.wait_for_offsets([len(log.batches) for log in logs])
    assert fetch_person_ids(source.client) == sorted(expected_ids)


def test_marker_behind_an_open_transaction_counts(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog(max_result_bytes=RESULT_BYTES, stable_offset=2)
    log.append_transactional_messages(make_people([1]), 1)
    log.append_transactional_messages(make_people([2]), 2)
    log.append_transactional_messages(make_people(range(100, 150)), 3)
    log.append_marker(False, 1)
    log.append_marker(True, 2)
    other_log = PartitionLog(stable_offset=1)
    append_person(other_log, 3)
    other_log.append_transactional_messages(make_people([4]))
    broker.partitions += [log, other_log]
    source.put_definition()
    source.wait_for_offsets([2, 1])
    assert fetch_person_ids(source.client) == [2, 3]

    with broker.lock:
        log.append_marker(True, 3)
        other_log.append_marker(False)
        log.stable_offset = other_log.stable_offset = None
    source.wait_for_offsets([55, 3])
    assert fetch_person_ids(source.client) == [2, 3, *range(100, 150)]


def test_scan_request_has_no_other_partition(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    """CRASH-570, CRASH-572. The marker comes late, since the gap verifier then also fetches."""
    log = PartitionLog(max_result_bytes=RESULT_BYTES)
    log.append_transactional_messages(make_people(range(100)))
    other_log = PartitionLog(stable_offset=1)
    append_person(other_log, 100)
    other_log.append_transactional_messages(make_people([101]))
    broker.partitions += [log, other_log]
    source.put_definition()
    cause = "no commit or abort marker"
    source.wait_for_status(lambda status: cause in (status["error"] or ""), cause)

    with broker.lock:
        assert broker.uncommitted_fetch_sizes == {1}
        log.append_marker(True)
    source.wait_for_offsets([101, 1])
    assert fetch_person_ids(source.client) == list(range(101))


def test_scan_that_waits_for_another_is_no_stall(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    """PROMISE-571. The first partition's scan fills the responses for at least 5 s."""
    message_count = 250
    partial_batch = pack_fields("qi", message_count + 1, 2 << 20) + bytes(1 << 20)
    scan_offsets: list[int] = []

    def is_first_scan_complete() -> bool:
        return message_count in scan_offsets

    def pack_result(log: PartitionLog, records: bytes) -> bytes:
        end_offset = len(log.batches)
        return pack_fields("hqqii", 0, end_offset, end_offset, 0, len(records)) + records

    class LargeResultLog(PartitionLog):
        def pack_fetch_result(self, fetch_offset: int, is_read_committed: bool) -> bytes:
            if is_first_scan_complete():
                return super().pack_fetch_result(fetch_offset, is_read_committed)
            if not is_read_committed:
                scan_offsets.append(fetch_offset)
            return pack_result(self, self.batches[fetch_offset] + partial_batch)

    class DisplacedLog(PartitionLog):
        def pack_fetch_result(self, fetch_offset: int, is_read_committed: bool) -> bytes:
            if is_read_committed or is_first_scan_complete():
                return super().pack_fetch_result(fetch_offset, is_read_committed)
            return pack_result(self, b"")

    logs = [LargeResultLog(), DisplacedLog(max_result_bytes=RESULT_BYTES)]
    logs[0].append_transaction(make_people(range(message_count)))
    logs[1].append_transaction(make_people(range(message_count, message_count + 50)))
    broker.partitions += logs
    source.put_definition()
    source.wait_for_offsets([message_count + 1, 51])
    assert fetch_person_ids(source.client) == list(range(message_count + 50))
    assert scan_offsets == list(range(1, message_count + 1))


@pytest.mark.parametrize("cause", ["no commit or abort marker", "CRC32C", "offset order"])
def test_transaction_without_a_valid_marker_is_retried(
    broker: ScriptedBroker, source: Source, cause: str  # noqa: F811
) -> None:
    log = PartitionLog(max_result_bytes=RESULT_BYTES)
    append_person(log, 0)
    log.append_transactional_messages(make_people(range(1, 40)))
    if cause == "CRC32C":
        log.append_marker(False)
        # The last byte of the key turns it into a commit marker.
        log.batches[-1] = log.batches[-1][:-9] + b"\1" + log.batches[-1][-8:]
    if cause == "offset order":
        log.append_marker(False)
        log.batches[-1] = bytes(8) + log.batches[-1][8:]
        log.append_marker(True)
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_status(lambda status: cause in (status["error"] or ""), cause)
    source.wait_for_offsets([1])

    with broker.lock:
        del log.batches[40:]
        log.append_marker(False)
    source.wait_for_offsets([41])
    assert fetch_person_ids(source.client) == [0]
