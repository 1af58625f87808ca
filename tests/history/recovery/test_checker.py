"""The recovery check passes a correct record, and fails each falsification of it."""

import pytest

from history.recovery.checker import check_history

EVENT_RATE = 700
OUTAGE_END = 100


def build_history(recovery_s: float = 11, event_rate: float = EVENT_RATE) -> list[dict]:
    """The backlog needs 7 s, so the limit is 12 s. Reads start every 0.5 s, for 44 s."""
    outage = {"kind": "outage", "fault": "pause-partition", "start": 90, "end": OUTAGE_END}
    outage.update(backlog_events=7000, drain_rate=1000, event_rate=EVENT_RATE)
    records = [outage | {"observation_end": OUTAGE_END + 44}]
    for offset_s in (index / 2 for index in range(-80, 160)):
        read = {"kind": "read", "start": OUTAGE_END + offset_s, "end": OUTAGE_END + offset_s + 0.1}
        if -10 <= offset_s < recovery_s:
            read.update(status=0, error="STALE_SNAPSHOT")
        else:
            read.update(status=200, error=None, age_ms=50, event_count=event_rate * read["start"])
        records.append(read)
    return records


def is_passed(records: list[dict]) -> bool:
    return all(verdict for verdict, _ in check_history(records))


def test_timely_recovery_passes() -> None:
    [(verdict, text)] = check_history(build_history())
    assert verdict
    assert "for 10 s, limit 12.0 s: fresh after 11.1 s, at 100%" in text


@pytest.mark.parametrize("recovery_s", [12.5, 20, 1000])
def test_late_recovery_fails(recovery_s: float) -> None:
    assert not is_passed(build_history(recovery_s))


@pytest.mark.parametrize("fields", [{"status": 0, "error": "THROTTLED"}, {"age_ms": 2001}])
@pytest.mark.parametrize("offset_s", [12, 25, 41])
def test_one_failed_or_stale_read_fails(fields: dict, offset_s: float) -> None:
    records = build_history()
    next(read for read in records[1:] if read["start"] == OUTAGE_END + offset_s).update(fields)
    assert not is_passed(records)


def test_interval_without_reads_fails() -> None:
    outage, *reads = build_history()
    assert not is_passed([outage, *(read for read in reads if not 120 < read["start"] < 123)])


def test_throttled_load_fails() -> None:
    assert not is_passed(build_history(event_rate=0.8 * EVENT_RATE))


def test_history_without_outage_fails() -> None:
    assert not is_passed(build_history()[1:])
