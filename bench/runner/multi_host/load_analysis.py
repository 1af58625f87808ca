"""When the servers finished each phase of the bulk load, and what they did until then."""

import datetime
import re

from .results import HostResults, RunResults, compute_percentiles, print_counters, print_table

LOG_MESSAGES = {"build": "built partition", "checkpoint": "wrote the checkpoint of the loaded"}
RATE_NAMES = ("send_mb_per_second", "write_mb_per_second", "compress_mb_per_second")
LAST_HOST_COUNT = 6


def find_intervals(host: HostResults) -> dict[str, tuple[float, float]]:
    """Returns the start and the end of each phase that the host has finished."""
    intervals = {}
    for started, event in zip(host.list_events("load_started"), host.list_events("load_report")):
        intervals["send"] = started["time"], started["time"] + event["report"]["load_send_seconds"]
        intervals["whole load"] = started["time"], event["time"]
    for name, message in LOG_MESSAGES.items():
        if match := re.search(rf"(?m)^(\S+) info {message}.* (\d+) ms$", host.files["server.log"]):
            end_time = datetime.datetime.fromisoformat(match[1]).timestamp()
            intervals[name] = end_time - int(match[2]) / 1000, end_time
    return intervals


def describe_host(host: HostResults, interval: tuple[float, float], origin: float) -> list[float]:
    rates, seconds = host.compute_rates(*interval), interval[1] - interval[0]
    calibration = (host.list_events("calibration") or [{}])[0]
    return [
        *(time - origin for time in interval),
        *(rates["cpu_" + state] * seconds / 1000 for state in ("busy", "steal", "iowait")),
        *(calibration.get(name, 0.0) for name in RATE_NAMES),
    ]


def print_load_analysis(results: RunResults) -> None:
    servers = results.servers
    calibrations = [event for host in servers.values() for event in host.list_events("calibration")]
    print_table(
        "Hardware, with all servers at once",
        "Rate, Least, 10%, Half, 90%, Most",
        (
            [name, *compute_percentiles([e[name] for e in calibrations], [0, 0.1, 0.5, 0.9, 1])]
            for name in RATE_NAMES
        ),
    )
    intervals = {name: find_intervals(host) for name, host in servers.items()}
    origin = min(entry["send"][0] for entry in intervals.values() if "send" in entry)
    for phase in ("send", "build", "checkpoint", "whole load"):
        finished = {name: entry[phase] for name, entry in intervals.items() if phase in entry}
        start_time = compute_percentiles([start for start, _ in finished.values()], [0.5])[0]
        end_times = compute_percentiles([end for _, end in finished.values()], [0, 0.5, 0.9, 1])
        print_table(
            f"Load, {phase}: seconds since the load began",
            "Servers, Median start, First, Half, 90%, Last",
            [[len(finished), *(time - origin for time in [start_time, *end_times])]],
        )
        print_counters(
            f"Load, {phase}: until 90% had finished",
            [host.compute_rates(start_time, end_times[2]) for host in servers.values()],
        )
        names = sorted(finished, key=lambda name: finished[name][1])
        rows = {name: describe_host(servers[name], finished[name], origin) for name in names}
        medians = [compute_percentiles(column, [0.5])[0] for column in zip(*rows.values())]
        print_table(
            f"Load, {phase}: the last servers",
            "Host, Start, End, Busy core-s, Withheld core-s, I/O wait core-s, "
            + ", ".join(RATE_NAMES),
            [["median", *medians], *([name, *rows[name]] for name in names[-LAST_HOST_COUNT:])],
        )
