"""Events that commute, and their graph, computed from the set of events without an order."""

import random
from collections import defaultdict
from typing import Any

from harness.client import Client
from harness.events import suppress_node, upsert_edge, upsert_node

PROPS = {
    "status": "string",
    "tier": "int",
    "version": "int",
    "low": "float",
    "high": "string",
    "total": "int",
}
LATEST = {"latest_by": "version"}
RULES = {"status": LATEST, "tier": LATEST, "low": "min", "high": "max", "total": "sum"}
SCHEMA = {
    "nodes": {
        "Card": {
            "id": "string",
            "props": PROPS,
            "index": ["status", "low", "total"],
            "merge": RULES,
        },
        "Device": {"id": "int"},
    },
    "edges": {"USED": {"endpoints": [["Card", "Device"]], "props": PROPS, "merge": RULES}},
}
VALUES = {
    "status": [None, "", "active", "blocked", "é" * 200],
    "tier": [None, -1, 0, 5],
    "low": [None, -2.5, -1e300, 0.5, 7.0],
    "high": [None, "a", "b", "é"],
    "total": [None, 1, -3, 2**63 - 1, -(2**63)],
}
CARDS = [("Card", f"card-{number}") for number in range(12)]
DEVICES = [("Device", number) for number in range(4)]


def draw_props(generator: random.Random) -> dict:
    props = {name: generator.choice(VALUES[name]) for name in generator.sample(list(VALUES), 2)}
    return {**props, "version": generator.randrange(6)}


def draw_events(generator: random.Random, event_count: int) -> list[dict]:
    events = list(map(suppress_node, [*generator.sample(CARDS, 3), generator.choice(DEVICES)]))
    while len(events) < event_count:
        card, device = generator.choice(CARDS), generator.choice(DEVICES)
        events.append(upsert_edge("USED", card, device, **draw_props(generator)))
        if generator.random() < 0.3:
            events.append(upsert_node(card, **draw_props(generator)))
    generator.shuffle(events)
    return events


def compute_property(name: str, upserts: list[dict]) -> Any:
    carriers = [props for props in upserts if name in props]
    rule = RULES.get(name, "max")
    if rule == LATEST:
        last_version = max((props["version"] for props in carriers), default=None)
        carriers = [props for props in carriers if props["version"] == last_version]
    values = [props[name] for props in carriers if props[name] is not None]
    if values and rule == "sum":
        return (sum(values) + 2**63) % 2**64 - 2**63
    return (min if rule == "min" else max)(values, default=None)


def list_node_ids(event: dict) -> tuple:
    return (event["id"],) if "label" in event else (event["from"]["id"], event["to"]["id"])


def compute_graph(events: list[dict]) -> dict[tuple, dict]:
    """Maps (id,) of each node and (card id, device id) of each edge to its non-null properties."""
    suppressed_ids = {event["id"] for event in events if "suppress_for" in event}
    upserts = defaultdict(list)
    for event in events:
        for node_id in set(list_node_ids(event)) - suppressed_ids:
            upserts.setdefault((node_id,), [])
        if suppressed_ids.isdisjoint(list_node_ids(event)):
            upserts[list_node_ids(event)].append(event["props"])
    return {
        key: {name: value for name in PROPS if (value := compute_property(name, props)) is not None}
        for key, props in upserts.items()
    }


def assert_graph_equals(client: Client, expected: dict[tuple, dict], **options: Any) -> None:
    def fetch_elements(query: str) -> dict[tuple, dict]:
        return {
            tuple(key): {name: value for name, value in props.items() if name != "id"}
            for *key, props in client.fetch_rows(query, **options)
        }

    nodes = fetch_elements("MATCH (n) RETURN n.id, properties(n)")
    for start in ("c:Card) WITH c", "d:Device) WITH d"):
        match = f"MATCH ({start} LIMIT 100 MATCH (c)-[r:USED]->(d)"
        assert nodes | fetch_elements(f"{match} RETURN c.id, d.id, properties(r)") == expected
    # A neighbor's indexed property is read from its replicated copy.
    for name in VALUES:
        query = f"MATCH (d:Device) WITH d LIMIT 100 MATCH (d)<-[:USED]-(c) RETURN d.id, c.{name}"
        rows = [[key[1], expected[key[:1]].get(name)] for key in expected if len(key) == 2]
        assert sorted(client.fetch_rows(query, **options), key=str) == sorted(rows, key=str)
