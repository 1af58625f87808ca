"""Open bugs of the type checks that follow the narrowing of a variable's labels."""

from typing import Callable

import pytest

from harness.client import Client
from harness.events import upsert_node

SCHEMA = {
    "nodes": {"Account": {"id": "int"}, "Card": {"id": "string"}},
    "edges": {"PAID": {"endpoints": [["Card", "Account"]]}},
}
QUERIES_WITH_UNREACHED_PARTS = {
    "guard": "MATCH (n) WHERE $request.kind = 'card' AND n:Card AND n.id IN $request.ids "
    "RETURN n.id UNION MATCH (n:Account) RETURN n.id",
    "union": "MATCH (n) WHERE n.id IN $request.ids[0..10] MATCH (n:Card) RETURN n.id "
    "UNION MATCH (n) WHERE n.id IN $request.ids[0..10] MATCH (n:Account) RETURN n.id",
    "optional": "UNWIND $request.ids AS id MATCH (n:Account|Card {id: id}) "
    "OPTIONAL MATCH (n)-[:PAID]->(m) WHERE n.id = id RETURN n.id",
    "subquery": "MATCH (n:Account|Card) WHERE n.id IN $request.ids AND "
    "(n:Account OR EXISTS { (n)-[:PAID]->() WHERE n.id IN $request.ids }) RETURN n.id",
}


@pytest.fixture
def client(start_cluster: Callable) -> Client:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 1)), upsert_node(("Card", "4111"))])
    return client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROMISE-90")
@pytest.mark.parametrize("name", QUERIES_WITH_UNREACHED_PARTS)
def test_part_without_rows_does_not_fail_the_query(client: Client, name: str) -> None:
    parameters = {"request": {"kind": "account", "ids": [1]}}
    body = client.post_query(QUERIES_WITH_UNREACHED_PARTS[name], parameters).body
    assert body.get("rows") == [[1]], body


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-60")
def test_inequality_with_an_impossible_type_is_refused(client: Client) -> None:
    query = "MATCH (n) WHERE n:Card AND n.id <> $card RETURN n.id"
    response = client.post_query(query, {"card": 4111})
    assert response.error_code == "EVALUATION_ERROR", response.body


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROMISE-74")
def test_computed_ids_of_several_labels_are_accepted_after_a_filter(client: Client) -> None:
    query = (
        "UNWIND $rows AS row WITH row WHERE row.id IS NOT NULL "
        "MATCH (n) WHERE n:Card AND n.id = row.id RETURN n.id"
    )
    body = client.post_query(query, {"rows": [{"id": "4111"}, {"id": 1}]}).body
    assert body.get("rows") == [["4111"]], body
