"""The archives of all hosts, and the statistics and tables that the analyses share."""

import bisect
import collections
import datetime
import itertools
import json
import re
import tarfile
from pathlib import Path
from typing import Any, Container, Iterable, Sequence

from .deployment import Deployment
from .machine_monitor import CPU_STATES
from .timetable import Phase


class HostResults:
    def __init__(self, path: Path) -> None:
        self.files: dict[str, str] = {}
        with tarfile.open(path) as archive:
            for member in archive:
                if file := archive.extractfile(member):
                    self.files[member.name] = file.read().decode(errors="replace")
        self.events = self.parse_json_lines("events.jsonl")
        self.samples = self.parse_json_lines("monitor.jsonl")
        lines = self.files["round_trips.txt"].split("\n")[:-1]
        self.round_trips = sorted(
            (float(time), peer, float(ms)) for time, peer, ms in map(str.split, lines)
        )

    def parse_json_lines(self, name: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.files.get(name, "").split("\n")[:-1]]

    def list_events(self, name: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["name"] == name]

    def list_log_messages(self, pattern: str) -> list[tuple[float, str]]:
        """Returns the time and the text of the server's messages that contain the pattern."""
        matches = re.finditer(rf"(?m)^(\d\S+Z) (.*(?:{pattern}).*)$", self.files["server.log"])
        return [(datetime.datetime.fromisoformat(m[1]).timestamp(), m[2]) for m in matches]

    def compute_rates(self, start_time: float, end_time: float) -> dict[str, float]:
        """Returns each counter's mean growth per second; 0 for an unknown counter."""
        samples = [sample for sample in self.samples if start_time < sample["time"] <= end_time]
        rates: dict[str, float] = collections.defaultdict(float)
        for sample in samples:
            for name, value in sample.items():
                rates[name] += value / max(len(samples), end_time - start_time - 1)
        rates["cpu_total"] = sum(rates["cpu_" + state] for state in CPU_STATES)
        rates["cpu_busy"] = rates["cpu_total"] - sum(
            rates["cpu_" + state] for state in ("idle", "iowait", "steal")
        )
        return rates


class RunResults:
    def __init__(self, bundle_directory: Path, archive_directory: Path) -> None:
        self.deployment = Deployment(bundle_directory)
        self.hosts = {
            path.name.removesuffix(".tar.xz"): HostResults(path)
            for path in archive_directory.rglob("*.tar.xz")
        }
        self.servers = self.select_hosts(self.deployment.server_hosts)
        self.sequencers = self.select_hosts(self.deployment.sequencer_hosts)
        self.drivers = self.select_hosts(self.deployment.driver_hosts)

    def select_hosts(self, names: list[str]) -> dict[str, HostResults]:
        return {name: self.hosts[name] for name in names if name in self.hosts}


def list_round_trips(
    hosts: Iterable[HostResults],
    intervals: Sequence[tuple[float, float]],
    peers: Container[str] | None = None,
) -> list[float]:
    values = []
    for host, interval in itertools.product(hosts, intervals):
        start, end = (bisect.bisect_left(host.round_trips, (time,)) for time in interval)
        values += [ms for _, peer, ms in host.round_trips[start:end] if not peers or peer in peers]
    return values


def list_intervals(phases: Iterable[Phase]) -> list[tuple[float, float]]:
    return [(phase.start_time, phase.end_time) for phase in phases]


def compute_mean_rates(host: HostResults, phases: Sequence[Phase]) -> dict[str, float]:
    """The phases have equal lengths."""
    rates: dict[str, float] = collections.defaultdict(float)
    for interval in list_intervals(phases):
        for name, value in host.compute_rates(*interval).items():
            rates[name] += value / len(phases)
    return rates


def compute_percentiles(
    values: Sequence[float], fractions: Sequence[float], weights: Iterable[float] | None = None
) -> list[float]:
    if not values:
        return [float("nan")] * len(fractions)
    pairs = sorted(zip(values, weights or itertools.repeat(1.0)))
    totals = list(itertools.accumulate(weight for _, weight in pairs))
    return [pairs[bisect.bisect_left(totals, share * totals[-1])][0] for share in fractions]


def print_table(title: str, columns: str, rows: Iterable[Iterable[Any]]) -> None:
    """Prints Markdown. columns has the headings, separated by commas."""
    headings = columns.split(", ")
    print(f"\n### {title}\n")
    for row in [headings, ["---"] * len(headings), *rows]:
        cells = [
            f"{cell:.{0 if abs(cell) >= 100 else 2}f}" if isinstance(cell, float) else str(cell)
            for cell in row
        ]
        print("|", " | ".join(cells), "|")


def print_counters(title: str, rates: list[dict[str, float]]) -> None:
    """Prints the distribution of each counter over the hosts."""
    rows = []
    for name in sorted({name for entry in rates for name in entry} - {"time"}):
        values = [entry[name] for entry in rates]
        if max(values) >= 1:
            rows.append(
                [name, sum(values) / len(values), *compute_percentiles(values, [0.5, 0.9, 1])]
            )
    print_table(title, "Counter per second (times in ms), Mean, Half, 90%, Most", rows)
