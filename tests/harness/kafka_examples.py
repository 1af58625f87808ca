"""The mappings in examples/kafka, and the graphs that their sample messages yield."""

import json
from dataclasses import dataclass

from harness.client import Client
from harness.cluster import REPOSITORY

EXAMPLE_DIRECTORY = REPOSITORY / "examples/kafka"
EXPECTED_ROWS = {
    "authorizations": {
        "MATCH (c)-[p:PAID]->(m) RETURN c.id, c.bin, p.at, p.amount, p.approved ORDER BY m.id": [
            ["tok_8Qm2", "411111", "2026-03-01T10:15:00.250Z", 12950, True],
            ["tok_77Lp", None, "2026-03-01T10:16:00.000Z", 100, False],
        ],
        "MATCH (c)-[u:USED]->(d) RETURN c.id, d.id, u.use_count": [
            ["tok_8Qm2", "f3a9c2d47b1e6058", 1]
        ],
        "MATCH (c:Card) WHERE c.status IS NOT NULL RETURN c.status": [["blocked"]],
    },
    "debezium": {
        "MATCH (a:Account) RETURN a.id, a.email, a.flagged_at": [
            [1, "ana@example.com", "2026-03-01T10:15:00.250Z"]
        ],
        "MATCH (a)-[:OWNS]->(c) RETURN a.id, c.id": [[1, "tok_5Zx0"]],
    },
}
EXAMPLE_NAMES = list(EXPECTED_ROWS)


@dataclass
class MappingExample:
    schema: dict
    mapping: list[dict]
    records: list[dict]  # "key" is text or None, and "value" is JSON data or None.


def load_example(name: str) -> MappingExample:
    records = []
    for message in map(json.loads, (EXAMPLE_DIRECTORY / f"{name}.jsonl").read_text().splitlines()):
        if isinstance(message.setdefault("key"), dict):
            message["key"] = json.dumps(message["key"])
        records.append(message)
    schema, definition = (
        json.loads((EXAMPLE_DIRECTORY / f"{stem}.json").read_text()) for stem in ("schema", name)
    )
    return MappingExample(schema, definition["mapping"], records)


def assert_example_is_applied(client: Client, name: str) -> None:
    for query, expected_rows in EXPECTED_ROWS[name].items():
        assert client.fetch_rows(query) == expected_rows, query
