"""After each outage, bounded queries must succeed in time, and keep succeeding under the load."""

from typing import Optional

from history.timing import FRESHNESS_MS

GRACE_PERIOD_S = 5
FRESH_DURATION_S = 30
MAX_READ_GAP_S = 2
MIN_THROUGHPUT_RATIO = 0.9


def compute_limit_s(outage: dict) -> float:
    """Returns the longest permitted time from the outage's end to the first fresh interval."""
    return GRACE_PERIOD_S + outage["backlog_events"] / outage["drain_rate"]


def is_fresh(read: dict) -> bool:
    return read["status"] == 200 and read["age_ms"] <= FRESHNESS_MS


def find_fresh_interval(reads: list[dict], outage_end: float) -> Optional[list[dict]]:
    """Returns the first consecutive fresh reads after `outage_end` that span FRESH_DURATION_S."""
    interval: list[dict] = []
    for read in sorted(reads, key=lambda read: read["start"]):
        if read["start"] < outage_end:
            continue
        if not is_fresh(read) or interval and read["start"] > interval[-1]["end"] + MAX_READ_GAP_S:
            interval = []
        if is_fresh(read):
            interval.append(read)
            if read["start"] >= interval[0]["start"] + FRESH_DURATION_S:
                return interval
    return None


def check_outage(outage: dict, reads: list[dict]) -> tuple[bool, str]:
    """Returns the verdict and a line for the report."""
    reads = [read for read in reads if outage["end"] <= read["start"] <= outage["observation_end"]]
    limit_s = compute_limit_s(outage)
    duration_s = outage["end"] - outage["start"]
    text = f"{outage['fault']} for {duration_s:.0f} s, limit {limit_s:.1f} s: "
    interval = find_fresh_interval(reads, outage["end"])
    if not interval:
        errors = sorted({read["error"] for read in reads if read["error"]})
        return False, text + f"no {FRESH_DURATION_S} s of fresh reads; errors {errors}"
    recovery_s = interval[0]["end"] - outage["end"]
    # Reads are trivially fresh if the cluster refuses the load.
    counts = [read["event_count"] for read in interval if "event_count" in read] or [0]
    ratio = (max(counts) - counts[0]) / FRESH_DURATION_S / outage["event_rate"]
    text += f"fresh after {recovery_s:.1f} s, at {ratio:.0%} of the offered rate"
    return recovery_s <= limit_s and ratio >= MIN_THROUGHPUT_RATIO, text


def check_history(records: list[dict]) -> list[tuple[bool, str]]:
    reads = [record for record in records if record["kind"] == "read"]
    results = [check_outage(record, reads) for record in records if record["kind"] == "outage"]
    return results or [(False, "the history has no outage")]
