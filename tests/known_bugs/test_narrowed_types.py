"""Open bugs of the type checks that follow the narrowing of a variable's labels."""

from typing import Callable

import pytest

from harness.client import Client
from harness.events import upsert_node

SCHEMA = {"nodes": {"Account": {"id": "int"}, "Card": {"id": "string"}}}


class UndetectedTypeError(Exception):
    """A query whose ids all have an impossible type matched nothing."""


class RefusedQueryError(Exception):
    """A correct query failed its type check."""


@pytest.fixture
def client(start_cluster: Callable) -> Client:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        [upsert_node(("Account", 0)), upsert_node(("Account", 1)), upsert_node(("Card", "4111"))]
    )
    return client


@pytest.mark.xfail(strict=True, raises=UndetectedTypeError, reason="WRONG-47")
@pytest.mark.parametrize(
    "clauses",
    [
        "MATCH (a:Account) WITH [$rows[a.id].id] AS ids",
        "UNWIND $rows AS row WITH collect(row.id)[0..5] AS ids",
        "WITH COLLECT { UNWIND $rows AS row RETURN row.id } AS ids",
    ],
)
def test_label_test_refuses_computed_ids_without_one_of_its_type(
    client: Client, clauses: str
) -> None:
    query = f"{clauses} MATCH (n) WHERE n:Card AND n.id IN ids RETURN n.id"
    reply = client.post_query(query, {"rows": [{"id": 4111}, {"id": 1}]})
    if reply.body.get("rows") == []:
        raise UndetectedTypeError(query)
    assert reply.error_code == "EVALUATION_ERROR"


@pytest.mark.xfail(strict=True, raises=UndetectedTypeError, reason="WRONG-47")
@pytest.mark.parametrize(
    "condition",
    [
        "n.id IN $ids OR size(labels(n)) > 1",
        "CASE WHEN n.id = id THEN true ELSE false END",
        "n.id = id AND 5 / id >= 0",
        "n.id = id AND none(x IN $done WHERE x = id)",
        "[n.id, 1] = [id, 1]",
    ],
)
def test_label_test_refuses_mistyped_ids_in_any_condition(client: Client, condition: str) -> None:
    query = f"UNWIND $ids AS id MATCH (n) WHERE n:Card AND ({condition}) RETURN n.id"
    reply = client.post_query(query, {"ids": list(range(3000)), "done": list(range(-3000, 0))})
    if reply.body.get("rows") == []:
        raise UndetectedTypeError(query)
    assert reply.error_code == "EVALUATION_ERROR"


@pytest.mark.xfail(strict=True, raises=UndetectedTypeError, reason="WRONG-47")
def test_unknown_values_do_not_disable_the_check_of_another_branch(client: Client) -> None:
    query = (
        "MATCH (n) WHERE n:Card AND n.id = $card RETURN n.id "
        "UNION WITH COLLECT { UNWIND $accounts AS id RETURN id } AS ids "
        "MATCH (n) WHERE n:Account AND n.id IN ids RETURN n.id"
    )
    reply = client.post_query(query, {"card": 4111, "accounts": [1]})
    if reply.body.get("rows") == [[1]]:
        raise UndetectedTypeError(query)
    assert reply.error_code == "EVALUATION_ERROR"


@pytest.mark.xfail(strict=True, raises=UndetectedTypeError, reason="WRONG-71")
@pytest.mark.parametrize(
    "condition",
    [
        "id IN [r IN $rows[0..5] | r.card]",
        "CASE WHEN id IN [r IN $rows | r.card] THEN true END",
    ],
)
def test_another_field_does_not_disable_the_check_of_a_branch(
    client: Client, condition: str
) -> None:
    query = (
        f"MATCH (n) WHERE n:Card WITH n.id AS id WHERE {condition} RETURN id UNION "
        "MATCH (n) WHERE n:Account AND any(r IN $rows WHERE n.id = r.account) RETURN n.id AS id"
    )
    reply = client.post_query(query, {"rows": [{"card": 4111, "account": 1}]})
    if reply.body.get("rows") == [[1]]:
        raise UndetectedTypeError(query)
    assert reply.error_code == "EVALUATION_ERROR"


@pytest.mark.xfail(strict=True, raises=UndetectedTypeError, reason="WRONG-72")
@pytest.mark.parametrize(
    "condition",
    [
        "n.id = 'x' OR n.id = CASE WHEN id = $cards[0] THEN '4111' END",
        "any(day IN [date($day)] WHERE id = day.year)",
        "id IN [date($day).year]",
    ],
)
def test_alias_refuses_mistyped_ids_in_a_nested_expression(client: Client, condition: str) -> None:
    query = f"MATCH (n) WHERE n:Card WITH n, n.id AS id WHERE {condition} RETURN id"
    reply = client.post_query(query, {"cards": [4111], "day": "4111-01-01"})
    if reply.body.get("rows") == []:
        raise UndetectedTypeError(query)
    assert reply.error_code == "EVALUATION_ERROR"


@pytest.mark.xfail(strict=True, raises=RefusedQueryError, reason="PROMISE-112")
@pytest.mark.parametrize(
    "clauses, expected_value",
    [
        ("AND n {.id} IN [x IN $ids | {id: x}] RETURN n.id", "4111"),
        ("MATCH (m) WHERE m:Card AND coalesce(m.id, n.id) IN $ids[0..2] RETURN n.id", "4111"),
        ("WITH n.id AS id WHERE NOT id = $id RETURN id", "4111"),
        ("AND n.id = $ids[0] RETURN n.id UNION MATCH (n) WHERE n.id IN $ids[0..1] RETURN n.id", 1),
        ("UNWIND $ids AS id WITH n, id WHERE n[$key] = id RETURN n.id", "4111"),
        ("RETURN $id IN collect(n.id)", False),
        ("RETURN n.id = $id", False),
        ("AND n.id <> $id RETURN n.id", "4111"),
    ],
)
def test_label_test_accepts_an_id_of_another_label(
    client: Client, clauses: str, expected_value: object
) -> None:
    query = f"MATCH (n) WHERE n:Card {clauses}"
    reply = client.post_query(query, {"ids": [1, "4111"], "id": 1, "key": "id"})
    if reply.error_code == "EVALUATION_ERROR":
        raise RefusedQueryError(query)
    assert reply.get_success_body()["rows"] == [[expected_value]]
