"""Decides whether a result is one of those that Neo4j's result allows."""

import json
import math
from collections import Counter
from typing import Any

from peers.neo4j.queries import Query

TOLERANCE = 1e-9
# Distinguishes 1, 1.0 and true, which are equal in Python.
format_value = json.JSONEncoder(sort_keys=True, ensure_ascii=False).encode

# The text of a row's exact values, and its approximate floats.
Row = tuple[str, tuple[float, ...]]


def normalize_row(row: list, column_types: list[str]) -> Row:
    exact_values: list[Any] = []
    floats = []
    for value, column_type in zip(row, column_types, strict=True):
        if column_type == "approximate" and isinstance(value, float):
            floats.append(value)
            value = "approximate"
        elif column_type.startswith("multiset") and isinstance(value, list):
            value = sorted(map(format_value, value))
        elif column_type == "shortest" and value:
            value = [value[0], len(value), value[-1]]
        exact_values.append(value)
    return format_value(exact_values), tuple(floats)


def are_rows_close(first: Row, second: Row) -> bool:
    return first[0] == second[0] and all(
        math.isclose(left, right, rel_tol=TOLERANCE, abs_tol=TOLERANCE)
        for left, right in zip(first[1], second[1])
    )


def find_unexpected_row(expected: list[Row], actual: list[Row]) -> Row | None:
    expected_counts, actual_counts = Counter(expected), Counter(actual)
    unmatched = list((expected_counts - actual_counts).elements())
    for row in (actual_counts - expected_counts).elements():
        match = next((other for other in unmatched if are_rows_close(row, other)), None)
        if match is None:
            return row
        unmatched.remove(match)
    return None


def describe_mismatch(query: Query, expected: dict, actual: dict) -> str | None:
    """Both replies have rows. Returns None if they agree."""
    if actual["columns"] != expected["columns"]:
        return f"columns {actual['columns']}, expected {expected['columns']}"
    selected_rows = expected["rows"]
    if query.row_range:
        selected_rows = selected_rows[query.row_range[0] : sum(query.row_range)]
    if len(actual["rows"]) != len(selected_rows):
        return f"{len(actual['rows'])} rows, expected {len(selected_rows)}"

    def normalize_rows(rows: list[list], columns: list[int] | range) -> list[Row]:
        types = [query.column_types[index] for index in columns]
        return [normalize_row([row[index] for index in columns], types) for row in rows]

    columns = range(len(query.column_types))
    if len(query.sorted_columns) < len(columns):
        row_lists = (normalize_rows(reply["rows"], columns) for reply in (expected, actual))
        if row := find_unexpected_row(*row_lists):
            return f"unexpected row {row}"
    if query.sorted_columns:
        expected_keys = normalize_rows(selected_rows, query.sorted_columns)
        for index, key in enumerate(normalize_rows(actual["rows"], query.sorted_columns)):
            if not are_rows_close(key, expected_keys[index]):
                return f"row {index} has {key}, expected {expected_keys[index]}"
    return None
