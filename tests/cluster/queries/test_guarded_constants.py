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


def test_alternative_guards_a_key(start_cluster) -> None:
    client = start_cluster(partitions=2, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Account", 1))])
    query = "MATCH (a:Account) WHERE a.id = $id OR a.id = 1 / $divisor RETURN a.id"
    for _ in range(4):
        assert client.fetch_rows(query, {"id": 1, "divisor": 0}) == [[1]]
        assert client.post_query(query, {"id": 2, "divisor": 0}).error_code == "EVALUATION_ERROR"


def test_error_of_a_guarded_plan_names_the_failed_constant(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema({**SCHEMA, "edges": {"SENT": {"endpoints": [["Account", "Account"]]}}})
    client.append_events([upsert_node(("Account", 1))])
    query = """MATCH p = shortestPath((a:Account {id: 1})-[*]->(b:Account))
               WHERE length(p) > 1 AND b.id = 2 / $divisor RETURN length(p)"""
    assert "by zero" in str(client.post_query(query, {"divisor": 0}).body)
