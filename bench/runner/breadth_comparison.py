"""scripts/bench-peers --breadth: 37 queries of another schema, beside PostgreSQL."""

import argparse
import json
import math
import re
import statistics
import time

from .banking_graph import EDGE_FILES, NODE_FILES, BankingGraph
from .cluster import create_directory
from .driver import run_driver
from .peer_servers import PEER_DIRECTORY, read_statements, start_epochgraph, start_postgresql
from .peer_session import CONNECTION_COUNTS, get_client_arguments
from .report_table import format_table
from .system import log_progress

DEFAULT_CUSTOMER_COUNTS = [20_000, 200_000]
PARAMETER_SET_COUNT = 500
# Each server gets the better of these numbers of queries in flight.
CONCURRENCIES = [32, 512]
TIMEOUT_SECONDS = 10
WARMUP_SECONDS = 0.5


def write_query_file(path, graph, queries):
    with path.open("w") as file:
        for name, text in queries.items():
            parameter_names = sorted(set(re.findall(r"\$(\w+)", text)))
            for _ in range(PARAMETER_SET_COUNT):
                parameters = {key: graph.draw_parameter(key) for key in parameter_names}
                file.write(json.dumps({"name": name, "query": text, "params": parameters}) + "\n")


def choose_concurrencies(single_p50_ms: float, options: argparse.Namespace) -> list[int]:
    """Returns numbers of queries in flight whose queue is at most half the latency limit."""
    max_count = options.core_count * max(1, int(options.max_p99_ms / 2 / single_p50_ms))
    return sorted({min(count, max(max_count, CONNECTION_COUNTS[0])) for count in CONCURRENCIES})


def select_trials(
    peer_trials: list[dict], own_trials: list[dict], max_p99_ms: float
) -> tuple[dict, dict]:
    """Each side counts with its fastest trial within the limit, or else with its lowest p99.

    If the peer's p99 is above max_p99_ms, it becomes the limit of epochgraph."""

    def select_trial(trials: list[dict], limit_ms: float) -> dict:
        return max(
            trials,
            key=lambda trial: (
                -max(trial["query_p99_ms"] or math.inf, limit_ms),
                trial["queries_per_second"],
            ),
        )

    peer_trial = select_trial(peer_trials, max_p99_ms)
    return peer_trial, select_trial(own_trials, max(max_p99_ms, peer_trial["query_p99_ms"] or 0))


def measure_query(server, query_path, name, options):
    """Returns the figures of one query, and its answers by parameters."""

    def run_clients(concurrency, seconds=1, sample_interval=0):
        warmup_seconds = WARMUP_SECONDS if concurrency > 1 else 0.1
        arguments = ["replay", "--state-dir", server.directory, *server.driver_arguments]
        arguments += ["--queries", query_path, "--template", name, "--seconds", seconds]
        arguments += [
            "--warmup-seconds",
            warmup_seconds,
            "--query-rate",
            0,
            "--concurrency",
            concurrency,
        ]
        arguments += get_client_arguments(concurrency, CONNECTION_COUNTS[0])
        arguments += ["--timeout-ms", 900 * TIMEOUT_SECONDS]
        arguments += ["--max-staleness-ms", 0, "--sample-interval", sample_interval]
        readings = []

        def read_clocks(_driver_pid: int) -> None:
            for delay in (0, seconds):
                time.sleep(delay)
                readings.append((server.read_cpu_seconds(), time.monotonic()))

        report = run_driver(arguments, options.driver_cpus, {"measuring": read_clocks})
        core_count = (readings[1][0] - readings[0][0]) / (readings[1][1] - readings[0][1])
        return report | {"cpu_us": 1e6 * core_count / max(report["queries_per_second"], 1e-3)}

    single = run_clients(1, 1, 1)
    if single["answer_count"] < 3 and not single["errors"]:
        single = run_clients(1, TIMEOUT_SECONDS, 1)
    sample_path = server.directory / "samples.jsonl"
    samples = [json.loads(line) for line in sample_path.read_text().splitlines()]
    sample_path.unlink()
    figures = {"p50_ms": single["query_p50_ms"], "nonempty_ratio": single["nonempty_ratio"]}
    figures |= {"errors": single["errors"], "trials": []}
    if not single["errors"]:
        figures["trials"] = [
            {key: trial[key] for key in ("queries_per_second", "query_p99_ms", "cpu_us")}
            for trial in map(run_clients, choose_concurrencies(single["query_p50_ms"], options))
        ]
    return figures, {json.dumps(sample["params"]): sample["rows"] for sample in samples}


def compare_results(name, peer_result, own_result, max_p99_ms):
    (peer, peer_answers), (own, own_answers) = peer_result, own_result
    common_keys = peer_answers.keys() & own_answers.keys()
    mismatches = [
        f"{name} {key}: PostgreSQL {peer_answers[key]}, epochgraph {own_answers[key]}"
        for key in common_keys
        if peer_answers[key] != own_answers[key]
    ]
    mismatches += [f"{name} failed: {side['errors']}" for side in (peer, own) if side["errors"]]
    if peer["trials"] and own["trials"]:
        peer_trial, own_trial = select_trials(peer["trials"], own["trials"], max_p99_ms)
        peer, own = peer | peer_trial, own | own_trial
    return {
        "postgresql": peer,
        "epochgraph": own,
        "throughput_ratio": own.get("queries_per_second", 0)
        / (peer.get("queries_per_second") or math.inf),
        "compared_answers": len(common_keys),
        "mismatches": mismatches[:3],
    }


def compare_size(customer_count, options):
    queries = read_statements(PEER_DIRECTORY / "epochgraph_banking.cypher")
    queries = {
        name: text for name, text in queries.items() if name in (options.template or queries)
    }
    with create_directory() as directory:
        log_progress(f"Generating the graph of {customer_count:,} customers")
        graph, query_path = BankingGraph(customer_count), directory / "queries.jsonl"
        graph.write_files(directory)
        write_query_file(query_path, graph, queries)

        def measure_queries(server):
            log_progress(f"{server.name}: running {len(queries)} queries")
            return [measure_query(server, query_path, name, options) for name in queries]

        with start_postgresql(
            options.server_cpus, [PEER_DIRECTORY / "postgresql_banking.sql"], {}
        ) as server:
            server.prepare_database("before load")
            for table in [*NODE_FILES.values(), *EDGE_FILES.values()]:
                server.client(f"\\copy {table} FROM '{directory / table}.csv' CSV HEADER")
            server.prepare_database("after load")
            peer_results = measure_queries(server)
        with start_epochgraph(options, PEER_DIRECTORY / "banking_schema.json") as server:
            server.client.import_files(
                [f"{key}={directory / table}.csv" for key, table in NODE_FILES.items()],
                [f"{key}={directory / table}.csv" for key, table in EDGE_FILES.items()],
            )
            own_results = measure_queries(server)
    return {
        name: compare_results(name, *pair, options.max_p99_ms)
        for name, *pair in zip(queries, peer_results, own_results)
    }


def format_size(customer_count, results):
    header = [
        f"{customer_count:,} customers",
        "peer p50 ms",
        "ours p50 ms",
        "peer p99 ms",
        "ours p99 ms",
        "peer CPU us",
        "ours CPU us",
        "peer q/s",
        "ours q/s",
        "q/s ratio",
        "compared",
    ]
    rows = [
        [name]
        + [
            result[side].get(figure)
            for figure in ("p50_ms", "query_p99_ms", "cpu_us", "queries_per_second")
            for side in ("postgresql", "epochgraph")
        ]
        + [result["throughput_ratio"], result["compared_answers"]]
        for name, result in results.items()
    ]
    ratios = [result["throughput_ratio"] for result in results.values()]
    mean = statistics.geometric_mean(ratios) if all(ratios) else 0
    return f"{format_table(header, rows)}\ngeometric mean: {mean:.2f}, lowest: {min(ratios):.2f}"


def compare_breadth(options):
    """Returns the report, its text and the list of different answers."""
    sizes = {
        count: compare_size(count, options) for count in options.breadth or DEFAULT_CUSTOMER_COUNTS
    }
    results = [result for size in sizes.values() for result in size.values()]
    text = "\n\n".join(format_size(count, size) for count, size in sizes.items())
    report = {
        "min_breadth_ratio": min(result["throughput_ratio"] for result in results),
        "max_p99_ms": options.max_p99_ms,
        "sizes": sizes,
    }
    return report, text, [line for result in results for line in result["mismatches"]]
