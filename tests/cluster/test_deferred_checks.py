"""An id of another label's type fails its query only if stored data lets a row reach it."""

from typing import Callable

from harness.events import upsert_node

SCHEMA = {"nodes": {"Account": {"id": "int"}, "Card": {"id": "string"}}}
QUERY = """MATCH (a:Account) WHERE a.id > $min
           MATCH (n) WHERE n:Card AND n.id = $id RETURN count(*) AS total"""


def test_filter_on_stored_data_guards_a_parameter(start_cluster: Callable) -> None:
    client = start_cluster(partitions=2, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 1)), upsert_node(("Card", "4111"))])
    for _ in range(4):  # Later executions of a plan omit its text.
        body = client.post_query(QUERY, {"min": 1, "id": 1}).get_success_body()
        assert (body["columns"], body["rows"]) == (["total"], [[0]])
        assert client.post_query(QUERY, {"min": 0, "id": 1}).error_code == "EVALUATION_ERROR"
        assert client.fetch_rows(QUERY, {"min": 0, "id": "4111"}) == [[1]]
