"""The command line of scripts/bench."""

import argparse
import math
import shlex
from pathlib import Path

from .faults import FAULT_NAMES, KAFKA_FAULT_NAMES
from .kafka_source import LOCAL_BROKERS, TOPIC
from .system import PROFILE_SCHEMAS, SERVER_PROGRAM, get_core_count, get_memory_bytes

QUERY_RATE_PER_GATEWAY = 5_000
DEFAULT_STORAGE_NODE_COUNT = 6


def parse_positive_integer(text):
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not positive")
    return int(text)


def parse_rates(text):
    rates = [float(word) for word in text.split(",")]
    if not all(0 <= rate < math.inf for rate in rates):
        raise argparse.ArgumentTypeError(f"{text} has a rate that is negative or not finite")
    return rates


def add_graph_options(group) -> None:
    add = group.add_argument
    add("--profile", choices=list(PROFILE_SCHEMAS), default="standard", help="(default: standard)")
    add("--scale", type=float, default=0.1, help="1 is 120 million edges (default: 0.1)")
    add(
        "--flagged-accounts",
        type=parse_positive_integer,
        metavar="N",
        help="not of the standard profile; fewer load faster (default: 1400000)",
    )


def get_graph_arguments(options: argparse.Namespace) -> list:
    """Returns the options of add_graph_options as arguments of `epochgraph-bench load`."""
    arguments = ["--profile", options.profile, "--scale", options.scale]
    return arguments + (
        ["--flagged-accounts", options.flagged_accounts] if options.flagged_accounts else []
    )


def add_latency_limit_option(group) -> None:
    group.add_argument(
        "--max-p99-ms",
        type=float,
        default=10,
        metavar="MS",
        help="the query p99 up to which a rate counts as sustained "
        "(default: 10; checkout profile: 20)",
    )


def add_server_option(group) -> None:
    group.add_argument(
        "--server",
        type=lambda text: Path(text).resolve(),
        default=SERVER_PROGRAM,
        metavar="PROGRAM",
        help="the epochgraph binary to measure (default: this build's)",
    )


def add_workload_options(group):
    add = group.add_argument
    add_graph_options(group)
    add("--seed", type=int, default=1, help="of the graph and the event stream")
    add(
        "--loaders",
        type=parse_positive_integer,
        default=1,
        metavar="N",
        help="driver processes that divide the load; with several, the data ages during it",
    )
    add("--seconds", type=parse_positive_integer, default=60, help="of each run (default: 60)")
    add(
        "--query-rate",
        type=parse_rates,
        default=[40_000],
        metavar="Q[,Q...]",
        help="queries/s; one run for each value (default: 40000; checkout profile: 30000)",
    )
    add(
        "--event-rate",
        type=parse_rates,
        default=[250_000],
        metavar="E[,E...]",
        help="events/s; one run for each value (default: 250000)",
    )
    add(
        "--hub-rate", type=float, default=0, help="events/s for the largest merchant (default: 8%%)"
    )
    add(
        "--capacity",
        choices=["queries", "events"],
        help="search for the highest sustained rate, starting from the given one",
    )
    add_latency_limit_option(group)
    add("--fault", choices=FAULT_NAMES, nargs="+", default=[], help="one run for each fault")
    add("--fault-at", type=float, default=5, metavar="SECONDS", help="(default: 5)")
    add("--fault-seconds", type=float, default=10, help="until the restart or resume (default: 10)")
    add(
        "--settle-seconds",
        type=parse_positive_integer,
        default=0,
        help="idle time after the load; in 90 s its old versions are collected",
    )
    add(
        "--kafka",
        nargs="?",
        const=LOCAL_BROKERS,
        metavar="BROKERS",
        help=f"map the events from the empty topic {TOPIC} (default: start three brokers)",
    )
    add(
        "--kafka-format",
        choices=["json", "avro"],
        default="json",
        help="of the messages; avro also starts a schema registry (default: json)",
    )
    add(
        "--backfill",
        type=parse_positive_integer,
        metavar="ROWS",
        help="compare runs alone and beside an import, whose rows must outlast a run",
    )
    add("--template", help="send only this query template; `all`: every one in each request")
    add("--no-check", action="store_true", help="skip the oracle, for tuning runs")
    add(
        "--driver-args",
        type=shlex.split,
        default=[],
        metavar="TEXT",
        help="passed to `epochgraph-bench run`, as in --driver-args='--concurrency 64'",
    )
    add("--driver-cpus", metavar="LIST", help="pin the driver, as in 8-11")


def add_cluster_options(group):
    add = group.add_argument
    add_server_option(group)
    add("--partitions", type=parse_positive_integer, default=60, help="(default: 60)")
    add("--replicas", type=parse_positive_integer, default=3, help="(default: 3)")
    add("--storage-nodes", type=parse_positive_integer, help="(default: 6, in three zones)")
    add("--sites", action="store_true", help="three sites, without a delay, instead of zones")
    add("--gateways", type=parse_positive_integer, help="(default: that of `config generate`)")
    add(
        "--development-cluster",
        action="store_true",
        help="use `cluster start`, without TLS or zones, instead of `config generate`",
    )
    add(
        "--cluster-args",
        type=shlex.split,
        default=[],
        metavar="TEXT",
        help="passed to `config generate` or `cluster start`",
    )
    add("--cluster-cpus", metavar="LIST", help="pin the cluster, as in 0-7")
    add("--protocol", choices=["http", "bolt"], default="http", help="for the queries")
    add(
        "--keep",
        type=Path,
        metavar="DIR",
        help="leave the loaded cluster running in DIR; if DIR holds one already, use it",
    )
    add("--discard", type=Path, metavar="DIR", help="stop and delete a kept cluster, and exit")
    add("--url", nargs="+", help="use this running cluster; the token is $EPOCHGRAPH_TOKEN")
    add("--ca-file", help="certificate authority of an https --url")


def add_replay_options(group):
    add = group.add_argument
    add("--schema", type=Path, metavar="FILE", help="replaces the payments workload")
    add("--nodes", nargs="+", action="extend", default=[], metavar="LABEL=CSV")
    add("--edges", nargs="+", action="extend", default=[], metavar="TYPE:FROM:TO=CSV")
    add("--events", type=Path, metavar="FILE", help="JSON Lines, with seq counting from 1")
    add("--queries", type=Path, metavar="FILE", help="JSON Lines with query, params and name")


def get_demo_defaults():
    """Returns a workload that fits this machine, with room to spare."""
    core_count = get_core_count()
    load_share = min(1, core_count / 32)
    return {
        "scale": min(0.1, core_count / 200, round(get_memory_bytes() / 2**30 / 200, 3)),
        "seconds": 15,
        "development_cluster": True,
        "partitions": max(2, min(8, core_count // 2)),
        "storage_nodes": max(3, min(12, core_count // 6 * 3)),
        "query_rate": [20_000 * load_share],
        "event_rate": [125_000 * load_share],
    }


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(
        prog="scripts/bench",
        description="Starts a cluster, loads it, runs the checkout workload, checks the answers "
        "and prints the figures. See docs/benchmark.md.",
    )
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the figures as JSON")
    parser.add_argument("--demo", action="store_true", help="size the defaults to this machine")
    add_workload_options(parser.add_argument_group("workload"))
    add_cluster_options(parser.add_argument_group("cluster"))
    add_replay_options(parser.add_argument_group("replay of other files (no oracle)"))
    if parser.parse_args(arguments).profile == "checkout":
        parser.set_defaults(query_rate=[30_000], max_p99_ms=20)
    if parser.parse_args(arguments).demo:
        parser.set_defaults(**get_demo_defaults())
    options = parser.parse_args(arguments)

    if not 0.001 <= options.scale <= 100:
        parser.error(f"--scale {options.scale} is not between 0.001 and 100")
    if options.url and (options.fault or options.protocol != "http"):
        parser.error("--fault and --protocol need a local cluster, not --url")
    if options.backfill and (options.capacity or options.fault or options.schema):
        parser.error("--backfill excludes --capacity, --fault and --schema")
    if options.backfill and not options.event_rate[0]:
        parser.error("--backfill needs a positive --event-rate")
    if options.capacity and options.no_check:
        parser.error("--capacity excludes --no-check")
    if options.kafka and (options.schema or "pause-partition" in options.fault):
        parser.error("--kafka excludes --schema and --fault pause-partition")
    for name in set(options.fault) & set(KAFKA_FAULT_NAMES):
        if not options.kafka:
            parser.error(f"--fault {name} needs --kafka")
        if "broker" in name and options.kafka != LOCAL_BROKERS:
            parser.error(f"--fault {name} needs --kafka without BROKERS")
        if "registry" in name and options.kafka_format != "avro":
            parser.error(f"--fault {name} needs --kafka-format avro")
    if options.kafka_format == "avro" and options.kafka != LOCAL_BROKERS:
        parser.error("--kafka-format avro needs --kafka without BROKERS")
    if options.kafka == LOCAL_BROKERS and (options.url or options.keep):
        parser.error("--url and --keep need the BROKERS of --kafka")
    if options.fault and options.fault_at + options.fault_seconds >= options.seconds:
        parser.error("--seconds must exceed --fault-at plus --fault-seconds")
    if not options.schema and (options.nodes or options.edges or options.events or options.queries):
        parser.error("--nodes, --edges, --events and --queries need --schema")
    if options.schema and not options.events:
        options.event_rate = [0]
    if options.schema and not options.queries:
        options.query_rate = [0]
    if (
        options.capacity
        and not {"queries": options.query_rate, "events": options.event_rate}[options.capacity][0]
    ):
        parser.error(f"--capacity {options.capacity} needs a positive starting rate")
    replica_count = options.partitions * options.replicas
    options.storage_nodes = options.storage_nodes or min(
        replica_count, max(DEFAULT_STORAGE_NODE_COUNT, options.replicas)
    )
    if options.development_cluster and not options.gateways:
        needed_gateway_count = math.ceil(max(options.query_rate) / QUERY_RATE_PER_GATEWAY)
        options.gateways = max(2, min(needed_gateway_count, get_core_count() // 3))
    return options
