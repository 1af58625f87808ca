"""Random expressions of a given type, from the templates of grammar.py."""

import json
import random
import re
from typing import Any

from harness.model import format_timestamp
from peers.neo4j import differences, grammar
from peers.neo4j.graphs import EDGE_TYPES, LABELS, VALUES, History, get_property_names
from peers.neo4j.scopes import MissingVariable, Scope, Variable

PLACEHOLDER = re.compile(r"<([a-z][a-zA-Z_]*)>")
DURATIONS = ["PT1H", "PT5M", "P1D", "PT0.001S", "P1M", "PT-1M", "PT24H", "P2DT3H"]


def substitute_type(template: str, parameter: str, value_type: str) -> str:
    return re.sub(rf"(?<=[<_]){parameter}>", value_type + ">", template)


def format_literal(value: Any) -> str:
    return json.dumps(value, ensure_ascii=False).replace('"', "'").replace("e+", "e")


class ExpressionGenerator:
    """The placeholder `<name_ARGUMENT>` calls the method generate_name, if there is one."""

    def __init__(self, generator: random.Random, history: History):
        self.random = generator
        self.history = history
        self.name_count = 0
        self.parameter_types: dict[str, str] = {}

    def draw_bool(self, probability: float) -> bool:
        return self.random.random() < probability

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def choose_variable(self, scope: Scope, *types: str) -> Variable:
        if variables := scope.find_variables(*types):
            return self.random.choice(variables[-2:] if self.draw_bool(0.4) else variables)
        raise MissingVariable

    def choose_element_type(self, scope: Scope) -> str:
        """Prefers the element types of the lists and paths in scope."""
        types = [variable.type.partition("_")[2] for variable in scope.variables]
        types += ["node", "edge"] * len(scope.find_variables("path"))
        return self.random.choice(grammar.ELEMENT_TYPES + [name for name in types if name] * 8)

    def draw_value(self, value_type: str) -> Any:
        """Returns the JSON value of a literal or a parameter. `id_A` is an id of the label A."""
        kind, _, argument = value_type.partition("_")
        if kind == "list":
            size = self.random.choice([0, 1, 2, 3, 3, 4, 4, 5])
            return [
                None if self.draw_bool(0.05) else self.draw_value(argument) for _ in range(size)
            ]
        if kind == "id":
            id_count = self.random.choice([2] + [self.history.nodes_per_label] * 2)  # 2 are hubs.
            index = 999 if self.draw_bool(0.02) else self.random.randrange(id_count)
            return self.history.get_id(argument, index)
        if kind == "limit":
            return self.random.randrange(8)
        if kind == "duration":
            return self.random.choice(DURATIONS)
        if kind == "mixed":
            return self.draw_value(self.random.choice(["int", "string", "bool", "extreme"]))
        value = self.random.choice(VALUES[self.random.choice(grammar.PROPERTY_NAMES[kind])])
        return format_timestamp(value) if kind == "datetime" else value

    def generate_constant(self, scope: Scope, depth: int, value_type: str) -> str:
        if value_type in ("list_datetime", "list_duration"):
            return self.expand_template("[<constant_T>, <constant_T>]", scope, 0, value_type[5:])
        if value_type == "datetime" and self.history.has_fixed_clock and self.draw_bool(0.2):
            return differences.CURRENT_DATETIME
        if value_type == "extreme" and self.history.has_fixed_clock and self.draw_bool(0.05):
            return differences.CURRENT_TIMESTAMP
        if self.draw_bool(0.35):
            name = self.create_name("p")
            self.parameter_types[name] = value_type
            text = f"${name}"
        else:
            text = format_literal(self.draw_value(value_type))
        return f"{value_type}({text})" if value_type in ("datetime", "duration") else text

    def generate_elapsed(self, scope: Scope, depth: int) -> str:
        """A duration without months or days, as the operand of a comparison."""
        templates = ["duration.inSeconds(<datetime>, <datetime>)"] * 2 + ["duration('PT5M')"]
        return self.expand_any_template(templates, scope, depth) + differences.DURATION_LENGTH

    def generate_entity(self, scope: Scope, depth: int) -> str:
        return self.choose_variable(scope, "node", "edge").name

    def generate_node_variable(self, scope: Scope, depth: int) -> str:
        return self.choose_variable(scope, "node").name

    def choose_property(self, variable: Variable, value_type: str) -> str:
        if (LABELS | EDGE_TYPES).get(variable.label) == value_type and self.draw_bool(0.35):
            return "id"
        name = self.random.choice(grammar.PROPERTY_NAMES[value_type])
        if name not in get_property_names(variable.label):
            raise MissingVariable
        return name

    def generate_leaf(self, scope: Scope, depth: int, value_type: str) -> str:
        kind, _, element_type = value_type.partition("_")
        has_constants = value_type in grammar.SCALAR_TYPES
        if scope.find_variables(value_type) and self.draw_bool(0.55 if has_constants else 0.9):
            return self.choose_variable(scope, value_type).name
        if kind == "multiset":
            return self.generate_leaf(scope, 0, f"list_{element_type}")
        if element_type in ("node", "edge"):
            templates = grammar.TEMPLATES[value_type] + ["[<T>, <T>]"]
            return self.expand_any_template(templates, scope, 0, element_type)
        if value_type in ("map", "approximate"):
            return self.expand_any_template(grammar.TEMPLATES[value_type], scope, 0)
        if kind in grammar.PROPERTY_NAMES and scope.find_variables("node", "edge"):
            if self.draw_bool(0.8):
                variable = self.choose_variable(scope, "node", "edge")
                return f"{variable.name}.{self.choose_property(variable, kind)}"
        if kind == "mixed" and scope.find_variables("node"):
            return self.choose_variable(scope, "node").name + ".id"
        if has_constants or kind == "list":
            return self.generate_constant(scope, 0, value_type)
        return self.choose_variable(scope, value_type).name

    def generate_expression(self, scope: Scope, depth: int, value_type: str) -> str:
        if depth <= 0 or self.draw_bool(0.7 if value_type in ("node", "edge", "path") else 0.15):
            return self.generate_leaf(scope, 0, value_type)
        kind, _, element_type = value_type.partition("_")
        templates = grammar.TEMPLATES.get(value_type, [])
        if element_type:
            is_list = kind == "list"
            templates = templates + (
                grammar.LIST_TEMPLATES if is_list else grammar.MULTISET_TEMPLATES
            )
        elif not templates or self.draw_bool(0.15):
            is_element = value_type in grammar.ELEMENT_TYPES and value_type != "mixed"
            templates = grammar.VALUE_TEMPLATES + grammar.ELEMENT_TEMPLATES * is_element
        return self.expand_any_template(templates, scope, depth - 1, element_type or kind)

    def expand_any_template(
        self, templates: list[str], scope: Scope, depth: int, value_type: str = ""
    ) -> str:
        for template in self.random.sample(templates, min(len(templates), 8)):
            try:
                return self.expand_template(template, scope, depth, value_type)
            except MissingVariable:
                continue
        raise MissingVariable

    def expand_template(self, template: str, scope: Scope, depth: int, value_type: str = "") -> str:
        def expand_placeholder(match: re.Match) -> str:
            name = match[1]
            if name in grammar.TOKENS:
                return self.expand_template(self.random.choice(grammar.TOKENS[name]), scope, depth)
            if method := getattr(self, f"generate_{name}", None):
                return method(scope, depth)
            prefix, _, argument = name.partition("_")
            if method := getattr(self, f"generate_{prefix}", None):
                return method(scope, depth, argument)
            return self.generate_expression(scope, depth, name)

        template = substitute_type(template, "T", value_type)
        if "U>" in template:
            template = substitute_type(template, "U", self.choose_element_type(scope))
        return PLACEHOLDER.sub(expand_placeholder, template)

    def generate_filter(self, scope: Scope, depth: int, variable: Variable | None = None) -> str:
        variable = variable or self.choose_variable(scope, "node", "edge")
        value_type = self.random.choice(["int", "int", "string", *grammar.PROPERTY_NAMES])
        templates = grammar.FILTER_TEMPLATES + grammar.TYPED_FILTER_TEMPLATES[value_type]
        text = self.expand_any_template(templates, scope, min(depth, 1), value_type)
        return text.replace("<P>", f"{variable.name}.{self.choose_property(variable, value_type)}")

    def bind_element(self, scope: Scope, depth: int, list_kind: str) -> tuple[str, Scope]:
        """Returns `x IN list`, and the scope that has x."""
        variable = Variable(self.create_name("e"), self.choose_element_type(scope))
        source = self.generate_expression(scope, depth, f"{list_kind}_{variable.type}")
        return f"{variable.name} IN {source}", scope.add_variable(variable).multiply_rows(3)

    def generate_element_test(self, scope: Scope, depth: int) -> str:
        element = scope.variables[-1]
        if element.type in ("node", "edge") and self.draw_bool(0.7):
            return self.generate_filter(scope, depth, element)
        if element.type in grammar.PROPERTY_NAMES and self.draw_bool(0.7):
            return self.expand_template(element.name + " <compare> <T>", scope, depth, element.type)
        return self.generate_expression(scope, max(depth, 1), "bool")

    def generate_quantifier(self, scope: Scope, depth: int) -> str:
        source, inner = self.bind_element(scope, depth, "multiset")
        name = self.random.choice(["all", "all", "any", "none", "single"])
        return f"{name}({source} WHERE {self.generate_element_test(inner, depth)})"

    def generate_comprehension(self, scope: Scope, depth: int, list_type: str) -> str:
        kind, _, element_type = list_type.partition("_")
        source, inner = self.bind_element(scope, depth, kind)
        if self.draw_bool(0.5):
            source += f" WHERE ({self.generate_element_test(inner, depth)})"
            if inner.variables[-1].type == element_type and self.draw_bool(0.5):
                return f"[{source}]"
        return f"[{source} | {self.generate_expression(inner, depth, element_type)}]"

    def generate_reduce(self, scope: Scope, depth: int) -> str:
        kind, total = self.random.choice(["list", "multiset"]), self.create_name("total")
        source, inner = self.bind_element(scope, depth, kind)
        term = self.generate_expression(inner, depth, "int")
        step = f"({total} * 3 + {term}) % 101" if kind == "list" else f"{total} + {term}"
        return f"reduce({total} = 0, {source} | {step})"
