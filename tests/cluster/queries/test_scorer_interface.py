"""One request per checkout: shared parameters, events, query sets and statistics."""

import json
import signal
import socket
import time
import uuid
from pathlib import Path
from typing import Any, Callable

import pytest

from harness.client import Client, Reply, wait_until
from harness.cluster import Cluster, run_command
from harness.events import suppress_node, upsert_edge, upsert_node
from harness.payments import SCHEMA

REQUEST_STREAM = "epochgraph-requests"
DEVICE_COUNT = "MATCH (:Card {id: $card})-[:USED]->(d:Device) RETURN count(d) AS device_count"
ENDLESS_QUERY = (
    "UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b WITH a, b WHERE a + b < 0 RETURN a"
)
FEATURES = [
    {"name": "devices", "query": DEVICE_COUNT, "timeout_ms": 30_000},
    {"query": "RETURN $card AS card"},
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_module_cluster(partitions=2, storage_nodes=3)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@pytest.fixture
def client(cluster: Cluster) -> Client:
    return cluster.create_client()


def post_queries(client: Client, **request: Any) -> Reply:
    return client.send_request("POST", "/v1/queries", {"timeout_ms": 30_000, **request})


def put_query_set(client: Client, name: str, queries: list[dict]) -> Reply:
    return client.send_request("PUT", f"/v1/query-sets/{name}", {"queries": queries})


def make_checkout(card: str = "", device: str = "d", **fields: Any) -> dict:
    card = card or str(uuid.uuid4())
    return {
        "queries": FEATURES,
        "params": {"card": card},
        "events": [upsert_edge("USED", ("Card", card), ("Device", device))],
        "request_id": str(uuid.uuid4()),
        "request_time": int(time.time() * 1000),
        **fields,
    }


def get_rows(reply: Reply) -> list:
    return [result.get("rows") for result in reply.get_success_body()["results"]]


def test_own_parameters_override_shared_ones(client: Client) -> None:
    query = "RETURN $a, $b"
    queries = [{"query": query}, {"query": query, "params": {"b": None}, "name": "own"}]
    reply = post_queries(client, queries=queries, params={"a": 1, "b": 2})
    assert get_rows(reply) == [[[1, 2]], [[1, None]]]
    assert [result.get("name") for result in reply.body["results"]] == [None, "own"]


def test_query_with_own_timeout_fails_alone(client: Client) -> None:
    queries = [{"name": "slow", "query": ENDLESS_QUERY, "timeout_ms": 20}, {"query": "RETURN 1"}]
    slow, fast = post_queries(client, queries=queries, timeout_ms=600_000).body["results"]
    assert (slow["name"], slow["error"]["code"]) == ("slow", "DEADLINE_EXCEEDED")
    assert fast["rows"] == [[1]]


def test_retry_on_another_gateway_is_applied_once(cluster: Cluster, client: Client) -> None:
    checkout = make_checkout(include_positions=True)
    card = checkout["params"]["card"]
    first = post_queries(client, **checkout)
    assert get_rows(first)[0] == [[1]]
    assert first.body["closed"] and first.body["stream"] == REQUEST_STREAM
    assert first.body["positions"][REQUEST_STREAM] == first.body["acknowledged_seq"]
    client.append_events([{**checkout["events"][0], "op": "delete_edge"}])

    other_client = cluster.create_client(1)
    retry = post_queries(other_client, **checkout)
    assert get_rows(retry)[0] == [[0]]
    assert retry.body["acknowledged_seq"] == first.body["acknowledged_seq"]
    assert (first.body["skipped_count"], retry.body["skipped_count"]) == (0, 1)
    forged = make_checkout(card, "other-device", request_id=checkout["request_id"])
    assert post_queries(other_client, **forged).error_code == "SEQUENCE_CONFLICT"
    assert client.get_stream(REQUEST_STREAM)["accepted_seq"] == first.body["acknowledged_seq"]
    wait_until(lambda: any(client.fetch_metric("sequencer_request_ids")), "remembered id")


@pytest.mark.parametrize(
    "fields, expected_code",
    [
        ({"request_id": None}, "INVALID_REQUEST"),
        ({"request_id": ""}, "INVALID_REQUEST"),
        ({"request_time": None}, "INVALID_REQUEST"),
        ({"request_time": "yesterday"}, "INVALID_REQUEST"),
        ({"request_time": "2020-01-01T00:00:00Z"}, "INVALID_REQUEST"),
        ({"request_time": "9999-01-01T00:00:00Z"}, "INVALID_REQUEST"),
        ({"events": None}, "INVALID_REQUEST"),
        ({"at_epoch": 1}, "INVALID_REQUEST"),
        ({"fresh_sources": ["unknown"]}, "INVALID_REQUEST"),
        ({"query_set": "both"}, "INVALID_REQUEST"),
        ({"queries": None, "query_set": "unknown"}, "NOT_FOUND"),
        ({"events": [{"op": "noop"}, upsert_node(("Unknown", 1))]}, "INVALID_EVENT"),
        ({"events": [{"seq": 1, "op": "noop"}]}, "INVALID_EVENT"),
        ({"events": [{"op": "noop"}] * 100_000}, "LIMIT_EXCEEDED"),
    ],
)
def test_refused_request_writes_nothing(client: Client, fields: dict, expected_code: str) -> None:
    position = client.get_stream(REQUEST_STREAM)["accepted_seq"]
    assert post_queries(client, **make_checkout(**fields)).error_code == expected_code
    assert post_queries(client, **make_checkout()).body["acknowledged_seq"] == position + 1


def test_request_stream_is_reserved(client: Client) -> None:
    assert client.post_events(REQUEST_STREAM, [{"op": "noop"}], 1).error_code == "INVALID_REQUEST"


def test_pipelined_replies_have_ascending_epochs(client: Client) -> None:
    requests = [make_checkout() if index % 2 == 0 else {"queries": []} for index in range(40)]
    bodies = [json.dumps({**request, "timeout_ms": 30_000}) for request in requests]
    head = f"POST /v1/queries HTTP/1.1\r\nHost: {client.address}\r\nContent-Length: "
    host, port = client.address.split(":")
    replies = []
    with socket.create_connection((host, int(port))) as connection, connection.makefile(
        "rb"
    ) as file:
        connection.sendall("".join(f"{head}{len(body)}\r\n\r\n{body}" for body in bodies).encode())
        for _ in bodies:
            headers = dict(
                line.lower().partition(b":")[::2] for line in iter(file.readline, b"\r\n")
            )
            replies.append(json.loads(file.read(int(headers[b"content-length"]))))
    epochs = [reply["epoch"] for reply in replies]
    assert epochs == sorted(epochs)
    assert all(reply["results"][0]["rows"] == [[1]] for reply in replies[::2])


def test_reply_counts_suppressed_upserts(client: Client) -> None:
    client.append_events([suppress_node(("Card", "erased"))])

    def fetch_count(card: str) -> list[int]:
        count = post_queries(client, **make_checkout(card)).get_success_body()["suppressed_count"]
        return [] if count is None else [count]

    assert wait_until(lambda: fetch_count("erased"), "known count") == [1]
    assert wait_until(lambda: fetch_count("kept"), "known count") == [0]


def test_retry_does_not_deny_a_suppression(client: Client) -> None:
    client.append_events([suppress_node(("Card", "erased"))])
    checkout = make_checkout("erased")
    post_queries(client, **checkout).get_success_body()
    reply = post_queries(client, **checkout).get_success_body()
    assert (reply["skipped_count"], reply["suppressed_count"]) == (1, None)


def test_query_set_replies_like_the_inline_form(cluster: Cluster, client: Client) -> None:
    epoch = put_query_set(client, "checkout", FEATURES).get_success_body()["epoch"]
    other_client = cluster.create_client(1)
    options = {"params": {"card": "c"}, "at_epoch": epoch}
    inline = post_queries(other_client, queries=FEATURES, **options).get_success_body()
    stored = post_queries(other_client, query_set="checkout", **options).get_success_body()
    assert {**stored, "age_ms": 0} == {**inline, "age_ms": 0}
    assert other_client.send_request("GET", "/v1/query-sets/checkout").body == {"queries": FEATURES}

    epoch = put_query_set(client, "checkout", [{"query": "RETURN 2"}]).get_success_body()["epoch"]
    assert get_rows(post_queries(other_client, query_set="checkout", min_epoch=epoch)) == [[[2]]]
    epoch = client.send_request("DELETE", "/v1/query-sets/checkout").get_success_body()["epoch"]
    assert post_queries(other_client, query_set="checkout", min_epoch=epoch).status == 404
    for method in ("GET", "DELETE"):
        assert client.send_request(method, "/v1/query-sets/checkout").error_code == "NOT_FOUND"


def test_invalid_query_set_is_refused(client: Client) -> None:
    typo = {"name": "typo", "query": "MATCH (c:Crad) RETURN c"}
    error = put_query_set(client, "invalid", [FEATURES[0], typo, {"query": "("}]).body["error"]
    assert (error["code"], error["query_index"], error["line"]) == ("INVALID_QUERY", 1, 1)
    assert '"typo"' in error["message"]
    for queries in ([], [FEATURES[0]] * 2, [{"query": "RETURN 1", "params": {}}]):
        assert put_query_set(client, "invalid", queries).error_code == "INVALID_REQUEST"
    assert put_query_set(client, "a%2Fb", FEATURES).error_code == "INVALID_REQUEST"
    assert client.send_request("GET", "/v1/query-sets/invalid").error_code == "NOT_FOUND"


def test_schema_change_must_keep_stored_queries_valid(client: Client) -> None:
    client.put_schema({**SCHEMA, "edges": {**SCHEMA["edges"], "OWNS": SCHEMA["edges"]["USED"]}})
    owners = [{"name": "owners", "query": "MATCH ()-[o:OWNS]->() RETURN count(o)"}]
    put_query_set(client, "ownership", owners).get_success_body()
    error = client.send_lossy_schema(SCHEMA).body["error"]
    assert error["code"] == "INVALID_SCHEMA"
    assert 'query "owners" of the query set "ownership"' in error["message"]
    client.send_request("DELETE", "/v1/query-sets/ownership").get_success_body()
    client.send_lossy_schema(SCHEMA).get_success_body()


def test_statistics_cover_all_gateways(cluster: Cluster, client: Client) -> None:
    def send_statistics_request(method: str) -> dict:
        body = client.send_request(method, "/v1/query-statistics").get_success_body()
        return {} if body["missing_nodes"] else body

    wait_until(lambda: send_statistics_request("DELETE"), "reset on all gateways")
    slow = {"name": "slow", "query": ENDLESS_QUERY, "timeout_ms": 20}
    for index in range(2):
        checkout = make_checkout("secret-card", queries=[*FEATURES, slow, {"query": "RETURN 1/0"}])
        post_queries(cluster.create_client(index), **checkout).get_success_body()
    body = wait_until(lambda: send_statistics_request("GET"), "statistics of all gateways")
    assert "secret-card" not in json.dumps(body)
    entries = {entry["name"] or entry["query"]: entry for entry in body["queries"]}
    assert {
        key: (entry["call_count"], entry["error_count"], entry["timeout_count"])
        for key, entry in entries.items()
    } == {
        "devices": (2, 0, 0),
        "RETURN $card AS card": (2, 0, 0),
        "slow": (2, 2, 2),
        "RETURN 1/0": (2, 2, 0),
    }
    assert entries["devices"]["edges_read"] == 2 and entries["devices"]["cpu_ms"] > 0
    assert entries["slow"]["p99_ms"] >= entries["slow"]["p50_ms"] >= 15
    lines = run_command("query-statistics", "--url", cluster.get_url()).stdout.splitlines()
    assert any(line.replace("|", " ").split()[:4] == ["slow", "2", "2", "2"] for line in lines)


def test_statistics_separate_sets_and_state_their_period(cluster: Cluster, client: Client) -> None:
    def send_statistics_request(method: str) -> dict:
        body = client.send_request(method, "/v1/query-statistics").get_success_body()
        return {} if body["missing_nodes"] else body

    start_time = wait_until(lambda: send_statistics_request("GET"), "statistics")["complete_since"]
    for name, query in [("working", "RETURN 1"), ("failing", "RETURN 1/$zero")]:
        put_query_set(client, name, [{"name": "velocity", "query": query}]).get_success_body()
    wait_until(lambda: send_statistics_request("DELETE"), "reset on all gateways")
    for index, name in [(0, "working"), (1, "working"), (1, "failing")]:
        reply = post_queries(cluster.create_client(index), query_set=name, params={"zero": 0})
        reply.get_success_body()
    body = wait_until(lambda: send_statistics_request("GET"), "statistics of all gateways")
    assert {
        (entry["query_set"], entry["name"], entry["call_count"], entry["error_count"])
        for entry in body["queries"]
    } == {("working", "velocity", 2, 0), ("failing", "velocity", 1, 1)}
    assert body["complete_since"] != start_time
    output = run_command("query-statistics", "--url", cluster.get_url()).stdout
    assert "working/velocity" in output and "Complete since" in output
    for name in ("working", "failing"):
        client.send_request("DELETE", f"/v1/query-sets/{name}").get_success_body()


def test_latency_statistics_exclude_the_wait_for_an_epoch(client: Client) -> None:
    queries = [{"name": "constant", "query": "RETURN 1"}]

    def find_entries() -> list[dict]:
        reply = post_queries(client, queries=queries, min_epoch=10**12, timeout_ms=200)
        assert reply.status >= 400
        reply = client.send_request("GET", "/v1/query-statistics")
        return [entry for entry in reply.body["queries"] if entry["name"] == "constant"]

    entry = wait_until(find_entries, "statistics")[0]
    assert entry["error_count"] == entry["call_count"] and entry["p99_ms"] == 0


def test_statistics_count_the_edges_of_a_query_that_times_out(client: Client) -> None:
    names = [f"dense-{index}" for index in range(30)]
    client.append_events(
        [upsert_edge("USED", ("Card", card), ("Device", name)) for card in names for name in names]
    )
    query = "MATCH p = (:Card {id: 'dense-0'})-[:USED*1..9]-() RETURN sum(length(p))"

    def count_edges_read() -> int:
        reply = post_queries(client, queries=[{"name": "paths", "query": query, "timeout_ms": 300}])
        assert "error" in reply.get_success_body()["results"][0]
        entries = client.send_request("GET", "/v1/query-statistics").get_success_body()["queries"]
        return sum(entry["edges_read"] for entry in entries if entry["name"] == "paths")

    wait_until(count_edges_read, "edges of the cancelled sub-request")


def test_many_streams_flood_neither_metrics_nor_status(cluster: Cluster, client: Client) -> None:
    client.append_events([{"op": "noop"}] * 10, "main")
    for index in range(150):
        client.post_events(f"worker-{index}", [{"op": "noop"}], 1).get_success_body()
    status = client.get_status()
    assert len(status["streams"]) == 100 < status["stream_count"]
    assert "main" in [stream["name"] for stream in status["streams"]]
    assert len(client.fetch_metric("stream_lag_seconds", "local")) == 100
    output = run_command("status", "--url", cluster.get_url()).stdout
    assert output.count("worker-") <= 20 and f"20 of {status['stream_count']} streams" in output
    output = run_command("status", "--url", cluster.get_url(), "--stream-prefix", "worker-").stdout
    assert output.count("worker-") == 150


def test_ids_and_sets_survive_a_restart_and_sets_a_restore(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    source, target = (start_cluster(partitions=1, storage_nodes=3) for _ in range(2))
    source.create_client().put_schema(SCHEMA)
    definition = json.dumps({"queries": FEATURES})
    run_command("query-set", "put", "checkout", "-", "--url", source.get_url(), input=definition)
    # A time ahead of the clock keeps the id valid during a slow restart.
    request_time = int(time.time() * 1000) + 20_000
    checkout = make_checkout(queries=None, query_set="checkout", request_time=request_time)
    assert post_queries(source.create_client(), **checkout).body["acknowledged_seq"] == 1
    source.signal_nodes([node["id"] for node in source.get_nodes()], signal.SIGKILL)
    source.start_nodes()
    retry = post_queries(source.create_client(1), **checkout).get_success_body()
    assert (retry["acknowledged_seq"], retry["skipped_count"]) == (1, 1)

    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    shown = run_command("query-set", "show", "checkout", "--url", target.get_url()).stdout
    assert json.loads(shown) == {"queries": FEATURES}
    client = target.create_client()
    assert "may have applied" in post_queries(client, **checkout).body["error"]["message"]
    later_time = max(request_time + 1, int(time.time() * 1000))
    reply = post_queries(client, **{**checkout, "request_id": "new", "request_time": later_time})
    assert get_rows(reply)[0] == [[1]] and reply.body["acknowledged_seq"] == 2
