"""scripts/bench-peers: the checkout workload on PostgreSQL, FalkorDB and epochgraph."""

import argparse
import json
import math
import os
import shlex
from pathlib import Path

from .breadth_comparison import compare_breadth
from .driver import run_driver
from .options import parse_positive_integer
from .peer_servers import PEER_DIRECTORY, start_epochgraph, start_falkordb, start_postgresql
from .report_table import format_table
from .system import BenchmarkError, describe_hardware, log_progress, run_main

SERVER_CORE_COUNT = 8
PEAK_EVENT_RATE = 250_000
DRIVER_THREAD_COUNT = 4
# Closed-loop settings, as (connections, queries in flight). Each server gets its best on the mix.
CLIENT_SETTINGS = [(16, 16), (16, 128), (64, 64), (64, 512), (64, 2048)]
# Above this median, more queries in flight would only lengthen the queue.
SATURATED_LATENCY_MS = 50
# Every query follows a few index entries, for which the planner's nested loops are the best plan.
POSTGRESQL_SETTINGS = {
    "plan_cache_mode": "force_generic_plan",
    "enable_seqscan": "off",
    "enable_hashjoin": "off",
    "enable_mergejoin": "off",
}


class PaymentsSession:
    """Successive runs of the payments workload on one server."""

    def __init__(self, server, options):
        self.server = server
        self.options = options
        self.position = 0

    def run_command(self, command, *arguments):
        words = [command, "--state-dir", self.server.directory, *arguments]
        return run_driver(words, self.options.driver_cpus)

    def load_graph(self):
        log_progress(f"{self.server.name}: loading scale {self.options.scale:g}")
        self.server.prepare_database("before load")
        report = self.run_command(
            "load", "--scale", self.options.scale, *self.server.driver_arguments
        )
        self.server.prepare_database("after load")
        return report["load_seconds"]

    def run_load(
        self, seconds, event_rate, client_setting=(1, 0), extra_arguments=(), sample_interval=0
    ):
        connection_count, concurrency = client_setting
        report = self.run_command(
            *("run", *self.server.driver_arguments, "--start-seq", self.position),
            *("--seconds", seconds, "--warmup-seconds", 0.5, "--event-rate", event_rate),
            *("--query-rate", 0, "--probe-rate", 0, "--concurrency", concurrency),
            *("--query-threads", DRIVER_THREAD_COUNT, "--batch-ms", 20),
            *("--connections", max(1, connection_count // DRIVER_THREAD_COUNT)),
            *("--timeout-ms", 30_000, "--max-staleness-ms", 0),
            *("--sample-interval", sample_interval, *extra_arguments),
        )
        self.position = report["final_seq"]
        if report["errors"]:
            log_progress(f"{self.server.name}: failed queries: {report['errors']}")
        return report

    def choose_event_rate(self):
        """Returns half of what the server ingests without queries, or the peak rate."""
        capacity = self.run_load(5, 2 * PEAK_EVENT_RATE)["events_per_second"]
        log_progress(f"{self.server.name}: ingests {capacity:,.0f} events/s without queries")
        return min(PEAK_EVENT_RATE, max(100, round(capacity / 2, -2)))

    def measure_queries(self, event_rate):
        name, options = self.server.name, self.options
        log_progress(f"{name}: filling the queries' time windows at {event_rate:,.0f} events/s")
        self.run_load(options.fill_seconds, event_rate)
        trials = {}
        for setting in CLIENT_SETTINGS:
            trials[setting] = self.run_load(2, event_rate, setting)
            if (trials[setting]["query_p50_ms"] or math.inf) > SATURATED_LATENCY_MS:
                break
        setting = max(trials, key=lambda key: rank_trial(trials[key], event_rate))
        runs = {"mix": self.run_load(2 * options.seconds, event_rate, setting)}
        for template in runs["mix"]["templates"]:
            runs[template] = self.run_load(
                options.seconds, event_rate, setting, ["--template", template]
            )
        self.run_load(2, 0, CLIENT_SETTINGS[0], sample_interval=1)
        check = self.run_command("check")
        figures = (
            "queries_per_second",
            "events_per_second",
            "query_p50_ms",
            "query_p99_ms",
            "error_count",
        )
        log_progress(f"{name}: {runs['mix']['queries_per_second']:,.0f} queries/s on the mix")
        return {
            "version": self.server.version,
            "event_rate": event_rate,
            "connections": setting[0],
            "concurrency": setting[1],
            "runs": {key: {figure: run[figure] for figure in figures} for key, run in runs.items()},
            **{key: check[key] for key in ("checked_answers", "wrong_answers", "mismatches")},
        }


def rank_trial(report, event_rate):
    """A setting that starves the event stream ranks below every setting that does not."""
    return min(0.9, report["events_per_second"] / event_rate), report["queries_per_second"]


def measure_server(server_context, options, event_rate):
    with server_context as server:
        session = PaymentsSession(server, options)
        load_seconds = session.load_graph()
        result = session.measure_queries(event_rate or session.choose_event_rate())
        return result | {"load_seconds": load_seconds}


def compare_with_peer(name, options):
    """Measures the peer, and then a new epochgraph cluster at the same event rate."""
    if name == "postgresql":
        statement_path = PEER_DIRECTORY / "postgresql_payments.sql"
        context = start_postgresql(options.server_cpus, statement_path, POSTGRESQL_SETTINGS)
    else:
        context = start_falkordb(options.server_cpus, options.core_count)
    peer = measure_server(context, options, options.event_rate)
    own = measure_server(start_epochgraph(options), options, peer["event_rate"])
    ratios = {
        key: own["runs"][key]["queries_per_second"] / max(1e-3, run["queries_per_second"])
        for key, run in peer["runs"].items()
    }
    return {"peer": peer, "epochgraph": own, "ratios": ratios}


def format_comparison(name, comparison):
    peer, own = comparison["peer"], comparison["epochgraph"]
    rows = [
        [
            key,
            peer["runs"][key]["queries_per_second"],
            own["runs"][key]["queries_per_second"],
            ratio,
        ]
        + [peer["runs"][key]["events_per_second"], own["runs"][key]["events_per_second"]]
        for key, ratio in comparison["ratios"].items()
    ]
    header = [
        f"{name} {peer['version']}",
        "peer q/s",
        "ours q/s",
        "ratio",
        "peer ev/s",
        "ours ev/s",
    ]
    return (
        f"{format_table(header, rows)}\nchecked answers: peer {peer['checked_answers']:,} "
        f"({peer['wrong_answers']} wrong), ours {own['checked_answers']:,} "
        f"({own['wrong_answers']} wrong)"
    )


def compare_payments(options):
    """Returns the report, its text and the list of wrong answers."""
    comparisons = {name: compare_with_peer(name, options) for name in options.peers}
    ratios = [item for entry in comparisons.values() for item in entry["ratios"].items()]
    sides = [entry[side] for entry in comparisons.values() for side in ("peer", "epochgraph")]
    report = {
        "mix_ratio": min(ratio for key, ratio in ratios if key == "mix"),
        "min_template_ratio": min(ratio for key, ratio in ratios if key != "mix"),
        "wrong_answers": sum(side["wrong_answers"] for side in sides),
        "comparisons": comparisons,
    }
    sections = [format_comparison(name, entry) for name, entry in comparisons.items()]
    sections.append(
        f"Against the fastest peer: {report['mix_ratio']:.2f} times on the mix, "
        f"at least {report['min_template_ratio']:.2f} times on each template"
    )
    return report, "\n\n".join(sections), [text for side in sides for text in side["mismatches"]]


def parse_options():
    parser = argparse.ArgumentParser(
        prog="scripts/bench-peers",
        description="Compares epochgraph with PostgreSQL and FalkorDB on the same 8 cores, graph, "
        "events and queries. See docs/benchmark.md.",
    )
    add = parser.add_argument
    add("--json", type=Path, metavar="FILE", help="also write the figures as JSON")
    add(
        "--peers", nargs="+", choices=["postgresql", "falkordb"], default=["postgresql", "falkordb"]
    )
    add("--scale", type=float, default=0.1, help="(default: 0.1)")
    add("--seconds", type=parse_positive_integer, default=4, help="per template (default: 4)")
    add(
        "--fill-seconds",
        type=parse_positive_integer,
        default=60,
        help="of events before the queries (default: 60, the window of ring_merchants)",
    )
    add("--event-rate", type=parse_positive_integer, help="(default: half of each peer's capacity)")
    add(
        "--breadth",
        type=parse_positive_integer,
        nargs="*",
        metavar="CUSTOMERS",
        help="instead, time 37 queries of another schema at these sizes (default: 20000 200000)",
    )
    add("--template", nargs="+", help="with --breadth: only these queries")
    add("--partitions", type=parse_positive_integer, help="(default: 7)")
    add("--storage-nodes", type=parse_positive_integer, help="(default: one per partition)")
    add("--gateways", type=parse_positive_integer, help="(default: one per storage node)")
    add(
        "--cluster-args",
        type=shlex.split,
        metavar="TEXT",
        help="passed to `epochgraph cluster start` (default: colocated gateways and pin_threads)",
    )
    options = parser.parse_args()
    # A core per polling node is fastest; the eighth core is left to the sequencers.
    options.partitions = options.partitions or 7
    options.storage_nodes = options.storage_nodes or options.partitions
    options.gateways = options.gateways or options.storage_nodes
    if options.cluster_args is None:
        options.cluster_args = ["--colocate-gateways", "--set", "pin_threads=true"]
    cpus = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
    options.core_count = min(SERVER_CORE_COUNT, len(cpus))
    options.server_cpus = ",".join(cpus[-SERVER_CORE_COUNT:])
    options.driver_cpus = ",".join(cpus[:-SERVER_CORE_COUNT] or cpus)
    return options


def main():
    options = parse_options()
    compare = compare_payments if options.breadth is None else compare_breadth
    report, text, mismatches = compare(options)
    report |= {
        "format_version": 1,
        "hardware": describe_hardware(),
        "server_cores": options.core_count,
    }
    if options.json:
        options.json.write_text(json.dumps(report, indent=1) + "\n")
    print(text)
    if mismatches:
        raise BenchmarkError("wrong answers:\n" + "\n".join(mismatches))


if __name__ == "__main__":
    run_main(main)
