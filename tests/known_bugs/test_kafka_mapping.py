"""Open bugs of Kafka mappings. Each test passes once its bug is fixed."""

import json
from pathlib import Path

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from cluster.kafka.test_kafka_registry import PASSWORD, encode_message, registry  # noqa: F401
from cluster.test_release_fixtures import ARCHIVES_BEFORE_VERSION_4, Release, prepare_stored_cluster
from harness.client import Client, wait_until
from harness.events import delete_node, upsert_node
from harness.kafka_source import Source
from harness.markers import expect_bug, require_fix

SCHEMA = {
    "nodes": {"Item": {"id": "string", "props": {"at": "timestamp", "size": "int"}}},
    "edges": {},
}


@pytest.fixture
def client(start_cluster) -> Client:
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    return client


def preview_message(client: Client, entry: dict | None, message: dict, **fields: object) -> dict:
    """Without `entry`, uses the stored mapping."""
    body = {"messages": [message], **fields} | ({"mapping": [entry]} if entry else {})
    reply = client.send_request("POST", "/v1/sources/items/preview", body)
    if reply.status != 200:
        raise RuntimeError(reply.body)
    return reply.body["results"][0]


def wait_for_first_message(source: Source) -> dict:
    """Returns the status once the source has applied the message or halted."""
    return source.wait_for_status(
        lambda body: body["halt"] or [entry["next_offset"] for entry in body["partitions"]] == [1],
        "halt or end of the topic",
    )


@expect_bug("R12")
def test_avro_key_without_a_prefix_is_not_text(client: Client) -> None:
    key = "c4ca4238-a0b9-2382-0dcc-509a6f75849b"
    # H is Avro's encoding of the length 36.
    result = preview_message(client, delete_node(("Item", "key")), {"key": "H" + key})
    require_fix(result["error"] or result["events"][0]["id"] == key)


@expect_bug("R12")
def test_digits_of_a_time_are_not_milliseconds(client: Client) -> None:
    entry = upsert_node(("Item", "'a'"), at="value.at")
    result = preview_message(client, entry, {"value": {"at": 202701060930}})
    require_fix(result["error"] or str(result["events"][0]["props"]["at"]).startswith("2027-"))


@expect_bug("WRONG-92")
def test_unchanged_array_of_floats_keeps_its_property(client: Client) -> None:
    # Debezium's update of another column, without REPLICA IDENTITY FULL.
    update = {"op": "u", "before": None, "after": {"id": "a", "weights": None}}
    entry = upsert_node(("Item", "value.after.id"), size="size(value.after.weights)")
    result = preview_message(client, entry, {"value": update})
    require_fix(result["error"] or result["events"][0]["props"] == {})


@expect_bug("LOSS-101")
def test_legacy_ids_keep_two_times_apart(client: Client) -> None:
    schema = {"name": "io.debezium.time.MicroTimestamp"}
    first, second = (
        preview_message(
            client,
            upsert_node(("Item", "value.payload")),
            {"value": {"schema": schema, "payload": 1772360100250000 + microseconds}},
            value_format="json",
            legacy_ids=True,
        )
        for microseconds in (0, 800)
    )
    require_fix(second["error"] or first["events"] != second["events"])


@expect_bug("LOSS-19")
def test_avro_field_renamed_without_an_alias_is_noticed(
    client: Client, kafka, registry  # noqa: F811
) -> None:
    for version, name in enumerate(["amount", "total"], 1):
        record = {"type": "record", "name": "R", "fields": [{"name": name, "type": "long"}]}
        schema = {"schema": json.dumps(record)}
        registry.responses |= {
            f"/schemas/ids/{version}": schema,
            f"/schemas/ids/{version}/versions": [{"subject": "s", "version": version}],
            f"/subjects/s/versions/{version}?deleted=true": schema,
        }
    kafka.create_topic("items", 1)
    kafka.produce_messages("items", 0, [encode_message(2, 1)])
    source = Source(client, "items", kafka.brokers)
    url = f"http://127.0.0.1:{registry.server_port}"
    source.put_definition(
        schema_registry={"url": url, "username": "scorer", "password": PASSWORD},
        value_format="avro",
        mapping=[{"when": "has(value.amount)", **upsert_node(("Item", "'a'"))}],
    )
    require_fix(wait_for_first_message(source)["state"] == "halted")


def preview_legacy_entry(tmp_path: Path, brokers: str, entry: dict, value: dict) -> dict:
    """Without one node, the cluster stays at version 3, and takes the language of 0.2.1."""
    cluster = prepare_stored_cluster(Release(ARCHIVES_BEFORE_VERSION_4[-1], tmp_path))
    absent_id = cluster.get_nodes("storage")[-1]["id"]
    try:
        for node in cluster.get_nodes():
            if node["id"] != absent_id:
                cluster.start_node(node["id"])
        wait_until(
            lambda: cluster.create_client().send_request("GET", "/readyz").status == 200,
            "readiness",
        )
        client = cluster.create_client()
        Source(client, "items", brokers).put_definition(mapping=[entry])
        return preview_message(client, None, {"value": value})
    finally:
        cluster.stop_nodes()
        cluster.port_lock.close()


@expect_bug("R39")
def test_migrated_null_removes_its_property(tmp_path: Path, kafka) -> None:  # noqa: F811
    entry = upsert_node(("Account", 1), n="nullIf(value.kind, head([i IN value.items | i.a]))")
    result = preview_legacy_entry(tmp_path, kafka.brokers, entry, {"kind": None, "items": [{}]})
    require_fix(result["events"][0]["props"] == {"n": None})


@expect_bug("CRASH-274")
def test_computed_key_takes_a_long_list(tmp_path: Path, kafka) -> None:  # noqa: F811
    condition = "any(i IN value.items WHERE i[toLower(value.field)] > 1 AND i.b = 1)"
    entry = upsert_node(("Account", 1)) | {"when": condition}
    value = {"field": "A", "items": [{"b": 1}] * 2000 + [{"a": 0}]}
    require_fix(preview_legacy_entry(tmp_path, kafka.brokers, entry, value)["error"] is None)
