"""The variables that an expression may read."""

from dataclasses import dataclass, replace


class MissingVariable(Exception):
    """The chosen template needs a variable of a type that the scope lacks."""


@dataclass(frozen=True)
class Variable:
    name: str
    type: str
    label: str = ""  # The labels or types in the pattern of a node or an edge.
    grouping_keys: tuple[str, ...] | None = None  # Of an aggregate: the names that determine it.


@dataclass(frozen=True)
class Scope:
    variables: tuple[Variable, ...] = ()
    outer_variables: tuple[Variable, ...] = ()  # Of the queries that enclose a subquery.
    row_count: float = 1  # An estimate that ignores predicates.
    selectivity: float = 1  # The estimated share of those rows that pass the predicates.
    is_sorted: bool = False  # The previous clause sorted the rows by all their values.
    subquery_depth: int = 0
    is_in_expression: bool = False  # Inside EXISTS {}, COUNT {} or COLLECT {}.

    def add_variable(self, variable: Variable) -> "Scope":
        return replace(self, variables=(*self.variables, variable), is_sorted=False)

    def multiply_rows(self, factor: float) -> "Scope":
        return replace(self, row_count=self.row_count * factor, is_sorted=False)

    def enter_subquery(self) -> "Scope":
        variables = self.outer_variables + self.variables
        inner = Scope((), variables, self.row_count, subquery_depth=self.subquery_depth + 1)
        return replace(inner, is_in_expression=self.is_in_expression)

    def find_variables(self, *types: str) -> list[Variable]:
        variables = self.outer_variables + self.variables
        return [variable for variable in variables if variable.type in types]


def is_deterministic(value_type: str) -> bool:
    """Whether both databases compute exactly the same value, so that it can be a grouping key."""
    return not any(word in value_type for word in ("multiset", "approximate", "shortest"))


def get_sort_keys(variable: Variable) -> list[str] | None:
    """Returns expressions that order the values alike in both databases, if there are any."""
    name = variable.name
    if not is_deterministic(variable.type) or "map" in variable.type:
        return None
    return {
        "node": [f"{name}.id", f"labels({name})"],
        "edge": [f"{name}.k"],
        "list_node": [f"[n IN {name} | [n.id, labels(n)]]"],
        "list_edge": [f"[e IN {name} | e.k]"],
        "path": [
            f"[e IN relationships({name}) | e.k]",
            f"[n IN nodes({name}) | [n.id, labels(n)]]",
        ],
    }.get(variable.type, [name])
