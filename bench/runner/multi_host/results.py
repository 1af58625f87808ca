"""The archives of all hosts, and the statistics and tables that the analyses share."""

import bisect
import collections
import itertools
import json
import tarfile
from pathlib import Path
from typing import Any, Iterable, Sequence

from .deployment import Deployment
from .machine_monitor import CPU_STATES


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
        self.round_trips = [
            (float(time), peer, float(ms)) for time, peer, ms in map(str.split, lines)
        ]

    def parse_json_lines(self, name: str) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.files.get(name, "").split("\n")[:-1]]

    def list_events(self, name: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["name"] == name]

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


def list_round_trips(hosts: Iterable[HostResults], start: float, end: float) -> list[float]:
    return [ms for host in hosts for time, _, ms in host.round_trips if start <= time < end]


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
