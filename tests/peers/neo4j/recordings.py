"""A seed's events and queries with Neo4j's answers, which can be replayed without Neo4j."""

import gzip
import json
import random
import re
from dataclasses import dataclass
from pathlib import Path

from peers.neo4j.differences import select_spelling
from peers.neo4j.drivers import Neo4j
from peers.neo4j.graphs import SEEDS_PER_GROUP, START_TIME_MS, History, get_snapshot_epoch
from peers.neo4j.large_hubs import FIRST_LARGE_HUB_SEED, LargeHubHistory, LargeHubQueryGenerator
from peers.neo4j.queries import Query, QueryGenerator
from peers.neo4j.scalar_queries import ScalarGenerator

# Each text runs on every snapshot, with other parameters.
GRAPH_TEXTS_PER_SEED = 40
SCALAR_TEXTS_PER_SEED = 10
NEO4J_TIMEOUT_MS = 3000
MAX_RESULT_LENGTH = 300_000
RESOURCE_ERROR = re.compile("ResultTooLarge|TimedOut|Terminated|Memory")


@dataclass
class Case:
    query: Query
    params: dict
    expected: dict
    accepted_reply: str = ""

    def is_too_expensive(self) -> bool:
        return bool(RESOURCE_ERROR.search(self.expected.get("error", "")))

    def get_text(self) -> str:
        """The text that epochgraph runs."""
        text = select_spelling(self.query.text, for_neo4j=False)
        if self.query.row_range:
            skip, limit = self.query.row_range
            text += f"{f' SKIP {skip}' if skip else ''} LIMIT {limit}"
        return text


@dataclass
class Recording:
    seed: int
    schema: dict
    hubs: list
    batches: list[list[dict]]  # The events before each snapshot.
    cases: list[list[Case]]  # Of each snapshot.

    def save_file(self, path: Path) -> None:
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_bytes(gzip.compress(json.dumps(self, default=vars).encode(), 3))
        temporary_path.rename(path)


def load_recording(path: Path) -> Recording:
    fields = json.loads(gzip.decompress(path.read_bytes()))
    fields["cases"] = [
        [Case(Query(**case["query"]), case["params"], case["expected"]) for case in cases]
        for cases in fields["cases"]
    ]
    return Recording(**fields)


def record_seed(seed: int, neo4j: Neo4j) -> Recording:
    first_seed = seed - seed % SEEDS_PER_GROUP
    generator = random.Random(f"queries {first_seed}")
    history_class, generator_class = History, QueryGenerator
    if seed >= FIRST_LARGE_HUB_SEED:
        history_class, generator_class = LargeHubHistory, LargeHubQueryGenerator
    sources = [generator_class(generator, history_class(first_seed))] * GRAPH_TEXTS_PER_SEED
    sources += [ScalarGenerator(generator)] * SCALAR_TEXTS_PER_SEED
    queries = [source.generate_query() for source in sources]
    generator.seed(f"parameters {seed}")
    history = history_class(seed)
    recording = Recording(seed, history.schema, history.hubs, history.batches, [])
    for index, graph in enumerate(history.snapshots):
        neo4j.load_graph(graph)
        recording.cases.append([])
        for source, query in zip(sources, queries):
            if (seed, index) != (first_seed, 0) and query.is_scalar and not query.parameter_types:
                continue
            params = {name: source.draw_value(kind) for name, kind in query.parameter_types.items()}
            reply = neo4j.send_request(
                query=select_spelling(query.text, for_neo4j=True),
                params={**params, "now": START_TIME_MS + get_snapshot_epoch(index)},
                timeout_ms=NEO4J_TIMEOUT_MS,
            )
            if len(json.dumps(reply)) > MAX_RESULT_LENGTH:
                reply = {"error": "ResultTooLarge"}
            recording.cases[-1].append(Case(query, params, reply))
    return recording
