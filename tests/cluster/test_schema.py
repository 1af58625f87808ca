"""PUT and GET /v1/schema."""

import copy

import pytest

from harness.events import upsert_edge, upsert_node
from harness.payments import SCHEMA


@pytest.fixture(scope="module")
def client(start_module_cluster):
    client = start_module_cluster(partitions=2, storage_nodes=3).create_client()
    client.put_schema(SCHEMA)
    return client


def change_schema(path: str, value) -> dict:
    """Returns SCHEMA with the entry at the dotted `path` replaced, or removed for None."""
    schema = copy.deepcopy(SCHEMA)
    *parents, name = path.split(".")
    entry = schema
    for parent in parents:
        entry = entry[parent]
    entry[name] = value
    if value is None:
        del entry[name]
    return schema


def test_identical_schema_is_accepted(client):
    assert client.put_schema(SCHEMA) > 0
    assert client.send_request("GET", "/v1/schema").body == SCHEMA


@pytest.mark.parametrize(
    "path, value",
    [
        ("edges.USED", None),
        ("nodes.Card.id", "int"),
        ("nodes.Account.props.country", None),
        ("nodes.Account.props.country", "int"),
        ("nodes.Account.props.from", "int"),
        ("nodes.Account.props.extra", "decimal"),
        ("nodes.Account.index", []),
        ("nodes.Account.index", ["flagged_at", "missing"]),
        ("nodes.Account.indexes", ["country"]),
        ("edges.USED.id", "int"),
        ("edges.USED.endpoints", [["Card", "Device"]]),
        ("edges.USED.ttl", {"property": "at", "duration": "P1D"}),
        ("edges.PAID.ttl", None),
        ("edges.PAID.ttl.duration", "P1M"),
        ("edges.NEW", {"endpoints": [["Card", "Missing"]]}),
    ],
)
def test_invalid_change_is_refused(client, path, value):
    reply = client.send_request("PUT", "/v1/schema", change_schema(path, value))
    assert (reply.status, reply.error_code) == (400, "INVALID_SCHEMA")
    assert client.send_request("GET", "/v1/schema").body == SCHEMA


@pytest.mark.parametrize(
    "text, line",
    [
        ('{"nodes": {\n"A": {"id": "int"},\n},\n"edges": {}}', 3),
        ('{"nodes": {\n"A": {"id": "int"}\n"B": {"id": "int"}},\n"edges": {}}', 3),
        ('{"nodes": {},\n// comment\n"edges": {}}', 2),
        ('{"nodes":\n{"A": {"id": int}},\n"edges": {}}', 2),
    ],
    ids=["trailing_comma", "missing_comma", "comment", "unquoted_string"],
)
def test_malformed_json_names_its_line(client, text, line):
    error = client.send_request("PUT", "/v1/schema", text).body["error"]
    assert error["code"] == "INVALID_SCHEMA" and f"near line {line}:" in error["message"]


def test_additions_work_at_once_on_another_gateway(start_cluster):
    cluster = start_cluster(partitions=2, storage_nodes=3)
    first, second = cluster.create_client(0), cluster.create_client(1)
    schema = copy.deepcopy(SCHEMA)
    first.put_schema(schema)
    second.append_events([upsert_node(("Account", index), country="NL") for index in range(20)])
    schema["nodes"]["Account"]["index"].append("country")
    schema["edges"]["USED"]["endpoints"].append(["Account", "Account"])
    for index in range(20):
        name = f"level{index}"
        schema["nodes"]["Account"]["props"][name] = "int"
        first.put_schema(schema)
        assert second.fetch_rows(f"MATCH (a:Account) RETURN count(a.{name})") == [[0]]
        account = ("Account", index)
        second.append_events(
            [upsert_node(account, **{name: 1}), upsert_edge("USED", account, account)]
        )
    query = "MATCH (a:Account {country: 'NL'})-[:USED]->(a) RETURN count(*), sum(a.level3)"
    assert second.fetch_rows(query) == [[20, 1]]
