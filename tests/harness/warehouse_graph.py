"""A graph with the values that files most easily lose, for the tests of `export`."""

import json

from harness.client import Client
from harness.events import suppress_node, upsert_edge, upsert_node

SCHEMA = {
    "nodes": {
        "Account": {
            "id": "int",
            "props": {"note": "string", "score": "float", "vip": "bool", "at": "timestamp"},
        },
        "Card": {
            "id": "string",
            "props": {"status": "string", "status_at": "timestamp", "uses": "int"},
            "merge": {"status": {"latest_by": "status_at"}, "uses": "sum"},
        },
        "../Tag=1": {"id": "string", "props": {'a "b", c': "string"}},
        "Unused": {"id": "int"},
    },
    "edges": {
        "OWNS": {"endpoints": [["Account", "Card"], ["Account", "../Tag=1"]]},
        "PAID": {
            "endpoints": [["Card", "Account"]],
            "id": "string",
            "props": {"at": "timestamp", "amount": "int"},
            "ttl": {"property": "at", "duration": "P36500D"},
        },
    },
}
TEXTS = [
    "NULL",
    "\\N",
    "a\\\\b",
    'a\\"',
    "12.0",
    " a ",
    "id",
    "Total",
    "--",
    "a,b\r\nc",
    "\ufeffü\0",
]
FLOATS = [0.1, -0.0, 1e300, 5e-324, 2.0**53, 1.0]
TIMES = ["0001-01-01T00:00:00Z", "1970-01-20T00:00:00.001Z", "9999-12-31T23:59:59.999Z"]


def create_graph(client: Client, payment_count: int = 300) -> None:
    client.put_schema(SCHEMA)
    events = [upsert_node(("Account", -(2**63)), note=""), suppress_node(("Card", "erased"))]
    for index, text in enumerate(TEXTS):
        account, time = ("Account", index), TIMES[index % len(TIMES)]
        score = FLOATS[index % len(FLOATS)]
        events += [
            upsert_node(account, note=text, score=score, vip=index % 2 == 0, at=time),
            upsert_node(("Card", text), status=text, status_at=time, uses=2**63 - 1 - index),
            upsert_node(("../Tag=1", text), **{'a "b", c': text}),
            upsert_edge("OWNS", account, ("Card", text)),
            upsert_edge("OWNS", account, ("../Tag=1", text)),
            upsert_edge("PAID", ("Card", text), account, text, at=None),
        ]
    events.append(upsert_node(("Card", " ")))
    for index in range(payment_count):
        card, account = ("Card", f"c{index % 37}"), ("Account", index % 41)
        properties = {"at": 1_799_227_800_000 + index, "amount": index}
        events.append(upsert_edge("PAID", card, account, f"p{index}", **properties))
    client.append_events(events)


def fetch_graph(client: Client, **options) -> list[str]:
    """Every node and edge as JSON, which tells 1 from 1.0, and 0.0 from -0.0."""
    return sorted(
        json.dumps(row, sort_keys=True)
        for query in ("MATCH (n) RETURN n", "MATCH ()-[r]->() RETURN r")
        for row in client.fetch_rows(query, timeout_ms=50_000, **options)
    )
