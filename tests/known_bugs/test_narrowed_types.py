"""Open bugs of the type checks that follow the narrowing of a variable's labels."""

from typing import Callable

import pytest

from harness.client import Client
from harness.events import upsert_node

SCHEMA = {"nodes": {"Account": {"id": "int"}, "Card": {"id": "string"}}}


@pytest.fixture
def client(start_cluster: Callable) -> Client:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 1)), upsert_node(("Card", "4111"))])
    return client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROMISE-90")
def test_filter_on_stored_data_guards_a_parameter(client: Client) -> None:
    query = "MATCH (a:Account) WHERE a.id > 1 MATCH (n) WHERE n:Card AND n.id = $id RETURN count(*)"
    body = client.post_query(query, {"id": 1}).body
    assert body.get("rows") == [[0]], body


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROMISE-74")
def test_aggregated_ids_of_several_labels_are_accepted(client: Client) -> None:
    query = (
        "UNWIND $rows AS row WITH collect(row.id) AS ids "
        "MATCH (n) WHERE n:Card AND n.id IN ids RETURN n.id"
    )
    body = client.post_query(query, {"rows": [{"id": "4111"}, {"id": 1}]}).body
    assert body.get("rows") == [["4111"]], body
