"""Random queries over a graph: sequences of clauses, projections, subqueries and unions."""

import random
import re
from dataclasses import dataclass, field, replace

from peers.neo4j import differences, grammar
from peers.neo4j.graphs import History
from peers.neo4j.patterns import PatternGenerator, UnsuitableRowCount, check_row_count
from peers.neo4j.scopes import MissingVariable, Scope, Variable, get_sort_keys, is_deterministic

MAX_SUBQUERY_DEPTH = 2
# Most queries with a lower estimate are discarded, since they tend to return nothing.
MIN_ROW_COUNT = 9
PREDICATE_START = re.compile(r"WHERE|AND|\w = [^(]|\{[xs]:|id: [a-z]|-\(n\d+\)-|IN \[\]")
# Above this estimate, the last clause aggregates or has a limit.
MAX_RETURNED_ROW_COUNT = 300


@dataclass
class Query:
    text: str
    column_types: list[str]
    parameter_types: dict[str, str] = field(default_factory=dict)
    sorted_columns: list[int] = field(default_factory=list)  # Their sequence is specified.
    # A SKIP and a LIMIT that may cut through ties. `text` lacks them, and Neo4j returns all rows.
    row_range: tuple[int, int] | None = None
    is_scalar: bool = False  # It reads no graph, so whether it fails does not depend on the plan.


@dataclass
class Projection:
    text: str
    scope: Scope
    key_variables: list[Variable]  # Their values determine the row.
    order_scope: Scope  # What ORDER BY may read.


class QueryGenerator(PatternGenerator):
    def __init__(self, generator: random.Random, history: History):
        super().__init__(generator, history)
        self.mean_degree, self.neighbor_degree = history.compute_mean_degrees()

    def choose_depth(self) -> int:
        return self.random.choice([0, 0, 0, 1, 1, 1, 2, 3])

    def choose_column_type(self, scope: Scope) -> str:
        if self.draw_bool(0.75):
            return self.random.choice(grammar.SCALAR_TYPES)
        element_type = self.choose_element_type(scope)
        list_types = [f"list_{element_type}", f"multiset_{element_type}"] * 3
        return self.random.choice([*list_types, "map", "map", "approximate", "node", "edge"])

    def generate_aggregate(self, scope: Scope) -> tuple[str, str]:
        """Returns the text and its type."""
        draw, depth = self.random.random(), self.random.choice([0, 0, 0, 1, 2])
        if draw < 0.2:
            element_type = self.choose_element_type(scope)
            argument = self.generate_expression(scope, depth, element_type)
            text = f"collect({'DISTINCT ' * self.draw_bool(0.3)}{argument})"
            return text, f"{'list' if scope.is_sorted else 'multiset'}_{element_type}"
        if draw < 0.42:
            value_type = self.random.choice(grammar.SCALAR_TYPES)
            template = self.random.choice(["min(<T>)", "max(<T>)"])
        else:
            value_type, template = self.random.choice(grammar.AGGREGATE_TEMPLATES)
        return self.expand_template(template, scope, depth, value_type), value_type

    def generate_items(self, scope: Scope, keep_share: float, aggregates: bool) -> Projection:
        """The items of a WITH or a RETURN. Each variable is kept with probability `keep_share`."""
        is_distinct = self.draw_bool(0.02 if aggregates else 0.25)
        groups = aggregates or is_distinct
        keep_share *= 0.5 if aggregates else 1
        variables = [variable for variable in scope.variables if self.draw_bool(keep_share)]
        if groups:
            names = {variable.name for variable in variables if is_deterministic(variable.type)}
            variables = [
                variable
                for variable in variables
                if variable.name in names
                or (variable.grouping_keys is not None and names >= set(variable.grouping_keys))
            ]
        items = [variable.name for variable in variables]
        int_keys = [variable.name for variable in variables if variable.type == "int"]
        int_keys += [f"{variable.name}.x" for variable in variables if variable.type == "node"]
        # An alias may hide a variable that the clause drops.
        free_names = [variable.name for variable in scope.variables if variable not in variables]
        hides_names = all(variable.grouping_keys is None for variable in variables)
        expression_count = self.random.choice([0, 0, 1] if aggregates else [0, 1, 1, 2, 3])
        while expression_count > 0 or not (items or aggregates):
            name = (
                free_names.pop()
                if hides_names and free_names and self.draw_bool(0.03)
                else self.create_name("v")
            )
            variable = Variable(name, self.choose_column_type(scope))
            if not groups or is_deterministic(variable.type):
                text = self.generate_expression(scope, self.choose_depth(), variable.type)
                items.append(f"{text} AS {variable.name}")
                variables.append(variable)
                expression_count -= 1
        keys = list(variables)
        for _ in range(self.random.choice([1, 1, 2, 3]) * aggregates):
            text, value_type = self.generate_aggregate(scope)
            if value_type == "int" and int_keys and self.draw_bool(0.3):
                text += f" + {self.random.choice(int_keys)}"
            key_names = tuple(key.name for key in keys)
            variables.append(Variable(self.create_name("v"), value_type, "", key_names))
            items.append(f"{text} AS {variables[-1].name}")
        output = replace(scope, variables=tuple(variables), is_sorted=False)
        dropped = tuple(variable for variable in scope.variables if variable.name in free_names)
        order_variables = output.variables if groups else dropped + output.variables
        text = "DISTINCT " * is_distinct + ", ".join(items)
        return Projection(text, output, keys, replace(output, variables=order_variables))

    def format_order(self, keys: list[str]) -> str:
        directions = ["", "", " DESC", " DESC", " ASC"]
        return " ORDER BY " + ", ".join(key + self.random.choice(directions) for key in keys)

    def generate_total_order(self, projection: Projection, limit_share: float) -> str:
        """An ORDER BY under which only equal rows tie, or "" if there is none."""
        key_lists = [get_sort_keys(variable) for variable in projection.key_variables]
        if not key_lists or None in key_lists:
            return ""
        aggregates = len(projection.key_variables) < len(projection.scope.variables)
        if aggregates and any(variable.type == "path" for variable in projection.key_variables):
            return ""  # Neo4j refuses to read a path in the ORDER BY of an aggregation.
        self.random.shuffle(key_lists)
        keys = [key for key_list in key_lists for key in key_list or []]
        if self.draw_bool(0.4):
            value_type = self.random.choice(list(grammar.PROPERTY_NAMES))
            depth = self.random.choice([0, 0, 1])
            keys.insert(0, self.generate_expression(projection.order_scope, depth, value_type))
        elif self.draw_bool(0.6):
            keys[:0] = get_sort_keys(projection.scope.variables[-1]) or []
        text = self.format_order(list(dict.fromkeys(keys)))
        if self.draw_bool(0.2):
            text += f" SKIP {self.random.choice([0, 1, 1, 2])}"
        if self.draw_bool(limit_share):
            text += f" LIMIT {self.random.choice([1, 2, 3, 5, 10, 40, '1 + 1', '$limit'])}"
        return text

    def generate_with(self, scope: Scope) -> tuple[str, Scope]:
        if scope.variables and self.draw_bool(0.1):
            projection = Projection("*", scope, list(scope.variables), scope)
        else:
            projection = self.generate_items(scope, 0.7, self.draw_bool(0.4))
        if scope.is_in_expression and not projection.key_variables:
            raise MissingVariable  # Neo4j groups by the outer variables, so empty input has no row.
        order = self.generate_total_order(projection, 0.7) if self.draw_bool(0.35) else ""
        where = self.generate_where(projection.scope, 0.25)
        return f"WITH {projection.text}{order}{where}", replace(
            projection.scope, is_sorted=bool(order)
        )

    def generate_unwind(self, scope: Scope) -> tuple[str, Scope]:
        variable = Variable(self.create_name("u"), self.choose_element_type(scope))
        source = self.generate_expression(scope, self.choose_depth(), f"multiset_{variable.type}")
        return f"UNWIND {source} AS {variable.name}", scope.add_variable(variable).multiply_rows(3)

    def generate_call(self, scope: Scope) -> tuple[str, Scope]:
        imports = tuple(variable for variable in scope.variables if self.draw_bool(0.8))
        names = ", ".join(variable.name for variable in imports)
        inner = replace(scope, variables=imports, outer_variables=()).enter_subquery()
        imports_all = imports == scope.variables and self.draw_bool(0.3)
        header, prefix = f"CALL ({'*' if imports_all else names})", ""
        if imports and self.draw_bool(0.25):
            inner = replace(inner, variables=imports, outer_variables=())
            header, prefix = "CALL", f"WITH {names} "
        parts = []
        for _ in range(2 if self.draw_bool(0.2) else 1):
            text, part_scope = self.generate_clauses(inner, self.random.choice([1, 1, 1, 2]))
            parts.append((prefix + text, part_scope))
        if len(parts) > 1:
            text, columns = self.generate_union(parts)
        else:
            projection = self.generate_items(part_scope, 0.5 * (not prefix), self.draw_bool(0.4))
            order = self.generate_total_order(projection, 0.9) if self.draw_bool(0.4) else ""
            text = f"{parts[0][0]} RETURN {projection.text}{order}"
            columns = list(projection.scope.variables)
        for column in columns:
            if any(column.name == variable.name for variable in imports):
                raise MissingVariable
            scope = scope.add_variable(replace(column, grouping_keys=None))
        scope = replace(scope, row_count=part_scope.row_count)
        return f"{'OPTIONAL ' * self.draw_bool(0.3)}{header} {{ {text} }}", scope

    def generate_clauses(self, scope: Scope, clause_count: int) -> tuple[str, Scope]:
        clauses = []
        for index in range(clause_count):
            weights = [25, 22, 40, 13, 10] if index else [84, 4, 2, 10 * (clause_count > 1), 1]
            kind = self.random.choices(["match", "optional", "with", "unwind", "call"], weights)[0]
            if kind == "with":
                text, scope = self.generate_with(scope)
            elif kind == "call":
                text, scope = self.generate_call(scope)
            elif kind == "unwind":
                text, scope = self.generate_unwind(scope)
            else:
                text, scope = self.generate_match(scope, kind == "optional")
            if kind not in ("optional", "call"):
                predicate_count = len(PREDICATE_START.findall(text))
                scope = replace(scope, selectivity=scope.selectivity * 0.35**predicate_count)
            check_row_count(scope)
            if scope.row_count * scope.selectivity < MIN_ROW_COUNT and self.draw_bool(0.9):
                raise UnsuitableRowCount
            clauses.append(text)
        return " ".join(clauses), scope

    def generate_subquery_clauses(self, scope: Scope) -> tuple[str, Scope]:
        if scope.subquery_depth == MAX_SUBQUERY_DEPTH:
            raise MissingVariable
        inner = replace(scope.enter_subquery(), is_in_expression=True)
        return self.generate_clauses(inner, self.random.choice([1] * 6 + [2, 3]))

    def generate_subquery_body(self, scope: Scope) -> str:
        if self.draw_bool(0.35) and scope.subquery_depth < MAX_SUBQUERY_DEPTH:
            inner = scope.enter_subquery()
            text, inner = self.generate_path_pattern(inner, inner, self.random.choice([1, 1, 2]))
            return text + self.generate_where(inner, 0.3)
        if self.draw_bool(0.08):
            parts = [self.generate_subquery_clauses(scope) for _ in range(2)]
            return self.generate_union(parts)[0]
        text, inner = self.generate_subquery_clauses(scope)
        if text.startswith("MATCH") and "WITH" not in text and "UNWIND" not in text:
            if self.draw_bool(0.5):
                return text
        projection = self.generate_items(inner, 0.3, self.draw_bool(0.2))
        suffix = self.random.choice(["", "", "", " LIMIT 2", " SKIP 1"])
        return f"{text} RETURN {projection.text}{suffix}"

    def generate_exists_subquery(self, scope: Scope, depth: int) -> str:
        return f"EXISTS {{ {self.generate_subquery_body(scope)} }}"

    def generate_count_subquery(self, scope: Scope, depth: int) -> str:
        return f"COUNT {{ {self.generate_subquery_body(scope)} }}"

    def generate_collect(self, scope: Scope, depth: int, list_type: str) -> str:
        kind, _, element_type = list_type.partition("_")
        text, inner = self.generate_subquery_clauses(scope)
        variable, is_distinct = Variable(self.create_name("v"), element_type), self.draw_bool(0.25)
        item = self.generate_expression(inner, depth, element_type)
        text += f" RETURN {'DISTINCT ' * is_distinct}{item} AS {variable.name}"
        if kind == "list":
            output = replace(inner, variables=(variable,))
            order_scope = output if is_distinct else inner.add_variable(variable)
            text += self.generate_total_order(Projection("", output, [variable], order_scope), 0.6)
        return differences.hide_from_neo4j_planner(f"COLLECT {{ {text} }}")

    def generate_projection(self, scope: Scope, depth: int, element_type: str) -> str:
        """A pattern comprehension."""
        if scope.subquery_depth == MAX_SUBQUERY_DEPTH or not scope.find_variables("node"):
            raise MissingVariable
        inner = scope.enter_subquery()
        pattern, inner = self.generate_path_pattern(inner, inner, self.random.choice([1, 1, 2]))
        where = f" WHERE ({self.generate_filter(inner, depth)})" if self.draw_bool(0.3) else ""
        return f"[{pattern}{where} | {self.generate_expression(inner, depth, element_type)}]"

    def generate_union(self, parts: list[tuple[str, Scope]]) -> tuple[str, list[Variable]]:
        """Appends a RETURN to each part. Returns the text and the columns."""
        types = [self.choose_column_type(parts[0][1]) for _ in range(self.random.choice([1, 1, 2]))]
        columns = [Variable(self.create_name("v"), column_type) for column_type in types]
        template = ", ".join(f"<{column.type}> AS {column.name}" for column in columns)
        is_distinct = all(map(is_deterministic, types)) and self.draw_bool(0.6)
        texts = [
            f"{text} RETURN {self.expand_template(template, scope, self.random.choice([0, 1]))}"
            for text, scope in parts
        ]
        return (" UNION " if is_distinct else " UNION ALL ").join(texts), columns

    def generate_single_query(self) -> Query:
        text, scope = self.generate_clauses(
            Scope(), self.random.choice([1, 1, 1, 2, 2, 3, 3, 4, 5])
        )
        is_large = scope.row_count > MAX_RETURNED_ROW_COUNT
        projection = self.generate_items(scope, 0.4, self.draw_bool(0.6 if is_large else 0.3))
        if scope.variables and self.draw_bool(0.03):
            variables = sorted(scope.variables, key=lambda variable: variable.name)
            projection = Projection(
                "*", replace(scope, variables=tuple(variables)), variables, scope
            )
        columns = projection.scope.variables
        query = Query(f"{text} RETURN {projection.text}", [column.type for column in columns])
        sortable = [column for column in columns if get_sort_keys(column) == [column.name]]
        if self.draw_bool(0.8 if is_large else 0.25):
            order = self.generate_total_order(projection, 1 if is_large else 0.6)
            query.text += order
            query.sorted_columns = list(range(len(columns))) if order else []
        elif sortable and self.draw_bool(0.3):
            column = self.random.choice(sortable)
            query.text += self.format_order([column.name])
            query.sorted_columns = [columns.index(column)]
            query.row_range = self.choose_row_range() if self.draw_bool(0.7) else None
        elif self.draw_bool(0.2):
            query.row_range = self.choose_row_range()
        return query

    def choose_row_range(self) -> tuple[int, int]:
        return self.random.choice([0, 0, 0, 1, 3]), self.random.choice([0, 1, 1, 2, 2, 3, 5, 5, 20])

    def generate_query(self) -> Query:
        while True:
            self.name_count, self.parameter_types = 0, {"limit": "limit"}
            try:
                if self.draw_bool(0.06):
                    counts = self.random.choice([[1, 1], [1, 2], [2, 1, 1]])
                    parts = [self.generate_clauses(Scope(row_count=5), count) for count in counts]
                    text, columns = self.generate_union(parts)
                    query = Query(text, [column.type for column in columns])
                else:
                    query = self.generate_single_query()
            except (MissingVariable, UnsuitableRowCount):
                continue
            types = self.parameter_types.items()
            query.parameter_types = {name: kind for name, kind in types if f"${name}" in query.text}
            return query
