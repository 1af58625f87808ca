"""Random calls of every function and operator with boundary values, without a graph."""

import random
import re
from typing import Any

from peers.neo4j.expressions import PLACEHOLDER, format_literal
from peers.neo4j.queries import Query
from peers.neo4j.scalar_grammar import TEMPLATES, TOKENS, VALUES

RESULT_TYPES = ["int", "float", "string", "bool", "list", "datetime", "duration"] * 2
RESULT_TYPES += ["approximate", "any", "any"]


class ScalarGenerator:
    def __init__(self, generator: random.Random):
        self.random = generator
        self.parameter_types: dict[str, str] = {}

    def draw_value(self, value_type: str) -> Any:
        return self.random.choice(VALUES[value_type])

    def expand_template(self, template: str, depth: int) -> str:
        def expand_placeholder(match: re.Match) -> str:
            name = match[1]
            if name in TOKENS:
                return self.expand_template(self.random.choice(TOKENS[name]), depth)
            if name in TEMPLATES and depth > 0 and self.random.random() < 0.6:
                return self.expand_template(self.random.choice(TEMPLATES[name]), depth - 1)
            if name in TEMPLATES and self.random.random() < 0.02:
                return "null"
            if name in ("datetime", "duration"):
                return self.expand_template(f"{name}(<{name}_text>)", 0)
            if self.random.random() < 0.25:
                return f"({format_literal(self.draw_value(name))})"
            parameter = f"p{len(self.parameter_types)}"
            self.parameter_types[parameter] = name
            return f"${parameter}"

        return PLACEHOLDER.sub(expand_placeholder, template)

    def generate_query(self) -> Query:
        self.parameter_types = {}
        result_type = self.random.choice(RESULT_TYPES)
        template = self.random.choice(TEMPLATES.get(result_type) or TOKENS["untyped"])
        text = f"RETURN {self.expand_template(template, self.random.choice([0, 0, 1]))} AS v"
        return Query(text, [result_type], self.parameter_types, is_scalar=True)
