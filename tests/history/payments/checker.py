"""Checks a recorded history of the payments workload against docs/scoring.md and the reference."""

import copy
import itertools
from collections import defaultdict
from typing import Iterable, Optional

from history.checker import check_in_parallel, check_protocol
from history.index import History, Report, list_results, parse_time_ms
from history.payments.queries import WINDOW_QUERIES
from history.payments.reference import ReferenceGraph, are_rows_equal
from history.payments.workload import MAIN_STREAM, REQUEST_STREAM, EventGenerator

READS_PER_PROCESS = 500
MIN_PROFILED_COUNT = 1000


def list_checkouts(history: History) -> list[dict]:
    checkouts = [record for record in history.select("log") if record["stream"] == REQUEST_STREAM]
    return sorted(checkouts, key=lambda record: record["last"])


def list_statements(read: dict) -> list[dict]:
    return read["statements"] or [
        {"template": result["name"], "params": read["params"]} for result in list_results(read)
    ]


class Replay:
    """Advances a reference graph to the positions of replies, in the order of their epochs."""

    def __init__(self, history: History):
        self.graph, self.applied = ReferenceGraph(), defaultdict(int)
        self.steps = history.select("schema_step")
        self.logs = {
            stream: [event for entry in entries for event in entry]
            for stream, entries in history.logs.items()
        }
        self.logs[REQUEST_STREAM] = [
            event for record in list_checkouts(history) for event in record["body"]["events"]
        ]
        for event in EventGenerator(history.config, MAIN_STREAM).generate_initial_events():
            self.graph.apply_event(event)

    def has_pending_step(self) -> bool:
        return bool(self.steps) and self.steps[0]["position"] == self.applied[MAIN_STREAM]

    def apply_step(self) -> None:
        step = self.steps.pop(0)
        self.graph.change_schema(step["state"], step["time_ms"])

    def advance_streams(self, positions: dict) -> None:
        for stream, events in self.logs.items():
            for event in events[self.applied[stream] : positions.get(stream, 0)]:
                while stream == MAIN_STREAM and self.has_pending_step():
                    self.apply_step()
                self.graph.apply_event(event)
                self.applied[stream] += 1

    def compare_results(self, read: dict) -> list[tuple]:
        """Returns (is equal, statement, result, expected rows), except for retryable errors."""
        comparisons, time_ms = [], parse_time_ms(read["reply"])
        for statement, result in zip(list_statements(read), list_results(read), strict=True):
            if "rows" in result or result["error"]["code"] == "INVALID_QUERY":
                expected = self.graph.compute_rows(statement, time_ms)
                if "rows" in result and expected is not None:
                    is_equal = are_rows_equal(result["rows"], expected)
                else:
                    is_equal = "rows" not in result and expected is None
                comparisons.append((is_equal, statement, result, expected))
        return comparisons

    def check_read(self, read: dict, report: Report) -> None:
        """A schema change is visible from its acknowledged epoch on, and may be visible before."""
        reply, is_restored = read["reply"], read["kind"] == "restored_read"
        self.advance_streams(reply["positions"])
        if self.has_pending_step() and not is_restored and reply["epoch"] >= self.steps[0]["epoch"]:
            self.apply_step()
        comparisons = self.compare_results(read)
        if self.has_pending_step() and not all(is_equal for is_equal, *_ in comparisons):
            self.apply_step()
            comparisons = self.compare_results(read)
        label = {name: read.get(name) for name in ("gateway", "options", "start")}
        label |= {name: reply[name] for name in ("epoch", "epoch_time", "positions")}
        for is_equal, statement, result, expected in comparisons:
            promise = "restored_rows" if is_restored else "rows"
            report.check(promise, is_equal, label, statement, result.get("rows", result), expected)
            report.counts["rows with at_epoch"] += "at_epoch" in read["options"]
            report.counts["rows of checkouts"] += "request_id" in read
            report.counts["rows of dumps"] += statement["template"].startswith("dump")


def check_reads(history: History, report: Report, reads: Iterable[dict]) -> None:
    replay = Replay(history)
    for read in reads:
        replay.check_read(read, report)


def check_rows(history: History, report: Report, shard: int = 0, shard_count: int = 1) -> None:
    groups = itertools.groupby(history.reads_by_epoch, lambda read: read["reply"]["epoch"])
    selected_groups = itertools.islice(groups, shard, None, shard_count)
    check_reads(history, report, (read for _, reads in selected_groups for read in reads))


def check_checkouts(history: History, report: Report) -> None:
    """The checkouts' events fill their stream without gaps, and no epoch has a part of one."""
    positions, last_position = {}, 0
    for record in list_checkouts(history):
        body, expected = record["body"], last_position + len(record["body"]["events"])
        report.check("checkout_once", record["last"] == expected, expected, record)
        last_position = record["last"]
        positions[body["request_id"]] = last_position, len(body["events"])
    boundaries = {0} | {position for position, _ in positions.values()}
    definitions = [record["names"] for record in history.select("query_set")]
    applied_ids = set()
    for read in history.reads:
        reply = read["reply"]
        visible_position = reply["positions"].get(REQUEST_STREAM, 0)
        report.check("atomic_checkout", visible_position in boundaries, read)
        if "request_id" not in read:
            continue
        position, event_count = positions[read["request_id"]]
        report.check("checkout_conflict", not read["defect"], read)
        report.check("checkout_once", reply["acknowledged_seq"] == position, position, read)
        report.check("checkout_visible", reply["closed"] and visible_position >= position, read)
        if reply["skipped_count"] != event_count:
            is_first = reply["skipped_count"] == 0 and read["request_id"] not in applied_ids
            report.check("checkout_skipped_count", is_first, read)
            applied_ids.add(read["request_id"])
        if read["is_query_set"]:
            names = [result["name"] for result in list_results(read)]
            report.check("whole_query_set", names in definitions, read)
    report.counts["checkouts"] = len(positions)
    report.counts["checkouts with only skipped replies"] = len(positions) - len(applied_ids)


def check_restores(history: History, report: Report) -> None:
    """A backup has the events acknowledged before it began, and no retry applies one again."""
    for backup in history.select("backup"):
        records = [
            record
            for record in history.select("restored_read")
            if record["backup"] == backup["name"] and record["status"] != 0
        ]
        reads = [record for record in records if record["status"] == 200]
        check_reads(history, report, reads)
        positions = reads[0]["reply"]["positions"]
        for stream, seq in backup["acknowledged_positions"].items():
            report.check("restored_positions", positions.get(stream, 0) >= seq, backup, positions)
        for read in reads:
            is_unchanged = read["reply"]["positions"] == positions
            report.check("restored_request_ids", is_unchanged, positions, read)
        for record in records:
            if "request_id" in record:
                report.counts[f"retries after a restore with status {record['status']}"] += 1


def check_stored_aggregates(history: History, report: Report) -> None:
    """Requires that the run reached stored aggregates, on a split hub too.

    A scan reads every edge that it counts, so a smaller `edges_read` proves their use.
    """
    for read in history.reads:
        for statement, result in zip(list_statements(read), list_results(read), strict=True):
            name, merchant = statement["template"].split()[0], statement["params"].get("merchant")
            if "profile" not in result or name not in WINDOW_QUERIES or not result["rows"]:
                continue
            count = result["rows"][0][name == "statuses"]
            if count < MIN_PROFILED_COUNT:
                continue
            hub = "split hub" if result["profile"]["partitions"] > 1 else f"merchant {merchant}"
            kind = "distinct counts" if "DISTINCT" in WINDOW_QUERIES[name][0] else "aggregates"
            for subject in (kind, hub, *(["at_epoch"] * ("at_epoch" in read["options"]))):
                report.counts[f"profiled: {subject}"] += 1
                report.counts[f"stored: {subject}"] += result["profile"]["edges_read"] < count
    for subject in ("aggregates", "distinct counts", "split hub", "at_epoch"):
        report.check("reached_stored_aggregates", report.counts[f"stored: {subject}"] > 0, subject)


def check_falsifications(history: History, report: Report) -> None:
    """Requires that the checks detect one altered value of a result, and one of an event."""

    def require_violation(name: str, falsified: History, reads: list[dict]) -> None:
        falsified_report = Report()
        check_reads(falsified, falsified_report, reads)
        report.check("falsification_detected", "rows" in falsified_report.violations, name)

    final_read = next(read for read in history.reads if read.get("is_final"))
    altered_read = copy.deepcopy(final_read)
    list_results(altered_read)[1]["rows"][0][2] += 1
    require_violation("altered result", history, [altered_read])
    if checkouts := list_checkouts(history):
        props = checkouts[len(checkouts) // 2]["body"]["events"][1]["props"]
        props["volume"] += 1
        require_violation("altered event", history, [final_read])
        props["volume"] -= 1


def check_history(records: list[dict], slack_ms: Optional[float]) -> Report:
    history, report = History(records), Report()
    check_protocol(history, report, slack_ms)
    check_checkouts(history, report)
    check_in_parallel(check_rows, history, report, READS_PER_PROCESS)
    check_restores(history, report)
    check_stored_aggregates(history, report)
    check_falsifications(history, report)
    report.counts["schema changes"] = len(history.select("schema_step"))
    return report
