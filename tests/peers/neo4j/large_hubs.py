"""Histories with one adjacency list that is long enough for tiles, a neighbor index or a window
index, and queries over time windows of that list."""

import random
from typing import Any

from harness.events import delete_edge, delete_node, upsert_edge
from harness.model import EdgeKey, format_timestamp
from peers.neo4j.graphs import SEEDS_PER_GROUP, START_TIME_MS, TTL_MS, History, has_fixed_clock
from peers.neo4j.queries import Query, QueryGenerator
from peers.neo4j.scopes import MissingVariable, Scope, Variable

FIRST_LARGE_HUB_SEED = 1_000_000
# A list is indexed from 16,384 edges on.
HUB_EDGE_COUNT = 17_000
HUB = ("A", 0)
# `@` is the time property of the edge.
WINDOWS = ["@ >= <constant_datetime>", "@ > <constant_datetime>"] * 3 + [
    "true",
    "true",
    "@ IS NOT NULL",
    "@ <compare> <constant_datetime>",
    "@ >= <constant_datetime> AND @ < <constant_datetime>",
    "<constant_datetime> < @ <= <constant_datetime>",
]
AGGREGATES = [("int", "count(DISTINCT n)")] * 6 + [
    *[("int", "count(*)"), ("int", "sum(r.x)")] * 2,
    ("int", "count(DISTINCT n.id)"),
    ("int", "size(collect(DISTINCT n))"),
    ("int", "count(r.f)"),
    ("int", "max(r.x)"),
    ("int", "sum(CASE WHEN @ >= <constant_datetime> THEN r.x ELSE 0 END)"),
    ("int", "count(DISTINCT CASE WHEN @ > <constant_datetime> THEN n END)"),
    ("float", "sum(r.f) + 0.0"),
    ("datetime", "min(@)"),
    ("datetime", "max(@)"),
    ("approximate", "avg(r.x)"),
]


class LargeHubHistory(History):
    def __init__(self, seed: int):
        group_random = random.Random(f"hub {seed // SEEDS_PER_GROUP}")
        self.edge_type, self.time_property = group_random.choice([("P", "t"), ("Q", "since")])
        self.first_edge_id = group_random.choice([0, 2**50, 2**50, 2**50])
        self.is_outgoing = group_random.random() < 0.5
        self.neighbor_count = group_random.choice([100, 3000, 3000])
        self.time_span_ms = group_random.choice([2000, TTL_MS])
        self.min_time_ms = START_TIME_MS - TTL_MS if has_fixed_clock(seed) else 10**13
        super().__init__(seed)

    def draw_time(self, generator: random.Random) -> int:
        return self.min_time_ms + generator.randrange(self.time_span_ms)

    def generate_hub_upsert(self, key: EdgeKey) -> dict:
        time_ms = None if self.random.random() < 0.001 else self.draw_time(self.random)
        properties = {self.time_property: time_ms, "k": self.edge_numbers[key]}
        return upsert_edge(*key, **self.generate_properties(key[0], is_update=True) | properties)

    def generate_hub_insert(self) -> dict:
        neighbor = ("A", int(self.neighbor_count * self.random.random() ** 3))
        endpoints = (HUB, neighbor) if self.is_outgoing else (neighbor, HUB)
        number = len(self.edge_keys)
        edge_id = f"q{number}" if self.edge_type == "Q" else self.first_edge_id + number
        key = (self.edge_type, *endpoints, edge_id)
        self.edge_numbers[key] = number
        self.edge_keys.append(key)
        return self.generate_hub_upsert(key)

    def generate_event(self) -> dict:
        draw, key = self.random.random(), self.random.choice(self.edge_keys)
        if draw < 0.02:
            return delete_node(("A", self.random.randrange(1, self.neighbor_count)))
        if draw < 0.3:
            return delete_edge(*key)
        return self.generate_hub_upsert(key) if draw < 0.6 else self.generate_hub_insert()

    def generate_batches(self, event_count: int) -> list[list[dict]]:
        # A split divides the list below the indexed length, so it precedes only the last snapshot.
        self.hubs.reverse()
        return [[self.generate_hub_insert() for _ in range(HUB_EDGE_COUNT)]] + [
            [self.generate_event() for _ in range(self.random.choice([10, 60, 600]))]
            for _ in self.hubs[1:]
        ]


class LargeHubQueryGenerator(QueryGenerator):
    history: LargeHubHistory

    def draw_value(self, value_type: str) -> Any:
        if value_type != "datetime":
            return super().draw_value(value_type)
        # The index serves a window with an upper bound only if few edges are later.
        sample_count = self.random.choice([1, 1, 20, 1000])
        return format_timestamp(
            max(self.history.draw_time(self.random) for _ in range(sample_count))
        )

    def generate_query(self) -> Query:
        self.name_count, self.parameter_types = 0, {}
        edge = Variable("r", "edge", self.history.edge_type)
        scope = Scope((edge, Variable("n", "node", "A")))
        arrow = ("-[r:{}]->" if self.history.is_outgoing else "<-[r:{}]-").format(edge.label)
        if self.draw_bool(0.1):
            arrow = arrow.strip("<>")
        text = f"MATCH (h:A {{id: 0}}){arrow}(n{':A' * self.draw_bool(0.8)}) WHERE "
        text += self.expand_any_template(WINDOWS, scope, 0)
        if self.draw_bool(0.2):
            try:
                text += " AND " + self.generate_filter(scope, 0)
            except MissingVariable:
                return self.generate_query()
        if self.draw_bool(0.15):
            types = ["int", "int"]
            text += f" RETURN r.k AS v0, n.id AS v1{self.format_order(['@', 'r.k'])} LIMIT 5"
        else:
            aggregates = self.random.choices(AGGREGATES, k=self.random.choice([1, 1, 2, 3]))
            types = [value_type for value_type, _ in aggregates]
            items = [f"{template} AS v{index}" for index, (_, template) in enumerate(aggregates)]
            text += " RETURN " + self.expand_template(", ".join(items), scope, 0)
        text = text.replace("@", f"r.{self.history.time_property}")
        return Query(text, types, self.parameter_types, list(range(len(types))))
