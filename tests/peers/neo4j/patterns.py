"""Random patterns and MATCH clauses."""

import re
from dataclasses import replace

from peers.neo4j import differences
from peers.neo4j.expressions import ExpressionGenerator
from peers.neo4j.graphs import LABELS
from peers.neo4j.scopes import Scope, Variable

MAX_ROW_COUNT = 8000
PATH_TYPES = ("path", "list_edge", "list_node")
LABEL_EXPRESSIONS = ["A"] * 8 + ["B"] * 4 + ["C", "C", "A|B", "A|C", "!A", "!B", "(A|B)&!C"]
TYPE_EXPRESSIONS = ["", "", "", "E", "E", "P", "P", "P", "Q", "E|P", "P|Q"]
# The text of a length range, and its maximum.
LENGTH_RANGES = {"*0..1": 1, "*1": 1, "*0": 0, "*..2": 2, "*1..2": 2, "*0..2": 2, "*2": 2}
LENGTH_RANGES |= {"*1..3": 3, "*2..3": 3, "*3": 3, "*0..3": 3, "*..4": 4, "*4..5": 5}
# The number of paths without a bound is small only in a sparse graph.
LENGTH_RANGES |= {"*": 12, "*2..": 12, "*0..": 12}
# The same for the repetitions of a quantified path pattern.
QUANTIFIERS = {"{1}": 1, "{0,1}": 1, "{,1}": 1, "{2}": 2, "{1,2}": 2, "{0,2}": 2, "{,2}": 2}
QUANTIFIERS |= {"{1,3}": 3, "{2,3}": 3, "{0,3}": 3, "{1,4}": 4, "+": 12, "*": 12, "{2,}": 12}


class UnsuitableRowCount(Exception):
    """The estimated row count is too high or too low, so the query is discarded."""


class PatternGenerator(ExpressionGenerator):
    mean_degree = neighbor_degree = 1.0
    quantified_share = 0.2  # Of the MATCH clauses.

    def generate_inline_test(self, scope: Scope, variable: Variable, is_named: bool) -> str:
        """`scope` has the variables of earlier clauses."""
        if self.draw_bool(0.03):
            return self.expand_any_template(
                [" {x: <int>}", " {f: <float>}", " {s: <string>}"], scope, 0
            )
        if is_named and self.draw_bool(0.06):
            return " WHERE " + self.generate_filter(scope.add_variable(variable), 0, variable)
        return ""

    def generate_node_pattern(
        self, scope: Scope, clause_input: Scope, is_start: bool, named_share: float
    ) -> tuple[str, Scope]:
        node_count = self.history.nodes_per_label * len(LABELS)
        if scope.find_variables("node") and self.draw_bool(0.88 if is_start else 0.13):
            label = self.random.choice([":A", ":!C"]) if self.draw_bool(0.04) else ""
            text = f"({self.choose_variable(scope, 'node').name}{label})"
            return text, scope.multiply_rows(1 if is_start else 0.3)
        is_keyed = self.draw_bool(0.45 if is_start else 0.06)
        label = self.random.choice("AAABBC" if is_keyed else LABEL_EXPRESSIONS)
        if not is_keyed and self.draw_bool(0.3 if is_start else 0.6):
            label = ""
        variable = Variable(self.create_name("n"), "node", label)
        is_named = self.draw_bool(named_share)
        if is_keyed:
            is_correlated = clause_input.variables and self.draw_bool(0.5)
            key = f"<{LABELS[label]}>" if is_correlated else f"<constant_id_{label}>"
            templates = [f" {{id: {key}}}"] * 3
            if is_named:
                test = f" WHERE {variable.name}.id"
                templates += [f"{test} = {key}", f"{test} IN <constant_list_id_{label}>"]
            test = self.expand_any_template(templates, clause_input, 0)
            scope = scope.multiply_rows(2 if is_start else 0.3)
        else:
            test = self.generate_inline_test(clause_input, variable, is_named)
            # The next hop multiplies by neighbor_degree, but a scanned node has mean_degree.
            scanned_count = node_count * self.mean_degree / self.neighbor_degree
            if scope.find_variables("node", "edge"):
                scanned_count = node_count
            scope = scope.multiply_rows((scanned_count if is_start else 1) * (0.5 if label else 1))
        text = f"({variable.name * is_named}{label and ':'}{label}{test})"
        return text, scope.add_variable(variable) if is_named else scope

    def format_edge(self, body: str) -> tuple[str, float]:
        """Returns the edge in a random direction, and the share of edges in that direction."""
        left, right = self.random.choice([("-", "->"), ("-", "->"), ("<-", "-"), ("-", "-")])
        return left + (body and f"[{body}]") + right, 1 if left == right else 0.5

    def estimate_degree(self, types: str, direction_share: float) -> float:
        type_share = 0.4 * len(types.split("|")) if types else 1
        return max(self.neighbor_degree * direction_share * type_share, 1.2)

    def generate_edge_pattern(
        self, scope: Scope, clause_input: Scope, binds: bool, variable_share: float = 0.22
    ) -> tuple[str, Scope]:
        if clause_input.find_variables("edge") and self.draw_bool(0.04):
            return self.format_edge(self.choose_variable(clause_input, "edge").name)[0], scope
        types = self.random.choice(TYPE_EXPRESSIONS)
        lengths = self.random.choice(list(LENGTH_RANGES)) if self.draw_bool(variable_share) else ""
        variable = Variable(self.create_name("r"), "edge", types)
        if lengths:
            variable = Variable(variable.name, "list_edge")
        is_named = binds and self.draw_bool(0.6)
        test = self.generate_inline_test(clause_input, variable, is_named and not lengths)
        body = f"{variable.name * is_named}{types and ':'}{types}{lengths}{test}"
        text, share = self.format_edge(body)
        scope = scope.multiply_rows(
            self.estimate_degree(types, share) ** LENGTH_RANGES.get(lengths, 1)
        )
        return text, scope.add_variable(variable) if is_named else scope

    def generate_path_pattern(
        self, scope: Scope, clause_input: Scope, hop_count: int, binds: bool = True
    ) -> tuple[str, Scope]:
        text, scope = self.generate_node_pattern(scope, clause_input, True, 0.85 * binds)
        for _ in range(hop_count):
            edge, scope = self.generate_edge_pattern(scope, clause_input, binds)
            check_row_count(scope)
            node, scope = self.generate_node_pattern(scope, clause_input, False, 0.85 * binds)
            text += edge + node
        return self.name_path(text, scope, binds * (0.3 if "*" in text else 0.08))

    def name_path(self, text: str, scope: Scope, probability: float) -> tuple[str, Scope]:
        check_row_count(scope)
        if self.draw_bool(probability):
            variable = Variable(self.create_name("path"), "path")
            return f"{variable.name} = {text}", scope.add_variable(variable)
        return text, scope

    def generate_singleton(self, inner: Scope, kind: str) -> tuple[str, Variable, Scope]:
        """Returns the content of a node or edge pattern inside a quantified pattern."""
        labels = TYPE_EXPRESSIONS if kind == "edge" else LABEL_EXPRESSIONS + [""] * 50
        variable = Variable(self.create_name("g"), kind, self.random.choice(labels))
        is_named = self.draw_bool(0.7)
        test = self.generate_inline_test(inner, variable, is_named)
        if is_named:
            inner = inner.add_variable(variable)
            if not test and self.draw_bool(0.2):
                test = " WHERE " + self.generate_filter(inner, 1, variable)
        label = variable.label and f":{variable.label}"
        return f"{variable.name * is_named}{label}{test}", variable, inner

    def generate_repetition(self, scope: Scope, is_relationship: bool) -> tuple[str, Scope]:
        """Returns a quantified path pattern or relationship, and the scope with its lists."""
        quantifier = self.random.choice(list(QUANTIFIERS))
        text, first_name, inner = "", "", scope
        if not is_relationship:
            node, first, inner = self.generate_singleton(inner, "node")
            text, first_name = f"({node})", first.name * (first in inner.variables)
        for _ in range(1 if is_relationship else self.random.choice([1, 1, 2, 2, 2, 3])):
            body, variable, inner = self.generate_singleton(inner, "edge")
            edge, share = self.format_edge(body)
            degree = self.estimate_degree(variable.label, share)
            inner = inner.multiply_rows(degree ** QUANTIFIERS[quantifier])
            check_row_count(inner)
            text += edge
            if first_name and self.draw_bool(0.07):
                text += f"({first_name})"
            elif not is_relationship:
                node, _, inner = self.generate_singleton(inner, "node")
                text += f"({node})"
        if not is_relationship:
            text = f"({text}{self.generate_where(inner, 0.45)})"
        for singleton in inner.variables[len(scope.variables) :]:
            scope = scope.add_variable(Variable(singleton.name, f"list_{singleton.type}"))
        return text + quantifier, replace(scope, row_count=inner.row_count, is_sorted=False)

    def generate_quantified_path(self, scope: Scope, clause_input: Scope) -> tuple[str, Scope]:
        text, scope = self.generate_node_pattern(scope, clause_input, True, 0.85)
        parts = [self.random.choice(["path", "path", "path", "relationship"])]
        while self.draw_bool(0.3):
            parts.append(self.random.choice(["path", "relationship", "edge", "edge"]))
        self.random.shuffle(parts)
        for part, next_part in zip(parts, [*parts[1:], "path"]):
            if part == "edge":
                edge, scope = self.generate_edge_pattern(scope, clause_input, True, 0)
            else:
                edge, scope = self.generate_repetition(scope, part == "relationship")
            text += edge
            if (part, next_part) != ("path", "path") or self.draw_bool(0.75):
                node, scope = self.generate_node_pattern(scope, clause_input, False, 0.85)
                text += node
        return self.name_path(text, scope, 0.3)

    def generate_path_test(self, scope: Scope, path: Variable) -> str:
        """A predicate on each element of `path`, or on adjacent edges, which can prune a search."""
        edges = path.name if path.type == "list_edge" else f"relationships({path.name})"
        name = self.create_name("e")
        if self.draw_bool(0.2) and path.type in ("path", "list_edge"):
            key, operator = self.random.choice("xtk"), self.random.choice(["<", "<=", ">=", "<>"])
            test = f"{edges}[{name}].{key} {operator} {edges}[{name} + 1].{key}"
            return f"all({name} IN range(0, size({edges}) - 2) WHERE {test})"
        is_edge = path.type == "list_edge" or (path.type != "list_node" and self.draw_bool(0.6))
        element = Variable(name, "edge" if is_edge else "node")
        test = self.generate_filter(scope.add_variable(element), 0, element)
        nodes = path.name if path.type == "list_node" else f"nodes({path.name})"
        source = edges if is_edge else nodes
        return f"{self.random.choice(['all', 'all', 'none'])}({name} IN {source} WHERE {test})"

    def generate_where(self, scope: Scope, probability: float) -> str:
        predicates = []
        while self.draw_bool(0.25 if predicates else probability):
            if scope.find_variables(*PATH_TYPES) and self.draw_bool(0.4):
                path = self.choose_variable(scope, *PATH_TYPES)
                predicates.append(self.generate_path_test(scope, path))
            elif scope.find_variables("node") and self.draw_bool(0.1):
                hop_count = self.random.choice([1, 1, 2])
                pattern, _ = self.generate_path_pattern(scope, scope, hop_count, binds=False)
                predicates.append(self.random.choice(["", "NOT "]) + pattern)
            elif scope.find_variables("node", "edge") and self.draw_bool(0.5):
                predicates.append(self.generate_filter(scope, 1))
            else:
                depth = self.random.choice([1, 1, 2])
                predicates.append(self.generate_expression(scope, depth, "bool"))
        return " WHERE " + " AND ".join(predicates) if predicates else ""

    def generate_shortest_path(self, scope: Scope) -> tuple[str, Scope]:
        clause_input = scope
        start, scope = self.generate_node_pattern(scope, clause_input, True, 1)
        # Without the start in scope, the end is rarely the same variable.
        end, end_scope = self.generate_node_pattern(
            clause_input if self.draw_bool(0.3) else Scope(), clause_input, True, 1
        )
        for variable in set(end_scope.variables) - set(scope.variables):
            scope = scope.add_variable(variable)
        scope = scope.multiply_rows(3 if "id" in end else self.history.nodes_per_label * 6)
        check_row_count(scope.multiply_rows(self.neighbor_degree / 4))
        types = self.random.choice(TYPE_EXPRESSIONS)
        lengths = self.random.choice(["*", "*", "*0..", "*..2", "*1..3", "*0..3", "*..6"])
        edge, _ = self.format_edge(f"{types and ':'}{types}{lengths}")
        path = Variable(self.create_name("path"), "shortest")
        where = self.generate_where(scope, 0.2)
        if self.draw_bool(0.35):
            where = " WHERE " + self.generate_path_test(scope, path)
        elif lengths in ("*..2", "*1..3") and self.draw_bool(0.4):
            check_row_count(scope.multiply_rows(self.neighbor_degree ** int(lengths[-1]) / 10))
            where = self.random.choice(
                [" WHERE length(P) > 1", " WHERE any(e IN relationships(P) WHERE e.x > 2)"]
            ).replace("(P)", f"({path.name})")
        if not lengths.startswith("*0"):  # Equal nodes are an error in both databases.
            start_name, end_name = (re.findall(r"\w+", node)[0] for node in (start, end))
            where += f" {'AND' if where else 'WHERE'} {start_name} <> {end_name}"
            if self.draw_bool(0.15):
                other = Variable(self.create_name("r"), "edge")
                scope = scope.add_variable(other)
                where = f", ({start_name})-[{other.name}]-({end_name}){where}"
        function = self.random.choice(["shortestPath", "allShortestPaths"])
        scope = scope.add_variable(
            path if function == "shortestPath" else replace(path, type="path")
        )
        return f"{path.name} = {function}({start}{edge}{end}){where}", scope

    def generate_match(self, scope: Scope, is_optional: bool = False) -> tuple[str, Scope]:
        clause_input, patterns = scope, []
        if self.draw_bool(0.07):
            text, scope = self.generate_shortest_path(scope)
        elif self.draw_bool(self.quantified_share):  # Neo4j allows no variable length beside it.
            while not patterns or self.draw_bool(0.1):
                pattern, scope = self.generate_quantified_path(scope, clause_input)
                patterns.append(pattern)
            text = ", ".join(patterns) + self.generate_where(scope, 0.35)
        else:
            while not patterns or self.draw_bool(0.15):
                hop_counts = [1, 1, 1, 1, 1, 2, 2, 3, 4] + [0, 0] * (
                    not scope.find_variables("node")
                )
                hop_count = self.random.choice(hop_counts) if self.draw_bool(0.97) else 0
                pattern, scope = self.generate_path_pattern(scope, clause_input, hop_count)
                patterns.append(pattern)
            text = ", ".join(patterns) + self.generate_where(scope, 0.45)
        row_count = max(scope.row_count, clause_input.row_count)
        new_names = [variable.name for variable in scope.variables[len(clause_input.variables) :]]
        text = differences.spell_match(f"MATCH {text}", new_names, clause_input)
        if is_optional:
            text = differences.spell_optional_match(text, new_names, clause_input)
        return text, replace(scope, row_count=row_count)


def check_row_count(scope: Scope) -> None:
    if scope.row_count > MAX_ROW_COUNT:
        raise UnsuitableRowCount
