"""scripts/bench-full-size: memory, disk writes, restart and rebuild of large replicas."""

import argparse
import json
import os
import shutil
import signal
import time
from pathlib import Path

from .benchmark import Benchmark, list_failures, open_cluster, open_state_directory
from .cluster import LocalCluster
from .driver import get_connection_arguments, run_driver
from .faults import is_healthy, wait_until_exited
from .options import get_graph_arguments, parse_options
from .report_table import format_number
from .system import BenchmarkError, log_progress, run_main

RECOVERY_TIMEOUT_SECONDS = 900
POLL_INTERVAL_SECONDS = 0.1
# Until then, the status may describe the killed process.
REPORT_EXPIRY_SECONDS = 2
FILL_PROBE_SECONDS = 10
RETENTION_SECONDS = 60
MAX_WRITE_RATIO = 4
PRINTED_RUN_FIGURES = [
    *("edge_count", "load_seconds", "bytes_per_edge", "peak_bytes_per_edge", "events_per_second"),
    *("queries_per_second", "query_p99_ms", "error_count", "cpu_us_per_query"),
]


class HubBenchmark(Benchmark):
    """A benchmark whose largest merchant has the share options.hub_payment_share."""

    def generate_graph(self) -> dict:
        options = self.options
        arguments = ["load", "--state-dir", self.state_directory, "--seed", options.seed]
        arguments += ["--hub-payment-share", options.hub_payment_share]
        arguments += get_graph_arguments(options) + get_connection_arguments(self.cluster)
        settings = {"scale": options.scale, "seed": options.seed, "profile": options.profile}
        return settings | run_driver(arguments, options.driver_cpus)


def get_storage_node(cluster: LocalCluster) -> dict:
    return next(node for node in cluster.get_nodes() if node["partitions"])


def sum_metric(cluster: LocalCluster, name: str) -> float:
    """Returns the sum of the series `name` of the node that get_storage_node selects."""
    label = f'node="{get_storage_node(cluster)["id"]}"'
    return sum(
        value
        for series, value in cluster.read_metrics().items()
        if series.split("{")[0] == f"epochgraph_{name}" and label in series
    )


def measure_checkpoint_bytes(cluster: LocalCluster) -> int:
    directory = Path(get_storage_node(cluster)["data_dir"]) / "storage" / "checkpoints"
    return sum(path.stat().st_size for path in directory.iterdir() if path.suffix == "")


def measure_recovery(cluster: LocalCluster, has_lost_disk: bool) -> float:
    """Kills a storage node, and returns the seconds from its start until all replicas serve."""
    node = get_storage_node(cluster)
    os.kill(node["pid"], signal.SIGKILL)
    wait_until_exited(node["pid"])
    time.sleep(REPORT_EXPIRY_SECONDS)
    if has_lost_disk:
        shutil.rmtree(node["data_dir"])
    start_time = time.monotonic()
    last_error = None
    try:
        cluster.start_nodes("--node", node["id"])
    except BenchmarkError as error:  # The command may time out before a large replica is loaded.
        last_error = error
    while time.monotonic() < start_time + RECOVERY_TIMEOUT_SECONDS:
        try:
            if is_healthy(cluster.get_status()):
                return time.monotonic() - start_time
        except BenchmarkError as error:  # The node may be the only gateway.
            last_error = error
        time.sleep(POLL_INTERVAL_SECONDS)
    raise BenchmarkError(f"{node['id']} does not serve after its start; last error: {last_error}")


def fill_wal(benchmark: Benchmark, event_rate: float) -> None:
    """Sends events until the WAL has the size at which the default settings write a checkpoint."""
    cluster = benchmark.cluster
    target_bytes = measure_checkpoint_bytes(cluster) / MAX_WRITE_RATIO
    arguments = [*benchmark.get_driver_arguments(0, event_rate), "--warmup-seconds", 0]
    start_bytes = sum_metric(cluster, "storage_wal_bytes")
    benchmark.measure_run(arguments, FILL_PROBE_SECONDS)
    wal_bytes = sum_metric(cluster, "storage_wal_bytes")
    seconds = round((target_bytes - wal_bytes) * FILL_PROBE_SECONDS / (wal_bytes - start_bytes))
    if seconds > 0:
        log_progress(f"Filling the WAL with {event_rate:,.0f} events/s for {seconds} s")
        benchmark.measure_run(arguments, seconds)
    # One thread replays the retained epochs, which should not have this rate.
    time.sleep(RETENTION_SECONDS)


def measure_figures(benchmark: Benchmark, options: argparse.Namespace) -> dict:
    cluster = benchmark.cluster
    report = benchmark.collect_report()
    if failures := list_failures(report):
        raise BenchmarkError("\n".join(failures))
    figures = {name: report.get(name) for name in PRINTED_RUN_FIGURES}
    if options.fill_wal:
        fill_wal(benchmark, options.fill_wal)
    figures["checkpoint_bytes"] = measure_checkpoint_bytes(cluster)
    for name in ("wal_written_bytes", "checkpoint_written_bytes", "checkpoints"):
        figures[name] = sum_metric(cluster, f"storage_{name}_total")
    figures["wal_bytes_at_restart"] = sum_metric(cluster, "storage_wal_bytes")
    for name in options.recover:
        log_progress(f"Measuring a {name}")
        figures[f"{name}_seconds"] = measure_recovery(cluster, name == "rebuild")
        log_progress(json.dumps(figures))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="scripts/bench-full-size",
        description="Loads a graph, runs the workload, and then times the recovery of one storage "
        "node. The other options are those of scripts/bench.",
        allow_abbrev=False,
    )
    parser.add_argument("--recover", nargs="+", choices=["restart", "rebuild"], default=[])
    parser.add_argument(
        "--hub-payment-share", type=float, help="the largest merchant's share of all payments"
    )
    parser.add_argument(
        "--fill-wal",
        type=float,
        metavar="EVENT_RATE",
        help="after the run, send events at this rate until the WAL has its greatest size",
    )
    options, bench_arguments = parser.parse_known_args()
    bench_options = parse_options(bench_arguments)
    if bench_options.url:
        parser.error("--url is not supported, because the nodes must be local")
    bench_options.hub_payment_share = options.hub_payment_share
    with open_state_directory(bench_options) as directory:
        cluster = open_cluster(bench_options, directory)
        benchmark_class = HubBenchmark if options.hub_payment_share else Benchmark
        benchmark = benchmark_class(bench_options, cluster, directory)
        figures = measure_figures(benchmark, options)
        if not bench_options.keep:
            cluster.stop_nodes()  # Frees the memory for the oracle.
        answers = benchmark.check_answers()
    figures |= {name: answers[name] for name in ("checked_answers", "wrong_answers")}
    if bench_options.json:
        bench_options.json.write_text(json.dumps(figures, indent=1) + "\n")
    print("\n".join(f"{name:26} {format_number(value)}" for name, value in figures.items()))
    if mismatches := answers.get("mismatches"):
        raise BenchmarkError("\n".join(f"wrong answer: {mismatch}" for mismatch in mismatches))


if __name__ == "__main__":
    run_main(main)
