"""Sends the same events and queries to a cluster of each of two builds, and compares the rows.

Run in tests/: python3 -m differential.run --help. $EPOCHGRAPH_BINARY selects the tested build.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from differential.workload import SCHEMA, Generator
from harness.client import Client
from harness.cluster import Cluster, reserve_port_range

EVENTS_PER_REQUEST = 2000
REQUESTS_PER_ROUND = 4
QUERIES_PER_BATCH = 8
BATCHES_PER_ROUND = 5


def choose_settings(generator: Generator) -> dict:
    """The small values force paths that a small graph would not reach."""
    choices = {
        "retention_ms": [4000],
        "checkpoint_min_wal_bytes": [100_000],
        "hub_split_degree": [30, 3000, 1_000_000, 1_000_000],
        "hub_split_updates_per_second": [1_000_000],
        "max_event_loop_steps": [0, 50_000, 50_000],
        "max_delivery_bytes": [5000, 16 << 20],
        "max_reply_bytes": [40_000, 48 << 20],
        "max_replicated_index_bytes": [20_000, 64 << 20],
        "read_work_per_iteration": [1, 32_000],
    }
    return {name: generator.choice(values) for name, values in choices.items()}


@contextlib.contextmanager
def run_reference(binary: Path, directory: Path):
    base_port, port_lock = reserve_port_range()
    options = ["--partitions", 1, "--replicas", 1, "--sequencers", 1, "--base-port", base_port]
    with port_lock:
        try:
            command = [binary, "cluster", "start", "--dir", directory, *map(str, options)]
            subprocess.run(command, check=True, capture_output=True)
            yield Client(f"127.0.0.1:{base_port}")
        finally:
            subprocess.run([binary, "cluster", "stop", "--dir", directory], capture_output=True)


def fetch_results(client: Client, queries: list[str], epoch: int) -> list:
    """Returns each query's rows, or its error."""
    request = {"queries": [{"query": query} for query in queries], "at_epoch": epoch}
    reply = client.send_request("POST", "/v1/queries", {**request, "timeout_ms": 30_000})
    results = reply.body.get("results", [reply.body] * len(queries))
    return [result.get("rows", result.get("error")) for result in results]


def compare_round(clients: list[Client], generator: Generator, counts: Counter) -> None:
    """Queries read any of the round's epochs, so most of them need older versions."""
    epoch_pairs = []
    with ThreadPoolExecutor(len(clients)) as pool:
        for _ in range(REQUESTS_PER_ROUND):
            events = [generator.generate_event() for _ in range(EVENTS_PER_REQUEST)]
            epoch_pairs.append([client.append_events(events)["epoch"] for client in clients])
        for _ in range(BATCHES_PER_ROUND):
            queries = [generator.generate_query() for _ in range(QUERIES_PER_BATCH)]
            results = pool.map(fetch_results, clients, [queries] * 2, generator.choice(epoch_pairs))
            for query, expected, actual in zip(queries, *results):
                # Whether a row's error is reached depends on the plan, and epochs expire.
                if isinstance(expected, dict):
                    counts[f"reference error {expected['code']}"] += 1
                elif isinstance(actual, dict) and actual["code"] == "SNAPSHOT_EXPIRED":
                    counts["expired"] += 1
                elif isinstance(actual, dict) and "max_reply_bytes" in actual["message"]:
                    counts["above max_reply_bytes"] += 1
                elif actual == expected:
                    counts["equal"] += 1
                else:
                    counts["different"] += 1
                    print(f"{query}\n  expected {expected!s:.300}\n  actual   {actual!s:.300}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reference-binary", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    generator, counts = Generator(arguments.seed), Counter()
    settings = choose_settings(generator)
    shape = {"partitions": generator.choice([1, 2, 5]), "storage_nodes": generator.choice([1, 2])}
    print(shape, settings)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        reference = stack.enter_context(run_reference(arguments.reference_binary, directory / "a"))
        shape["storage_nodes"] = min(shape.values())
        cluster = Cluster(directory / "b", settings, replicas=1, sequencers=1, **shape)
        clients = [reference, stack.enter_context(cluster).create_client()]
        for client in clients:
            client.put_schema(SCHEMA)
        deadline = time.monotonic() + arguments.seconds
        while time.monotonic() < deadline:
            compare_round(clients, generator, counts)
            if generator.random() < 0.1:  # Loads the checkpoints.
                cluster.stop_nodes()
                cluster.start_nodes()
                clients[1] = cluster.create_client()
                counts["restarts"] += 1
    print(dict(counts))
    return 1 if counts["different"] else 0


if __name__ == "__main__":
    sys.exit(main())
