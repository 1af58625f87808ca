"""A failed constant fails its query only if a row passes the earlier conjuncts."""

from harness.events import upsert_node

SCHEMA = {"nodes": {"Account": {"id": "int", "props": {"score": "int"}}}}
QUERY = "MATCH (a:Account) WHERE a.score > $min AND a.score > 1 / $divisor RETURN count(*) AS total"


def test_conjunct_of_the_row_guards_a_constant(start_cluster) -> None:
    client = start_cluster(partitions=2, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 1), score=10)])
    for _ in range(4):  # Later executions of a plan omit its text.
        body = client.post_query(QUERY, {"min": 100, "divisor": 0}).get_success_body()
        assert (body["columns"], body["rows"]) == (["total"], [[0]])
        assert client.post_query(QUERY, {"min": 5, "divisor": 0}).error_code == "EVALUATION_ERROR"
        assert client.fetch_rows(QUERY, {"min": 5, "divisor": 1}) == [[1]]
