"""scripts/bench-interference: checkout latency while background work runs, phase by phase."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from .benchmark import Benchmark, open_cluster, open_state_directory
from .cluster import LocalCluster, create_directory, run_command
from .faults import wait_until_exited, wait_until_healthy
from .options import parse_options, parse_positive_integer
from .system import BenchmarkError, log_progress, run_main

SCAN_QUERY = "MATCH (:Card)-[p:PAID]->(:Merchant) WHERE p.amount % 7 = 0 RETURN count(p)"
# PAID has no TTL, so the result depends only on the stream's position.
CHECKSUM_QUERY = "MATCH (:Card)-[p:PAID]->(:Merchant) RETURN count(p), sum(p.amount)"
SCAN_TIMEOUT_MS = 100_000


def measure_seconds(operation, *arguments):
    start_time = time.monotonic()
    operation(*arguments)
    return time.monotonic() - start_time


def run_client(cluster, *arguments):
    return run_command([cluster.program, *arguments, "--url", ",".join(cluster.urls)])


def compute_checksum(cluster):
    return cluster.run_query({"query": CHECKSUM_QUERY, "timeout_ms": SCAN_TIMEOUT_MS})["rows"]


class Operations:
    """The background work of each phase. backup_directory holds the latest backup."""

    def __init__(self, cluster, backup_directory):
        self.cluster = cluster
        self.backup_directory = backup_directory

    def run_none(self):
        time.sleep(0.1)

    def run_scan(self):
        self.cluster.run_query({"query": SCAN_QUERY, "timeout_ms": SCAN_TIMEOUT_MS})

    def run_rebuild(self):
        node = next(node for node in self.cluster.get_nodes() if node["partitions"])
        os.kill(node["pid"], signal.SIGKILL)
        wait_until_exited(node["pid"])
        time.sleep(0.5)
        shutil.rmtree(node["data_dir"])
        self.cluster.start_nodes("--node", node["id"])
        time.sleep(0.5)
        wait_until_healthy(self.cluster)

    def run_backup(self):
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        run_client(self.cluster, "backup", "--to", self.backup_directory)


def run_phases(operations, phases, run_seconds):
    """Repeats each phase's operation, and at least once, until the phase's time has elapsed."""
    start_time = time.monotonic()
    results = []
    for name, seconds in phases:
        first_second = time.monotonic() - start_time
        durations = [measure_seconds(getattr(operations, f"run_{name}"))]
        # An operation that would end after the phase is not started.
        while time.monotonic() - start_time + durations[-1] < first_second + seconds:
            durations.append(measure_seconds(getattr(operations, f"run_{name}")))
        end_second = round(time.monotonic() - start_time)
        results.append(
            {
                "name": name,
                "first_second": round(first_second),
                "end_second": max(end_second, round(first_second) + 1),
                "operation_seconds": durations if name != "none" else [],
                "outlasted_run": end_second > run_seconds,
            }
        )
    return results


def measure_phases(benchmark, operations, phases):
    options = benchmark.options
    run_seconds = sum(seconds for _, seconds in phases)
    arguments = benchmark.get_driver_arguments(options.query_rate[0], options.event_rate[0])
    log_progress(f"Running the checkout workload for {run_seconds} s")
    with ThreadPoolExecutor(1) as executor:
        futures = []
        run = benchmark.measure_run(
            arguments + options.driver_args,
            run_seconds,
            on_measuring=lambda: futures.append(
                executor.submit(run_phases, operations, phases, run_seconds)
            ),
        )
        return {"phases": futures[0].result(), "series": run["series"]}


def measure_restore(operations, options, bench_options):
    """Times a backup of the idle cluster, its verification, and its restore into a new cluster."""
    log_progress("Backing up the idle cluster, and verifying the backup")
    directory = operations.backup_directory
    verify_command = [bench_options.server, "backup", "verify", directory]
    figures = {
        "idle_backup_seconds": measure_seconds(operations.run_backup),
        "backup_mib": sum(path.stat().st_size for path in directory.iterdir()) / 2**20,
        "verify_seconds": measure_seconds(run_command, verify_command),
    }
    expected_checksum = compute_checksum(operations.cluster)
    partition_count, replica_count = options.restore_partitions, options.restore_replicas
    log_progress(f"Restoring into {partition_count} partitions x {replica_count} replicas")
    with create_directory(options.scratch_dir) as restore_directory:
        cluster = LocalCluster(bench_options.server, restore_directory / "cluster")
        storage_node_count = max(partition_count, replica_count)
        layout = ["--partitions", partition_count, "--storage-nodes", storage_node_count]
        cluster.generate_cluster(storage_node_count, replica_count, layout)
        figures["restore_seconds"] = measure_seconds(
            run_client, cluster, "restore", "--from", directory
        )
        if (checksum := compute_checksum(cluster)) != expected_checksum:
            raise BenchmarkError(f"the restored graph has {checksum}, not {expected_checksum}")
    return figures


def print_phase_table(phases, series):
    print("phase    seconds  p50 ms  p99 ms (median, worst second)  staleness  errors  operation s")
    for phase in phases:
        seconds = series[phase["first_second"] : phase["end_second"]]
        if not seconds:
            print(f"{phase['name']:8} began after the run; lengthen the earlier phases")
            continue
        p99_values = [second["query_p99_ms"] or 0 for second in seconds]
        durations = phase["operation_seconds"]
        print(
            f"{phase['name']:8} {len(seconds):7}"
            f" {statistics.median(second['query_p50_ms'] or 0 for second in seconds):7.2f}"
            f" {statistics.median(p99_values):14.2f} {max(p99_values):15.2f}"
            f" {max(second['staleness_p99_ms'] or 0 for second in seconds):10.0f}"
            f" {sum(second['error_count'] for second in seconds):7}"
            + (f" {statistics.median(durations):12.2f} x {len(durations)}" if durations else "")
            + (" (ended after the run)" if phase["outlasted_run"] else "")
        )


def parse_phase(text):
    name, _, seconds = text.partition("=")
    if not hasattr(Operations, f"run_{name}"):
        raise argparse.ArgumentTypeError(f"{name} is not none, scan, rebuild or backup")
    return name, parse_positive_integer(seconds)


def parse_arguments():
    parser = argparse.ArgumentParser(
        prog="scripts/bench-interference",
        description=__doc__,
        epilog="Other options are those of scripts/bench, such as --scale and --keep.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    add(
        "--phases",
        type=parse_phase,
        nargs="*",
        default=[("none", 10), ("scan", 10), ("rebuild", 20), ("backup", 20)],
        metavar="NAME=SECONDS",
        help="(default: none=10 scan=10 rebuild=20 backup=20)",
    )
    add(
        "--restore-partitions",
        type=parse_positive_integer,
        help="afterwards time backup, verify, and restore into this many partitions",
    )
    add("--restore-replicas", type=parse_positive_integer, default=3, help="(default: 3)")
    add("--scratch-dir", help="for the backup and the restored cluster (default: build)")
    options, bench_arguments = parser.parse_known_args()
    return options, parse_options(bench_arguments)


def main():
    options, bench_options = parse_arguments()
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(open_state_directory(bench_options))
        scratch_directory = cleanup.enter_context(create_directory(options.scratch_dir))
        benchmark = Benchmark(bench_options, open_cluster(bench_options, directory), directory)
        benchmark.load_graph()
        benchmark.require_healthy_cluster()
        operations = Operations(benchmark.cluster, scratch_directory / "backup")
        report = {"format_version": 1}
        if options.phases:
            (directory / "samples.jsonl").write_text("")
            report |= measure_phases(benchmark, operations, options.phases)
            print_phase_table(report["phases"], report["series"])
            report |= benchmark.check_answers()
            print(f"{report['checked_answers']} answers checked, {report['wrong_answers']} wrong")
        if options.restore_partitions:
            figures = measure_restore(operations, options, bench_options)
            print("\n".join(f"{name:20} {value:8.1f}" for name, value in figures.items()))
            report |= figures
    if bench_options.json:
        bench_options.json.write_text(json.dumps(report, indent=1) + "\n")
    if mismatches := report.get("mismatches"):
        raise BenchmarkError("\n".join(f"wrong answer: {mismatch}" for mismatch in mismatches))


if __name__ == "__main__":
    run_main(main)
