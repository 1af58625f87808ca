"""Nulls of a mapping that are judged by other members of a list or map."""

import pytest

from cluster.test_kafka_selected_nulls import client  # noqa: F401
from cluster.test_kafka_selected_nulls import preview_message, preview_properties
from harness.client import Client


class WrongNullOriginError(Exception):
    """The mapping omitted a property that it must remove, or the reverse."""


class UnrelatedConversionError(Exception):
    """A failed conversion that did not cause the null made the message invalid."""


@pytest.mark.xfail(strict=True, raises=WrongNullOriginError, reason="LOSS-78")
@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("value.cleared * size([s IN value.scores WHERE s.primary])", {"age": None}),
        ("last([value.absent] + value.cleared)", {"age": None}),
        ("[s IN value.scores | s.risk][2]", {"age": None}),
        ("last([s IN value.scores | head([r IN [s.risk] WHERE s.rank > 0])])", {"age": None}),
        ("nullIf([size([s IN value.scores WHERE s.absent])][0], 0)", {}),
    ],
)
def test_computed_null_has_its_own_origin(
    client: Client, expression: str, expected: dict  # noqa: F811
) -> None:
    if preview_properties(client, expression) != expected:
        raise WrongNullOriginError(expression)


@pytest.mark.xfail(strict=True, raises=WrongNullOriginError, reason="LOSS-83")
@pytest.mark.parametrize(
    "selection",
    [
        "{card: value.card.risk, bank: value.bank.risk}[value.kind]",
        "last([s IN value.scores | s.details.risk])",
    ],
)
def test_coalesce_ignores_a_missing_parent_in_an_unselected_member(
    client: Client, selection: str  # noqa: F811
) -> None:
    message = {"kind": "card", "card": {"risk": None}, "scores": [{}, {"details": {"risk": None}}]}
    if preview_properties(client, f"coalesce({selection}, value.risk)", message) != {"age": None}:
        raise WrongNullOriginError(selection)


@pytest.mark.xfail(strict=True, raises=UnrelatedConversionError, reason="PROMISE-122")
@pytest.mark.parametrize(
    "expression",
    [
        "last([r IN value.risks | toInteger(r)])",
        "{card: toInteger(value.card), bank: toInteger(value.bank)}[value.kind]",
        "nullIf(value.card, toInteger(value.bank))",
    ],
)
def test_failed_conversion_in_an_unselected_member_is_ignored(
    client: Client, expression: str  # noqa: F811
) -> None:
    message = {"kind": "card", "card": None, "bank": "", "risks": ["n/a", None]}
    workaround = expression.replace("toInteger", "toIntegerOrNull")
    assert preview_properties(client, workaround, message) == {"age": None}
    if "toInteger() has failed" in (preview_message(client, expression, message)["error"] or ""):
        raise UnrelatedConversionError(expression)
    assert preview_properties(client, expression, message) == {"age": None}
