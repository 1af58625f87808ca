"""scripts/bench-peers: the checkout workload on PostgreSQL, FalkorDB, Neo4j and epochgraph."""

import argparse
import json
import os
import shlex
from pathlib import Path

from .breadth_comparison import compare_breadth
from .driver import open_driver_steps
from .neo4j_server import start_neo4j
from .options import add_graph_options, add_latency_limit_option, add_server_option
from .options import parse_positive_integer
from .peer_servers import PEER_DIRECTORY, start_epochgraph, start_falkordb, start_postgresql
from .peer_session import FIXED_CONCURRENCY_RUN, PaymentsSession
from .report_table import format_table
from .system import PROFILE_SCHEMAS, BenchmarkError, describe_hardware, run_main

SERVER_CORE_COUNT = 8
PEER_NAMES = ["postgresql", "falkordb", "neo4j"]
# Every query follows a few index entries, for which the planner's nested loops are the best plan.
POSTGRESQL_SETTINGS = {
    "plan_cache_mode": "force_generic_plan",
    "enable_seqscan": "off",
    "enable_hashjoin": "off",
    "enable_mergejoin": "off",
}


def measure_server(server_context, options, event_rate):
    with server_context as server, open_driver_steps(
        server.directory, options.driver_cpus
    ) as run_step:
        session = PaymentsSession(server, options, run_step)
        load_seconds = session.load_graph()
        result = session.measure_queries(event_rate or session.choose_event_rate())
        return result | {"load_seconds": load_seconds}


def compute_ratio(run_name: str, own_run: dict, peer_run: dict) -> float:
    """In the peer's favour, its throughput counts above the latency limit, and ours does not."""
    if run_name != FIXED_CONCURRENCY_RUN and not own_run["is_within_limit"]:
        return 0
    return own_run["queries_per_second"] / max(1e-3, peer_run["queries_per_second"])


def compare_with_peer(name, options):
    """Measures the peer, and then a new epochgraph cluster at the same event rate."""
    if name == "postgresql":
        paths = [PEER_DIRECTORY / "postgresql_payments.sql"]
        if options.profile == "production":
            paths.append(PEER_DIRECTORY / "postgresql_production.sql")
        context = start_postgresql(options.server_cpus, paths, POSTGRESQL_SETTINGS)
    elif name == "neo4j":
        context = start_neo4j(options.server_cpus)
    else:
        context = start_falkordb(options.server_cpus, options.core_count)
    peer = measure_server(context, options, options.event_rate)
    own = measure_server(
        start_epochgraph(options, PROFILE_SCHEMAS[options.profile]), options, peer["event_rate"]
    )
    ratios = {key: compute_ratio(key, own["runs"][key], run) for key, run in peer["runs"].items()}
    return {"peer": peer, "epochgraph": own, "ratios": ratios}


def format_comparison(name, comparison):
    peer, own = comparison["peer"], comparison["epochgraph"]
    units = {"queries_per_second": "q/s", "query_p99_ms": "p99 ms", "events_per_second": "ev/s"}
    rows = [
        [key, ratio] + [side["runs"][key][figure] for figure in units for side in (peer, own)]
        for key, ratio in comparison["ratios"].items()
    ]
    header = [f"{name} {peer['version']}", "ratio"]
    header += [f"{side} {unit}" for unit in units.values() for side in ("peer", "ours")]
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
        "min_template_ratio": min(
            ratio for key, ratio in ratios if key not in ("mix", FIXED_CONCURRENCY_RUN)
        ),
        "mix_16_in_flight_ratio": min(
            ratio for key, ratio in ratios if key == FIXED_CONCURRENCY_RUN
        ),
        "profile": options.profile,
        "max_p99_ms": options.max_p99_ms,
        "wrong_answers": sum(side["wrong_answers"] for side in sides),
        "comparisons": comparisons,
    }
    sections = [format_comparison(name, entry) for name, entry in comparisons.items()]
    sections.append(
        f"Against the fastest peer: {report['mix_ratio']:.2f} times on the mix, "
        f"at least {report['min_template_ratio']:.2f} times on each template, "
        f"{report['mix_16_in_flight_ratio']:.2f} times with 16 in flight"
    )
    return report, "\n\n".join(sections), [text for side in sides for text in side["mismatches"]]


def parse_options():
    parser = argparse.ArgumentParser(
        prog="scripts/bench-peers",
        description="Compares epochgraph with other databases on the same 8 cores, graph, "
        "events and queries. See docs/benchmark.md.",
    )
    add = parser.add_argument
    add("--json", type=Path, metavar="FILE", help="also write the figures as JSON")
    add("--peers", nargs="+", choices=PEER_NAMES, help="(default: all that support the profile)")
    add_graph_options(parser)
    add_server_option(parser)
    add_latency_limit_option(parser)
    add("--seconds", type=parse_positive_integer, default=2, help="per trial (default: 2)")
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
    add("--template", nargs="+", help="measure only these queries alone")
    add("--partitions", type=parse_positive_integer, default=SERVER_CORE_COUNT, help="(default: 8)")
    add(
        "--cluster-args",
        type=shlex.split,
        default=[],
        metavar="TEXT",
        help="passed to `epochgraph config generate`",
    )
    options = parser.parse_args()
    if options.profile == "checkout":
        parser.error("no peer has the statements of --profile checkout")
    supported_peers = PEER_NAMES if options.profile == "standard" else ["postgresql"]
    options.peers = options.peers or supported_peers
    if not set(options.peers) <= set(supported_peers):
        parser.error(
            f"--profile {options.profile} supports only --peers {' '.join(supported_peers)}"
        )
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
