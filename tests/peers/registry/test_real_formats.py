"""Sources against a real broker, schema registry, serializers, and Debezium on PostgreSQL."""

import json
import subprocess
import time
from pathlib import Path
from typing import Iterator

import pytest

from harness.client import Client, wait_until
from harness.cluster import REPOSITORY, reserve_port_range
from harness.events import upsert_node
from harness.kafka_source import Source, fetch_person_ids, make_people
from harness.model import SCHEMA
from peers.connect.postgresql import run_postgresql
from peers.kafka.brokers import START_TIMEOUT_S, KafkaCluster
from peers.registry.registry_server import RegistryServer

BUILD_DIRECTORY = REPOSITORY / "build"
PAYMENT_PROPERTIES = {"at": "timestamp", "amount": "float", "note": "string"}


@pytest.fixture(scope="module")
def kafka(tmp_path_factory) -> Iterator[KafkaCluster]:
    with KafkaCluster(tmp_path_factory.mktemp("kafka"), broker_count=1) as kafka:
        yield kafka


@pytest.fixture(scope="module")
def base_port() -> Iterator[int]:
    port, lock = reserve_port_range()
    with lock:
        yield port


@pytest.fixture(scope="module")
def registry(kafka) -> RegistryServer:
    return RegistryServer(kafka)


@pytest.fixture
def client(start_cluster) -> Client:
    return start_cluster(partitions=2, replicas=1).create_client()


@pytest.mark.parametrize("value_format, key_format", [("avro", "avro"), ("protobuf", "text")])
def test_serialized_payments(kafka, registry, client, value_format, key_format):
    paid = {"endpoints": [["Card", "Merchant"]], "props": PAYMENT_PROPERTIES}
    client.put_schema(
        {"nodes": {"Card": {"id": "string"}, "Merchant": {"id": "int"}}, "edges": {"PAID": paid}}
    )
    kafka.create_topic(value_format)
    command = [
        BUILD_DIRECTORY / "serializers/bin/python",
        Path(__file__).parent / "produce_messages.py",
    ]
    subprocess.run([*command, kafka.brokers, registry.url, value_format, value_format], check=True)
    entry = {
        "when": "headers['x-type'] = 'payment'",
        "op": "upsert_edge",
        "type": "PAID",
        "from": {"label": "Card", "id": "key"},
        "to": {"label": "Merchant", "id": "value.merchant"},
        "props": {
            "at": "value.at",
            "amount": "value.amount",
            "note": "coalesce(optional(value.note), '')",
        },
    }
    source = Source(client, value_format, kafka.brokers)
    source.put_definition(
        key_format=key_format,
        value_format=value_format,
        schema_registry={"url": registry.url},
        mapping=[entry],
    )
    source.wait_for_offsets([2])
    query = "MATCH (c)-[p:PAID]->(m) RETURN c.id, m.id, p.at, p.amount, p.note ORDER BY m.id"
    assert client.fetch_rows(query, min_positions={f"{value_format}/0": 2}) == [
        ["c-9", 1, "2026-03-01T10:15:00.250Z", -129.5, ""],
        ["c-9", 2, "2026-03-01T10:15:00.250Z", -129.5, "new"],
    ]


def test_renamed_optional_field_halts(kafka, registry, client) -> None:
    client.put_schema(SCHEMA)
    kafka.create_topic("renamed")
    for field in ({"name": "person"}, {"name": "customer", "aliases": ["person"]}):
        record = {"type": "record", "name": "R", "fields": [{**field, "type": "long"}]}
        schema_id = registry.register_avro_schema("renamed-value", record)
        records = [{"value": f"\0\0\0\0{schema_id:c}\2"}]
        kafka.run_command("produce_records", topic="renamed", records=records, config={})
    source = Source(client, "renamed", kafka.brokers)
    entry = {"when": "has(value.person)", **upsert_node(("Person", "value.person"))}
    source.put_definition(
        value_format="avro", schema_registry={"url": registry.url}, mapping=[entry]
    )
    assert source.wait_for_state("halted", 'renamed the field "person"')["halt"]["offset"] == 1


def test_start_time(kafka, client):
    client.put_schema(SCHEMA)
    kafka.create_topic("people", 2)
    kafka.produce_messages("people", 0, make_people([1, 2]))
    kafka.produce_messages("people", 1, make_people([3]))
    start = {"timestamp": int(time.time() * 1000) + 1}
    time.sleep(0.01)
    kafka.produce_messages("people", 0, make_people([4]))
    source = Source(client, "people", kafka.brokers)
    source.put_definition(start=start)
    kafka.produce_messages("people", 1, make_people([5]))
    assert source.wait_for_offsets([3, 2])["start"] == {"0": 2, "1": 1}
    wait_until(lambda: fetch_person_ids(client) == [4, 5], "the later people")

    kafka.run_command("delete_records", topic="people", partition=0, end_offset=3)
    source.put_definition(start=start)
    refusal = Source(client, "late", kafka.brokers).send_definition(topic="people", start=start)
    assert "partition 0 retains no message before" in refusal.body["error"]["message"]


def start_debezium(kafka: KafkaCluster, database_port: int, rest_port: int) -> None:
    """Every setting that has a default keeps it, except the addresses and the built-in plugin."""
    worker = {
        "bootstrap.servers": kafka.brokers,
        "listeners": f"http://127.0.0.1:{rest_port}",
        "offset.storage.file.filename": kafka.directory / "offsets",
        "plugin.discovery": "service_load",
        **{
            f"{part}.converter": "org.apache.kafka.connect.json.JsonConverter"
            for part in ("key", "value")
        },
    }
    connector = {
        "name": "bank",
        "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
        "plugin.name": "pgoutput",
        "topic.prefix": "bank",
        "database.hostname": "127.0.0.1",
        "database.port": database_port,
        "database.user": "postgres",
        "database.dbname": "postgres",
    }
    paths = [kafka.directory / f"{name}.properties" for name in ("worker", "connector")]
    for path, settings in zip(paths, (worker, connector)):
        path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    main_class = "org.apache.kafka.connect.cli.ConnectStandalone"
    kafka.start_java("connect", ["-cp", f"{BUILD_DIRECTORY}/connect/*", main_class, *paths])


def test_debezium_with_its_defaults(kafka, base_port, client):
    properties = {"balance": "float", "score": "float", "note": "string"}
    properties |= dict.fromkeys(("born", "seen_at", "paid_at", "zoned_at"), "timestamp")
    client.put_schema({"nodes": {"Account": {"id": "int", "props": properties}}})
    upsert = {
        "when": "value.payload.op IN ['r', 'c', 'u']",
        "op": "upsert_node",
        "label": "Account",
        "id": "value.payload.after.id",
        "props": {name: f"value.payload.after.{name}" for name in properties},
    }
    delete = {
        "when": "value.payload.op = 'd'",
        "op": "delete_node",
        "label": "Account",
        "id": "key.payload.id",
    }
    source = Source(client, "bank.public.accounts", kafka.brokers)
    kafka.create_topic(source.name)
    source.put_definition(
        key_format="json", value_format="json", tombstones="ignore", mapping=[upsert, delete]
    )
    query = (
        "MATCH (a:Account) RETURN a.id, a.balance, a.score, size(a.note), a.born, a.seen_at, "
        "a.paid_at, a.zoned_at ORDER BY a.id"
    )
    times = ["1970-01-02T00:00:00.000Z", *["2026-03-01T10:15:00.250Z"] * 3]

    def wait_for_rows(expected_rows: list) -> None:
        def has_rows() -> bool:
            assert source.get_status()["state"] != "halted", json.dumps(source.get_status())
            return client.fetch_rows(query) == expected_rows

        wait_until(has_rows, f"rows {expected_rows}", START_TIMEOUT_S)

    with run_postgresql(base_port) as run_sql:
        run_sql(
            """CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12, 2), score numeric,
                 note text, born date, seen_at timestamp(3), paid_at timestamp,
                 zoned_at timestamptz);
               ALTER TABLE accounts ALTER note SET STORAGE EXTERNAL;
               INSERT INTO accounts SELECT id, -129.5, 0.125, repeat('x', 20000), '1970-01-02',
                 '2026-03-01 10:15:00.25', '2026-03-01 10:15:00.250999', '2026-03-01 11:15:00.25+01'
                 FROM generate_series(1, 2) id"""
        )
        start_debezium(kafka, base_port, base_port + 1)
        wait_for_rows([[id, -129.5, 0.125, 20000, *times] for id in (1, 2)])
        # The update's record has a placeholder for the note, and the delete's has only the key.
        run_sql(
            """UPDATE accounts SET balance = 7 WHERE id = 1; DELETE FROM accounts WHERE id = 2;
               INSERT INTO accounts (id) VALUES (3)"""
        )
        wait_for_rows([[1, 7.0, 0.125, 20000, *times], [3, *[None] * 7]])
