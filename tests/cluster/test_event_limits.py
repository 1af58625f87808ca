"""Events that are refused: those with an empty id, and too many node deletes in one request."""

import tarfile
from pathlib import Path
from typing import Callable

from harness.bulk_load import LoadShare
from harness.client import format_events
from harness.cluster import REPOSITORY, run_command
from harness.events import delete_edge, delete_node, make_conditional, upsert_edge, upsert_node

EMPTY_CARD, CARD = ("Card", ""), ("Card", "c")
# Release 0.2.1 made this backup of SCHEMA and of EMPTY_ID_EVENTS, which are the stream "old".
BACKUP_PATH = REPOSITORY / "tests/fixtures/empty-ids-0.2.1.tar.xz"
SCHEMA = {
    "nodes": {"Card": {"id": "string", "props": {"risk": "int"}}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "id": "string", "props": {}}},
}
EMPTY_ID_EVENTS = [
    upsert_node(EMPTY_CARD),
    upsert_edge("PAID", EMPTY_CARD, CARD, "from"),
    upsert_edge("PAID", CARD, EMPTY_CARD, "to"),
    upsert_edge("PAID", CARD, CARD, ""),
]
EDGE_QUERY = "MATCH (a)-[r]->(b) RETURN a.id, r.id, b.id ORDER BY r.id"


def test_empty_ids_are_kept_but_never_created(start_cluster: Callable, tmp_path: Path) -> None:
    with tarfile.open(BACKUP_PATH) as archive:
        archive.extractall(tmp_path)
    first, second = (start_cluster(partitions=2, replicas=1) for _ in range(2))
    run_command("restore", "--url", first.get_url(), "--from", tmp_path / "backup")
    run_command("backup", "--url", first.get_url(), "--to", tmp_path / "second")
    run_command("restore", "--url", second.get_url(), "--from", tmp_path / "second")
    client = second.create_client()
    assert client.fetch_rows(EDGE_QUERY) == [["c", "", "c"], ["", "from", "c"], ["c", "to", ""]]
    client.append_events([make_conditional(upsert_node(EMPTY_CARD, risk=1))])
    assert client.fetch_rows("MATCH (c:Card {id: ''}) RETURN c.risk") == [[1]]
    for event in EMPTY_ID_EVENTS:
        error = client.post_events("old", [*EMPTY_ID_EVENTS, event], 1).body["error"]
        assert (error["code"], error["line"]) == ("INVALID_EVENT", 5)
        assert "empty string" in error["message"]
    deletes = [delete_node(EMPTY_CARD), delete_edge("PAID", CARD, CARD, "")]
    reply = client.post_events("old", EMPTY_ID_EVENTS + deletes, 1).get_success_body()
    assert reply["skipped_count"] == 4
    assert client.fetch_rows(EDGE_QUERY) == []
    assert client.fetch_rows("MATCH (c) RETURN c.id") == [["c"]]


def test_bulk_import_refuses_empty_ids(start_cluster: Callable) -> None:
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    share = LoadShare(client, SCHEMA, "load")
    share.begin_load().get_success_body()
    for event in EMPTY_ID_EVENTS:
        assert "empty string" in share.post_run(0, [event]).body["error"]["message"]


def test_ingest_divides_requests_with_too_many_node_deletes(
    start_cluster: Callable, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=4, replicas=1, settings={"max_broadcast_deletes": 40})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cards = [("Card", str(number)) for number in range(50)]
    client.append_events([upsert_node(card) for card in cards])
    deletes = [delete_node(card) for card in cards]
    reply = client.post_events("deletes", deletes[:11], 1)
    assert (reply.status, reply.body["error"]["max_node_deletes"]) == (413, 10)
    # Replayed events do not count.
    for event_count in (10, 20):
        client.post_events("deletes", deletes[:event_count], 1).get_success_body()
    path = tmp_path / "deletes.jsonl"
    path.write_text(format_events(deletes, 1))
    run_command("ingest", "--url", cluster.get_url(), "--stream", "deletes", path)
    assert client.fetch_rows("MATCH (c) RETURN count(c)", min_positions={"deletes": 50}) == [[0]]
