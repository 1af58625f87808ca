"""Prints the tables of a run as Markdown, and writes the input of `epochgraph-bench check`."""

import argparse
import collections
import re
import signal
from pathlib import Path

from .host_run import SCAN_QUERIES
from .load_analysis import print_load_analysis
from .query_analysis import FRACTIONS, QueryAnalysis
from .results import (
    HostResults,
    RunResults,
    compute_mean_rates,
    compute_percentiles,
    list_round_trips,
    print_counters,
    print_table,
)
from .timetable import TRACED_PHASES, Phase, create_timetable

IDLE_PROBE_SECONDS = 10
RESTART_MESSAGE_COUNT = 12
SCAN_FIGURES = ("answer_count", "error_count", "query_p50_ms", "query_max_ms")
FAST_SERVER_PERCENTS = (100, 50, 10)


def print_idle_round_trips(results: RunResults) -> None:
    producer = results.hosts[results.deployment.producer_host]
    end_time = producer.list_events("calibration_started")[0]["time"] - 1
    trips = list_round_trips(results.servers.values(), [(end_time - IDLE_PROBE_SECONDS, end_time)])
    rows = [compute_percentiles(trips, FRACTIONS)]
    print_table("Round trips between idle servers, in ms", "p50, p90, p99, p99.9", rows)


def print_log_messages(results: RunResults, origin: float) -> None:
    """Prints the changes of the leader, and what the killed server logged during its restart."""
    rows = [
        (time - origin, name, text)
        for name, host in results.sequencers.items()
        for time, text in host.list_log_messages("leader of term|leadership")
    ]
    for name, host in results.servers.items():
        for event in host.list_events("signal"):
            rows.append((event["time"] - origin, name, f"signal {event['number']}"))
            if event["number"] == signal.SIGKILL and event["process"] == "server":
                messages = [m for m in host.list_log_messages("partition") if m[0] > event["time"]]
                rows += [(t - origin, name, text) for t, text in messages[:RESTART_MESSAGE_COUNT]]
    print_table("Leaders and faults", "Second, Host, Message", sorted(rows))


def print_withdrawals(results: RunResults, phases: list[Phase]) -> None:
    changes = sorted(
        (time, name, "no longer" not in text)
        for name, host in results.servers.items()
        for time, text in host.list_log_messages("this machine.*/readyz")
    )
    rows = []
    for phase in (phase for phase in phases if phase.name in TRACED_PHASES):
        states = {name: state for time, name, state in changes if time < phase.end_time - 1}
        count = sum(state for time, _, state in changes if phase.start_time < time < phase.end_time)
        rows.append([phase.name, sum(states.values()), count])
    print_table("Withdrawn gateways", "Phase, Near its end, Withdrawals", rows)


def print_scans(results: RunResults, origin: float) -> None:
    host = results.hosts[results.deployment.follower_hosts[0]]
    rows = (
        [event["time"] - origin, name, *(event["report"][key] for key in SCAN_FIGURES)]
        for name in SCAN_QUERIES
        for event in host.list_events(f"{name}_report")
    )
    print_table("Scans of the hub", "End, Query, " + ", ".join(SCAN_FIGURES), rows)


def print_stream(producer: HostResults, phases: list[Phase]) -> None:
    reports = [event["report"] for event in producer.list_events("driver_report")]
    series = collections.defaultdict(list)
    for event, report in zip(producer.list_events("driver_measuring"), reports):
        for entry in report["series"]:
            time = event["time"] + entry["second"] + 0.5
            for phase in phases:
                if phase.start_time <= time < phase.end_time:
                    series[phase.name].append(entry)
                    if phase.name in ("all_off", "all_on"):
                        offset = phase.start_time - phases[0].start_time
                        series[f"{phase.name} at {offset:.0f} s"].append(entry)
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
    parser.add_argument("--trace", nargs="+", default=TRACED_PHASES, metavar="PHASE")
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
    print_idle_round_trips(results)
    print_log_messages(results, event["start_time"])
    print_withdrawals(results, phases)
    print_scans(results, event["start_time"])
    for name in options.trace:
        repeats = [phase for phase in phases if phase.name == name]
        for percent in FAST_SERVER_PERCENTS:
            queries.print_limit(repeats, percent)
        queries.print_stages(repeats)
        for role in ("servers", "sequencers", "drivers"):
            hosts = getattr(results, role).values()
            rates = [compute_mean_rates(host, repeats) for host in hosts]
            print_counters(f"The {role} in {name}", rates)
    print_metric_growth(producer, "warm_up", "healthy")


if __name__ == "__main__":
    main()
