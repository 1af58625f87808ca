"""This build's commands, and a cluster of an earlier version."""

import json
from pathlib import Path

import pytest

from cluster.backup.test_backup import COUNT_QUERY, load_star_graph
from harness.cluster import run_command
from harness.commands import start_command
from harness.holding_proxy import ForwardingHandler, HoldingProxy

LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1, "gateways": 1}
NOOP = {"op": "noop"}


class ThirdVersionHandler(ForwardingHandler):
    """Like 0.2.1, has cluster version 3 and no bulk loads."""

    cluster_version = 3

    def send_json(self, status: int, value: dict) -> None:
        body = json.dumps(value).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def forward_request(self) -> None:
        if "/load" not in self.path:
            return super().forward_request()
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_json(404, {"error": {"code": "NOT_FOUND", "message": "no such route"}})

    def do_DELETE(self) -> None:
        self.forward_request()

    do_PUT = do_DELETE

    def do_GET(self) -> None:
        if self.path == "/v1/status":
            return self.send_json(
                200, {"cluster_version": self.cluster_version, "committed_epoch": 2**53}
            )
        self.forward_request()


class SecondVersionHandler(ThirdVersionHandler):
    cluster_version = 2


class LogRestoreHandler(ThirdVersionHandler):
    """Makes `restore` send its records through the log, as that of 0.2.1 did."""

    cluster_version = 4


@pytest.fixture
def backup_directory(start_cluster, tmp_path: Path) -> Path:
    source = start_cluster(**LAYOUT)
    client = source.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    client.append_events([NOOP] * 1000, "s")
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    return tmp_path / "backup"


def test_commands_refuse_version_2(start_cluster, backup_directory: Path) -> None:
    client = start_cluster(**LAYOUT).create_client()
    output_directory = backup_directory.with_name("output")
    proxy = HoldingProxy(client.address, "no held target")
    proxy.server.RequestHandlerClass = SecondVersionHandler
    with proxy:
        for arguments in (
            ["backup", "--to", output_directory],
            ["backup", "prepare", "--to", output_directory],
            ["source", "delete", "orders"],
        ):
            result = run_command(*arguments, "--url", proxy.url, check=False)
            assert result.returncode == 1 and "the cluster has version 2" in result.stderr
    assert not output_directory.exists()
    client.append_events([NOOP])


def test_manifest_with_checksums_has_version_2(backup_directory: Path) -> None:
    assert (backup_directory / "manifest").read_bytes()[:12] == b"EGBACKUP\x02\x00\x00\x00"


def test_restore_that_began_in_the_log_resumes_there(start_cluster, tmp_path: Path) -> None:
    source, target = (start_cluster(**LAYOUT) for _ in range(2))
    expected_rows = load_star_graph(source.create_client(), 100)
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    client, arguments = target.create_client(), ["restore", "--from", tmp_path / "backup", "--url"]
    client.put_schema(source.create_client().send_request("GET", "/v1/schema").get_success_body())
    proxy = HoldingProxy(client.address, "/v1/restore/records", 0)
    proxy.server.RequestHandlerClass = LogRestoreHandler
    with proxy, start_command(*arguments, proxy.url) as restore:
        try:
            proxy.wait_for_held_reply()
        finally:
            restore.kill()
    assert "Resuming" in run_command(*arguments, target.get_url()).stderr
    assert client.fetch_rows(COUNT_QUERY) == expected_rows
    assert client.get_status()["load"] is None


def test_restore_refuses_version_3(start_cluster, backup_directory: Path) -> None:
    arguments = ["restore", "--from", backup_directory]
    client = start_cluster(**LAYOUT).create_client()
    proxy = HoldingProxy(client.address, "no held target")
    proxy.server.RequestHandlerClass = ThirdVersionHandler
    with proxy:
        result = run_command(*arguments, "--url", proxy.url, check=False)
    assert result.returncode == 1 and "needs cluster version 4" in result.stderr
    assert client.fetch_rows("RETURN 1") == [[1]]
    assert client.send_request("GET", "/v1/schema").body["nodes"] == {}
