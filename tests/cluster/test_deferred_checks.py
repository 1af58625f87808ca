"""An id of another label's type fails its query only if stored data lets a row reach it."""

from typing import Callable

import pytest

from harness.client import Client
from harness.events import upsert_node

SCHEMA = {"nodes": {"Account": {"id": "int"}, "Card": {"id": "string"}}}
QUERY = """MATCH (a:Account) WHERE a.id > $min
           MATCH (n) WHERE n:Card AND n.id = $id RETURN count(*) AS total"""


@pytest.fixture
def client(start_cluster: Callable) -> Client:
    client = start_cluster(partitions=2, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 1)), upsert_node(("Card", "4111"))])
    return client


def test_filter_on_stored_data_guards_a_parameter(client: Client) -> None:
    for _ in range(4):  # Later executions of a plan omit its text.
        body = client.post_query(QUERY, {"min": 1, "id": 1}).get_success_body()
        assert (body["columns"], body["rows"]) == (["total"], [[0]])
        assert client.post_query(QUERY, {"min": 0, "id": 1}).error_code == "EVALUATION_ERROR"
        assert client.fetch_rows(QUERY, {"min": 0, "id": "4111"}) == [[1]]


@pytest.mark.parametrize(
    "query",
    [
        "UNWIND $ids AS id MATCH (n) WHERE n:Card AND n.id = id AND NOT id IN $done",
        "WITH [id IN $ids | id] AS ids UNWIND range(0, size(ids) - 1) AS i "
        "MATCH (n) WHERE n:Card AND n.id = ids[i]",
    ],
)
def test_large_batch_is_checked(client: Client, query: str) -> None:
    query += " RETURN count(*)"
    ids, done = list(range(3000)), list(range(-3000, 0))
    assert client.post_query(query, {"ids": ids, "done": done}).error_code == "EVALUATION_ERROR"
    assert client.fetch_rows(query, {"ids": [*ids[:200], "4111"], "done": done}) == [[1]]


def test_guard_above_the_step_limit_exempts_the_ids_that_it_excludes(client: Client) -> None:
    query = """UNWIND $ids AS id MATCH (n)
               WHERE n:Card AND n.id = id AND none(x IN $ids WHERE x = id) RETURN count(*)"""
    assert client.fetch_rows(query, {"ids": list(range(1500))}) == [[0]]


def test_guard_above_max_expression_steps_does_not_refuse_the_query(client: Client) -> None:
    query = """UNWIND $ids AS id MATCH (n) WHERE n:Card AND n.id = id
               WITH * WHERE id IN [r IN $rows WHERE r.kind = 'Card' | r.id] RETURN count(*)"""
    rows = [{"kind": "Card", "id": f"c{index}"} for index in range(1000)]
    assert client.fetch_rows(query, {"ids": list(range(1000)), "rows": rows}) == [[0]]
