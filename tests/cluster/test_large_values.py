"""Every value that ingestion accepts can be read, copied to a peer, backed up and restored."""

import shutil
import signal

from harness.client import Client, wait_until
from harness.cluster import run_command
from harness.events import upsert_edge, upsert_node
from harness.markers import skip_under_thread_sanitizer

MAX_STRING_BYTES = 8 << 20
TIMEOUT_MS = 60_000
LARGE_ROWS = {"max_row_bytes": 224 << 20}
NODE = ("Document", "d" * (1 << 20))
# Together they exceed the size of a request.
NODE_PROPS = {f"text{index}": str(index) * MAX_STRING_BYTES for index in range(9)}
EDGE_PROPS = {name: NODE_PROPS[name] for name in ("text0", "text1")}
SCHEMA = {
    "nodes": {
        "Document": {"id": "string", "props": dict.fromkeys(NODE_PROPS, "string")},
    },
    "edges": {
        "CITES": {
            "endpoints": [["Document", "Document"]],
            "props": {"at": "timestamp", **dict.fromkeys(EDGE_PROPS, "string")},
            "ttl": {"property": "at", "duration": "P1D"},
        }
    },
}


def append_largest_values(client: Client) -> None:
    for name, text in NODE_PROPS.items():
        client.append_events([upsert_node(NODE, **{name: text})])
    client.append_events([upsert_edge("CITES", NODE, ("Document", "other"), at=None, **EDGE_PROPS)])


def assert_values_are_readable(client: Client) -> None:
    for query, expected_props in (
        ("MATCH (a:Document) WHERE a.id <> 'other' RETURN a", NODE_PROPS),
        ("MATCH ()-[r]->() RETURN r", EDGE_PROPS),
    ):
        [[element]] = client.fetch_rows(query, timeout_ms=TIMEOUT_MS)
        # Comparing the strings in an assertion would make pytest compute their difference.
        assert [k for k, text in expected_props.items() if element["props"][k] != text] == []
        assert len(element.get("from", element)["id"]) == len(NODE[1])


def test_oversized_string_is_refused_and_nothing_is_stored(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    events = [upsert_node(NODE), upsert_node(NODE, text0="x" * (MAX_STRING_BYTES + 1))]
    reply = client.post_events("events", events, 1)
    assert reply.error_code == "INVALID_EVENT"
    assert 'line 2: "text0" of "Document" has 8388609 bytes' in reply.body["error"]["message"]
    assert client.fetch_rows("MATCH (a:Document) RETURN count(*)") == [[0]]


@skip_under_thread_sanitizer
def test_largest_strings_are_readable_while_epochs_close(start_cluster) -> None:
    client = start_cluster(LARGE_ROWS, partitions=1).create_client()
    client.put_schema(SCHEMA)
    append_largest_values(client)
    assert_values_are_readable(client)


@skip_under_thread_sanitizer
def test_largest_strings_survive_rebuild_backup_and_restore(start_cluster, tmp_path) -> None:
    source = start_cluster(
        partitions=1, settings={**LARGE_ROWS, "retention_ms": 1000, "catch_up_log_bytes": 1 << 20}
    )
    client = source.create_client()
    client.put_schema(SCHEMA)
    append_largest_values(client)

    rebuilt_node, *peers = source.get_nodes("storage")

    def rebuild_from_peer() -> bool:
        """Returns False if the log was not yet trimmed, so that the replica replayed it."""
        source.signal_nodes([rebuilt_node["id"]], signal.SIGKILL)
        shutil.rmtree(rebuilt_node["data_dir"])
        source.start_node(rebuilt_node["id"])
        wait_until(lambda: client.fetch_metric("replica_serving") == [1, 1, 1], "rebuild")
        return 1 in client.fetch_metric("storage_replica_copies_total")

    wait_until(rebuild_from_peer, "copy from a peer")
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    source.signal_nodes([peer["id"] for peer in peers], signal.SIGKILL)
    # Closing has stopped, so the reads may outlast retention_ms.
    assert_values_are_readable(client)
    source.stop_nodes()

    target = start_cluster(LARGE_ROWS, partitions=2, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    assert_values_are_readable(target.create_client())
