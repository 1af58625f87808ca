"""Nulls that a mapping computes from a whole list, instead of selecting one member."""

import pytest

from cluster.test_kafka_selected_nulls import client, preview_properties  # noqa: F401
from harness.client import Client


class WrongNullOriginError(Exception):
    """The mapping omitted a property that it must remove, or the reverse."""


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
