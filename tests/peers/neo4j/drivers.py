"""Clients of the child processes that run Neo4j and an in-process cluster."""

import contextlib
import json
import subprocess
import tempfile
from collections import defaultdict
from typing import Any, Iterator

from harness.cluster import REPOSITORY
from harness.model import Graph

JAVA_OPTIONS = ["-Xmx2g", "-Xss16m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2"]
LOAD_TIMEOUT_MS = 600_000
# Sets the properties of `e` from `row`. JSON has no datetimes.
SET_PROPERTIES = "SET e = row.props" + "".join(
    f", e.{name} = CASE WHEN row.props.{name} IS NOT NULL "
    f"THEN datetime({{epochMillis: row.props.{name}}}) END"
    for name in ("t", "since")
)


class Driver:
    """Exchanges JSON lines with a child process, which exits at the end of its input."""

    def __init__(self, command: list):
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def close(self) -> None:
        self.process.communicate()

    def send_request(self, **request: Any) -> dict:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(json.dumps(request).encode() + b"\n")
        self.process.stdin.flush()
        if line := self.process.stdout.readline():
            return json.loads(line)
        raise ChildProcessError(f"the driver exited with status {self.process.wait()}")


class Neo4j(Driver):
    def run_update(self, query: str, **params: Any) -> list:
        reply = self.send_request(query=query, params=params, timeout_ms=LOAD_TIMEOUT_MS)
        assert "error" not in reply, f"{query}: {reply}"
        return reply["rows"]

    def load_graph(self, graph: Graph) -> None:
        """Replaces the database's content. `id` becomes an ordinary property."""
        self.run_update("MATCH (n) DETACH DELETE n")
        nodes, edges, element_ids = defaultdict(list), defaultdict(list), {}
        for (label, node_id), props in graph.nodes.items():
            nodes[label].append({"props": {**props, "id": node_id}})
        for label, rows in nodes.items():
            query = f"UNWIND $rows AS row CREATE (e:{label}) {SET_PROPERTIES}"
            for node_id, element_id in self.run_update(
                query + " RETURN e.id, elementId(e)", rows=rows
            ):
                element_ids[label, node_id] = element_id
        for (edge_type, source, target, edge_id), props in graph.edges.items():
            ends = {"source": element_ids[source], "target": element_ids[target]}
            edges[edge_type].append({**ends, "props": {**props, "id": edge_id}})
        for edge_type, rows in edges.items():
            self.run_update(
                "UNWIND $rows AS row MATCH (a) WHERE elementId(a) = row.source "
                "MATCH (b) WHERE elementId(b) = row.target "
                f"CREATE (a)-[e:{edge_type}]->(b) {SET_PROPERTIES}",
                rows=rows,
            )


@contextlib.contextmanager
def start_neo4j() -> Iterator[Neo4j]:
    source = REPOSITORY / "tests/peers/neo4j/Neo4jDriver.java"
    command = ["java", *JAVA_OPTIONS, "-cp", REPOSITORY / "build/neo4j/*", source]
    with tempfile.TemporaryDirectory() as directory:
        with contextlib.closing(Neo4j([*command, directory])) as neo4j:
            yield neo4j
