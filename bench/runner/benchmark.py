"""scripts/bench: prepares a cluster, performs the runs and collects one report."""

import contextlib
import functools
import itertools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from .backfill import perform_backfill_runs
from .checkout_profile import add_checkout_figures, get_checkout_arguments
from .cluster import Cluster, LocalCluster, create_directory, discard_cluster, run_command
from .cpu_pinning import list_client_cpus, pin_driver
from .driver import get_connection_arguments, measure_run, run_driver
from .faults import prepare_fault, wait_until_healthy
from .kafka_source import TOPIC_STREAM, open_brokers, start_source
from .options import get_graph_arguments, parse_options
from .report_table import format_report
from .resource_monitor import ResourceMonitor, read_cluster_usage, sum_resident_bytes
from .system import PROFILE_SCHEMAS, BenchmarkError
from .system import describe_hardware, log_progress, run_main

STREAM = "payments"
IDLE_SECONDS = 2
BOLT_CONNECTION_COUNT = 128
# As long as the shortest time window of the queries, so that it is full when they start.
EVENTS_ONLY_SECONDS = 5
CAPACITY_PRECISION = 1.07
MAX_CAPACITY_RUN_COUNT = 12
MAX_STALENESS_P99_MS = 200


def is_sustained(run, max_p99_ms):
    """Returns whether the offered load was served within the capacity criteria."""
    backlog_seconds = run["series"][-1]["backlog_events"] / max(1, run["event_rate"])
    return (
        (run["query_p99_ms"] or 0) <= max_p99_ms
        and (run["staleness_p99_ms"] or 0) <= MAX_STALENESS_P99_MS
        and run["error_ratio"] <= 1e-3
        and backlog_seconds < 0.5
    )


def search_capacity(start_rate, run_at_rate):
    """Returns the runs of a geometric bisection for the highest sustained rate."""
    runs, passed_rate, failed_rate, rate = [], None, None, start_rate
    while len(runs) < MAX_CAPACITY_RUN_COUNT:
        runs.append(run_at_rate(round(rate)))
        passed_rate, failed_rate = (
            (rate, failed_rate) if runs[-1]["is_sustained"] else (passed_rate, rate)
        )
        if passed_rate is None or failed_rate is None:
            rate = rate / 1.5 if passed_rate is None else rate * 1.5
        elif failed_rate / passed_rate > CAPACITY_PRECISION:
            rate = (passed_rate * failed_rate) ** 0.5
        else:
            break
    return runs


class Benchmark:
    """The runs on one cluster. state_directory holds what a later invocation needs to continue."""

    def __init__(self, options, cluster, state_directory, kafka_brokers=None):
        self.options = options
        self.cluster = cluster
        self.state_directory = state_directory
        self.kafka_brokers = kafka_brokers
        self.graph = None

    def load_graph(self):
        options, graph_path = self.options, self.state_directory / "graph.json"
        if graph_path.exists():
            self.graph = json.loads(graph_path.read_text())
            return
        if self.cluster.get_stream(f"{STREAM}-load")["accepted_seq"] > 0:
            raise BenchmarkError(
                "the cluster was loaded before; pass the --keep directory of that invocation, "
                "or use an empty cluster"
            )
        self.cluster.put_schema(options.schema or PROFILE_SCHEMAS[options.profile])
        self.graph = self.import_graph() if options.schema else self.generate_graph()
        partitions = self.cluster.get_status()["partitions"]
        self.graph.update(partitions=len(partitions), replicas=len(partitions[0]["replicas"]))
        wait_until_healthy(self.cluster)
        self.graph["loading_bytes_per_edge"] = self.measure_bytes_per_edge()
        time.sleep(options.settle_seconds)
        monitor = ResourceMonitor(self.cluster, IDLE_SECONDS)
        monitor.start()
        monitor.join()
        self.graph["idle_cpu_cores"] = monitor.summarize_samples()["server_cpu_cores"]
        self.graph["bytes_per_edge"] = self.measure_bytes_per_edge()
        graph_path.write_text(json.dumps(self.graph))

    def generate_graph(self):
        log_progress(f"Loading the payments graph at scale {self.options.scale:g}")
        settings = {
            "scale": self.options.scale,
            "seed": self.options.seed,
            "profile": self.options.profile,
        }
        arguments = ["load", "--state-dir", self.state_directory]
        arguments += [*get_graph_arguments(self.options), "--seed", self.options.seed]
        arguments += get_connection_arguments(self.cluster)
        if (loader_count := self.options.loaders) == 1:
            return settings | run_driver(arguments, self.options.driver_cpus)
        arguments += ["--shard-count", loader_count, "--load-end-time", round(1000 * time.time())]

        def load_shard(index: int) -> dict:
            return run_driver([*arguments, "--shard-index", index], self.options.driver_cpus)

        with ThreadPoolExecutor(loader_count) as executor:
            reports = list(executor.map(load_shard, range(loader_count)))
        return settings | max(reports, key=lambda report: report["load_seconds"])

    def import_graph(self):
        log_progress("Importing the CSV files")
        start_time = time.monotonic()
        if self.options.nodes or self.options.edges:
            self.cluster.import_files(self.options.nodes, self.options.edges)
        load_seconds = time.monotonic() - start_time
        query = {"query": "MATCH ()-[r]->() RETURN count(r)", "timeout_ms": 60_000}
        return {
            "load_seconds": load_seconds,
            "edge_count": self.cluster.run_query(query)["rows"][0][0],
        }

    def measure_bytes_per_edge(self):
        return self.compute_bytes_per_edge(sum_resident_bytes(read_cluster_usage(self.cluster)))

    def compute_bytes_per_edge(self, resident_bytes):
        storage_bytes = sum(size for role, size in resident_bytes.items() if "storage" in role)
        stored_edge_count = self.graph["edge_count"] * self.graph["replicas"]
        return storage_bytes / stored_edge_count if storage_bytes and stored_edge_count else None

    def is_checkout_profile(self) -> bool:
        return self.graph.get("profile") == "checkout"

    def get_driver_arguments(self, query_rate, event_rate):
        options = self.options
        arguments = ["replay" if options.schema else "run", "--state-dir", self.state_directory]
        arguments += ["--query-rate", query_rate, "--event-rate", event_rate]
        for name in ("events", "queries", "template", "hub_rate"):
            if value := getattr(options, name):
                arguments += ["--" + name.replace("_", "-"), value]
        if self.is_checkout_profile():
            arguments += get_checkout_arguments(query_rate, options.driver_args)
        if self.kafka_brokers:
            arguments += self.kafka_brokers.get_driver_arguments()
        if options.protocol != "http":
            arguments += ["--query-url", *self.cluster.get_urls(options.protocol)]
            # A Bolt connection runs one query at a time, and the official drivers pipeline none.
            for name, value in ("--connections", BOLT_CONNECTION_COUNT), ("--pipeline-depth", 1):
                if not any(word.startswith(name) for word in options.driver_args):
                    arguments += [name, value]
        return arguments

    def measure_run(self, arguments, seconds, fault=None, on_measuring=None, on_start=None):
        cpus = [] if self.options.driver_cpus else list_client_cpus(self.cluster.get_nodes())
        arguments = arguments + (["--busy-poll"] if len(cpus) > 1 else [])

        def pin_run(driver_pid):
            if cpus:
                pin_driver(driver_pid, cpus, arguments[arguments.index("--event-rate") + 1])
            if on_start:
                on_start()

        cpu_list = self.options.driver_cpus
        stream = TOPIC_STREAM if self.kafka_brokers else STREAM
        return measure_run(
            self.cluster, arguments, seconds, stream, cpu_list, fault, pin_run, on_measuring
        )

    def measure_event_cost(self):
        """Returns the server's CPU seconds per event, from a run without queries."""
        event_rate = self.options.event_rate[0]
        if self.options.schema or event_rate == 0:
            return None
        log_progress(f"Running {event_rate:,.0f} events/s alone for {EVENTS_ONLY_SECONDS} s")
        arguments = self.get_driver_arguments(0, event_rate) + ["--warmup-seconds", 1]
        run = self.measure_run(arguments, EVENTS_ONLY_SECONDS)
        if run["server_cpu_cores"] is None or run["events_per_second"] == 0:
            return None
        return run["server_cpu_cores"] / run["events_per_second"]

    def require_healthy_cluster(self):
        if not wait_until_healthy(self.cluster):
            raise BenchmarkError(f"the cluster is not healthy: {self.cluster.get_status()}")

    def perform_run(
        self, query_rate, event_rate, fault_name=None, on_start=None, on_measuring=None
    ):
        options = self.options
        self.require_healthy_cluster()
        if fault_name:
            prepare_fault(self.cluster, fault_name)
        log_progress(
            f"Running {query_rate:,.0f} queries/s and {event_rate:,.0f} events/s "
            f"for {options.seconds} s" + (f" with {fault_name}" if fault_name else "")
        )
        arguments = self.get_driver_arguments(query_rate, event_rate) + options.driver_args
        arguments += ["--wait-accepted"] if fault_name == "pause-partition" else []
        fault = (fault_name, options.fault_at, options.fault_seconds, self.kafka_brokers)
        run = self.measure_run(
            arguments, options.seconds, fault if fault_name else None, on_measuring, on_start
        )
        run.update(query_rate=query_rate, event_rate=event_rate)
        run["is_sustained"] = is_sustained(run, options.max_p99_ms)
        if self.is_checkout_profile():
            add_checkout_figures(run)
        sizes = [
            self.compute_bytes_per_edge(entry.get("resident_bytes", {})) for entry in run["series"]
        ]
        run["peak_bytes_per_edge"] = max(filter(None, sizes), default=None)
        if len(sizes) >= 900 and all(sizes[270:900]):
            # Means of 30 s, because compaction and checkpoints make single samples noisy.
            run["memory_growth_ratio"] = sum(sizes[870:900]) / sum(sizes[270:300]) - 1
        return run

    def perform_runs(self):
        options = self.options
        query_rate, event_rate = options.query_rate[0], options.event_rate[0]
        if options.capacity == "queries":
            return search_capacity(query_rate, lambda rate: self.perform_run(rate, event_rate))
        if options.capacity == "events":
            return search_capacity(event_rate, lambda rate: self.perform_run(query_rate, rate))
        if options.backfill:
            return perform_backfill_runs(
                *(self.cluster, self.state_directory, options.backfill, options.seconds),
                functools.partial(self.perform_run, query_rate, event_rate, None),
            )
        plan = itertools.product(options.query_rate, options.event_rate, options.fault or [None])
        return list(itertools.starmap(self.perform_run, plan))

    def check_answers(self):
        if self.options.schema or self.options.no_check:
            return {"checked_answers": 0, "wrong_answers": 0}
        log_progress("Checking the sampled answers")
        return run_driver(["check", "--state-dir", self.state_directory])

    def collect_report(self):
        self.load_graph()
        if self.kafka_brokers:
            start_source(self.cluster, self.kafka_brokers, self.options.profile)
        (self.state_directory / "samples.jsonl").write_text("")
        event_cost = self.measure_event_cost()
        runs = self.perform_runs()
        for run in runs:
            if event_cost and run["queries_per_second"] > 0:
                query_cores = run["server_cpu_cores"] - event_cost * run["events_per_second"]
                run["cpu_us_per_query"] = 1e6 * query_cores / run["queries_per_second"]
        main_run = runs[0]
        if self.options.capacity:
            figure = f"{self.options.capacity}_per_second"
            main_run = max(runs, key=lambda run: (run["is_sustained"], run[figure]))
        roles = [role for node in self.cluster.get_nodes() for role in node["roles"]]
        report = {
            "format_version": 1,
            "command": ["scripts/bench", *sys.argv[1:]],
            "server_version": None
            if self.options.url
            else run_command([self.options.server, "--version"]).strip(),
            "hardware": describe_hardware(),
            "round_trip_ms": self.cluster.measure_round_trip_ms(),
            "process_counts": {role: roles.count(role) for role in sorted(set(roles))},
            "cpu_us_per_event": event_cost and 1e6 * event_cost,
        }
        return report | self.graph | main_run | {"runs": runs if len(runs) > 1 else []}


def open_state_directory(options):
    """Returns a context manager that yields the --keep directory, or a temporary one."""
    if options.keep and not (options.keep / "kept-benchmark").exists():
        if options.keep.exists() and any(options.keep.iterdir()):
            raise BenchmarkError(f"--keep {options.keep} is neither empty nor a kept benchmark")
        options.keep.mkdir(parents=True, exist_ok=True)
        (options.keep / "kept-benchmark").touch()
    return contextlib.nullcontext(options.keep.resolve()) if options.keep else create_directory()


def open_cluster(options, directory):
    if options.url:
        return Cluster(options.server, [url.rstrip("/") for url in options.url], options.ca_file)
    cluster = LocalCluster(options.server, directory / "cluster", options.cluster_cpus)
    if cluster.is_created():
        cluster.start_nodes()
        return cluster
    log_progress(
        f"Starting {options.partitions} partitions x {options.replicas} replicas on "
        f"{options.storage_nodes} storage nodes"
    )
    if not options.development_cluster:
        arguments = ["--partitions", options.partitions, "--storage-nodes", options.storage_nodes]
        arguments += ["--gateways", options.gateways] if options.gateways else []
        cluster.generate_cluster(
            options.storage_nodes, options.replicas, arguments + options.cluster_args, options.sites
        )
        return cluster
    cluster.create_cluster(
        options.partitions,
        options.replicas,
        options.storage_nodes,
        options.gateways,
        options.cluster_args,
    )
    return cluster


def list_failures(report):
    runs = report["runs"] or [report]
    failures = [f"wrong answer: {mismatch}" for mismatch in report.get("mismatches", [])]
    for run in runs:
        if run["position_error"]:
            failures.append(
                f"the stream is {run['position_error']} events past seq {run['final_seq']}"
            )
        if error := run.get("fault", {}).get("error"):
            failures.append(f"fault injection failed: {error}")
        if not run.get("import_outlasted_run", True):
            failures.append("the import ended before the run; pass more rows to --backfill")
        if run["query_rate"] > 0 and run["answer_count"] == 0 and len(runs) == 1:
            failures.append("no query was answered")
    return failures


def main():
    options = parse_options()
    if options.discard:
        if not (options.discard / "kept-benchmark").exists():
            raise BenchmarkError(f"{options.discard} was not created by --keep")
        return discard_cluster(options.discard)
    with (
        open_state_directory(options) as directory,
        open_brokers(options.kafka, options.kafka_format, directory) as kafka_brokers,
    ):
        cluster = open_cluster(options, directory)
        benchmark = Benchmark(options, cluster, directory, kafka_brokers)
        report = benchmark.collect_report()
        if not options.keep and not options.url:
            cluster.stop_nodes()  # Frees the memory for the oracle.
        report |= benchmark.check_answers()
    if options.json:
        options.json.write_text(json.dumps(report, indent=1) + "\n")
    print(format_report(report))
    if failures := list_failures(report):
        raise BenchmarkError("\n".join(failures))


if __name__ == "__main__":
    run_main(main)
