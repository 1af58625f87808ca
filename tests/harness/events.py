"""Constructors of events. A node is a (label, id) pair."""

from typing import Any

Node = tuple[str, Any]


def format_node(node: Node) -> dict:
    return {"label": node[0], "id": node[1]}


def upsert_node(node: Node, **props) -> dict:
    return {"op": "upsert_node", **format_node(node), "props": props}


def delete_node(node: Node) -> dict:
    return {"op": "delete_node", **format_node(node)}


def delete_edge(edge_type: str, source: Node, target: Node, edge_id: Any = None) -> dict:
    identity = {"type": edge_type, "from": format_node(source), "to": format_node(target)}
    return {"op": "delete_edge", **identity, **({} if edge_id is None else {"id": edge_id})}


def upsert_edge(edge_type: str, source: Node, target: Node, edge_id: Any = None, **props) -> dict:
    return {**delete_edge(edge_type, source, target, edge_id), "op": "upsert_edge", "props": props}


def suppress_node(node: Node, duration: str = "P30D") -> dict:
    return {**delete_node(node), "suppress_for": duration}


def make_conditional(upsert: dict) -> dict:
    return {**upsert, "if_exists": True}
