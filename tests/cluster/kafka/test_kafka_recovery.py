"""A running source recovers from a broker's faults, and notices what the broker has lost."""

import time

import pytest

from cluster.kafka.test_kafka_backup import Restorer, cluster, restore_source  # noqa: F401
from cluster.kafka.test_kafka_gaps import make_log
from cluster.kafka.test_kafka_protocol import append_person, broker, source  # noqa: F401
from harness.client import wait_until
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.scripted_broker import PartitionLog, ScriptedBroker

EXPIRY_CAUSE = "a tombstone may have expired unread"
HOUR_MS = 3_600_000
START_MS = 1_700_000_000_000


def test_source_reads_on_after_metadata_without_brokers(
    broker: ScriptedBroker, start_cluster  # noqa: F811
) -> None:
    """Whether librdkafka connects again depends on a race, so there are several sources."""
    client = start_cluster(partitions=1, replicas=1, gateways=1, sequencers=1).create_client()
    log = PartitionLog()
    broker.partitions.append(log)
    sources = [Source(client, f"orders{index}", broker.brokers) for index in range(6)]
    for each_source in sources:
        each_source.put_definition(topic=broker.topic)
    wait_until_fresh(client)
    broker.is_fenced = True
    time.sleep(2)
    broker.is_fenced = False
    end_time = time.monotonic() + 2

    def is_fresh_under_load() -> bool:
        with broker.lock:
            log.append_message([])
        is_after_bound = time.monotonic() > end_time
        reply = client.post_query("RETURN 1", max_staleness_ms=1500, timeout_ms=100)
        return is_after_bound and reply.status == 200

    wait_until(is_fresh_under_load, "fresh sources")


@pytest.mark.parametrize("is_replaced", [True, False])
def test_log_is_verified_after_a_reconnection(
    broker: ScriptedBroker, source: Source, is_replaced: bool  # noqa: F811
) -> None:
    broker.partitions.append(make_log(range(3)))
    source.put_definition()
    source.wait_for_offsets([3])
    with broker.lock:
        broker.partitions[0] = make_log(range(100, 105) if is_replaced else range(5))
        broker.connection_generation += 1
    if is_replaced:
        source.wait_for_state("halted", "offset 2 is not the one that the source read")
    else:
        source.wait_for_offsets([5])
    assert fetch_person_ids(source.client) == list(range(3 if is_replaced else 5))


def test_start_above_an_open_transaction_is_no_truncation(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    committed_log = make_log(range(1))
    committed_log.append_transaction(make_people([1]))
    broker.partitions.append(PartitionLog(committed_log.batches[:2], stable_offset=1))
    source.put_definition(start={"0": 2})
    time.sleep(1)  # The consumer reads up to the transaction's first offset.
    with broker.lock:
        broker.partitions[0] = committed_log
    source.wait_for_offsets([3])
    source.delete_definition()
    append_person(committed_log, 2)
    source.put_definition(start={"0": 2})
    source.wait_for_offsets([4])
    assert fetch_person_ids(source.client) == [2]


@pytest.mark.parametrize("is_caught_up", [False, True])
@pytest.mark.parametrize("interruption", ["delete", "restore"])
def test_compacted_offset_halts_once_a_tombstone_may_have_expired(
    broker: ScriptedBroker,  # noqa: F811
    source: Source,  # noqa: F811
    restore_source: Restorer,  # noqa: F811
    interruption: str,
    is_caught_up: bool,
) -> None:
    """The source starts two hours ago, and an open transaction may keep it from catching up."""
    start_ms = int(time.time() * 1000) - 2 * HOUR_MS
    definition = {"allow_compaction": [], "start": {"timestamp": start_ms}}
    broker.cleanup_policy = "compact"
    log = make_timed_log([start_ms, None, start_ms] + [start_ms] * (not is_caught_up), 0)
    log.stable_offset = 3
    broker.partitions.append(log)
    source.put_definition(**definition)
    source.wait_for_offsets([3])
    if is_caught_up:
        wait_until_fresh(source.client)
    restore_source(source) if interruption == "restore" else source.delete_definition()

    broker.tombstone_retention_ms = HOUR_MS
    broker.partitions[0] = make_timed_log([start_ms, None, start_ms, None, start_ms], 0)
    source.put_definition(**definition)
    if not is_caught_up:
        source.wait_for_state("halted", EXPIRY_CAUSE)
        source.put_definition(allow_compaction=[], start={"0": 1})
        source.wait_for_state("halted", EXPIRY_CAUSE)
        assert fetch_person_ids(source.client) == [0, 2]
        source.put_definition(allow_compaction=[], start={"0": 3})
    source.wait_for_offsets([5])
    assert fetch_person_ids(source.client) == [0, 2, 4]


@pytest.mark.parametrize("is_halted_first", [False, True])
def test_raised_tombstone_retention_passes_no_expired_tombstone(
    broker: ScriptedBroker, source: Source, is_halted_first: bool  # noqa: F811
) -> None:
    """The source starts two hours ago, and an open transaction keeps it from catching up."""
    start_ms = int(time.time() * 1000) - 2 * HOUR_MS
    definition = {"allow_compaction": [], "start": {"timestamp": start_ms}}
    broker.cleanup_policy = "compact"
    broker.tombstone_retention_ms = 24 * HOUR_MS if is_halted_first else HOUR_MS
    log = make_timed_log([start_ms] * 3, 0)
    log.stable_offset = 2
    broker.partitions.append(log)
    source.put_definition(**definition)
    source.wait_for_offsets([2])
    source.wait_for_state("running")
    source.delete_definition()

    broker.partitions[0] = make_timed_log([start_ms, start_ms, None, start_ms], 0)
    if is_halted_first:
        broker.tombstone_retention_ms = HOUR_MS
        source.put_definition(**definition)
        source.wait_for_state("halted", EXPIRY_CAUSE)
    broker.tombstone_retention_ms = 48 * HOUR_MS
    source.put_definition(**definition)
    source.wait_for_state("halted", f"delete.retention.ms ({48 * HOUR_MS})")
    assert fetch_person_ids(source.client) == [0, 1]
    source.put_definition(allow_compaction=[], start={"0": 2})
    source.wait_for_offsets([4])


def make_timed_log(times_ms: list[int | None], marker_count: int) -> PartitionLog:
    """None is a compacted offset. The markers precede the last message."""
    log = PartitionLog()
    for person_id, time_ms in enumerate(times_ms):
        for _ in range(marker_count * (person_id == len(times_ms) - 1)):
            log.append_transaction([])
        log.append_message(make_people([person_id])[0], time_ms or 0)
        if time_ms is None:
            log.batches[-1] = b""
    return log


@pytest.mark.parametrize("marker_count", [0, 40])
def test_start_time_passes_no_compacted_offset_that_may_be_later(
    broker: ScriptedBroker, source: Source, marker_count: int  # noqa: F811
) -> None:
    broker.cleanup_policy = "compact"
    broker.partitions.append(make_timed_log([None, START_MS - 9, None, START_MS + 9], marker_count))
    reply = source.send_definition(start={"timestamp": START_MS})
    assert reply.status == 400, reply.body
    assert "no record at offset 2" in reply.body["error"]["message"]
    # That time is long ago, so the offset may have held a tombstone.
    source.put_definition(start={"timestamp": START_MS}, allow_compaction=[])
    assert source.wait_for_state("halted", EXPIRY_CAUSE)["start"] == {"0": 2}

    broker.partitions[0] = make_timed_log(
        [None, START_MS - 9, START_MS - 1, START_MS + 9], marker_count
    )
    source.put_definition(start={"timestamp": START_MS + 1})
    source.wait_for_offsets([4 + marker_count])
    assert fetch_person_ids(source.client) == [3]
