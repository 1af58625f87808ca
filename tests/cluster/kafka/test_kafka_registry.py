"""Sources whose schema registry fails, against a mock cluster and a scripted registry."""

import base64
import http.server
import json
import threading
from typing import Iterator

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import wait_until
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
def registry() -> Iterator[http.server.HTTPServer]:
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RegistryHandler) as server:
        server.is_available, server.schema_ids = True, {1, 2}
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
