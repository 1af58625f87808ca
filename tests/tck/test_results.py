"""The comparison of results must notice each kind of wrong answer."""

from pathlib import Path

import pytest

from tck.gherkin import Scenario, Step
from tck.results import are_rows_equal
from tck.values import parse_value
from tck.verdicts import Verdict, classify_reply

NODE_A = {"label": "A", "id": 0, "props": {}}
NODE_B = {"label": "B", "id": 1, "props": {"k": 1}}
EDGE = {
    "type": "T",
    "from": {"label": "A", "id": 0},
    "to": {"label": "B", "id": 1},
    "id": None,
    "props": {},
}


def compare_column(expected_cells, reply_values, step_text="in any order"):
    expected_rows = [[parse_value(cell)] for cell in expected_cells]
    return are_rows_equal(expected_rows, [[value] for value in reply_values], step_text)


@pytest.mark.parametrize(
    "cell, correct_value, wrong_value",
    [
        ("1", 1, 1.0),
        ("true", True, 1),
        ("[1, 2]", [1, 2], [2, 1]),
        ("{a: null}", {"a": None}, {}),
        ("(:B {k: 1})", NODE_B, NODE_B | {"props": {"k": 2}}),
        ("[:T]", EDGE, EDGE | {"type": "U"}),
        (
            "<(:A)-[:T]->(:B {k: 1})>",
            [NODE_A, EDGE, NODE_B],
            [NODE_A, EDGE | {"from": EDGE["to"], "to": EDGE["from"]}, NODE_B],
        ),
        ("'2015-01-01T01:00+01:00'", "2015-01-01T00:00:00.000Z", "2015-01-01T01:00:00.000Z"),
    ],
)
def test_value_comparison(cell, correct_value, wrong_value):
    assert compare_column([cell], [correct_value])
    assert not compare_column([cell], [wrong_value])


def test_row_order_and_multiplicity():
    assert compare_column(["1", "2"], [2, 1])
    assert not compare_column(["1", "2"], [2, 1], "in order")
    assert not compare_column(["1", "1", "2"], [1, 2, 2])


@pytest.mark.parametrize(
    "code, message, expected_verdict",
    [
        ("INVALID_QUERY", 'the variable "a" is not defined', Verdict.PASSED),
        ("INVALID_QUERY", 'the label "A" is not declared in the schema', Verdict.FAILED),
        ("EVALUATION_ERROR", 'the variable "a" is not defined', Verdict.FAILED),
    ],
)
def test_error_must_have_expected_phase_and_detail(code, message, expected_verdict):
    step = Step("a SyntaxError should be raised at compile time: UndefinedVariable")
    scenario = Scenario(Path("Example.feature"), "Example [1] Undefined variable", [step])
    verdict, _ = classify_reply(scenario, {"error": {"code": code, "message": message}})
    assert verdict == expected_verdict
