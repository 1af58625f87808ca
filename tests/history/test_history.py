"""A short recorded run passes the checker, and each falsification of its history fails it."""

import functools
import json
import subprocess
import sys
from pathlib import Path

from harness.cluster import REPOSITORY
from history import checker
from history.index import History, Report, list_results
from history.recorder import load_history
from history.schema_changes import check_schema_changes
from history.timing import FRESHNESS_MS, check_deadlines, check_timing, is_unconditional

LIGHT_LOAD = ["--readers", "2", "--bulk-request-size", "100", "--client-delay-ms", "50"]


def run_history(output_directory: Path, scenarios: str, options: list[str]) -> str:
    """Runs each of `scenarios` once, requires a history without violations, returns the report."""
    command = [sys.executable, "-m", "history.run", "--output-directory", output_directory]
    command += ["--seconds", "0", "--scenarios", scenarios, *options]
    result = subprocess.run(command, cwd=REPOSITORY / "tests", capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def find_read(history: History, condition=lambda read: True) -> dict:
    """Returns the last single-statement HTTP read with positions that satisfies `condition`."""
    return next(
        read
        for read in reversed(history.reads)
        if "rows" in read["reply"] and "positions" in read["reply"] and condition(read)
    )


def find_read_with_rows(history: History, *templates: str) -> dict:
    return find_read(
        history,
        lambda read: read["statements"][0]["template"] in templates and read["reply"]["rows"],
    )


def find_acknowledgement(history: History) -> dict:
    return next(record for record in reversed(history.select("ingest")) if record["status"] == 200)


def hide_one_half_of_an_edge(history: History) -> None:
    find_read_with_rows(history, "in_links", "out_links")["reply"]["rows"].pop()


def apply_an_event_twice(history: History) -> None:
    find_read_with_rows(history, "bulk_in", "all_links", "shared_hub")["reply"]["rows"][0][0] += 1


def reorder_streams(history: History) -> None:
    find_read_with_rows(history, "register")["reply"]["rows"][0][1] = -1


def lose_an_accepted_event(history: History) -> None:
    history.reads[-1]["reply"]["positions"]["bulk"] -= 1


def split_a_request(history: History) -> None:
    read = find_read(history)
    read["reply"]["positions"]["bulk"] = min(set(range(1, 1000)) - history.request_ends["bulk"])


def acknowledge_an_earlier_epoch(history: History) -> None:
    find_acknowledgement(history)["reply"]["epoch"] = min(history.positions)


def move_a_session_back(history: History) -> None:
    first = next(read for read in history.reads if "at_epoch" not in read["options"])
    history.reads[-1]["session"] = first["session"]
    history.reads[-1]["reply"]["epoch"] = first["reply"]["epoch"] - 1


def understate_the_age(history: History) -> None:
    read = next(read for read in history.reads if "positions" in read["reply"])
    read["start"], read["reply"]["age_ms"] = history.reads[-1]["start"], 0


def acknowledge_without_a_majority(history: History) -> None:
    outage = {
        "kind": "fault",
        "fault": "pause",
        "nodes": history.memberships[-1]["placement"][0][:2],
    }
    history.records.append({**outage, "start": 1, "end": find_acknowledgement(history)["end"]})


def accept_a_conflicting_replay(history: History) -> None:
    find_acknowledgement(history)["defect"] = "conflict"


def read_an_old_epoch_after_a_restart(history: History) -> None:
    history.reads[-1]["reply"]["epoch"] = find_acknowledgement(history)["reply"]["epoch"] - 1
    outage = {"kind": "fault", "fault": "kill", "nodes": [history.reads[-1]["gateway"]]}
    history.records.append({**outage, "start": 1, "end": history.reads[-1]["start"]})


def reply_late(history: History) -> None:
    history.reads[-1]["arrival"] += 60


def reply_late_over_bolt(history: History) -> None:
    history.reads[-1].update(pipeline_index=None, statement_waits_ms=[60_000], gateway_ids=[])


def use_a_fast_clock(history: History) -> None:
    history.reads_by_epoch[-1]["reply"]["epoch_time"] = "2999-01-01T00:00:00.000Z"


def answer_without_a_token(history: History) -> None:
    history.reads[-1].update(defect="unauthenticated", token=None)


def quarantine_a_valid_message(history: History) -> None:
    history.select("quarantine")[0]["messages"].append([0, 0])


def report_a_cleared_quarantine(history: History) -> None:
    history.select("quarantine")[0]["problems_after_clearing"] = ["1 quarantined message"]


def overstate_the_skipped_count(history: History) -> None:
    find_acknowledgement(history)["reply"]["skipped_count"] = 1_000_000


def exit_at_a_full_disk(history: History) -> None:
    history.records.append({"kind": "survival", "fault": "disk_limit", "exited_ids": ["n1"]})


def omit_the_throttle_reason(history: History) -> None:
    limit = {"kind": "fault", "fault": "resource_limit", "resource": "memory", "nodes": []}
    history.records.append({**limit, "start": 1, "end": history.reads[-1]["end"]})


def age_a_healthy_read(history: History) -> None:
    fault = next(fault for fault in history.select("fault") if fault["fault"] == "none")
    read = find_read(history, is_unconditional)
    read["start"] = read["end"] = fault["end"]
    read["reply"]["age_ms"] = FRESHNESS_MS + 1
    history.records[:] = [history.config, fault, read]


def find_result(reads: list[dict], template: str) -> dict:
    """Returns the last result of `template` that has a row, or else its last result."""
    results = [
        result
        for read in reads
        if "positions" in read["reply"]
        for statement, result in zip(read["statements"], list_results(read))
        if statement["template"] == template and "rows" in result
    ]
    return max(reversed(results), key=lambda result: bool(result["rows"]))


def select_successes(history: History, kind: str) -> list[dict]:
    return [record for record in history.select(kind) if record["status"] == 200]


def add_to_a_sum_twice(history: History) -> None:
    find_result(history.reads, "bulk_sum")["rows"][0][0] += 1


def apply_a_suppressed_upsert(history: History) -> None:
    result = find_result(history.reads, "pings")
    result["rows"] = [[count + 1000 for count in result["rows"][0]]]


def reuse_an_edge_in_a_path(history: History) -> None:
    find_result(history.reads, "quantified_paths")["rows"].append(["a:0:0", 2])


def show_the_state_before_a_schema_change(history: History) -> None:
    reads = select_successes(history, "schema_read")
    newest_read = max(reads, key=lambda read: read["reply"]["epoch"])
    first_read = next(read for read in reads if '"retryable": true' not in json.dumps(read))
    newest_read["reply"]["results"] = first_read["reply"]["results"]


check_generous_deadlines = functools.partial(check_deadlines, slack_ms=20_000)
FALSIFICATIONS = [
    (hide_one_half_of_an_edge, checker.check_rows, "rows"),
    (apply_an_event_twice, checker.check_rows, "rows"),
    (reorder_streams, checker.check_rows, "stream_order"),
    (lose_an_accepted_event, checker.check_ingestion, "nothing_dropped"),
    (split_a_request, checker.check_ingestion, "atomic_request"),
    (acknowledge_an_earlier_epoch, checker.check_ingestion, "acknowledged_is_visible"),
    (move_a_session_back, checker.check_sessions, "session_order"),
    (understate_the_age, checker.check_sessions, "age_ms"),
    (acknowledge_without_a_majority, checker.check_minorities, "minority"),
    (accept_a_conflicting_replay, checker.check_ingestion, "refusal"),
    (
        read_an_old_epoch_after_a_restart,
        checker.check_restarted_gateways,
        "acknowledged_stays_visible",
    ),
    (reply_late, check_generous_deadlines, "deadline"),
    (reply_late_over_bolt, check_generous_deadlines, "bolt_deadline"),
    (age_a_healthy_read, functools.partial(check_timing, slack_ms=0), "healthy_is_fresh"),
    (use_a_fast_clock, checker.check_labels, "epoch_time_not_ahead"),
    (answer_without_a_token, checker.check_tokens, "token"),
    (quarantine_a_valid_message, checker.check_quarantine, "quarantine"),
    (report_a_cleared_quarantine, checker.check_quarantine, "quarantine_problem"),
    (overstate_the_skipped_count, checker.check_ingestion, "skipped_count"),
    (add_to_a_sum_twice, checker.check_rows, "rows"),
    (apply_a_suppressed_upsert, checker.check_rows, "suppression"),
    (reuse_an_edge_in_a_path, checker.check_rows, "rows"),
    (show_the_state_before_a_schema_change, check_schema_changes, "schema_change"),
    (exit_at_a_full_disk, checker.check_resource_limits, "survives_limit"),
    (omit_the_throttle_reason, checker.check_resource_limits, "throttle_reason"),
]


# One test, because parallel workers would each repeat the run of a shared fixture.
def assert_falsifications_fail(output_directory: Path, falsifications: list) -> None:
    text = json.dumps(load_history(output_directory / "history"))
    for falsify_history, run_check, promise in falsifications:
        history, report = History(json.loads(text)), Report()
        falsify_history(history)
        run_check(History(history.records), report)
        assert promise in report.violations, falsify_history.__name__


def test_history_passes_and_falsified_histories_fail(tmp_path):
    options = ["--skip-timing", "--storage-nodes", "4", *LIGHT_LOAD]
    run_history(tmp_path, "paused_partition,minority,overlap,restart_all", options)
    assert_falsifications_fail(tmp_path, FALSIFICATIONS)
