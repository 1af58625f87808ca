"""Random events and queries that reach the optimizations: long lists, extreme values, and scans,
aggregates and sorts that storage nodes execute. No result depends on an unspecified order."""

import random

SCHEMA_PROPERTIES = {"x": "int", "f": "float", "s": "string", "b": "bool", "t": "timestamp"}
ID_TYPES = {"A": "int", "B": "string"}
ENDPOINTS = [["A", "A"], ["A", "B"], ["B", "A"], ["B", "B"]]
SCHEMA = {
    "nodes": {
        "A": {"id": "int", "props": SCHEMA_PROPERTIES, "index": ["t", "s"]},
        "B": {"id": "string", "props": SCHEMA_PROPERTIES, "index": ["x"]},
    },
    "edges": {
        "E": {"endpoints": ENDPOINTS, "props": SCHEMA_PROPERTIES},
        "P": {"endpoints": ENDPOINTS, "id": "int", "props": SCHEMA_PROPERTIES},
        "Q": {
            "endpoints": ENDPOINTS,
            "id": "string",
            "props": SCHEMA_PROPERTIES,
            "ttl": {"property": "t", "duration": "P1D"},
        },
    },
}
NODES_PER_LABEL = 1500
HUB_COUNT = 3
# Edges of type Q have expired long ago, or expire after the run.
PAST_MS, FUTURE_MS = 10**12, 4 * 10**12
EXTREME_INTEGERS = [-(2**63), 2**63 - 1, 2**53 + 1, -(2**40), 2**31, 0, -1]
EXTREME_FLOATS = [0.0, -0.0, 5e-324, -1e-300, 1e-20, 1e22, -1e22, 17.0, 17.0]
STRINGS = ["", "a", "ab", "abc", "b", "é", "\U0010ffff", "a" * 40, "a" * 8]


class Generator(random.Random):
    def __init__(self, seed: int):
        super().__init__(seed)
        self.edges, self.next_edge_id = [], 0
        self.null_share = self.choice([0, 0.001, 0.2])

    def generate_value(self, name: str):
        if name == "x":
            return self.choice(EXTREME_INTEGERS) if self.random() < 0.002 else self.randrange(1000)
        if name == "f":
            return self.choice(EXTREME_FLOATS) if self.random() < 0.02 else self.uniform(-99, 99)
        if name == "s":
            return self.choice(STRINGS) + self.choice(["", str(self.randrange(50))])
        if name == "t":
            return self.choice([PAST_MS] + 9 * [FUTURE_MS]) + self.randrange(10**9)
        return self.random() < 0.2

    def generate_properties(self) -> dict:
        return {
            name: None if self.random() < self.null_share else self.generate_value(name)
            for name in SCHEMA_PROPERTIES
            if name == "t" or self.random() >= self.null_share
        }

    def choose_node(self, hub_share: float) -> dict:
        label = self.choice("AB")
        number = self.randrange(HUB_COUNT if self.random() < hub_share else NODES_PER_LABEL)
        sparse_number = number * (1 if number % 5 else -(2**50))
        return {"label": label, "id": sparse_number if label == "A" else f"b{number}"}

    def generate_event(self) -> dict:
        draw = self.random()
        if draw < 0.002:
            return {"op": "delete_node", **self.choose_node(0.005)}
        if draw < 0.12:
            props = self.generate_properties()
            return {"op": "upsert_node", **self.choose_node(0.01), "props": props}
        if draw < 0.35 and self.edges:
            edge = self.choice(self.choice([self.edges, self.edges[-50:]]))
            if draw < 0.22:
                return {"op": "delete_edge", **edge}
        else:
            edge = {"type": self.choice("EPPPQ"), "from": self.choose_node(0.05)}
            edge["to"] = self.choose_node(0.6)
            self.next_edge_id += 1
            number = self.next_edge_id if self.random() < 0.3 else self.randint(-(2**62), 0)
            edge.update({"P": {"id": number}, "Q": {"id": str(number)}}.get(edge["type"], {}))
            self.edges.append(edge)
        return {"op": "upsert_edge", **edge, "props": self.generate_properties()}

    def generate_literal(self, name: str) -> str:
        value = self.generate_value(name)
        if name == "t":
            return f"datetime({{epochMillis: {value}}})"
        if name in "xf" and self.random() < 0.15:
            return self.choice(["null", "0.0 / 0.0", "1e300", "-1e300", "500.5", "17", "-0.0"])
        return f"'{value}'" if name == "s" else f"({str(value).lower()})"

    def generate_predicate(self, variable: str) -> str:
        name = self.choice("xxffsbtt")
        field, literal = f"{variable}.{name}", self.generate_literal(name)
        comparison = f"{field} {self.choice(['<', '<=', '>', '>=', '='])} {literal}"
        forms = [comparison] * 6 + [f"{literal} < {field}", f"NOT {comparison}", f"{field} IS NULL"]
        forms += {
            "x": [f"{field} >= {literal} AND {field} < 30.5 + {literal}"] * 4
            + [f"{field} IN range(1, {self.choice([50, 60_000])}, 3)"],
            "f": [f"{field} >= {literal} AND {field} <= {literal} + 9"] * 4,
            "s": [f"{field} STARTS WITH {literal}"] * 6,
            "b": [field, f"NOT {field}"] * 4,
            "t": [f"{field} > {literal} AND {field} < {literal} + duration('PT6H')"] * 6,
        }[name]
        forms.append(f"any(i IN range(1, 3) WHERE i = {variable}.x % 7)")
        return self.choice(forms)

    def generate_match(self) -> str:
        """Binds the nodes a and b, and the edge r. Either a is scanned, or b is a hub."""
        start, end = f"(a{self.choice([':A', ':B', ':A', ''])})", self.choice(["(b:A)", "(b:B)"])
        if self.random() < 0.45:
            hub = self.choose_node(0.9)
            end = f"(b:{hub['label']} {{id: {hub['id']!r}}})"
        edge = f"[r:{self.choice(['E', 'P', 'P', 'P', 'Q', 'E|P'])}]"
        arrow = self.choice([f"-{edge}->"] * 3 + [f"<-{edge}-", f"-{edge}-"])
        predicates = [self.generate_predicate(self.choice("rrrab")) for _ in range(3)]
        where = " AND ".join(predicates[: self.choice([0, 1, 1, 1, 2, 3])])
        if self.random() < 0.1:
            where = self.choice(["EXISTS", "NOT EXISTS", "1 < COUNT"]) + (
                f" {{ MATCH ({self.choice('ab')})-[e:E]->(c) "
                f"WHERE {self.generate_predicate(self.choice('eabc'))} }}"
            )
        clause = self.choice(9 * ["MATCH "] + [f"MATCH {start} OPTIONAL MATCH "])
        return f"{clause}{start}{arrow}{end}" + (where and f" WHERE {where}")

    def generate_aggregate(self) -> str:
        field = f"{self.choice('rrrab')}.{self.choice('xfst')}"
        forms = ["count(*)", "count(r)", f"count({field})", "sum(r.f)", "count(DISTINCT b)"]
        forms += ["avg(r.f)", "avg(r.x)", "sum(r.x)", "max(r.b)"]
        return self.choice([*forms, "count(DISTINCT r.x)", f"min({field})", f"max({field})"])

    def generate_correlated_query(self) -> str:
        """An OPTIONAL MATCH or a subquery, for one row, repeated rows, null and a scan."""
        node = self.choose_node(0.3)
        start = self.choice(
            [
                f"MATCH (a:{node['label']} {{id: {node['id']!r}}})",
                "UNWIND [7, 1, 7, -1, 8] AS k OPTIONAL MATCH (a:A {id: k})",
                f"MATCH (a:{node['label']}) WHERE a.x < 20",
                "MATCH (:A {id: 7})-[:P]-(a)",
            ]
        )
        end = self.choice(["(b)", "(b:A)", "(b:A {id: 1})", "(b:B {id: 'b2'})"])
        pattern = self.choice(["(a)-[r:P]->", "(a)-[r:E]-", "(a)-[:E]->(:A)-[r:E]->"]) + end
        match = f"MATCH p = {pattern} WHERE {self.generate_predicate(self.choice('rrab'))}"
        if self.random() < 0.25:
            order = (
                f"ORDER BY r.f{self.choice(['', ' DESC'])} {self.choice(['', 'SKIP 1'])} LIMIT 2"
            )
            return f"{start} RETURN a.id AS k, COLLECT {{ {match} RETURN r.f {order} }} ORDER BY k"
        forms = ["count(p)", "count(b)", "count(b.id)", "max(b.id)", "size(collect(b.x))"]
        forms += ["count(DISTINCT a)", "count(DISTINCT b.id)", "sum(a.f)", "count(a)", "max(1)"]
        columns = [
            f"{self.choice([self.choice(forms), self.generate_aggregate()])} AS n{index}"
            for index in range(self.choice([1, 1, 2, 3]))
        ]
        if key := self.choice(["", "a.id", "a.id", "a.b", "b.b", "1"]):
            columns.append(f"{key} AS k ORDER BY {self.choice(['k', 'n0 DESC, k LIMIT 4'])}")
        return f"{start} OPTIONAL {match} RETURN {', '.join(columns)}"

    def generate_query(self) -> str:
        if self.random() < 0.25:
            return self.generate_correlated_query()
        match, order = self.generate_match(), self.choice(["", " DESC"])
        limit = self.choice(["LIMIT 1", "LIMIT 5", "SKIP 3 LIMIT 20", "LIMIT 500"])
        field = f"{self.choice('rrrab')}.{self.choice('xfst')}"
        key = self.choice(["a.id", "a.id", "b.id", "a.x", "a.id"])
        size = self.choice([3, 3, 20_000])  # The larger list is too long for an event loop.
        group_filter = self.choice(
            ["n IS NOT NULL", f"n IS NOT NULL AND m > size(range(m, m + {size})) - {size}"]
        )
        if size > 3 and "range" in group_filter:
            match += (" AND" if " WHERE " in match else " WHERE") + " a.x < 15"
        node_scan = f"MATCH (a{self.choice([':A', ':B', ''])}) WHERE {self.generate_predicate('a')}"
        return self.choice(
            [
                f"{match} RETURN {self.generate_aggregate()} AS n",
                f"{match} RETURN {self.choice(['min', 'max'])}({field})",
                f"{match} RETURN count(*), sum(r.f), sum(r.x % 1000), count(DISTINCT a)",
                f"{match} RETURN {field} AS v ORDER BY v{order} {limit}",
                f"{match} RETURN DISTINCT {field} AS v ORDER BY v{order} {limit}",
                f"{match} RETURN r.x AS v, a.id AS k ORDER BY v{order}, k {limit}",
                f"{match} RETURN {key} AS k, {self.generate_aggregate()} AS n "
                f"ORDER BY n{order}, k {limit}",
                f"{match} WITH a, {self.generate_aggregate()} AS n, count(*) AS m "
                f"WHERE {group_filter} RETURN n, m ORDER BY n{order}, m {limit}",
                f"{match} WITH {key} AS k, {self.generate_aggregate()} AS n, count(*) AS m "
                f"WHERE {group_filter} RETURN k, n ORDER BY n{order}, k {limit}",
                f"{match} RETURN {self.generate_aggregate()} AS n, {self.generate_aggregate()}",
                f"{match} WITH a, {self.generate_aggregate()} AS n, count(*) AS m "
                f"WHERE {group_filter} RETURN count(*), count(DISTINCT n), max(n), sum(m)",
                f"{match} WITH {key} AS k, count(*) AS m RETURN m, count(k) ORDER BY m",
                f"{match} WITH {key} AS k, count(*) AS m RETURN DISTINCT m ORDER BY m{order}",
                f"{match} WITH r.id AS v ORDER BY v{order} {limit} RETURN count(v), min(v)",
                f"{node_scan} RETURN a.{self.choice('xfst')} AS v ORDER BY v{order} {limit}",
                f"{node_scan} OPTIONAL MATCH (a)-[r:E]->(b) WHERE b.x < a.x OR r.f > a.f "
                f"RETURN {self.generate_aggregate()} AS n",
                f"{match} WITH DISTINCT a MATCH (a)-[e:E]->(c) WHERE c.x < 100 "
                "RETURN count(*), count(DISTINCT c), sum(e.f)",
                f"{match} UNWIND range(1, r.x % 3) AS i RETURN i, count(*) ORDER BY i",
                f"{node_scan} AND {self.generate_predicate('a')} RETURN count(*), sum(a.f)",
                f"{node_scan} RETURN {self.choice(['min', 'max'])}(a.{self.choice('xft')})",
                f"{node_scan} MATCH (a)-[:E*0..2]->(c) WHERE c.x < 9 RETURN count(*)",
                f"{node_scan} RETURN a.id AS k, COUNT {{ (a)-[:P]-() }} AS n "
                f"ORDER BY n{order}, k {limit}",
            ]
        )
