"""The reference graph of the payments workload, in SQLite."""

import math
import sqlite3
from typing import Optional

from history.payments.queries import QUERIES
from history.payments.workload import INITIAL_SCHEMA_STATE, SHORT_TTL_MS

TABLES = """
CREATE TABLE paid (card, merchant, id, at, amount, fee, status, declined, score, retries, note,
                   PRIMARY KEY (card, merchant, id)) WITHOUT ROWID;
CREATE INDEX by_merchant ON paid
    (merchant, at, amount, fee, status, declined, score, retries, note);
CREATE TABLE cards (id PRIMARY KEY, risk) WITHOUT ROWID;
CREATE TABLE merchants (id PRIMARY KEY, volume) WITHOUT ROWID;
"""
EDGE_KEY = "card = ? AND merchant = ? AND id = ?"
FLOAT_TOLERANCE = 1e-9


def get_deviation(count: int, total: Optional[int], square_total: Optional[int]) -> Optional[float]:
    if count < 2:
        return 0 if count else None
    return math.sqrt((count * square_total - total**2) / count / (count - 1))


def are_values_equal(actual: object, expected: object) -> bool:
    if isinstance(actual, float) and isinstance(expected, (int, float)):
        return math.isclose(actual, expected, rel_tol=FLOAT_TOLERANCE, abs_tol=FLOAT_TOLERANCE)
    return actual == expected


def are_rows_equal(actual: list, expected: list) -> bool:
    """Ignores the order of rows, which differ in their first column."""
    pairs = zip(*(sorted(rows, key=lambda row: repr(row[0])) for rows in (actual, expected)))
    return len(actual) == len(expected) and all(
        len(left) == len(right) and all(map(are_values_equal, left, right)) for left, right in pairs
    )


class ReferenceGraph:
    def __init__(self) -> None:
        self.database = sqlite3.connect(":memory:")
        self.database.executescript(TABLES)
        self.database.create_function("get_deviation", 3, get_deviation)
        self.schema_state = INITIAL_SCHEMA_STATE
        self.suppressed_cards: set[str] = set()
        self.cached_state: Optional[tuple] = None
        self.cached_rows: dict[tuple, list] = {}

    def change_schema(self, state: dict, time_ms: int) -> None:
        if self.schema_state["ttl_ms"] == SHORT_TTL_MS:  # An expired edge never returns.
            self.database.execute("DELETE FROM paid WHERE at < ?", [time_ms - SHORT_TTL_MS])
        if not state["has_note"]:
            self.database.execute("UPDATE paid SET note = NULL WHERE note IS NOT NULL")
        self.schema_state = state

    def apply_event(self, event: dict) -> None:
        if "type" in event:
            self.apply_edge_event(event)
        elif event["label"] == "Card":
            self.apply_card_event(event)
        elif event["op"] == "delete_node":
            self.database.execute("DELETE FROM paid WHERE merchant = :id", event)
        else:
            self.database.execute(
                "INSERT INTO merchants VALUES (?, ?) "
                "ON CONFLICT DO UPDATE SET volume = volume + excluded.volume",
                [event["id"], event["props"]["volume"]],
            )

    def apply_card_event(self, event: dict) -> None:
        if event["op"] == "delete_node":
            self.database.execute("DELETE FROM paid WHERE card = :id", event)
            self.database.execute("DELETE FROM cards WHERE id = :id", event)
            if "suppress_for" in event:
                self.suppressed_cards.add(event["id"])
        elif event["id"] not in self.suppressed_cards:
            values = [event["id"], event["props"]["risk"]]
            self.database.execute("REPLACE INTO cards VALUES (?, ?)", values)

    def apply_edge_event(self, event: dict) -> None:
        execute, key = self.database.execute, [event["from"]["id"], event["to"]["id"], event["id"]]
        if event["op"] == "delete_edge":
            execute(f"DELETE FROM paid WHERE {EDGE_KEY}", key)
            return
        if key[0] in self.suppressed_cards:
            return
        names, values = list(event["props"]), list(event["props"].values())
        assignments = ", ".join(
            "retries = ifnull(retries, 0) + ?" if name == "retries" else f"{name} = ?"
            for name in names
        )
        cursor = execute(f"UPDATE paid SET {assignments} WHERE {EDGE_KEY}", values + key)
        if cursor.rowcount == 0 and not event.get("if_exists"):
            execute("INSERT OR IGNORE INTO cards (id) VALUES (?)", key[:1])
            columns, markers = ", ".join(names), ", ?" * len(names)
            statement = (
                f"INSERT INTO paid (card, merchant, id, {columns}) VALUES (?, ?, ?{markers})"
            )
            execute(statement, key + values)

    def compute_rows(self, statement: dict, time_ms: int) -> Optional[list]:
        """Returns None if the query names a dropped property."""
        cypher, sql = QUERIES[statement["template"]]
        if "p.note" in cypher and not self.schema_state["has_note"]:
            return None
        params = {**statement["params"], "now": time_ms, "ttl": self.schema_state["ttl_ms"]}
        state = time_ms, self.database.total_changes, self.schema_state
        if state != self.cached_state:
            self.cached_state, self.cached_rows = state, {}
        if (key := (sql, *params.values())) not in self.cached_rows:
            self.cached_rows[key] = self.database.execute(sql, params).fetchall()
        return self.cached_rows[key]
