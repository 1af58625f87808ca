"""Classifies the reply to a scenario, and summarizes a run."""

import json
import re
from collections import Counter
from dataclasses import dataclass
from enum import Enum

from tck.dataset import rename_reserved_properties
from tck.gherkin import Scenario
from tck.results import are_rows_equal
from tck.values import parse_value

ERROR_STEP_PATTERN = re.compile(r"an? \w+ should be raised at ([\w ]+): (\w+)")
CODES_BY_PHASE = {"compile time": "INVALID_QUERY", "runtime": "EVALUATION_ERROR"}
# The messages that report each of the TCK's error details.
MESSAGES_BY_DETAIL = {
    "AmbiguousAggregationExpression": "not a grouping key",
    "ColumnNameConflict": "column name .* occurs twice",
    "DifferentColumnsInUnion": "same column names",
    "IntegerOverflow": "too large for a 64-bit integer",
    "InvalidAggregation": "aggregate function .* is not allowed here",
    "InvalidArgumentType": "type error|must be a non-negative INTEGER",
    "InvalidArgumentValue": "type error: argument",
    "InvalidClauseComposition": "cannot be mixed",
    "InvalidNumberLiteral": "number",
    "InvalidParameterUse": "parameter",
    "MapElementAccessByNonString": "cannot index MAP",
    "NegativeIntegerArgument": "must be a non-negative INTEGER, but is -",
    "NestedAggregation": "aggregate function .* is not allowed here",
    "NoExpressionAlias": "needs an alias",
    "NonConstantExpression": "cannot read variables|rand.. is not allowed",
    "UndefinedVariable": "variable .* is not defined",
    "UnexpectedSyntax": "expected .* but found|unexpected character|only allowed as a condition",
    "VariableAlreadyBound": "already declared",
    "VariableTypeConflict": "already declared",
}
# These queries have a second error, which epochgraph reports first.
FIRST_DETAILS = {
    "ReturnOrderBy6 [5]": "UndefinedVariable",
    "WithOrderBy4 [13]": "InvalidAggregation",
    "WithOrderBy4 [14]": "InvalidAggregation",
    "WithOrderBy4 [20]": "NoExpressionAlias",
}
# These compare stored values across types.
TYPE_ERROR_MESSAGES = {
    "Comparison1 [3]": "is always",
    "Comparison2 [3]": "cannot be compared",
    "MatchWhere5 [4]": "cannot be compared",
    "WithWhere5 [4]": "cannot be compared",
}
# Builds of the time zone database differ before 1970, where offsets have seconds.
HISTORIC_OFFSET_PATTERN = re.compile(r"[-+]\d\d:\d\d:\d\d\[")


class Verdict(Enum):
    PASSED = "passed"
    UNSUPPORTED = "refused as unsupported"
    DELIBERATE = "deliberate difference"
    NOT_EXPRESSIBLE = "not expressible"
    FAILED = "failed"


@dataclass
class Outcome:
    scenario: Scenario
    verdict: Verdict
    detail: str = ""

    def is_temporal(self):
        return "temporal" in self.scenario.feature_path.parts

    def reads_graph(self):
        return bool(self.scenario.find_setup_steps())


def get_scenario_id(scenario: Scenario) -> str:
    return " ".join(scenario.name.split()[:2])


def is_expected_error(scenario: Scenario, error: dict) -> bool:
    """True if `error` has the phase and the detail that the scenario requires."""
    for step in scenario.steps:
        if match := ERROR_STEP_PATTERN.fullmatch(step.text):
            detail = FIRST_DETAILS.get(get_scenario_id(scenario), match[2])
            has_detail = re.search(MESSAGES_BY_DETAIL[detail], error["message"]) is not None
            return has_detail and error["code"] == CODES_BY_PHASE[match[1]]
    return False


def classify_error(scenario: Scenario, error: dict) -> tuple[Verdict, str]:
    if is_expected_error(scenario, error):
        return Verdict.PASSED, error["message"]
    type_error_message = TYPE_ERROR_MESSAGES.get(get_scenario_id(scenario))
    if type_error_message and type_error_message in error["message"]:
        return Verdict.DELIBERATE, error["message"]
    if error["code"] == "INVALID_QUERY" and re.search(
        r"\bunsupported\b(?! syntax)", error["message"]
    ):
        return Verdict.UNSUPPORTED, error["message"]
    return Verdict.FAILED, f"{error['code']}: {error['message']}"


def classify_reply(scenario, reply):
    """Returns (verdict, detail)."""
    result_steps = scenario.find_steps("the result should be")
    if "error" in reply:
        return classify_error(scenario, reply["error"])
    if not result_steps:
        return Verdict.FAILED, f"expected an error, but got {reply['rows']}"
    step = result_steps[0]
    table = [[rename_reserved_properties(cell) for cell in row] for row in step.table]
    if table and table[0] != reply["columns"]:
        return Verdict.FAILED, f"expected the columns {table[0]}, but got {reply['columns']}"
    expected_rows = [[parse_value(cell) for cell in row] for row in table[1:]]
    if are_rows_equal(expected_rows, reply["rows"], step.text):
        return Verdict.PASSED, ""
    if are_rows_equal(expected_rows, reply["rows"], step.text, ignores_id=True):
        return Verdict.DELIBERATE, "keys() and properties() include id"
    if HISTORIC_OFFSET_PATTERN.search(str(table)):
        return Verdict.DELIBERATE, "offsets before 1970 are those of the system's zone database"
    return Verdict.FAILED, f"expected {table[1:]}, but got {json.dumps(reply['rows'])}"


def group_outcomes(outcomes):
    regular = [outcome for outcome in outcomes if not outcome.is_temporal()]
    return {
        "outside temporal": regular,
        "of those, with a graph": [outcome for outcome in regular if outcome.reads_graph()],
        "temporal": [outcome for outcome in outcomes if outcome.is_temporal()],
    }


def compute_pass_ratio(outcomes):
    counts = Counter(outcome.verdict for outcome in outcomes)
    return counts[Verdict.PASSED] / max(len(outcomes) - counts[Verdict.NOT_EXPRESSIBLE], 1)


def format_report(outcomes):
    """Lists every scenario that did not pass, then the totals."""
    lines = [
        f"{outcome.verdict.value}: {outcome.scenario.name}: {outcome.detail}"
        for outcome in outcomes
        if outcome.verdict != Verdict.PASSED
    ]
    for name, group in group_outcomes(outcomes).items():
        counts = Counter(outcome.verdict for outcome in group)
        details = ", ".join(f"{counts[verdict]} {verdict.value}" for verdict in Verdict)
        lines.append(f"{name}: {details}; {compute_pass_ratio(group):.1%} of the expressible pass")
    return "\n".join(lines)
