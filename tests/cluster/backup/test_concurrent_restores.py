"""Several `restore` commands that overlap on one cluster."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.client import Client
from harness.cluster import BINARY, run_command
from harness.events import upsert_node
from harness.holding_proxy import ForwardingHandler, HoldingProxy

LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1}
COUNT_QUERY = "MATCH (a:A) RETURN count(a)"


@pytest.fixture(scope="module")
def backups(start_module_cluster, tmp_path_factory) -> Path:
    """`damaged` has one node, `intact` and its `damaged_copy` two, and `extended` a new label."""
    cluster = start_module_cluster(**LAYOUT)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    directory = tmp_path_factory.mktemp("backups")
    for index, name in enumerate(["damaged", "intact"]):
        client.append_events([upsert_node(("A", index))])
        run_command("backup", "--url", cluster.get_url(), "--to", directory / name)
    client.put_schema({"nodes": {"A": {"id": "int"}, "B": {"id": "int"}}})
    run_command("backup", "--url", cluster.get_url(), "--to", directory / "extended")
    cluster.stop_nodes()
    shutil.copytree(directory / "intact", directory / "damaged_copy")
    for path in directory.glob("damaged*/*.nodes"):
        path.write_bytes(path.read_bytes()[:-9])
    return directory


def begin_unverified_restore(client: Client, stream: bytes, first_epoch: int = 9) -> None:
    body = bytes([len(stream), *stream, 1, 5, first_epoch, 0, 1])
    client.send_request("PUT", "/v1/restore", body).get_success_body()


@pytest.mark.parametrize("damaged_name", ["damaged", "damaged_copy"])
def test_damaged_backup_leaves_another_restore_in_force(start_cluster, backups, damaged_name):
    cluster = start_cluster(**LAYOUT)
    client = cluster.create_client()
    with HoldingProxy(client.address, "/v1/restore") as proxy:
        command = [BINARY, "restore", "--from", backups / "intact", "--url", proxy.url]
        with subprocess.Popen(command) as restore:
            try:
                proxy.wait_for_held_reply()
                arguments = ["--from", backups / damaged_name, "--url", cluster.get_url()]
                assert run_command("restore", *arguments, check=False).returncode == 1
                assert client.post_events("s", [{"op": "noop"}], 1).error_code == "UNAVAILABLE"
            finally:
                proxy.drop_held_replies()
    assert restore.returncode == 0
    assert client.fetch_rows(COUNT_QUERY) == [[2]]


@pytest.mark.parametrize("order", [1, -1])
def test_cluster_serves_only_after_every_restore_is_cancelled(start_cluster, order):
    client = start_cluster(**LAYOUT).create_client()
    streams = [b"epochgraph-restore-a", b"epochgraph-restore-b", b"epochgraph-restore-c"]
    for stream in streams:
        begin_unverified_restore(client, stream)
    for stream in streams[::order]:
        assert client.post_events("s", [{"op": "noop"}], 1).error_code == "UNAVAILABLE"
        client.send_request("DELETE", "/v1/restore", stream).get_success_body()
    client.append_events([{"op": "noop"}])


def test_cancellation_keeps_the_record_for_a_second_run(start_cluster):
    client = start_cluster(**LAYOUT).create_client()
    stream = b"epochgraph-restore-a"
    for first_epoch in (9, 9, 10):
        begin_unverified_restore(client, stream, first_epoch)
    for _ in range(2):
        assert client.post_events("s", [{"op": "noop"}], 1).error_code == "UNAVAILABLE"
        client.send_request("DELETE", "/v1/restore", stream).get_success_body()
    client.append_events([{"op": "noop"}])


def test_verified_backup_replaces_a_restore_without_data(start_cluster, backups):
    cluster = start_cluster(**LAYOUT)
    client = cluster.create_client()
    begin_unverified_restore(client, b"epochgraph-restore-a")
    run_command("restore", "--from", backups / "intact", "--url", cluster.get_url())
    assert client.fetch_rows(COUNT_QUERY) == [[2]]


class DelayingProxy(HoldingProxy):
    """Delivers the held replies instead of dropping them."""

    def hold_reply_if_due(self, target: str) -> bool:
        super().hold_reply_if_due(target)
        return False


def test_replaced_restore_leaves_the_schema_unchanged(start_cluster, backups: Path) -> None:
    cluster = start_cluster(**LAYOUT)
    client = cluster.create_client()
    command = [BINARY, "restore", "--from", backups / "extended", "--url"]
    with (
        DelayingProxy(client.address, "/v1/schema", 0) as proxy,
        subprocess.Popen([*command, proxy.url]) as replaced_restore,
    ):
        try:
            proxy.wait_for_held_reply()
            run_command("restore", "--from", backups / "intact", "--url", cluster.get_url())
        finally:
            proxy.drop_held_replies()
    assert replaced_restore.returncode == 1
    assert list(client.send_request("GET", "/v1/schema").body["nodes"]) == ["A"]


def test_second_run_keeps_the_recorded_first_epoch(start_cluster):
    client = start_cluster(**LAYOUT).create_client()
    for first_epoch in (9, 10):
        begin_unverified_restore(client, b"epochgraph-restore-a", first_epoch)
    client.connection.request("GET", "/v1/restore")
    assert b"epochgraph-restore-a\x01\x05\x09" in client.connection.getresponse().read()


def test_both_runs_with_one_backup_succeed(start_cluster, backups):
    cluster = start_cluster(**LAYOUT)
    arguments = ["restore", "--from", backups / "intact", "--url"]
    with (
        HoldingProxy(cluster.create_client().address, "/v1/restore/load/runs", 0) as proxy,
        subprocess.Popen([BINARY, *arguments, proxy.url]) as restore,
    ):
        try:
            proxy.wait_for_held_reply()
            run_command(*arguments, cluster.get_url())
        finally:
            proxy.drop_held_replies()
    assert restore.returncode == 0
    assert cluster.create_client().fetch_rows(COUNT_QUERY) == [[2]]


class CancellationHandler(ForwardingHandler):
    def do_DELETE(self) -> None:
        self.forward_request()


def test_overlapping_runs_with_a_damaged_backup_leave_the_cluster_usable(
    start_cluster, backups: Path
) -> None:
    cluster = start_cluster(**LAYOUT)
    client = cluster.create_client()
    arguments = ["restore", "--from", backups / "damaged", "--url"]
    with HoldingProxy(client.address, "/v1/restore") as proxy:
        proxy.server.RequestHandlerClass = CancellationHandler
        with subprocess.Popen([BINARY, *arguments, proxy.url]) as restore:
            try:
                proxy.wait_for_held_reply()
                assert run_command(*arguments, cluster.get_url(), check=False).returncode == 1
                assert client.post_events("s", [{"op": "noop"}], 1).error_code == "UNAVAILABLE"
            finally:
                proxy.drop_held_replies()
    assert restore.returncode == 1
    client.append_events([{"op": "noop"}])


def test_repeated_and_concurrent_cancellations_remove_only_their_runs(start_cluster) -> None:
    cluster = start_cluster(**LAYOUT)
    client = cluster.create_client()

    def cancel_run(first_epoch: int) -> None:
        body = f"epochgraph-restore-a/{first_epoch}".encode()
        reply = cluster.create_client().send_request("DELETE", "/v1/restore", body)
        # Another cancellation may have removed the record.
        assert reply.error_code in (None, "SEQUENCE_CONFLICT")

    for first_epoch in range(9, 13):
        begin_unverified_restore(client, b"epochgraph-restore-a", first_epoch)
    for _ in range(4):
        cancel_run(9)
    assert client.post_events("s", [{"op": "noop"}], 1).error_code == "UNAVAILABLE"
    with ThreadPoolExecutor() as executor:
        list(executor.map(cancel_run, range(10, 13)))
    client.append_events([{"op": "noop"}])


def test_run_succeeds_while_another_completion_is_uncommitted(start_cluster, backups: Path) -> None:
    # The leader admits the completion up to one interval before a gateway sees it.
    cluster = start_cluster(**LAYOUT, settings={"min_epoch_interval_ms": 200})
    arguments = ["restore", "--from", backups / "intact", "--url", cluster.get_url()]

    def run_restore(index: int) -> None:
        time.sleep(index * 0.15)
        run_command(*arguments)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(run_restore, range(16)))
    assert cluster.create_client().fetch_rows(COUNT_QUERY) == [[2]]


class ConflictHandler(ForwardingHandler):
    """Refuses the first requests to begin a restore, as if other runs had changed its record."""

    def do_PUT(self) -> None:
        if self.path != "/v1/restore" or self.server.conflict_count == 0:
            return self.forward_request()
        self.server.conflict_count -= 1
        self.rfile.read(int(self.headers["Content-Length"]))
        reply = json.dumps({"error": {"code": "SEQUENCE_CONFLICT", "message": "changed"}}).encode()
        self.send_response(409)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)


def test_run_outlasts_many_conflicting_runs(start_cluster, backups: Path) -> None:
    client = start_cluster(**LAYOUT).create_client()
    with HoldingProxy(client.address, "/v1/restore") as proxy:
        proxy.server.RequestHandlerClass = ConflictHandler
        proxy.server.conflict_count = 25
        proxy.drop_held_replies()
        run_command("restore", "--url", proxy.url, "--from", backups / "intact")
    assert client.fetch_rows(COUNT_QUERY) == [[2]]
