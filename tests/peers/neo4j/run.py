"""Compares the results of random queries on epochgraph and on Neo4j. A seed has about 200 queries.
The seeds from 1,000,000 on query time windows of a hub with 17,000 edges.

Run scripts/test-peers once, then in tests/: python3 -m peers.neo4j.run --help
$EPOCHGRAPH_BINARY selects the build; query_driver must be in the same directory.
"""

import argparse
import contextlib
import functools
import hashlib
import json
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from peers.neo4j.drivers import start_neo4j
from peers.neo4j.graphs import SEEDS_PER_GROUP, has_fixed_clock
from peers.neo4j.recordings import Recording, load_recording, record_seed
from peers.neo4j.replay import Report, choose_configurations, replay_in_process, replay_over_http


def count_queries(recording: Recording, report: Report, text_hashes: set[bytes]) -> None:
    for cases in recording.cases:
        for case in cases:
            text_hashes.add(hashlib.sha256(case.get_text().encode()).digest())
            outcome = "rows" if case.expected.get("rows") else "no rows"
            if "error" in case.expected:
                outcome = "a resource limit" if case.is_too_expensive() else "an error"
            kind = "scalar" if case.query.is_scalar else "graph"
            report.counts.update(["queries", f"{kind} queries with {outcome} in Neo4j"])


def compare_seeds(seeds: list[int], arguments: argparse.Namespace) -> tuple[Report, set[bytes]]:
    report, text_hashes = Report(), set[bytes]()
    with contextlib.ExitStack() as stack:
        get_neo4j = functools.cache(lambda: stack.enter_context(start_neo4j()))
        for seed in seeds:
            path = arguments.recordings / f"{seed}.json.gz"
            if not path.exists():
                record_seed(seed, get_neo4j()).save_file(path)
            if arguments.record_only:
                continue
            recording = load_recording(path)
            count_queries(recording, report, text_hashes)
            for name, options in choose_configurations(recording).items():
                replay_in_process(recording, name, options, report)
            if not has_fixed_clock(seed) and seed % arguments.http_interval == 0:
                with tempfile.TemporaryDirectory() as directory:
                    replay_over_http(recording, Path(directory) / "cluster", report)
    return report, text_hashes


def parse_arguments(command_line: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "recordings", type=Path, help="directory of Neo4j's answers; missing seeds are recorded"
    )
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=1, help="processes, each with its own Neo4j")
    parser.add_argument("--record-only", action="store_true", help="do not run epochgraph")
    parser.add_argument(
        "--http-interval", type=int, default=50, help="seeds between runs on a real cluster"
    )
    return parser.parse_args(command_line)


def run_comparison(arguments: argparse.Namespace) -> Report:
    arguments.recordings.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    shares = [
        [seed for seed in seeds if seed // SEEDS_PER_GROUP % arguments.jobs == index]
        for index in range(arguments.jobs)
    ]
    total, all_text_hashes = Report(), set()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for report, text_hashes in pool.map(compare_seeds, shares, [arguments] * len(shares)):
            total.counts += report.counts
            total.disagreements += report.disagreements
            all_text_hashes |= text_hashes
    total.counts["distinct query texts"] = len(all_text_hashes)
    total.disagreements.sort(key=lambda disagreement: len(disagreement["query"]))
    return total


def main() -> int:
    """Prints the disagreements as JSON Lines, shortest query first, and the counts to stderr."""
    report = run_comparison(parse_arguments(sys.argv[1:]))
    for disagreement in report.disagreements:
        print(json.dumps(disagreement))
    for name, count in sorted(report.counts.items()):
        print(f"{count:10,} {name}", file=sys.stderr)
    return 1 if report.disagreements else 0


if __name__ == "__main__":
    sys.exit(main())
