"""What query execution needs from the gateway and the transport: seeds and large replies."""

from typing import Callable

import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import skip_under_thread_sanitizer

PROPERTY_NAMES = [f"text{index}" for index in range(7)]
SCHEMA = {"nodes": {"A": {"id": "int", "props": dict.fromkeys(PROPERTY_NAMES, "string")}}}


@pytest.fixture(scope="module")
def client(start_module_cluster: Callable[..., Cluster]) -> Client:
    client = start_module_cluster({"max_row_bytes": 64 << 20}).create_client()
    client.put_schema(SCHEMA)
    client.append_events(upsert_node(("A", node_id)) for node_id in range(100))
    return client


def test_executions_at_one_epoch_have_independent_random_values(client: Client) -> None:
    query = "MATCH (:A) RETURN rand() AS x UNION ALL RETURN rand() AS x"
    first = client.post_query(query).get_success_body()
    rows = first["rows"] + client.fetch_rows(query, at_epoch=first["epoch"])
    assert len({value for (value,) in rows}) == 202


@skip_under_thread_sanitizer
def test_node_of_several_large_strings_is_returned_whole(client: Client) -> None:
    text = "x" * (8 << 20)
    for name in PROPERTY_NAMES:
        client.append_events([upsert_node(("A", 1), **{name: text})])
    [[node]] = client.fetch_rows("MATCH (a:A {id: 1}) RETURN a", timeout_ms=50_000)
    assert {name: len(value) for name, value in node["props"].items()} == dict.fromkeys(
        PROPERTY_NAMES, len(text)
    )
