"""A first start at explicit offsets is dated by the topic's messages, not by its PUT."""

import time

import pytest

from cluster.kafka.test_kafka_backup import cluster  # noqa: F401
from cluster.kafka.test_kafka_protocol import broker, source  # noqa: F401
from cluster.kafka.test_kafka_recovery import EXPIRY_CAUSE, HOUR_MS, make_timed_log
from harness.kafka_source import Source, fetch_person_ids
from harness.scripted_broker import ScriptedBroker

RETENTION_MS = 24 * HOUR_MS
RECENT_MS = int(time.time() * 1000)
OLD_MS = RECENT_MS - 2 * RETENTION_MS
REMOVED = None

Timestamps = list[int | None]


def create_partitions(broker: ScriptedBroker, partitions: list[Timestamps]) -> None:  # noqa: F811
    broker.cleanup_policy = "compact"
    broker.tombstone_retention_ms = RETENTION_MS
    broker.partitions.extend(make_timed_log(times_ms, 0) for times_ms in partitions)


def make_start(offsets: list[int]) -> dict[str, int]:
    return {str(partition): offset for partition, offset in enumerate(offsets)}


@pytest.mark.parametrize(
    "partitions, offsets",
    [
        pytest.param([[OLD_MS, REMOVED, RECENT_MS]], [1], id="first_removed"),
        pytest.param([[OLD_MS, OLD_MS, REMOVED, RECENT_MS]], [1], id="later_removed"),
        pytest.param([[REMOVED, REMOVED, RECENT_MS]], [1], id="no_earlier_message"),
        pytest.param([[RECENT_MS], [REMOVED, RECENT_MS]], [1, 0], id="one_offset_zero"),
    ],
)
def test_old_start_offsets_halt_at_a_compacted_offset(
    broker: ScriptedBroker,  # noqa: F811
    source: Source,  # noqa: F811
    partitions: list[Timestamps],
    offsets: list[int],
) -> None:
    create_partitions(broker, partitions)
    source.put_definition(allow_compaction=[], start=make_start(offsets))
    source.wait_for_state("halted", EXPIRY_CAUSE)
    # The status shows the offsets of the saved epoch, which may precede the halt.
    next_offsets = [*offsets[:-1], partitions[-1].index(REMOVED, offsets[-1])]
    source.wait_for_offsets(next_offsets)
    assert len(partitions[-1]) - 1 not in fetch_person_ids(source.client)

    source.put_definition(allow_compaction=[], start=make_start(next_offsets))
    source.wait_for_offsets([len(times_ms) for times_ms in partitions])
    assert len(partitions[-1]) - 1 in fetch_person_ids(source.client)


@pytest.mark.parametrize(
    "partitions, offsets",
    [
        pytest.param(
            [
                [RECENT_MS, *[REMOVED] * 40, RECENT_MS],
                [OLD_MS],
                [OLD_MS, RECENT_MS, REMOVED, RECENT_MS],
                [RECENT_MS, REMOVED, RECENT_MS],
            ],
            [30, 1, 1, 0],
            id="recent_export_with_quiet_partitions",
        ),
        pytest.param([[REMOVED, OLD_MS, REMOVED, OLD_MS]], [0], id="all_offsets_zero"),
        pytest.param([[OLD_MS, OLD_MS, OLD_MS]], [1], id="nothing_removed"),
    ],
)
def test_start_offsets_without_an_expired_tombstone_reach_the_end(
    broker: ScriptedBroker,  # noqa: F811
    source: Source,  # noqa: F811
    partitions: list[Timestamps],
    offsets: list[int],
) -> None:
    create_partitions(broker, partitions)
    source.put_definition(allow_compaction=[], start=make_start(offsets))
    source.wait_for_offsets([len(times_ms) for times_ms in partitions])
    assert max(map(len, partitions)) - 1 in fetch_person_ids(source.client)


@pytest.mark.parametrize(
    "time_ms, second_offset",
    [(OLD_MS, 1), (OLD_MS, 0), (RECENT_MS, 1)],
    ids=["old", "old_with_offset_zero", "recent"],
)
def test_later_allow_compaction_uses_the_time_of_the_first_start(
    broker: ScriptedBroker, source: Source, time_ms: int, second_offset: int  # noqa: F811
) -> None:
    create_partitions(broker, [[time_ms, REMOVED, RECENT_MS]])
    source.put_definition(start={"0": 1})
    source.wait_for_state("halted", "has no record")
    source.put_definition(allow_compaction=[], start={"0": second_offset})
    if time_ms == OLD_MS:
        source.wait_for_state("halted", EXPIRY_CAUSE)
    else:
        source.wait_for_offsets([3])
    assert fetch_person_ids(source.client) == ([] if time_ms == OLD_MS else [2])
