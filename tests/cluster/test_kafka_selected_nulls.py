"""A member that a mapping selects from a list or map is judged by its own missing fields."""

from typing import Any, Callable

import pytest

from harness.client import Client
from harness.events import upsert_node

MESSAGE = {
    "scores": [{"rank": 1}, {"rank": 2, "primary": True, "risk": None}],
    "kind": "card",
    "cleared": None,
}


@pytest.fixture
def client(start_cluster: Callable) -> Client:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema({"nodes": {"Person": {"id": "int", "props": {"age": "int"}}}, "edges": {}})
    return client


def preview_message(client: Client, expression: str, message: Any) -> dict[str, Any]:
    mapping = [upsert_node(("Person", "1"), age=expression)]
    request = {"mapping": mapping, "messages": [{"value": message}]}
    reply = client.send_request("POST", "/v1/sources/orders/preview", request)
    [result] = reply.get_success_body()["results"]
    return result


def preview_properties(client: Client, expression: str, message: Any = MESSAGE) -> dict[str, Any]:
    result = preview_message(client, expression, message)
    assert result["error"] is None
    return result["events"][0]["props"]


@pytest.mark.parametrize("form", ["{}", "toInteger({}) * 2", "coalesce({}, value.absent)"])
def test_selected_explicit_null_removes_a_property(client: Client, form: str) -> None:
    expressions = [
        "[s IN value.scores WHERE s.primary][0].risk",
        "head([s IN value.scores WHERE s.primary | s.risk])",
        "last([s IN value.scores | s.risk])",
        "[s IN value.scores | s {.risk}][-1]['risk']",
        "{card: value.cleared, bank: value.absent}[value.kind]",
        "{card: null, bank: value.absent}[value.kind]",
        "{card: 1, bank: value.absent}[value.cleared]",
        "nullIf(value.cleared, value.absent)",
        "nullIf([s IN value.scores WHERE s.primary][0].rank, 2)",
        "reduce(r = null, s IN value.scores | s.risk)",
        "reduce(r = 0, s IN [t IN value.scores WHERE t.primary] | r + s.risk)",
    ]
    actual = {text: preview_properties(client, form.format(text)) for text in expressions}
    assert actual == {text: {"age": None} for text in expressions}


def test_null_that_depends_on_a_missing_field_is_omitted(client: Client) -> None:
    filtered = "[t IN value.scores WHERE t.absent]"
    expressions = [
        f"{filtered}[0].risk",
        f"[head({filtered})][0]",
        f"[l IN [{filtered}] | head(l)][0]",
        f"[null, 1, 2][size({filtered})]",
        f"{{card: value.cleared}}[head({filtered}).kind]",
        "{card: value.cleared}[value.absent]",
        f"reduce(r = null, s IN {filtered} | s.risk)",
        f"reduce(r = {{risk: null}}, s IN {filtered} | s).risk",
        "head([s IN value.scores | s.risk])",
        "[head(value.absent), value.cleared][0]",
        "{card: value.absent, bank: value.cleared}[value.kind]",
        "nullIf(value.absent, value.cleared)",
        "reduce(r = 0, s IN value.scores | r + s.risk)",
        "reduce(r = value.absent, s IN value.scores | r + s.rank)",
        "reduce(r = null, s IN [value.absent] | CASE WHEN s > 0 THEN s ELSE r END)",
        "[l IN [[value.absent]] | head([a IN l WHERE a IS NOT NULL])][0]",
        "[p IN [s IN value.scores | s.primary] | head([n IN [1] WHERE p])][0]",
    ]
    actual = {text: preview_properties(client, text) for text in expressions}
    assert actual == {text: {} for text in expressions}


@pytest.mark.parametrize(
    "expression",
    [
        "[d IN [s IN value.scores | s.details] | d {.risk}][0].risk",
        "head([d IN [value.details] | d {.risk, .rank}]).risk",
        "reduce(d = value.details, s IN value.scores | d {.risk, rank: s.rank}).risk",
    ],
)
def test_map_projection_keeps_the_origin_of_a_null_subject(client: Client, expression: str) -> None:
    for fields, expected in [
        ({}, {}),
        ({"details": {}}, {}),
        ({"details": None}, {"age": None}),
        ({"details": {"risk": 5}}, {"age": 5}),
    ]:
        message = {"scores": [{"rank": 1, **fields}], **fields}
        assert preview_properties(client, expression, message) == expected, fields


def test_map_projection_of_a_tombstone_is_omitted(client: Client) -> None:
    assert preview_properties(client, "value {.risk}.risk", None) == {}


def test_case_with_the_form_of_a_map_projection_removes_a_property(client: Client) -> None:
    case = "CASE WHEN d IS NULL THEN null ELSE {risk: d.risk} END"
    assert preview_properties(client, f"[d IN [value.absent] | {case}][0].risk") == {"age": None}
