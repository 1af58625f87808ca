"""Sources whose schema registry fails, against a mock cluster and a scripted registry."""

import base64
import http.server
import json
import subprocess
import threading
from pathlib import Path
from typing import Iterator

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import wait_until
from harness.cluster import BINARY
from harness.events import upsert_node
from harness.kafka_source import Source, fetch_person_ids, wait_until_fresh
from harness.model import SCHEMA

PASSWORD = "registry-secret-1"


class RegistryHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        credentials = base64.b64encode(f"scorer:{PASSWORD}".encode()).decode()
        status, body = 200, {"schema": '"long"'}
        if self.headers["Authorization"] != f"Basic {credentials}":
            status, body = 401, {"error_code": 401}
        elif self.path in self.server.responses:
            body = self.server.responses[self.path]
        elif not self.server.is_available and self.path.endswith("/2"):
            return
        elif int(self.path.removeprefix("/schemas/ids/")) not in self.server.schema_ids:
            status, body = 404, {"error_code": 40403}
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_) -> None:
        pass


@pytest.fixture
def registry(request: pytest.FixtureRequest) -> Iterator[http.server.HTTPServer]:
    host = getattr(request, "param", "127.0.0.1")
    with http.server.ThreadingHTTPServer((host, 0), RegistryHandler) as server:
        server.is_available, server.schema_ids = True, {1, 2}
        server.responses = {}
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def encode_message(schema_id: int, person_id: int) -> bytes:
    return bytes([0, 0, 0, 0, schema_id, 2 * person_id])


def test_registry_faults_lose_no_message(start_cluster, kafka, registry):  # noqa: F811
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    kafka.create_topic("people", 1)
    source = Source(client, "people", kafka.brokers)
    access = {"url": f"http://127.0.0.1:{registry.server_port}", "username": "scorer"}
    fields = {
        "value_format": "avro",
        "on_invalid": "skip",
        "mapping": [upsert_node(("Person", "value"))],
    }
    assert "schema_registry" in source.send_definition(**fields).body["error"]["message"]

    # Enough messages for the threads of the converter pool, and some that are invalid.
    messages = [encode_message(1, 1)] * 600 + [b"{}", encode_message(1, 1) + b"x"] * 20
    kafka.produce_messages("people", 0, messages)
    source.put_definition(schema_registry={**access, "password": "wrong"}, **fields)
    source.wait_for_state("retrying", "status 401")
    source.put_definition(schema_registry={**access, "password": PASSWORD}, **fields)
    assert source.wait_for_offsets([640])["schema_registry"]["password"] == "<redacted>"
    wait_until_fresh(client)

    registry.is_available = False
    kafka.produce_messages("people", 0, [encode_message(1, 2), encode_message(2, 3)])
    source.wait_for_offsets([641])
    source.wait_for_state("retrying", "cannot get schema 2")
    wait_until(
        lambda: client.post_query("RETURN 1", max_staleness_ms=2000, timeout_ms=200).error_code
        == "STALE_SNAPSHOT",
        "stale source",
    )
    registry.is_available = True
    source.wait_for_offsets([642])

    kafka.produce_messages("people", 0, [encode_message(3, 6), encode_message(1, 4)])
    assert source.wait_for_state("halted", "cannot get schema 3")["halt"]["offset"] == 642
    source.skip_message(0, 642)
    source.wait_for_offsets([644])
    wait_until(lambda: fetch_person_ids(client) == [1, 2, 3, 4], "all valid messages")
    assert source.get_quarantine()["count"] == 41
    logs = [path.read_text(errors="replace") for path in cluster.directory.rglob("*.log")]
    assert logs and not any(PASSWORD in log for log in logs)


def test_fault_of_a_schema_is_never_skipped(start_cluster, kafka, registry) -> None:  # noqa: F811
    for version, name in enumerate(["person", "customer"], 1):
        field = {"name": name, "type": "long", "aliases": ["person"]}
        record = {"type": "record", "name": "R", "fields": [field]}
        schema = {"schema": json.dumps(record)}
        registry.responses |= {
            f"/schemas/ids/{version}": schema,
            f"/schemas/ids/{version}/versions": [{"subject": "s", "version": version}],
            f"/subjects/s/versions/{version}?deleted=true": schema,
        }
    registry.responses["/schemas/ids/3"] = {"schema": '"x.Undefined"'}
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    kafka.create_topic("people", 1)
    messages = [encode_message(1, 1), encode_message(2, 2), encode_message(3, 3)]
    kafka.produce_messages("people", 0, [*messages, encode_message(1, 4)])
    source = Source(client, "people", kafka.brokers)
    url = f"http://127.0.0.1:{registry.server_port}"

    def put_mapping(expression: str) -> None:
        source.put_definition(
            schema_registry={"url": url, "username": "scorer", "password": PASSWORD},
            value_format="avro",
            on_invalid="skip",
            mapping=[{"when": f"{expression} IS NOT NULL", **upsert_node(("Person", expression))}],
        )

    put_mapping("optional(value.person)")
    assert source.wait_for_state("halted", 'renamed the field "person"')["halt"]["offset"] == 1
    put_mapping("coalesce(optional(value.person), optional(value.customer))")
    assert source.wait_for_state("halted", '"x.Undefined" is not defined')["halt"]["offset"] == 2
    source.skip_message(0, 2)
    wait_until(lambda: fetch_person_ids(client) == [1, 2, 4], "all readable messages")


def test_legacy_source_halts_at_ambiguous_indexes(start_cluster, kafka, registry):  # noqa: F811
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    schema = """syntax = "proto3"; message P { map<string, string> tags = 1;
        message A { int32 id = 1; int32 size = 2; } message B { int32 size = 1; int32 id = 2; } }"""
    registry.responses["/schemas/ids/1"] = {"schemaType": "PROTOBUF", "schema": schema}
    kafka.create_topic("people", 1)
    # B(size=5, id=7), with the message indexes [0, 1] of Confluent's Java serializer.
    kafka.produce_messages("people", 0, [bytes([0, 0, 0, 0, 1, 4, 0, 2, 8, 5, 16, 7])])
    source = Source(client, "people", kafka.brokers)
    url = f"http://127.0.0.1:{registry.server_port}"
    definition = {
        "schema_registry": {"url": url, "username": "scorer", "password": PASSWORD},
        "value_format": "protobuf",
        "legacy_ids": True,
        "on_invalid": "skip",
        "mapping": [upsert_node(("Person", "value.id"))],
    }
    source.put_definition(**definition)
    source.wait_for_state("halted", "protobuf_counts_maps")
    source.put_definition(**definition, protobuf_counts_maps=False)
    source.wait_for_offsets([1])
    assert fetch_person_ids(client) == [7]


@pytest.mark.parametrize("registry", ["127.0.0.3"], indirect=True)
def test_source_tries_each_address(
    start_cluster, kafka, registry, tmp_path: Path  # noqa: F811
) -> None:
    # The registry listens only on the second address. Only the nodes see this hosts file.
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n127.0.0.2 registry.test\n127.0.0.3 registry.test\n")
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, hosts_path]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("the test needs a mount namespace")
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.stop_nodes()
    subprocess.run([*prefix, BINARY, "cluster", "start", "--dir", cluster.directory], check=True)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    kafka.create_topic("people", 1)
    kafka.produce_messages("people", 0, [encode_message(1, 7)])
    url = f"http://registry.test:{registry.server_port}"
    Source(client, "people", kafka.brokers).put_definition(
        schema_registry={"url": url, "username": "scorer", "password": PASSWORD},
        value_format="avro",
        mapping=[upsert_node(("Person", "value"))],
    )
    wait_until(lambda: fetch_person_ids(client) == [7], "the message")
