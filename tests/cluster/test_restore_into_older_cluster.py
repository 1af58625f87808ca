"""A backup with checksums of event blocks, and a cluster or a command of 0.2.0."""

import io
import json
from pathlib import Path

import pytest

from harness.cluster import run_command
from harness.events import upsert_node
from harness.holding_proxy import ForwardingHandler, HoldingProxy

LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1, "gateways": 1}
VERSION_3_PREFIX = b"\x80\x00\x03"
NOOP = {"op": "noop"}


class OlderClusterHandler(ForwardingHandler):
    """Reports cluster version 2 and refuses stream states of version 3, as 0.2.0 does."""

    def send_json(self, status: int, value: dict) -> None:
        body = json.dumps(value).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        if self.path == "/v1/status":
            return self.send_json(200, {"cluster_version": 2})
        self.forward_request()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path == "/v1/restore/positions" and VERSION_3_PREFIX in body:
            error = {"code": "INVALID_REQUEST", "message": "the data has format version 3"}
            return self.send_json(400, {"error": error})
        socket_file, self.rfile = self.rfile, io.BytesIO(body)
        self.forward_request()
        self.rfile = socket_file


@pytest.fixture
def backup_directory(start_cluster, tmp_path: Path) -> Path:
    source = start_cluster(**LAYOUT)
    client = source.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    client.append_events([NOOP] * 1000, "s")
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    return tmp_path / "backup"


def test_checksums_are_omitted_below_version_3(start_cluster, backup_directory: Path) -> None:
    target = start_cluster(**LAYOUT)
    proxy = HoldingProxy(target.get_nodes("gateway")[0]["http"], "no held target")
    proxy.server.RequestHandlerClass = OlderClusterHandler
    with proxy:
        run_command("restore", "--url", proxy.url, "--from", backup_directory)
    client = target.create_client()
    assert client.post_events("s", [NOOP] * 1000, 1).body["skipped_count"] == 1000
    assert client.post_events("s", [upsert_node(("A", 1))], 500).status == 409


def test_manifest_with_checksums_has_version_2(backup_directory: Path) -> None:
    assert (backup_directory / "manifest").read_bytes()[:12] == b"EGBACKUP\x02\x00\x00\x00"
