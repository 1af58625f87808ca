"""Performs one step of the run on one host. All hosts perform each step at the same time."""

import argparse
from pathlib import Path

from .host_run import HostRun
from .machine_monitor import run_monitor
from .timetable import create_timetable


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True, help="Programs and configuration")
    parser.add_argument("--host", required=True, help="As in the configuration or drivers.txt")
    parser.add_argument("--work-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--experiment-file", type=Path, required=True, help="On a tmpfs")
    parser.add_argument("--listen-host", help="The address that the probe binds; default: --host")
    parser.add_argument("--probe-port", type=int, default=7480, help="The first of two ports")
    parser.add_argument("--scale", type=float, default=100)
    steps = parser.add_subparsers(dest="step", required=True)
    for name in ("start", "monitor", "probe", "archive", "stop"):
        steps.add_parser(name)
    steps.add_parser("calibrate").add_argument("--disk-mib", type=int, default=1024)
    steps.add_parser("load").add_argument(
        "end_time", type=float, help="The expected end of the load, in seconds since 1970"
    )
    run = steps.add_parser("run")
    run.add_argument("start_time", type=float, help="In seconds since 1970")
    run.add_argument("--time-factor", type=float, default=1, help="Scales the phases' lengths")
    run.add_argument("--rate-factor", type=float, default=1, help="Scales all rates")
    run.add_argument("--follower-arguments", default="", help="For `epochgraph-bench follow`")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    run = HostRun(options)
    {
        "start": run.start_host,
        "monitor": lambda: run_monitor(run.directory),
        "probe": run.run_probe,
        "calibrate": run.calibrate_host,
        "load": run.load_graph,
        "run": lambda: run.run_timetable(create_timetable(options.start_time, options.time_factor)),
        "archive": run.archive_results,
        "stop": run.stop_processes,
    }[options.step]()


main()
