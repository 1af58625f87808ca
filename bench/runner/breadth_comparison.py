"""scripts/bench-peers --breadth: 37 queries of another schema, beside PostgreSQL."""

import json
import re
import statistics

from .banking_graph import EDGE_FILES, NODE_FILES, BankingGraph
from .cluster import create_directory
from .driver import run_driver
from .peer_servers import PEER_DIRECTORY, read_statements, start_epochgraph, start_postgresql
from .report_table import format_table
from .system import log_progress

DEFAULT_CUSTOMER_COUNTS = [20_000, 200_000]
PARAMETER_SET_COUNT = 500
# Each server gets the better of these numbers of queries in flight.
CONCURRENCIES = [32, 512]
TIMEOUT_SECONDS = 10


def write_query_file(path, graph, queries):
    with path.open("w") as file:
        for name, text in queries.items():
            parameter_names = sorted(set(re.findall(r"\$(\w+)", text)))
            for _ in range(PARAMETER_SET_COUNT):
                parameters = {key: graph.draw_parameter(key) for key in parameter_names}
                file.write(json.dumps({"name": name, "query": text, "params": parameters}) + "\n")


def measure_query(server, query_path, name, options):
    """Returns the figures of one query, and its answers by parameters."""

    def run_clients(concurrency, seconds, sample_interval):
        arguments = ["replay", "--state-dir", server.directory, *server.driver_arguments]
        arguments += ["--queries", query_path, "--template", name, "--seconds", seconds]
        arguments += ["--warmup-seconds", 0.2, "--query-rate", 0, "--concurrency", concurrency]
        arguments += [
            "--connections",
            8,
            "--query-threads",
            2,
            "--timeout-ms",
            900 * TIMEOUT_SECONDS,
        ]
        arguments += ["--max-staleness-ms", 0, "--sample-interval", sample_interval]
        return run_driver(arguments, options.driver_cpus)

    single = run_clients(1, 1, 1)
    if single["answer_count"] < 3 and not single["errors"]:
        single = run_clients(1, TIMEOUT_SECONDS, 1)
    sample_path = server.directory / "samples.jsonl"
    samples = [json.loads(line) for line in sample_path.read_text().splitlines()]
    sample_path.unlink()
    figures = {"p50_ms": single["query_p50_ms"], "nonempty_ratio": single["nonempty_ratio"]}
    figures["errors"] = single["errors"]
    if not single["errors"]:
        # More queries in flight than finish within a second would only measure the queue.
        concurrencies = {
            max(1, min(count, int(2000 / single["query_p50_ms"]))) for count in CONCURRENCIES
        }
        figures["queries_per_second"] = max(
            run_clients(count, 1, 0)["queries_per_second"] for count in concurrencies
        )
    return figures, {json.dumps(sample["params"]): sample["rows"] for sample in samples}


def compare_results(name, peer_result, own_result):
    (peer, peer_answers), (own, own_answers) = peer_result, own_result
    common_keys = peer_answers.keys() & own_answers.keys()
    mismatches = [
        f"{name} {key}: PostgreSQL {peer_answers[key]}, epochgraph {own_answers[key]}"
        for key in common_keys
        if peer_answers[key] != own_answers[key]
    ]
    mismatches += [f"{name} failed: {side['errors']}" for side in (peer, own) if side["errors"]]
    rates = [side.get("queries_per_second") for side in (own, peer)]
    return {
        "postgresql": peer,
        "epochgraph": own,
        "latency_ratio": peer["p50_ms"] / own["p50_ms"],
        "throughput_ratio": rates[0] / rates[1] if all(rates) else None,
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
        name: compare_results(name, *pair)
        for name, *pair in zip(queries, peer_results, own_results)
    }


def format_size(customer_count, results):
    header = [
        f"{customer_count:,} customers",
        "peer p50 ms",
        "ours p50 ms",
        "peer q/s",
        "ours q/s",
        "q/s ratio",
        "compared",
    ]
    rows = [
        [name]
        + [
            result[side].get(figure)
            for figure in ("p50_ms", "queries_per_second")
            for side in ("postgresql", "epochgraph")
        ]
        + [result["throughput_ratio"], result["compared_answers"]]
        for name, result in results.items()
    ]
    ratios = [result["throughput_ratio"] or result["latency_ratio"] for result in results.values()]
    return f"{format_table(header, rows)}\ngeometric mean: {statistics.geometric_mean(ratios):.2f}"


def compare_breadth(options):
    """Returns the report, its text and the list of different answers."""
    sizes = {
        count: compare_size(count, options) for count in options.breadth or DEFAULT_CUSTOMER_COUNTS
    }
    results = [result for size in sizes.values() for result in size.values()]
    text = "\n\n".join(format_size(count, size) for count, size in sizes.items())
    return {"sizes": sizes}, text, [line for result in results for line in result["mismatches"]]
