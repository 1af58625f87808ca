"""A restore that succeeds leaves a cluster that behaves like the backed-up one."""

import copy
import json
from pathlib import Path

from cluster.backup.test_backup_recovery import SINGLE_LAYOUT, StartCluster, restore_backup
from cluster.kafka.test_kafka import kafka  # noqa: F401
from cluster.test_schema_changes import force_schema
from harness.client import Client
from harness.cluster import run_command
from harness.events import upsert_edge, upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source

SCHEMA = {
    "nodes": {"Card": {"id": "int", "props": {"note": "int"}}},
    "edges": {
        "LINKED": {
            "endpoints": [["Card", "Card"]],
            "props": {"closed_at": "timestamp", "revision": "int"},
            "merge": {"closed_at": {"latest_by": "revision"}},
        }
    },
}
QUERY_SET = {"queries": [{"query": "RETURN 1"}]}


def write_backup(client: Client, directory: Path) -> None:
    run_command("backup", "--url", f"http://{client.address}", "--to", directory)


def test_repeated_restore_fails_once_the_cluster_lacks_a_part_of_the_backup(
    start_cluster: StartCluster, kafka: MockKafka, tmp_path: Path  # noqa: F811
) -> None:
    def repeat_restore() -> str:
        arguments = ["restore", "--url", f"http://{client.address}", "--from"]
        result = run_command(*arguments, tmp_path / "backup", check=False)
        return result.stderr if result.returncode else ""

    client = start_cluster(**SINGLE_LAYOUT).create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Card", 1), note=1)])
    client.send_request("PUT", "/v1/query-sets/s", QUERY_SET).get_success_body()
    kafka.create_topic("orders", 1)
    Source(client, "orders", kafka.brokers).put_definition()
    write_backup(client, tmp_path / "backup")
    client = restore_backup(start_cluster, tmp_path / "backup")

    schema = copy.deepcopy(SCHEMA)
    schema["nodes"]["Shop"] = {"id": "int"}
    client.put_schema(schema)
    assert repeat_restore() == ""
    client.send_request("DELETE", "/v1/query-sets/s").get_success_body()
    assert 'query set "s"' in repeat_restore()
    client.send_request("DELETE", "/v1/sources/orders").get_success_body()
    assert 'source "orders"' in repeat_restore()
    del schema["nodes"]["Card"]["props"]
    force_schema(client, schema)
    assert "its schema" in repeat_restore()
    schema["nodes"]["Card"] = SCHEMA["nodes"]["Card"]
    client.put_schema(schema)
    assert "its schema" in repeat_restore()


def test_unset_ttl_property_gets_no_version(start_cluster: StartCluster, tmp_path: Path) -> None:
    def make_link(target_id: int, **properties: object) -> dict:
        return upsert_edge("LINKED", ("Card", 0), ("Card", target_id), **properties)

    original = start_cluster(**SINGLE_LAYOUT).create_client()
    original.put_schema(SCHEMA)
    events = [make_link(1, revision=5), make_link(2, revision=5)]
    original.append_events([*events, make_link(3, revision=5, closed_at=None)])
    schema = copy.deepcopy(SCHEMA)
    schema["edges"]["LINKED"]["ttl"] = {"property": "closed_at", "duration": "P30D"}
    force_schema(original, schema)
    write_backup(original, tmp_path / "backup")

    closed_at = "9000-01-01T00:00:00.000Z"
    revisions = {1: 4, 2: -(2**63), 3: 4}
    query = "MATCH ()-[e:LINKED]->(c) RETURN e.closed_at, e.revision ORDER BY c.id"
    for client in (original, restore_backup(start_cluster, tmp_path / "backup")):
        client.append_events(
            make_link(target_id, closed_at=closed_at, revision=revision)
            for target_id, revision in revisions.items()
        )
        assert client.fetch_rows(query) == [[closed_at, 5], [closed_at, 5], [None, 5]]


def test_page_with_a_query_set_is_unreadable_for_release_0_2_1(start_cluster: StartCluster) -> None:
    def has_fourth_schema_format() -> bool:
        # The cursor has epoch 0, no last stream, and an empty last metadata key.
        page = client.send_request("POST", "/v1/backup/streams", bytes(3)).get_success_body()
        return b"\x80\x00\x04" in page

    client = start_cluster(**SINGLE_LAYOUT).create_client()
    client.put_schema({"nodes": SCHEMA["nodes"]})
    assert not has_fourth_schema_format()
    client.send_request("PUT", "/v1/query-sets/s", QUERY_SET).get_success_body()
    assert has_fourth_schema_format()


def format_labels_only(byte_count: int) -> str:
    """Returns a schema without the field "edges", which its stored form adds."""
    properties = {f"p{index:090}": "int" for index in range(10)}
    labels = {f"L{index}": {"id": "int", "props": dict(properties)} for index in range(1000)}

    def format_json() -> str:
        return json.dumps({"nodes": labels}, separators=(",", ":"))

    for index in range((byte_count - len(format_json())) // 50 - 1):
        labels["L0"]["props"][f"q{index:040}"] = "int"
    labels["L1"]["props"]["z" * (byte_count - len(format_json()) - 9)] = "int"
    assert len(format_json()) == byte_count
    return format_json()


def test_largest_schema_is_restored(start_cluster: StartCluster, tmp_path: Path) -> None:
    client = start_cluster(**SINGLE_LAYOUT).create_client()
    largest_size = 2**20 - len(',"edges":{}')
    for byte_count, error_code in [
        (2**20 + 1, "LIMIT_EXCEEDED"),
        (largest_size + 1, "INVALID_SCHEMA"),
        (largest_size, None),
    ]:
        reply = client.send_request("PUT", "/v1/schema", format_labels_only(byte_count))
        assert reply.error_code == error_code
    write_backup(client, tmp_path / "backup")
    restored = restore_backup(start_cluster, tmp_path / "backup")
    schemas = [each.send_request("GET", "/v1/schema").body for each in (client, restored)]
    assert schemas[0] == schemas[1]
