"""The checks that an overloaded machine can fail: deadlines, freshness and availability."""

import math

from history.index import History, Report, list_errors, parse_time_ms

FRESHNESS_MS = 2000
SETTLING_S = 2


def select_within(records: list[dict], fault: dict, delay_s: float) -> list[dict]:
    start, end = fault["start"] + delay_s, fault["end"]
    return [record for record in records if start <= record["start"] and record["end"] <= end]


def is_unconditional(read: dict) -> bool:
    """Whether the read has a generous timeout, and waits for no epoch and no earlier request."""
    options = read["options"]
    return (
        options["timeout_ms"] >= 500
        and read.get("pipeline_index") == 0
        and options.get("max_staleness_ms", FRESHNESS_MS) >= FRESHNESS_MS
        and "token" not in read
        and not options.keys() & {"at_epoch", "min_epoch", "min_positions"}
    )


def count_late_reply(report: Report, protocol: str, late_ms: float) -> None:
    if late_ms > 0:
        report.counts[f"late {protocol} replies"] += 1
        name = f"late {protocol} replies, maximum in ms"
        report.counts[name] = max(report.counts[name], math.ceil(late_ms))


def check_deadlines(history: History, report: Report, slack_ms: float) -> None:
    """Exempts a paused gateway, and a pipelined request, whose reply follows its predecessor's."""
    pauses = [fault for fault in history.outages if fault["fault"] == "pause"]
    for record in history.select("read", "ingest", "position"):
        paused_ids = {
            node_id
            for pause in pauses
            if record["start"] < pause["end"] + 0.5 and pause["start"] - 0.5 < record["end"]
            for node_id in pause["nodes"]
        }
        if record.get("pipeline_index") == 0 and record["gateway"] not in paused_ids:
            late_ms = (record["arrival"] - record["start"]) * 1000 - record["timeout_ms"]
            report.check("deadline", late_ms <= slack_ms, late_ms, record)
            count_late_reply(report, "http", late_ms)
        # The driver does not tell which gateway a failed statement ran on.
        elif "statement_waits_ms" in record and paused_ids.isdisjoint(record["gateway_ids"]):
            for wait_ms in record["statement_waits_ms"]:
                late_ms = wait_ms - record["options"]["timeout_ms"]
                report.check("bolt_deadline", late_ms <= slack_ms, late_ms, record)
                count_late_reply(report, "bolt", late_ms)


def check_timing(history: History, report: Report, slack_ms: float) -> None:
    check_deadlines(history, report, slack_ms)
    reads = list(filter(is_unconditional, history.select("read")))
    for fault in history.select("fault"):
        if fault["fault"] == "none":
            for read in select_within(reads, fault, SETTLING_S):
                reply = read["reply"]
                is_fresh = not list_errors(read) and reply["closed"]
                report.check("healthy_is_fresh", is_fresh and reply["age_ms"] <= FRESHNESS_MS, read)
                if is_fresh:
                    lag_ms = history.convert_to_wall_ms(read["start"]) - parse_time_ms(reply)
                    report.check("epoch_time_not_behind", lag_ms <= FRESHNESS_MS, lag_ms, read)
        elif fault["fault"] == "paused_partition":
            check_paused_partition(history, report, fault, select_within(reads, fault, 2.5))


def check_paused_partition(history: History, report: Report, fault: dict, reads: list) -> None:
    for read in reads:
        if [statement["template"] for statement in read["statements"]] == ["constant"]:
            report.check("paused_partition_reads", read["status"] == 200, read)
    replies = [read["reply"] for read in select_within(history.reads, fault, 2.5)]
    has_fresh_reply = any(reply["age_ms"] <= FRESHNESS_MS for reply in replies)
    report.check("paused_partition_reads", has_fresh_reply, fault)
    for record in select_within(history.select("ingest"), fault, 1):
        if record["stream"] == "a" and not record["defect"]:
            is_over_budget = record["status"] == 429 and "max_unclosed_bytes" in str(
                record["reply"]
            )
            is_kept = record["status"] == 202 or is_over_budget
            report.check("paused_partition_accepts", is_kept, record)
