"""Comparisons whose operands do not count toward a mapping's step limit."""

import pytest

from cluster.test_kafka_mapping_compatibility import NOOP, client  # noqa: F401
from harness.client import Client


class UncountedStepsError(Exception):
    """A mapping compared a million list elements within its 100,000 steps."""


@pytest.mark.xfail(strict=True, raises=UncountedStepsError, reason="CRASH-68")
@pytest.mark.parametrize(
    "comparison",
    [
        "CASE value.b WHEN value.m.c THEN false ELSE false END",
        "value.b <= value.m.c < value.b",
    ],
)
def test_simple_case_and_chain_cost_steps_for_two_long_operands(
    client: Client, comparison: str  # noqa: F811
) -> None:
    mapping = [{"when": f"any(i IN value.a WHERE {comparison})", **NOOP}]
    value = {"a": [1] * 1000, "b": [2] * 1000, "m": {"c": [2] * 1000}}
    request = {"mapping": mapping, "messages": [{"value": value}]}
    reply = client.send_request("POST", "/v1/sources/orders/preview", request)
    [result] = reply.get_success_body()["results"]
    if result["error"] is None:
        raise UncountedStepsError(comparison)
    assert "(100000) steps" in result["error"]
