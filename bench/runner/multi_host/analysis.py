"""Prints the tables of a run as Markdown, and writes the input of `epochgraph-bench check`."""

import argparse
import collections
import re
from pathlib import Path

from .load_analysis import print_load_analysis
from .query_analysis import FRACTIONS, QueryAnalysis
from .results import (
    HostResults,
    RunResults,
    compute_percentiles,
    list_round_trips,
    print_counters,
    print_table,
)
from .timetable import Phase, create_timetable

IDLE_PROBE_SECONDS = 10


def print_round_trips(results: RunResults, phases: list[Phase]) -> None:
    producer = results.hosts[results.deployment.producer_host]
    idle_end_time = producer.list_events("calibration_started")[0]["time"] - 1
    intervals = {"idle": (idle_end_time - IDLE_PROBE_SECONDS, idle_end_time)}
    intervals |= {p.name: (p.start_time, p.end_time) for p in phases if p.name != "transition"}
    print_table(
        "Round trips between servers, in ms; of a repeated phase, the last",
        "Phase, p50, p90, p99, p99.9",
        (
            [name, *compute_percentiles(list_round_trips(results.servers.values(), *at), FRACTIONS)]
            for name, at in intervals.items()
        ),
    )


def print_stream(producer: HostResults, phases: list[Phase]) -> None:
    reports = [event["report"] for event in producer.list_events("driver_report")]
    series = collections.defaultdict(list)
    for event, report in zip(producer.list_events("driver_measuring"), reports):
        for entry in report["series"]:
            time = event["time"] + entry["second"] + 0.5
            for phase in phases:
                if phase.start_time <= time < phase.end_time:
                    series[phase.name].append(entry)
    print_table(
        "The stream by phase, from the p99 of each second in ms",
        "Phase, Events/s, Staleness: median, worst, Acknowledgement: median, worst, Final backlog",
        (
            [name, sum(entry["events_per_second"] for entry in entries) / len(entries)]
            + compute_percentiles([e["staleness_p99_ms"] or 0 for e in entries], (0.5, 1))
            + compute_percentiles([e["acknowledgement_p99_ms"] or 0 for e in entries], (0.5, 1))
            + [entries[-1]["backlog_events"]]
            for name, entries in series.items()
        ),
    )
    names = ["seconds", "events_per_second", "producer_busy_ratio", "event_retries"]
    for figure in ("staleness", "acknowledgement", "min_positions"):
        names += [f"{figure}_p50_ms", f"{figure}_p99_ms"]
    rows = ([report[name] for name in names] for report in reports)
    print_table("The producer's runs", ", ".join(names), rows)


def print_metric_growth(producer: HostResults, first_phase: str, last_phase: str) -> None:
    """Sums each counter over the nodes, between the ends of two phases."""
    growth: dict[str, float] = collections.defaultdict(float)
    for sign, phase in ((-1, first_phase), (1, last_phase)):
        text = next(v for k, v in producer.files.items() if k.endswith(f"_{phase}.metrics"))
        pattern = r"(?m)^epochgraph_(\w+_(?:total|sum|count))(?:\{.*\})? (\S+)$"
        for name, value in re.findall(pattern, text):
            growth[name] += sign * float(value)
    rows = (row for row in sorted(growth.items()) if row[1])
    print_table(f"Growth of the metrics in {last_phase}", "Metric, Growth", rows)


def write_check_input(results: RunResults, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    producer = results.hosts[results.deployment.producer_host]
    (directory / "timeline.txt").write_text(producer.files["timeline.txt"])
    samples = [host.files["samples.jsonl"] for host in results.drivers.values()]
    (directory / "samples.jsonl").write_text("".join(samples))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument("--archives", type=Path, required=True, help="Has each host's archive")
    parser.add_argument("--state-dir", type=Path, help="Receives the timeline and the samples")
    parser.add_argument("--trace", nargs="+", default=["healthy"], metavar="PHASE")
    options = parser.parse_args()
    results = RunResults(options.bundle, options.archives)
    if options.state_dir:
        write_check_input(results, options.state_dir)
    print_load_analysis(results)
    producer = results.hosts[results.deployment.producer_host]
    event = producer.list_events("timetable")[0]
    phases = create_timetable(event["start_time"], event["time_factor"])
    queries = QueryAnalysis(results, phases)
    queries.print_phases()
    print_stream(producer, phases)
    print_round_trips(results, phases)
    for phase in (phase for phase in phases if phase.name in options.trace):
        queries.print_limit(phase)
        queries.print_stages(phase)
        for role in ("servers", "sequencers", "drivers"):
            hosts = getattr(results, role).values()
            rates = [host.compute_rates(phase.start_time, phase.end_time) for host in hosts]
            print_counters(f"The {role} in {phase.name}", rates)
    print_metric_growth(producer, "warm_up", "healthy")


if __name__ == "__main__":
    main()
