"""Indexes over a history, and the report that the checks fill."""

import bisect
import datetime
import itertools
import json
from collections import Counter, defaultdict
from typing import Optional

RESTART_FAULTS = {"kill", "terminate", "old_disk", "no_disk", "corrupt_disk", "power_loss"}
OUTAGE_FAULTS = RESTART_FAULTS | {"pause", "paused_partition", "cut_off"}


class Report:
    def __init__(self):
        self.counts = Counter()
        self.violations = defaultdict(list)

    def check(self, promise: str, is_kept: bool, *evidence) -> bool:
        self.counts[f"check {promise}"] += 1
        if not is_kept:
            self.violations[promise].append(evidence)
        return is_kept

    def merge_report(self, other: "Report") -> None:
        self.counts.update(other.counts)
        for promise, cases in other.violations.items():
            self.violations[promise] += cases

    def format_text(self) -> str:
        lines = [f"{count:>12,} {name}" for name, count in sorted(self.counts.items())]
        for promise, cases in self.violations.items():
            lines.append(f"VIOLATED {promise}: {len(cases)} times")
            lines += ["    " + json.dumps(evidence)[:1000] for evidence in cases[:3]]
        return "\n".join(lines)


class PrefixMaximum:
    """Maps a key to the largest value among the pairs whose key is not greater, or to 0."""

    def __init__(self, pairs=()):
        pairs = sorted(pairs)
        self.keys = [key for key, _ in pairs]
        self.maxima = list(itertools.accumulate((value for _, value in pairs), max, initial=0))

    def get(self, key: float) -> int:
        return self.maxima[bisect.bisect_right(self.keys, key)]


def build_maxima(pairs_by_stream: dict) -> dict:
    maxima = {stream: PrefixMaximum(pairs) for stream, pairs in pairs_by_stream.items()}
    return defaultdict(PrefixMaximum, maxima)


def parse_time_ms(reply: dict) -> int:
    return round(datetime.datetime.fromisoformat(reply["epoch_time"]).timestamp() * 1000)


def list_results(record: dict) -> list[dict]:
    return record["reply"].get("results", [record["reply"]])


def list_errors(record: dict) -> list[dict]:
    return [result["error"] for result in list_results(record) if "error" in result]


class History:
    def __init__(self, records: list[dict]):
        self.records = records
        (self.config,) = self.select("config")
        self.reads = [record for record in self.select("read") if record["status"] == 200]
        self.reads_by_epoch = sorted(self.reads, key=lambda read: read["reply"]["epoch"])
        self.positions = {
            read["reply"]["epoch"]: read["reply"]["positions"]
            for read in self.reads_by_epoch
            if "positions" in read["reply"]
        }
        self.outages = [item for item in self.select("fault") if item["fault"] in OUTAGE_FAULTS]
        self.imported_rows = [row for item in self.select("import") for row in item["rows"]]
        self.memberships = self.select("membership")
        self.logs, self.request_ends = defaultdict(list), defaultdict(set)
        sent, accepted, acknowledged = defaultdict(list), defaultdict(list), defaultdict(list)
        for record in self.select("log"):
            self.logs[record["stream"]] += record["entries"]
            if "last" in record:  # Kafka messages, which count toward age_ms once produced.
                sent[record["stream"]].append((record["start"], record["last"]))
                accepted[record["stream"]].append((record["end"], record["last"]))
        for record in self.select("ingest", "position"):
            stream, reply = record["stream"], record["reply"]
            if record["kind"] == "ingest" and not record["defect"]:
                sent[stream].append((record["start"], record["last"]))
                first_end = record["first"] if record.get("is_backfill") else record["last"]
                self.request_ends[stream].update(range(first_end, record["last"] + 1))
            if "acknowledged_seq" in reply:
                seq = reply.get("accepted_seq", reply["acknowledged_seq"])
                accepted[stream].append((record["end"], seq))
            if "epoch" in reply:
                acknowledged[stream].append((reply["epoch"], reply["acknowledged_seq"]))
        for read in self.reads:
            for stream, seq in read["reply"].get("positions", {}).items():
                accepted[stream].append((read["end"], seq))
        # By stream: time -> highest position sent; time -> highest known to be accepted.
        self.sent, self.accepted = build_maxima(sent), build_maxima(accepted)
        self.acknowledged_by_epoch = build_maxima(acknowledged)

    def select(self, *kinds: str) -> list[dict]:
        return [record for record in self.records if record["kind"] in kinds]

    def convert_to_wall_ms(self, monotonic_time_s: float) -> float:
        return (monotonic_time_s + self.config["wall_clock_offset_s"]) * 1000

    def find_quorum_losses(self, record: dict) -> tuple[Optional[float], Optional[float]]:
        """Returns since when, at the record's end, its gateway could not accept, and not close."""
        down_since = {
            node_id: outage["start"]
            for outage in self.outages
            if outage["start"] <= record["end"] <= outage["end"]
            for node_id in outage["nodes"]
        }

        def find_loss(group: list[str]) -> Optional[float]:
            starts = sorted(down_since[node_id] for node_id in group if node_id in down_since)
            tolerated_count = (len(group) - 1) // 2
            return starts[tolerated_count] if len(starts) > tolerated_count >= 0 else None

        def find_earliest(groups: list) -> Optional[float]:
            return min((start for start in map(find_loss, groups) if start), default=None)

        membership = [item for item in self.memberships if item["start"] <= record["end"]][-1]
        groups = [membership["sequencers"], [record.get("gateway")]]
        return find_earliest(groups), find_earliest(groups + membership["placement"])
