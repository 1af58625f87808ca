"""POST /v1/query and /v1/queries: options, reply shapes and invalid input."""

import json
import socket
import time

import pytest

from harness.client import wait_until
from harness.events import upsert_edge, upsert_node
from harness.payments import SCHEMA, SHARED_DEVICE_QUERY

AT = "2999-01-06T09:30:00.120Z"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(settings={"retention_ms": 5000})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        [
            upsert_node(("Account", 17), flagged_at=int(time.time() * 1000)),
            upsert_edge("USED", ("Account", 17), ("Device", "d")),
            upsert_edge("USED", ("Card", "c-9"), ("Device", "d")),
            upsert_edge("PAID", ("Card", "c-9"), ("Merchant", 4), 9001, at=AT, amount=2**63 - 1),
        ],
        "payments",
    )
    return cluster


@pytest.fixture
def client(cluster):
    return cluster.create_client()


def test_reply_has_rows_and_label(client):
    body = client.post_query(
        SHARED_DEVICE_QUERY, {"card": "c-9"}, max_staleness_ms=2000, include_positions=True
    ).get_success_body()
    assert (body["columns"], body["rows"], body["closed"]) == (["shared"], [[True]], True)
    assert body["positions"]["payments"] == 4 and 0 <= body["age_ms"] <= 2000


def test_functions_return_the_label(client):
    body = client.post_query("RETURN epochgraph.epoch(), epochgraph.age_ms(), datetime()").body
    assert body["rows"] == [[body["epoch"], body["age_ms"], body["epoch_time"]]]


def test_path_is_a_list_of_nodes_and_edges(client):
    card, merchant = {"label": "Card", "id": "c-9"}, {"label": "Merchant", "id": 4}
    edge = {"type": "PAID", "from": card, "to": merchant, "id": 9001}
    assert client.fetch_rows("MATCH p = (:Merchant {id: 4})<-[:PAID]-() RETURN p") == [
        [
            [
                {**merchant, "props": {}},
                {**edge, "props": {"at": AT, "amount": 2**63 - 1}},
                {**card, "props": {}},
            ]
        ]
    ]


def test_batch_has_one_epoch_and_separate_errors(client):
    queries = [
        {"query": "RETURN epochgraph.epoch()"},
        {"query": "RETURN 1 / $n", "params": {"n": 0}},
    ]
    body = client.send_request("POST", "/v1/queries", {"queries": queries}).get_success_body()
    assert body["results"][0]["rows"] == [[body["epoch"]]]
    assert body["results"][1]["error"]["code"] == "EVALUATION_ERROR"


def test_old_epoch_is_readable_until_it_expires(client):
    query = "MATCH (m:Merchant {id: 5}) RETURN m.category"
    epoch = client.append_events([upsert_node(("Merchant", 5), category="old")])["epoch"]
    client.append_events([upsert_node(("Merchant", 5), category="new")])
    assert client.fetch_rows(query) == [["new"]]
    assert client.fetch_rows(query, at_epoch=epoch) == [["old"]]
    wait_until(lambda: client.post_query(query, at_epoch=epoch).status == 410, "expiry")


@pytest.mark.parametrize("option", [{"min_epoch": 10**12}, {"min_positions": {"payments": 5}}])
def test_unreached_minimum_times_out(client, option):
    reply = client.post_query("RETURN 1", timeout_ms=200, **option)
    assert (reply.status, reply.error_code) == (504, "DEADLINE_EXCEEDED")


@pytest.mark.parametrize("padding_bytes", [0, 10_000, 200_000])
def test_pipelined_replies_are_in_order(client, padding_bytes):
    """With padding, the first request is compiled, or parsed, on a worker thread."""
    next_epoch = client.post_query("RETURN 1").body["epoch"] + 3
    requests = [{"query": f"RETURN {index}"} for index in range(50)]
    requests[0].update(min_epoch=next_epoch, params={"unused": "x" * padding_bytes})
    requests[0]["query"] += " " * min(padding_bytes, 10_000)
    host, port = client.address.split(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        for body in map(json.dumps, requests):
            header = f"POST /v1/query HTTP/1.1\r\nHost: h\r\nContent-Length: {len(body)}\r\n\r\n"
            connection.sendall((header + body).encode())
        reader = connection.makefile("rb")
        bodies = []
        for _ in requests:
            lines = list(iter(reader.readline, b"\r\n"))
            length = next(line for line in lines if line.lower().startswith(b"content-length"))
            bodies.append(json.loads(reader.read(int(length.split(b":")[1]))))
    assert [body["rows"] for body in bodies] == [[[index]] for index in range(50)]
    epochs = [next_epoch] + [body["epoch"] for body in bodies]
    assert epochs == sorted(epochs)


INVALID_REQUESTS = {
    "malformed": ("{", "INVALID_REQUEST"),
    "malformed_and_large": ("{" + " " * 1_000_000, "INVALID_REQUEST"),
    "fractional_timeout": ({"query": "RETURN 1", "timeout_ms": 50.5}, "INVALID_REQUEST"),
    "no_query": ({}, "INVALID_REQUEST"),
    "query_type": ({"query": 1}, "INVALID_REQUEST"),
    "timeout_type": ({"query": "RETURN 1", "timeout_ms": "1"}, "INVALID_REQUEST"),
    "negative_timeout": ({"query": "RETURN 1", "timeout_ms": -1}, "INVALID_REQUEST"),
    "misspelled_option": ({"query": "RETURN 1", "max_stalenes_ms": 1}, "INVALID_REQUEST"),
    "combined_options": ({"query": "RETURN 1", "at_epoch": 1, "min_epoch": 1}, "INVALID_REQUEST"),
    "syntax": ({"query": "MATCH (a RETURN a"}, "INVALID_QUERY"),
    "write": ({"query": "CREATE (:Card {id: 'x'})"}, "INVALID_QUERY"),
    "label": ({"query": "MATCH (a:Acount) RETURN a"}, "INVALID_QUERY"),
    "property": ({"query": "MATCH (a:Account) RETURN a.flaged_at"}, "INVALID_QUERY"),
    "id_literal": ({"query": "MATCH (c:Card {id: 9}) RETURN c"}, "INVALID_QUERY"),
    "time_literal": (
        {"query": f"MATCH (a:Account) WHERE a.flagged_at > '{AT}' RETURN a"},
        "INVALID_QUERY",
    ),
    "id_parameter": ({"query": SHARED_DEVICE_QUERY, "params": {"card": 9}}, "EVALUATION_ERROR"),
    "missing_parameter": ({"query": SHARED_DEVICE_QUERY}, "EVALUATION_ERROR"),
    "overflow": ({"query": "MATCH ()-[p:PAID]->() RETURN p.amount + 1"}, "EVALUATION_ERROR"),
    "nested_query": ({"query": "RETURN " + "(" * 50_000 + "1" + ")" * 50_000}, "LIMIT_EXCEEDED"),
    "nested_parameter": (
        '{"query": "RETURN $x", "params": {"x": ' + "[" * 50_000 + "]" * 50_000 + "}}",
        "LIMIT_EXCEEDED",
    ),
    "huge_list": ({"query": "RETURN range(1, 10000000000)"}, "LIMIT_EXCEEDED"),
    "endless": (
        {
            "query": "UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN sum(a + b)",
            "timeout_ms": 200,
        },
        "DEADLINE_EXCEEDED",
    ),
}


@pytest.mark.parametrize("name", INVALID_REQUESTS)
def test_invalid_request_gets_documented_error(client, name):
    body, expected_code = INVALID_REQUESTS[name]
    reply = client.send_request("POST", "/v1/query", body)
    assert reply.error_code == expected_code, reply.body
    if expected_code == "INVALID_QUERY":
        assert reply.body["error"]["line"] == 1 and reply.body["error"]["column"] >= 1
    assert client.fetch_rows(SHARED_DEVICE_QUERY, {"card": "c-9"}) == [[True]]


def test_integral_float_is_a_valid_timeout(client):
    assert client.fetch_rows("RETURN 1", timeout_ms=5000.0) == [[1]]


def test_unknown_path_is_not_found(client):
    reply = client.send_request("GET", "/v1/missing")
    assert (reply.status, reply.error_code) == (404, "NOT_FOUND")


def test_long_text_and_long_evaluation_give_the_same_rows_as_the_plain_query(client):
    query = "MATCH (:Card {id: $card})-[:USED]->(d) WHERE %s RETURN d.id ORDER BY d.id"
    expected_rows = client.fetch_rows(query % "true", {"card": "c-9"})
    assert expected_rows
    for condition in (
        "NOT d.id IN [%s]" % ", ".join(f"'absent-{index}'" for index in range(1000)),
        "reduce(total = 0, x IN range(1, 200000) | total + x) > size(d.id)",
    ):
        rows = client.fetch_rows(query % condition, {"card": "c-9"}, timeout_ms=30_000)
        assert rows == expected_rows


def test_default_step_limit_refuses_an_expression_that_would_block_the_gateway(client):
    query = "RETURN reduce(total = 0, x IN range(1, $count) | total + x)"
    assert client.fetch_rows(query, {"count": 100_000}) == [[5_000_050_000]]
    error = client.post_query(query, {"count": 1_000_000}, timeout_ms=60_000).body["error"]
    assert error["code"] == "LIMIT_EXCEEDED" and "max_expression_steps" in error["message"]
    error = client.post_query("RETURN size(range(1, 16000000))").body["error"]
    assert error["message"].startswith("range() of 16000000 elements")


def test_parameter_beyond_64_bits_is_a_float_unless_that_rounds_it(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    assert client.fetch_rows("RETURN $x", {"x": [10**20, -25 * 10**19]}) == [[[1e20, -2.5e20]]]
    assert client.post_query("RETURN $x", {"x": 89014103211118510720}).status == 400
