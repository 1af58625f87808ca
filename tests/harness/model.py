"""A single-process model of the graph, written from the documented semantics."""

import random
from datetime import datetime, timezone
from typing import Any, Optional

from harness.events import Node, delete_edge, delete_node, upsert_edge, upsert_node

TTL_MS = 1500
SCHEMA = {
    "nodes": {
        "Person": {"id": "int", "props": {"score": "int", "name": "string"}, "index": ["score"]},
        "Item": {"id": "string", "props": {"score": "int", "ratio": "float", "valid": "bool"}},
    },
    "edges": {
        "KNOWS": {
            "endpoints": [["Person", "Person"]],
            "props": {"weight": "int", "note": "string"},
        },
        "USES": {
            "endpoints": [["Person", "Item"], ["Item", "Item"], ["Item", "Person"]],
            "id": "string",
            "props": {"weight": "int"},
        },
        "SENT": {
            "endpoints": [["Person", "Person"], ["Person", "Item"]],
            "id": "int",
            "props": {"at": "timestamp", "weight": "int"},
            "ttl": {"property": "at", "duration": f"PT{TTL_MS / 1000}S"},
        },
    },
}

# Type, source, target and id.
EdgeKey = tuple[str, Node, Node, Any]


def parse_timestamp(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def format_timestamp(milliseconds: int) -> str:
    seconds = datetime.fromtimestamp(milliseconds // 1000, timezone.utc)
    return f"{seconds:%Y-%m-%dT%H:%M:%S}.{milliseconds % 1000:03}Z"


def merge_props(stored: dict, updates: dict) -> dict:
    return {name: value for name, value in {**stored, **updates}.items() if value is not None}


class Graph:
    """Property dicts are never modified, so copies share them."""

    def __init__(self, nodes: Optional[dict] = None, edges: Optional[dict] = None):
        self.nodes: dict[Node, dict] = dict(nodes or {})
        self.edges: dict[EdgeKey, dict] = dict(edges or {})

    def copy_at(self, epoch_time: int) -> "Graph":
        """Returns a copy without the edges that have expired at `epoch_time`."""
        live_edges = {
            key: props
            for key, props in self.edges.items()
            if "at" not in props or epoch_time < props["at"] + TTL_MS
        }
        return Graph(self.nodes, live_edges)

    def apply_event(self, event: dict) -> None:
        if event["op"] == "noop":
            return
        if event["op"].endswith("_node"):
            self.apply_node_event(event, (event["label"], event["id"]))
            return
        source, target = ((event[end]["label"], event[end]["id"]) for end in ("from", "to"))
        key = (event["type"], source, target, event.get("id"))
        if event["op"] == "delete_edge":
            self.edges.pop(key, None)
            return
        self.nodes.setdefault(source, {})
        self.nodes.setdefault(target, {})
        self.edges[key] = merge_props(self.edges.get(key, {}), event["props"])

    def apply_node_event(self, event: dict, node: Node) -> None:
        if event["op"] == "upsert_node":
            self.nodes[node] = merge_props(self.nodes.get(node, {}), event["props"])
        else:
            self.nodes.pop(node, None)
            self.edges = {key: props for key, props in self.edges.items() if node not in key[1:3]}


class EventGenerator:
    """Draws events over few nodes, so that deletes, re-creations and self-loops are frequent."""

    def __init__(self, seed: int, nodes_per_label: int = 6, has_expiry: bool = True):
        self.random = random.Random(seed)
        self.has_expiry = has_expiry
        self.ids = {
            "Person": [-(2**63), 2**63 - 1, *range(nodes_per_label - 2)],
            "Item": [" ", 'é "x" ' * 9, *(f"i{index}" for index in range(nodes_per_label - 2))],
        }

    def draw_node(self, label: Optional[str] = None) -> Node:
        label = label or self.random.choice(list(self.ids))
        return (label, self.random.choice(self.ids[label]))

    def draw_props(self, declaration: dict, now_ms: int) -> dict:
        choices = {
            "int": [-(2**40), *range(6)],
            "float": [0.5, -1e300, 3.0],
            "bool": [False, True],
            "string": ["", "a", "b\n", "long text " * 5],
            "timestamp": [now_ms - self.random.randrange(TTL_MS + 200)] * 4 * self.has_expiry,
        }
        return {
            name: self.random.choice([None, *choices[type_name]])
            for name, type_name in declaration["props"].items()
            if name == "at" or self.random.random() < 0.6
        }

    def draw_event(self, now_ms: int = 0) -> dict:
        kind = self.random.random()
        if kind < 0.02:
            return {"op": "noop"}
        if kind < 0.07:
            return delete_node(self.draw_node())
        if kind < 0.25:
            node = self.draw_node()
            return upsert_node(node, **self.draw_props(SCHEMA["nodes"][node[0]], now_ms))
        edge_type, declaration = self.random.choice(list(SCHEMA["edges"].items()))
        source, target = map(self.draw_node, self.random.choice(declaration["endpoints"]))
        edge_ids = {None: [None], "int": [0, -7], "string": ["x", "y" * 20]}[declaration.get("id")]
        identity = (edge_type, source, target, self.random.choice(edge_ids))
        if kind < 0.5:
            return delete_edge(*identity)
        return upsert_edge(*identity, **self.draw_props(declaration, now_ms))
