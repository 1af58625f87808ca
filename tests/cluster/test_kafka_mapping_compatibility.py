"""Messages that the mappings of release 0.2.0 accept, and that must stay valid."""

from typing import Any, Callable

import pytest

from harness.client import Client

NOOP = {"op": "noop"}


@pytest.fixture
def client(start_cluster: Callable) -> Client:
    return start_cluster(partitions=1, replicas=1, sequencers=1).create_client()


def preview_events(client: Client, conditions: list[str], value: dict[str, Any]) -> list[dict]:
    mapping = [{"when": condition, **NOOP} for condition in conditions]
    request = {"mapping": mapping, "messages": [{"value": value}]}
    reply = client.send_request("POST", "/v1/sources/orders/preview", request)
    [result] = reply.get_success_body()["results"]
    assert result["error"] is None
    return result["events"]


@pytest.mark.parametrize(
    ("conditions", "field_value"),
    [
        (["coalesce(value.x, value.y) > 5", "value.x = 'N/A'"], "N/A"),
        (["value.x > 5", "coalesce(value.x, value.y) = 'N/A'"], 7),
    ],
)
def test_coalesce_of_several_fields_shares_their_expected_values(
    client: Client, conditions: list[str], field_value: Any
) -> None:
    assert preview_events(client, conditions, {"x": field_value}) == [NOOP]


@pytest.mark.parametrize(
    ("list_expression", "item_count", "amount"),
    [
        ("[i IN value.items | {amount: i.amount, a: i.a, b: i.b, c: i.c}]", 12_000, None),
        ("value.items", 45_000, 1),
    ],
    ids=["derived", "plain"],
)
def test_comparison_needs_no_more_steps_than_in_the_last_release(
    client: Client, list_expression: str, item_count: int, amount: int | None
) -> None:
    condition = f"any(item IN {list_expression} WHERE item.amount > 100)"
    value = {"items": [{"amount": amount}] * item_count}
    assert preview_events(client, [condition], value) == []


def test_unread_member_of_a_derived_map_is_not_the_cause_of_another_null(client: Client) -> None:
    condition = (
        "size([a IN [i IN value.items | {amount: i.amount, note: i.note}] WHERE a.amount > 100])"
        " > value.limit"
    )
    value = {"items": [{"amount": 500}], "limit": None}
    assert preview_events(client, [condition], value) == []


@pytest.mark.parametrize(
    "comparison",
    ["i IN value.b", "value.b <> value.c", "value.s CONTAINS 'ab'", "value.s =~ '.*b'"],
)
def test_comparison_costs_steps_for_the_size_of_its_operands(
    client: Client, comparison: str
) -> None:
    mapping = [{"when": f"any(i IN value.a WHERE {comparison})", **NOOP}]
    value = {"a": [1] * 1000, "b": [2] * 1000, "c": [2] * 1000, "s": "a" * 16_000}
    request = {"mapping": mapping, "messages": [{"value": value}]}
    reply = client.send_request("POST", "/v1/sources/orders/preview", request)
    [result] = reply.get_success_body()["results"]
    assert "(100000) steps" in str(result["error"])


@pytest.mark.parametrize(
    "comparison",
    [
        "'b' < value.m.s < 'c'",
        "CASE value.m.s WHEN 'N/A' THEN true WHEN '1' THEN true ELSE false END",
    ],
)
def test_chain_and_simple_case_cost_no_steps_for_their_operands(
    client: Client, comparison: str
) -> None:
    value = {"a": [1] * 1000, "m": {"s": "a" * 16_000}}
    assert preview_events(client, [f"any(i IN value.a WHERE {comparison})"], value) == []
