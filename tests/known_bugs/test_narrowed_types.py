"""Open bugs of the type checks that follow the narrowing of a variable's labels."""

from typing import Callable

import pytest

from harness.client import Client
from harness.events import upsert_node

SCHEMA = {"nodes": {"Account": {"id": "int"}, "Card": {"id": "string"}}}


class UndetectedTypeError(Exception):
    """A query whose ids all have an impossible type matched nothing."""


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
