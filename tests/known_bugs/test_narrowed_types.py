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
    client.append_events(
        [upsert_node(("Account", 0)), upsert_node(("Account", 1)), upsert_node(("Card", "4111"))]
    )
    return client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROMISE-74")
def test_ids_of_several_labels_that_stored_data_selects_are_accepted(client: Client) -> None:
    query = "MATCH (a:Account) MATCH (n) WHERE n:Card AND n.id = $ids[a.id] RETURN n.id"
    body = client.post_query(query, {"ids": ["4111", 1]}).body
    assert body.get("rows") == [["4111"]], body
