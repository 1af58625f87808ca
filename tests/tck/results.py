"""Compares the JSON rows of a reply with a scenario's table."""

import math
import re
from collections import Counter
from datetime import datetime

from tck.dataset import NO_LABEL
from tck.values import Edge, GraphPath, Node

NODE_KEYS = {"label", "id", "props"}
EDGE_KEYS = {"type", "from", "to", "id", "props"}
DATETIME_PATTERN = re.compile(
    r"\d{4}-\d\d-\d\dT\d\d:\d\d(:\d\d(\.\d{3})?)?(Z|[-+]\d\d:\d\d)(\[.+\])?"
)


def convert_reply_value(value):
    """Converts JSON to the classes of values.py. A path becomes a list, as it is in JSON."""
    if isinstance(value, list):
        elements = [convert_reply_value(element) for element in value]
        if is_path(value):
            for index in range(1, len(value), 2):
                is_outgoing = value[index]["from"]["id"] == value[index - 1]["id"]
                elements[index].source = elements[index - 1 if is_outgoing else index + 1]
        return elements
    if not isinstance(value, dict):
        return value
    if value.keys() == NODE_KEYS:
        return Node([] if value["label"] == NO_LABEL else [value["label"]], value["props"])
    if value.keys() == EDGE_KEYS:
        return Edge(value["type"], value["props"])
    return {key: convert_reply_value(element) for key, element in value.items()}


def is_path(elements):
    return len(elements) % 2 == 1 and all(
        isinstance(element, dict) and element.keys() == (EDGE_KEYS if index % 2 else NODE_KEYS)
        for index, element in enumerate(elements)
    )


class Canonicalizer:
    """Maps values to hashable keys that are equal if the TCK regards the values as equal."""

    def __init__(self, ignores_list_order, ignores_id):
        self.ignores_list_order = ignores_list_order
        self.ignores_id = ignores_id

    def make_key(self, value):
        if isinstance(value, Node):
            return "node", tuple(sorted(value.labels)), self.make_key(value.properties)
        if isinstance(value, Edge):
            return "edge", value.type, self.make_key(value.properties)
        if isinstance(value, GraphPath):
            return self.make_list_key(value.elements)
        if isinstance(value, list):
            return self.make_list_key(value)
        if isinstance(value, dict):
            keys = [key for key in sorted(value) if not (self.ignores_id and key == "id")]
            return "map", tuple((key, self.make_key(value[key])) for key in keys)
        if isinstance(value, float) and not math.isfinite(value):
            return "str", "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"
        if isinstance(value, str) and DATETIME_PATTERN.fullmatch(value):
            return "datetime", datetime.fromisoformat(value.partition("[")[0])
        return type(value).__name__, value

    def make_list_key(self, elements):
        omitted = [NO_LABEL, "id"] if self.ignores_id else [NO_LABEL]
        keys = [self.make_key(element) for element in elements if element not in omitted]
        directions = [
            element.source is elements[index - 1]
            for index, element in enumerate(elements)
            if isinstance(element, Edge) and element.source
        ]
        if directions:
            return "path", tuple(keys), tuple(directions)
        return "list", tuple(sorted(keys, key=repr) if self.ignores_list_order else keys)


def are_rows_equal(expected_rows, reply_rows, step_text, ignores_id=False):
    """`step_text` is the scenario's "the result should be..." step."""
    canonicalizer = Canonicalizer("ignoring element order" in step_text, ignores_id)
    expected = [tuple(map(canonicalizer.make_key, row)) for row in expected_rows]
    actual = [
        tuple(canonicalizer.make_key(convert_reply_value(value)) for value in row)
        for row in reply_rows
    ]
    return expected == actual if "in order" in step_text else Counter(expected) == Counter(actual)
