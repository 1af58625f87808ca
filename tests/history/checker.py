"""Checks a recorded history against docs/guarantees.md and docs/http-api.md.

A check reports only what the clients' clocks prove: a request arrived after its `start`, and its
reply was sent before its `end`.
"""

import multiprocessing
import os
from typing import Callable, Optional

from history.bulk_loads import check_bulk_loads, check_restored_rows
from history.growth import DELETE_STREAM, is_throttled_for
from history.index import (
    RESTART_FAULTS,
    History,
    PrefixMaximum,
    Report,
    list_errors,
    list_results,
    parse_time_ms,
)
from history.reference import ReferenceGraph, are_rows_equal, parse_node
from history.schema_changes import check_schema_changes
from history.timing import check_timing, select_within
from history.workload import (
    KAFKA_STREAMS,
    MAX_RUN_MS,
    REGISTER,
    RESTORE_CONFLICT_TEXT,
    RETENTION_MS,
)

RETRYABLE_CODES = {"UNAVAILABLE", "STALE_SNAPSHOT", "DEADLINE_EXCEEDED", "THROTTLED"}
RETRYABLE_CODES |= {"SEQUENCE_GAP"}
DEFECT_CODES = {"conflict": "SEQUENCE_CONFLICT", "invalid": "INVALID_EVENT"}
DEFECT_CODES |= {"undeclared": "INVALID_QUERY"}
DEFECT_CODES |= {"unauthenticated": "UNAUTHENTICATED", "forbidden": "FORBIDDEN"}
# Epoch times are at least 1 ms apart, so they may run slightly ahead of the clocks.
MAX_EPOCH_TIME_LEAD_MS = 100
READS_PER_PROCESS = 5000


def check_labels(history: History, report: Report) -> None:
    """An epoch has one time and one set of positions, and both follow the epoch's number."""
    previous = None
    for read in history.reads_by_epoch:
        reply = read["reply"]
        if previous:
            is_same_epoch = reply["epoch"] == previous["epoch"]
            difference = parse_time_ms(reply) - parse_time_ms(previous)
            report.check("epoch_time", difference == 0 if is_same_epoch else difference > 0, read)
        lead_ms = parse_time_ms(reply) - history.convert_to_wall_ms(read["end"])
        report.check("epoch_time_not_ahead", lead_ms <= MAX_EPOCH_TIME_LEAD_MS, lead_ms, read)
        if "positions" in reply:
            report.check("positions", reply["positions"] == history.positions[reply["epoch"]], read)
        if "statement_epochs" in read:
            report.check("transaction_epoch", len(set(read["statement_epochs"])) == 1, read)
        previous = reply
    earlier = {}
    for epoch, positions in history.positions.items():
        is_ordered = all(positions.get(stream, 0) >= seq for stream, seq in earlier.items())
        report.check("positions", is_ordered, epoch, earlier, positions)
        earlier = positions


def check_rows(history: History, report: Report, shard: int = 0, shard_count: int = 1) -> None:
    """Replays the streams up to each reply's positions, and compares the rows of one shard."""
    graph, applied = ReferenceGraph(), {}
    previous_time_ms = history.convert_to_wall_ms(history.reads[0]["start"]) - MAX_RUN_MS
    # Among writes that first appear in the same observed epoch, any stream's last one may win.
    register_candidates = [[]]
    for index, read in enumerate(history.reads_by_epoch):
        positions = history.positions.get(read["reply"]["epoch"])
        if positions is None:
            continue
        time_ms, register_writes = parse_time_ms(read["reply"]), {}
        for stream, seq in positions.items():
            for entry in history.logs[stream][applied.get(stream, 0) : seq]:
                for event in entry:
                    graph.apply_event(event, previous_time_ms + 1, time_ms)
                    if event["op"] == "upsert_node" and parse_node(event) == REGISTER:
                        register_writes[stream] = [[stream, event["props"]["position"]]]
            applied[stream] = max(seq, applied.get(stream, 0))
        register_candidates = list(register_writes.values()) or register_candidates
        previous_time_ms = time_ms
        for statement, result in zip(read["statements"], list_results(read), strict=True):
            if "rows" not in result:
                continue
            rows = result["rows"]
            if statement["template"] == "register":
                if shard == 0 and report.check("stream_order", rows in register_candidates, read):
                    register_candidates = [rows]
            elif index % shard_count != shard:
                continue
            elif statement["template"] == "pings":
                candidates = graph.list_possible_ping_rows(statement["params"]["probe"])
                report.check("suppression", rows in candidates, statement, rows, candidates, read)
            else:
                expected = graph.compute_rows(statement, time_ms, positions.get("bulk", 0))
                is_equal = are_rows_equal(rows, expected)
                report.check("rows", is_equal, statement, rows, expected, read)


def check_in_parallel(check: Callable, history: History, report: Report, shard_size: int) -> None:
    """Calls `check` as check_rows is called, in one process per `shard_size` reads."""
    context = multiprocessing.get_context("fork")  # The children inherit the history.
    shard_count = min(len(os.sched_getaffinity(0)), len(history.reads) // shard_size + 1)
    shard_reports = context.Queue()

    def check_shard(shard: int) -> None:
        shard_report = Report()
        try:
            check(history, shard_report, shard, shard_count)
        except Exception as error:
            shard_report.check("checker_error", False, repr(error))
        shard_reports.put(shard_report)

    for shard in range(shard_count):
        context.Process(target=check_shard, args=[shard]).start()
    for _ in range(shard_count):
        report.merge_report(shard_reports.get(timeout=3600))


def check_ingestion(history: History, report: Report) -> None:
    for read in history.reads:
        for stream, seq in read["reply"].get("positions", {}).items():
            report.check("only_sent_events", seq <= history.sent[stream].get(read["end"]), read)
            if stream in history.request_ends:
                report.check("atomic_request", seq in history.request_ends[stream], stream, read)
    for record in history.select("ingest", "position"):
        reply, stream = record["reply"], record["stream"]
        if record["status"] not in (200, 202):
            continue
        seq = reply.get("accepted_seq", reply["acknowledged_seq"])
        report.check("only_sent_events", seq <= history.sent[stream].get(record["end"]), record)
        if record["kind"] == "ingest":
            report.check("refusal", not record["defect"], record)
            expected_status = 202 if record["wait"] == "accepted" else 200
            is_complete = seq >= record["last"] and record["status"] == expected_status
            report.check("acknowledgement", is_complete, record)
            known_seq = min(record["last"], history.accepted[stream].get(record["start"]))
            last_skipped_seq = record["first"] - 1 + reply.get("skipped_count", 0)
            report.check("skipped_count", known_seq <= last_skipped_seq <= record["last"], record)
        if "accepted_seq" in reply:
            lower_bound = max(
                history.accepted[stream].get(record["start"]), reply["acknowledged_seq"]
            )
            report.check("accepted_seq_order", seq >= lower_bound, lower_bound, record)
    for epoch, positions in history.positions.items():
        for stream, acknowledged in history.acknowledged_by_epoch.items():
            is_visible = positions.get(stream, 0) >= acknowledged.get(epoch)
            report.check("acknowledged_is_visible", is_visible, stream, epoch, positions)
    final_reads = [read for read in history.reads if read.get("is_final")]
    report.check("nothing_dropped", bool(final_reads), "the history has no final read")
    for read in final_reads:
        for stream, accepted in history.accepted.items():
            is_kept = read["reply"]["positions"].get(stream, 0) >= accepted.get(read["start"])
            report.check("nothing_dropped", is_kept, stream, read["reply"]["positions"])


def check_quarantine(history: History, report: Report) -> None:
    """At the end, the quarantine holds each invalid Kafka message once, and no other message.

    The status lists it as a problem until it is cleared.
    """
    (record,) = history.select("quarantine")
    expected = [
        [partition, offset]
        for partition, stream in enumerate(KAFKA_STREAMS)
        for offset, events in enumerate(history.logs[stream])
        if not events
    ]
    report.check("quarantine", sorted(record["messages"]) == expected, expected, record)
    is_reported = "quarantine" in str(record["problems"])
    report.check("quarantine_problem", is_reported == bool(expected), record["problems"])
    problems = record["problems_after_clearing"]
    report.check("quarantine_problem", "quarantine" not in str(problems), problems)
    report.counts["quarantined messages"] = len(expected)


def check_resource_limits(history: History, report: Report) -> None:
    """At a limit no node exits, upserts are throttled with the reason, and the rest continues."""
    for record in history.select("survival"):
        report.check("survives_limit", not record["exited_ids"], record)
    for fault in history.select("fault"):
        if fault["fault"] != "resource_limit":
            continue
        requests = select_within(history.select("ingest"), fault, 0)
        throttled = [record for record in requests if is_throttled_for(record, fault["resource"])]
        if not report.check("throttle_reason", bool(throttled), fault):
            continue
        delay_s = throttled[0]["end"] - fault["start"]
        deletes = [record for record in requests if record["stream"] == DELETE_STREAM]
        report.check("deletes_at_limit", any(item["status"] == 200 for item in deletes), fault)
        has_new_epoch = any(
            read["reply"]["closed"]
            and parse_time_ms(read["reply"]) > history.convert_to_wall_ms(throttled[0]["end"])
            for read in select_within(history.reads, fault, delay_s)
        )
        report.check("reads_at_limit", has_new_epoch, fault)


def check_sessions(history: History, report: Report) -> None:
    last_epochs = {}
    for read in history.reads:
        reply, options = read["reply"], read["options"]
        positions = history.positions.get(reply["epoch"])
        if "at_epoch" in options:
            report.check("at_epoch", reply["epoch"] == options["at_epoch"], read)
        else:
            last_epoch = last_epochs.get(read["session"], 0)
            report.check("session_order", reply["epoch"] >= last_epoch, last_epoch, read)
            last_epochs[read["session"]] = reply["epoch"]
            if not reply["closed"] and "max_staleness_ms" not in options:
                is_required = reply["epoch"] <= max(last_epoch, options.get("min_epoch", 0))
                # A request that was still running, and then failed, may have bound the connection.
                if read.get("pipeline_index") == 0:
                    report.check("closed_by_default", is_required, read)
        if "min_epoch" in options:
            report.check("min_epoch", reply["epoch"] >= options["min_epoch"], read)
        if "max_staleness_ms" in options:
            report.check("max_staleness", reply["age_ms"] <= options["max_staleness_ms"], read)
        if positions is None:
            continue
        for stream, seq in options.get("min_positions", {}).items():
            report.check("min_positions", positions.get(stream, 0) >= seq, read)
        cutoff = read["start"] - reply["age_ms"] / 1000
        for stream, accepted in history.accepted.items():
            seq = accepted.get(cutoff)
            report.check("age_ms", positions.get(stream, 0) >= seq, stream, seq, read)


def check_restarted_gateways(history: History, report: Report) -> None:
    """A gateway reads at least the epochs that were acknowledged before its process started."""
    acknowledged_epochs = PrefixMaximum(
        (record["end"], record["reply"]["epoch"])
        for record in history.select("ingest")
        if record["status"] == 200
    )
    for gateway_id in {read["gateway"] for read in history.reads if "gateway" in read}:
        start_times = PrefixMaximum(
            (outage["end"], outage["end"])
            for outage in history.outages
            if outage["fault"] in RESTART_FAULTS and gateway_id in outage["nodes"]
        )
        for read in history.reads:
            start_time = start_times.get(read["start"])
            if read.get("gateway") == gateway_id and start_time:
                min_epoch = read["options"].get("at_epoch", acknowledged_epochs.get(start_time))
                is_visible = read["reply"]["epoch"] >= min_epoch
                report.check("acknowledged_stays_visible", is_visible, min_epoch, read)


def is_restore_conflict(record: dict, error: dict, restore_end: float) -> bool:
    return (
        record["kind"] == "schema"
        and error["code"] == "SEQUENCE_CONFLICT"
        and RESTORE_CONFLICT_TEXT in error.get("message", "")
        and record.get("command_start", restore_end) < restore_end
    )


def check_errors(history: History, report: Report) -> None:
    """Valid requests fail only with retryable errors, and retained epochs do not expire."""
    epoch_times = PrefixMaximum(
        (read["reply"]["epoch"], parse_time_ms(read["reply"])) for read in history.reads
    )
    # A restore refuses the one schema change that began before its completion.
    restore_end = next((record["end"] for record in history.select("restore")), None)
    for record in history.select(
        "read", "ingest", "position", "schema", "schema_read", "load_read"
    ):
        for error in list_errors(record):
            # The later statements of a Bolt transaction read the epoch of its first one.
            pinned_epochs = record.get("statement_epochs") or [None]
            code, at_epoch = error["code"], record.get("options", {}).get(
                "at_epoch", pinned_epochs[0]
            )
            report.counts[f"error {record['kind']} {code}"] += 1
            if code == "SNAPSHOT_EXPIRED" and at_epoch is not None:
                now_ms = history.convert_to_wall_ms(record["end"])
                report.check(
                    "retention", now_ms - epoch_times.get(at_epoch) >= RETENTION_MS, record
                )
            elif restore_end is not None and is_restore_conflict(record, error, restore_end):
                restore_end = None
            elif code != DEFECT_CODES.get(record.get("defect")):
                is_retryable = code in RETRYABLE_CODES and error.get("retryable", True)
                report.check("error_code", is_retryable, error, record)
        if record["status"] == 429:
            report.check("retry_after", bool(record["retry_after"]), record)


def check_tokens(history: History, report: Report) -> None:
    """A request with a missing, unknown, revoked or insufficient token gets that error."""
    for record in history.select("read", "ingest"):
        if "token" in record and record["status"] != 0:
            codes = [error["code"] for error in list_errors(record)]
            report.check("token", codes == [DEFECT_CODES[record["defect"]]], record)


def check_minorities(history: History, report: Report) -> None:
    """An event first sent during a quorum loss is not confirmed before that loss ends."""
    for record in history.select("ingest", "position", "read"):
        if record["status"] not in (200, 202):
            continue
        reply = record["reply"]
        accept_start, close_start = history.find_quorum_losses(record)
        if record["kind"] == "read":
            claims = [
                (stream, seq, seq * reply["closed"])
                for stream, seq in reply.get("positions", {}).items()
            ]
        else:
            saved_seq = reply["acknowledged_seq"]
            claims = [(record["stream"], reply.get("accepted_seq", saved_seq), saved_seq)]
        for stream, accepted_seq, saved_seq in claims:
            for start, seq in ((accept_start, accepted_seq), (close_start, saved_seq)):
                if start is not None:
                    report.check("minority", seq <= history.sent[stream].get(start), stream, record)


def check_protocol(history: History, report: Report, slack_ms: Optional[float]) -> None:
    """Runs the checks that apply to any workload. Without `slack_ms`, timing is not checked."""
    for check in (check_labels, check_ingestion, check_sessions, check_errors):
        check(history, report)
    check_tokens(history, report)
    check_resource_limits(history, report)
    check_minorities(history, report)
    check_restarted_gateways(history, report)
    if slack_ms is not None:
        check_timing(history, report, slack_ms)
    for fault in history.select("fault"):
        report.counts[f"fault {fault['fault']}"] += 1
    for read in history.reads:
        report.counts["replies " + ("bolt" if read["session"] == "bolt" else "http")] += 1
        report.counts["replies not closed"] += not read["reply"]["closed"]
    for stream, accepted in history.accepted.items():
        report.counts[f"position {stream}"] = accepted.get(float("inf"))


def check_history(records: list[dict], slack_ms: Optional[float] = None) -> Report:
    """`records` is sorted by `start`."""
    history, report = History(records), Report()
    check_protocol(history, report, slack_ms)
    check_in_parallel(check_rows, history, report, READS_PER_PROCESS)
    check_schema_changes(history, report)
    check_bulk_loads(history, report)
    check_restored_rows(history, report)
    check_quarantine(history, report)
    return report
