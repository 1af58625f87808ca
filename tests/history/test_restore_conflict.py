"""The checker accepts only the conflict of one schema command that a restore has overtaken."""

import pytest

from history.checker import check_errors
from history.index import History, Report
from history.workload import RESTORE_CONFLICT_TEXT

RESTORE = {"kind": "restore", "start": 10, "end": 10}


def make_conflict(kind: str = "schema", code: str = "SEQUENCE_CONFLICT", start: int = 9) -> dict:
    error = {"code": code, "message": RESTORE_CONFLICT_TEXT, "retryable": False}
    return {"kind": kind, "status": 409, "reply": {"error": error}, "command_start": start}


@pytest.mark.parametrize(
    "records, violation_count",
    [
        ([RESTORE, make_conflict()], 0),
        ([make_conflict()], 1),
        ([RESTORE, make_conflict(), make_conflict()], 1),
        ([RESTORE, make_conflict(start=11)], 1),
        ([RESTORE, make_conflict(kind="read")], 1),
        ([RESTORE, make_conflict(code="INTERNAL")], 1),
    ],
)
def test_other_conflicts_are_violations(records: list[dict], violation_count: int) -> None:
    report = Report()
    check_errors(History([{"kind": "config"}, *records]), report)
    assert len(report.violations["error_code"]) == violation_count
