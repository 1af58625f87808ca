"""Runs the C++ load driver, and adds what is measured outside it."""

import collections
import contextlib
import itertools
import json
import re
import shlex
import statistics
import subprocess
import threading
from pathlib import Path
from typing import Callable, Iterator

from .faults import FaultInjector
from .resource_monitor import ResourceMonitor
from .system import DRIVER_PROGRAM, BenchmarkError, pin_command

APPLIED_RECORD_METRIC = "epochgraph_replica_applied_records_total"
QUERY_WORK_METRICS = {
    "edges_per_query": "epochgraph_query_edges_total",
    "sub_requests_per_query": "epochgraph_query_sub_requests_total",
    "rounds_per_query": "epochgraph_query_rounds_total",
    "sends_per_query": "epochgraph_event_loop_sends_total",
    "witness_requests_per_query": "epochgraph_query_witness_requests_total",
    "latch_sleeps_per_query": "epochgraph_event_loop_latch_sleeps_total",
}


def run_driver(arguments, cpu_list=None, handlers=None):
    """Returns the driver's JSON result. handlers maps a phase to a function of the driver's pid."""
    command = pin_command([DRIVER_PROGRAM, *arguments], cpu_list)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            for line in process.stdout:
                if handle_phase := (handlers or {}).get(line.strip()):
                    handle_phase(process.pid)
        except BaseException:
            process.kill()
            raise
    if process.returncode != 0:
        raise BenchmarkError(f"{' '.join(command)} exited with status {process.returncode}")
    return json.loads(line)


@contextlib.contextmanager
def open_driver_steps(state_directory: Path, cpu_list: str) -> Iterator[Callable[[list], dict]]:
    """Yields a function that performs a run with the given options, always in the same process."""
    command = pin_command([DRIVER_PROGRAM, "steps", "--state-dir", state_directory], cpu_list)
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:

        def run_step(arguments: list) -> dict:
            print(shlex.join(map(str, arguments)), file=process.stdin, flush=True)
            assert process.stdout is not None
            for previous_line, line in itertools.pairwise(process.stdout):
                if line == "finished\n":
                    return json.loads(previous_line)
            raise BenchmarkError(f"{' '.join(command)} exited with status {process.wait()}")

        try:
            yield run_step
        finally:
            process.kill()


def get_connection_arguments(cluster):
    return ["--url", *cluster.urls] + (["--ca-file", cluster.ca_file] if cluster.ca_file else [])


def compute_work_figures(metrics, request_count):
    """metrics holds the growth of each series during the run."""
    totals, record_counts = collections.Counter(), collections.Counter()
    for series, value in metrics.items():
        name = series.split("{")[0]
        totals[name] += value
        if name == APPLIED_RECORD_METRIC and (label := re.search(r'partition="\d+"', series)):
            record_counts[label[0]] = max(record_counts[label[0]], value)
    figures = {
        name: totals[metric] / request_count if request_count > 0 else None
        for name, metric in QUERY_WORK_METRICS.items()
    }
    if counts := list(record_counts.values()):
        figures["apply_load_ratio"] = max(counts) / statistics.median(counts)
    return figures


def compute_other_gateway_figures(report: dict, faulty_nodes: list[dict]) -> dict:
    """Leaves out the faulty nodes' own clients. A query that was never sent counts as an error."""
    addresses = {node.get(protocol) for node in faulty_nodes for protocol in ("http", "bolt")}
    gateways = report["gateways"]
    own_error_count = sum(gateways[name]["error_count"] for name in addresses & gateways.keys())
    return {"other_gateways_error_count": report["error_count"] - own_error_count}


def measure_run(
    cluster, arguments, seconds, stream, cpu_list=None, fault=None, on_start=None, on_measuring=None
):
    """Runs `epochgraph-bench run` or `replay`. fault is the last arguments of FaultInjector."""
    start_seq = cluster.get_stream(stream)["accepted_seq"]
    arguments = [*arguments, *get_connection_arguments(cluster)]
    arguments += ["--seconds", seconds, "--stream", stream, "--start-seq", start_seq]
    start_metrics = cluster.read_metrics()
    stop_event = threading.Event()
    monitor = ResourceMonitor(cluster, seconds, stop_event=stop_event)
    injector = FaultInjector(cluster, stop_event, *fault) if fault else None

    with contextlib.ExitStack() as cleanup:

        def start_threads(driver_pid):
            monitor.driver_pid = driver_pid
            for thread in filter(None, (monitor, injector)):
                thread.start()
                cleanup.callback(thread.join)
            cleanup.callback(stop_event.set)
            if on_measuring:
                on_measuring()

        report = run_driver(arguments, cpu_list, {"started": on_start, "measuring": start_threads})

    report.update(monitor.summarize_samples())
    for entry, sample in zip(report["series"], monitor.samples):
        entry.update(sample)
    if injector:
        report["fault"] = injector.report
        report.update(compute_other_gateway_figures(report, injector.nodes))
    else:  # A restart resets the counters.
        metrics = cluster.read_metrics() - start_metrics
        report.update(compute_work_figures(metrics, report["sent_request_count"]))
    for figure in ("query_p99_ms", "answered_p99_ms", "staleness_p99_ms"):
        values = [entry[figure] for entry in report["series"] if entry[figure]]
        report[f"worst_second_{figure}"] = max(values, default=None)
    # Each event is numbered, so a lost or repeated one would move the stream's position.
    report["position_error"] = cluster.get_stream(stream)["accepted_seq"] - report["final_seq"]
    return report
