"""POST /v1/streams/{stream}/events: ordering, replays and invalid input."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import format_events, wait_until
from harness.events import upsert_edge, upsert_node
from harness.payments import SCHEMA

CARD, MERCHANT, ACCOUNT = ("Card", "c"), ("Merchant", 1), ("Account", 1)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(partitions=2, storage_nodes=3)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@pytest.fixture
def client(cluster):
    return cluster.create_client()


@pytest.fixture
def stream():
    return uuid.uuid4().hex


def make_updates(count: int) -> list[dict]:
    return [upsert_node(ACCOUNT, risk=index) for index in range(count)]


def format_line(event: dict, seq=2) -> str:
    return json.dumps({"seq": seq, **event})


@pytest.mark.parametrize(
    "line, cause",
    [
        ('{"seq": 2, "op": "noop"', "JSON"),
        ('{"seq": 2, "op": "noop"} {}', "JSON"),
        (b'{"seq": 2, "op": "\xff"}', "UTF-8"),
        pytest.param("[" * 100_000 + "]" * 100_000, "JSON", id="nested"),
        ("[]", "object"),
        ('{"op": "noop"}', "seq"),
        (format_line({"op": "noop"}, seq=3), "seq"),
        (format_line({"op": "noop"}, seq="2"), "seq"),
        (format_line({"op": "merge"}), "merge"),
        (format_line(upsert_node(("Acount", 1))), "Acount"),
        (format_line(upsert_node(("Account", "1"))), "int"),
        (format_line(upsert_node(("Account", 2**63))), "int"),
        (format_line(upsert_node(("Account", 1.5))), "int"),
        (format_line(upsert_node(("Account", 5.0))), "the float 5.0"),
        (format_line(upsert_node(ACCOUNT, contry="NL")), "contry"),
        (format_line(upsert_node(ACCOUNT, country=1)), "country"),
        (format_line(upsert_node(ACCOUNT, flagged_at=1799227800)), "seconds"),
        (format_line(upsert_node(ACCOUNT, flagged_at="2027-01-06T09:30:00")), "offset"),
        (format_line({**upsert_node(ACCOUNT), "properties": {}}), "properties"),
        (format_line(upsert_edge("PAID", CARD, MERCHANT, 1, amount=1)), "ttl"),
        (format_line(upsert_edge("PAID", CARD, MERCHANT, at=None)), "id"),
        (format_line(upsert_edge("PAID", MERCHANT, CARD, 1, at=None)), "endpoints"),
        (format_line(upsert_edge("USED", CARD, ("Device", "d"), 1)), "id"),
    ],
)
def test_invalid_event_refuses_whole_request(client, stream, line, cause):
    body = format_events([upsert_node(("Card", stream))], 1).encode()
    body += line if isinstance(line, bytes) else line.encode()
    reply = client.send_request("POST", f"/v1/streams/{stream}/events", body)
    error = reply.body["error"]
    assert (reply.status, error["code"], error["line"]) == (400, "INVALID_EVENT", 2)
    assert cause in error["message"] and not error["retryable"]
    assert client.get_stream(stream) == {"accepted_seq": 0, "acknowledged_seq": 0}
    assert client.fetch_rows("MATCH (c:Card {id: $id}) RETURN c", {"id": stream}) == []


def test_oversized_request_is_refused(client, stream):
    body = format_events([{"op": "noop"}], 1) + "\n" * (64 << 20)
    reply = client.send_request("POST", f"/v1/streams/{stream}/events", body)
    assert (reply.status, reply.error_code) == (413, "LIMIT_EXCEEDED")
    assert client.get_stream(stream)["accepted_seq"] == 0


def test_replay_does_not_repeat_events(cluster, client, stream):
    events = make_updates(10)
    client.post_events(stream, events, 1).get_success_body()
    replay = cluster.create_client(1).post_events(stream, events[2:5], 3).get_success_body()
    assert replay["acknowledged_seq"] == 10
    query = "MATCH (a:Account {id: 1}) RETURN a.risk"
    assert client.fetch_rows(query, min_epoch=replay["epoch"]) == [[9.0]]


@pytest.mark.parametrize("seq", [1, 20_001, 120_000])
def test_different_replayed_event_is_a_conflict(client, stream, seq):
    events = make_updates(120_000)
    client.post_events(stream, events, 1).get_success_body()
    reply = client.post_events(stream, [{"op": "noop"}, *events[seq:], {"op": "noop"}], seq)
    assert (reply.status, reply.error_code) == (409, "SEQUENCE_CONFLICT")
    assert client.get_stream(stream)["accepted_seq"] == 120_000


def test_missing_predecessor_is_a_gap(client, stream):
    client.post_events(stream, make_updates(2), 1).get_success_body()
    reply = client.post_events(stream, make_updates(1), 4, timeout_ms=1000)
    assert (reply.status, reply.error_code) == (409, "SEQUENCE_GAP")
    assert reply.body["error"]["expected_seq"] == 3
    client.post_events(stream, make_updates(1), 3).get_success_body()
    assert client.get_stream(stream)["accepted_seq"] == 3


def test_early_requests_wait_for_predecessors(cluster, stream):
    def post_event(seq: int) -> int:
        reply = cluster.create_client(seq % 2).post_events(stream, make_updates(1), seq)
        return reply.get_success_body()["acknowledged_seq"]

    seqs = range(16, 0, -1)
    with ThreadPoolExecutor(len(seqs)) as executor:
        assert all(
            acknowledged >= seq for seq, acknowledged in zip(seqs, executor.map(post_event, seqs))
        )


def test_accepted_events_are_acknowledged_later(client, stream):
    reply = client.post_events(stream, make_updates(3), 1, wait="accepted")
    assert (reply.status, reply.body["accepted_seq"]) == (202, 3)
    wait_until(lambda: client.get_stream(stream)["acknowledged_seq"] == 3, "acknowledgement")


def test_request_for_all_partitions_is_delivered_in_parts_or_refused(start_cluster):
    settings = {"max_delivery_bytes": 2000, "max_broadcast_bytes": 800_000}
    client = start_cluster(partitions=8, storage_nodes=3, settings=settings).create_client()
    note = {"id": "int", "props": {"text": "string", "body": "string"}, "index": ["text"]}
    client.put_schema({"nodes": {"Note": note, "Tag": {"id": "string"}}})

    def make_notes(count: int, name: str) -> list[dict]:
        return [upsert_node(("Note", n), **{name: f"{n:0200}"}) for n in range(count)]

    deletes = [{"op": "delete_node", "label": "Tag", "id": f"{n:0200}"} for n in range(600)]
    reply = client.post_events("events", deletes, 1)
    assert (reply.status, reply.error_code) == (413, "LIMIT_EXCEEDED")
    assert "max_broadcast_bytes" in reply.body["error"]["message"]
    client.append_events(make_notes(600, "body"))
    client.append_events(deletes[:400])
    epoch = client.append_events(make_notes(600, "text"))["epoch"]
    query = "MATCH (n:Note) RETURN count(n.body), count(n.text), sum(toInteger(n.text))"
    assert client.fetch_rows(query, min_epoch=epoch) == [[600, 600, sum(range(600))]]
    wait_until(lambda: sum(client.fetch_metric("storage_slice_parts_total")) >= 600, "the parts")


def test_old_events_are_compared_and_skipped_events_are_counted(client, stream: str) -> None:
    noops = [{"op": "noop"}] * 110_000
    assert client.post_events(stream, noops, 1).get_success_body()["skipped_count"] == 0
    reply = client.post_events(stream, make_updates(1000), 2001)
    assert (reply.error_code, reply.body["error"]["seq"]) == ("SEQUENCE_CONFLICT", 2001)
    assert client.post_events(stream, noops[:1000], 2001).body["skipped_count"] == 1000
    reply = client.post_events(stream, noops[:10], len(noops) - 2, wait="accepted")
    assert (reply.body["accepted_seq"], reply.body["skipped_count"]) == (len(noops) + 7, 3)


def test_backfill_beside_a_live_stream_is_applied_once_over_several_epochs(client, stream) -> None:
    live_epoch = client.post_events(f"{stream}-live", make_updates(1), 1).get_success_body()[
        "epoch"
    ]
    events = make_updates(20_000)
    reply = client.post_events(stream, events, 1, priority="backfill", timeout_ms=60_000)
    acknowledgement = reply.get_success_body()
    assert (acknowledgement["acknowledged_seq"], acknowledgement["skipped_count"]) == (20_000, 0)
    positions = {
        client.post_query("RETURN 1", at_epoch=epoch, include_positions=True)
        .get_success_body()["positions"]
        .get(stream, 0)
        for epoch in range(live_epoch, acknowledgement["epoch"] + 1)
    }
    assert positions > {0, 20_000}
    replay = client.post_events(stream, events, 1, priority="backfill").get_success_body()
    assert replay["skipped_count"] == 20_000


def test_unknown_priority_is_refused(client, stream) -> None:
    reply = client.post_events(stream, make_updates(1), 1, priority="low")
    assert reply.error_code == "INVALID_REQUEST"
    assert client.get_stream(stream)["accepted_seq"] == 0
