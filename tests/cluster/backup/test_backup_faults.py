"""Backups that overlap, lose a gateway's links or lose their lease, and the epochs of restores."""

import contextlib
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness.client import Client, wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.events import upsert_node
from harness.holding_proxy import ForwardingHandler, HoldingProxy

NODE_COUNT = 100
SHORT_RETENTION = {"retention_ms": 3000}


def load_nodes(cluster: Cluster) -> Client:
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    client.append_events([upsert_node(("A", index)) for index in range(NODE_COUNT)])
    return client


@contextlib.contextmanager
def start_backup(
    directory: Path, *urls: str, retry_seconds: int = 60
) -> Iterator[subprocess.Popen]:
    command = [BINARY, "backup", "--to", directory, "--threads", "1", "--url", ",".join(urls)]
    command += ["--retry-seconds", str(retry_seconds)]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as run:
        try:
            yield run
        finally:
            run.kill()


def finish_backup(backup: subprocess.Popen, directory: Path) -> bool:
    """Returns whether the backup had to start over."""
    _, errors = backup.communicate(timeout=120)
    assert backup.returncode == 0, errors
    assert f" {NODE_COUNT} nodes" in run_command("backup", "verify", directory).stdout
    return "starting over" in errors


def wait_for_retention_period(client: Client) -> None:
    epoch = client.append_events([{"op": "noop"}])["epoch"]
    wait_until(
        lambda: client.post_query("RETURN 1", at_epoch=epoch).error_code == "SNAPSHOT_EXPIRED",
        "the expiry of an epoch after the backup's",
    )


def restart_nodes(cluster: Cluster, node_ids: list[str]) -> None:
    cluster.signal_nodes(node_ids, signal.SIGKILL)
    cluster.start_nodes()
    cluster.wait_until_healthy()


def test_second_backup_into_one_directory_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(partitions=2, replicas=1)
    client = load_nodes(cluster)
    directory = tmp_path / "backup"
    arguments = ["backup", "--url", cluster.get_url(), "--to", directory]
    for is_killed in (True, False):
        with (
            HoldingProxy(client.address, "/v1/backup/export") as proxy,
            start_backup(directory, proxy.url) as backup,
        ):
            proxy.wait_for_held_reply()
            second = run_command(*arguments, check=False)
            assert second.returncode == 1 and "another backup" in second.stderr
            if not is_killed:
                proxy.drop_held_replies()
                finish_backup(backup, directory)
    assert not (directory / "backup.lock").exists()


class LeaseDroppingHandler(ForwardingHandler):
    """Like a gateway that is cut off from the cluster, it answers a lease without any effect."""

    def do_POST(self) -> None:
        if self.path != "/v1/backup/lease":
            return self.forward_request()
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response_only(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


@pytest.mark.parametrize("fault", ["slow_stream_states", "cut_off_gateway"])
def test_lease_keeps_the_first_epoch(start_cluster, tmp_path, fault):
    cluster = start_cluster(partitions=1, replicas=1, settings=SHORT_RETENTION)
    client = load_nodes(cluster)
    is_cut_off = fault == "cut_off_gateway"
    target = "/v1/backup/export" if is_cut_off else "/v1/backup/streams"
    with HoldingProxy(client.address, target, 0) as proxy:
        urls = [proxy.url]
        if is_cut_off:
            proxy.server.RequestHandlerClass = LeaseDroppingHandler
            urls.append(cluster.get_url())
        with start_backup(tmp_path / "backup", *urls) as backup:
            proxy.wait_for_held_reply()
            wait_until(lambda: any(client.fetch_metric("storage_epoch_leases")), "the lease", 30)
            wait_for_retention_period(client)
            proxy.drop_held_replies()
            assert not finish_backup(backup, tmp_path / "backup")


def test_no_lease_is_dropped(start_cluster: Callable[..., Cluster]) -> None:
    def send_lease(lease_id: int, partition: int) -> None:
        lease = {"lease_id": lease_id, "epoch": epoch, "partitions": [partition]}
        client.send_request("POST", "/v1/backup/lease", lease).get_success_body()

    cluster = start_cluster(partitions=2, replicas=1, storage_nodes=1, settings=SHORT_RETENTION)
    client = load_nodes(cluster)
    # A storage node holds 1,024 leases by their id. Each has the newest epoch, which is retained.
    for lease_id in range(1025):
        epoch = client.post_query("RETURN 1").get_success_body()["epoch"]
        send_lease(lease_id, partition=0)
    send_lease(1025, partition=1)
    wait_for_retention_period(client)
    # The body requests the first page of nodes.
    reply = client.send_request("POST", f"/v1/backup/export?epoch={epoch}&partition=1", bytes(2))
    assert reply.status == 200, reply.body


@pytest.mark.parametrize("restart_count", [2, 3])
def test_backup_starts_over_only_if_no_replica_has_its_epoch(
    start_cluster, tmp_path, restart_count
):
    cluster = start_cluster(partitions=1, storage_nodes=3, settings=SHORT_RETENTION)
    client = load_nodes(cluster)
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    with (
        HoldingProxy(client.address, "/v1/backup/export", 0) as proxy,
        start_backup(tmp_path / "backup", proxy.url) as backup,
    ):
        proxy.wait_for_held_reply()
        wait_until(lambda: sum(client.fetch_metric("storage_epoch_leases")) == 3, "the leases")
        wait_for_retention_period(client)
        client.append_events([{"op": "noop"}])  # Puts the new horizon into the WALs.
        restart_nodes(cluster, storage_ids[:restart_count])
        paused_ids = storage_ids[restart_count:]
        cluster.signal_nodes(paused_ids, signal.SIGSTOP)
        try:
            proxy.drop_held_replies()
            with contextlib.suppress(subprocess.TimeoutExpired):
                backup.wait(1.5)
        finally:
            cluster.signal_nodes(paused_ids, signal.SIGCONT)
        has_started_over = finish_backup(backup, tmp_path / "backup")
        assert restart_count == 3 or not has_started_over


def test_backup_starts_over_if_the_replica_with_its_epoch_stays_down(start_cluster, tmp_path):
    cluster = start_cluster(partitions=1, storage_nodes=3, settings=SHORT_RETENTION)
    client = load_nodes(cluster)
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    with (
        HoldingProxy(client.address, "/v1/backup/export", 0) as proxy,
        start_backup(tmp_path / "backup", proxy.url, retry_seconds=5) as backup,
    ):
        proxy.wait_for_held_reply()
        wait_for_retention_period(client)
        client.append_events([{"op": "noop"}])  # Puts the new horizon into the WALs.
        # A slow restart must not use up its retries.
        backup.send_signal(signal.SIGSTOP)
        restart_nodes(cluster, storage_ids[:2])
        cluster.signal_nodes(storage_ids[2:], signal.SIGKILL)
        proxy.drop_held_replies()
        backup.send_signal(signal.SIGCONT)
        finish_backup(backup, tmp_path / "backup")


def test_later_restore_has_higher_epochs(start_cluster, tmp_path):
    original, production, *targets = (start_cluster(partitions=1, replicas=1) for _ in range(4))
    load_nodes(original)
    run_command("backup", "--url", original.get_url(), "--to", tmp_path / "initial")
    run_command("restore", "--url", production.get_url(), "--from", tmp_path / "initial")
    run_command("backup", "--url", production.get_url(), "--to", tmp_path / "older")
    time.sleep(2)  # Longer than a restore.
    run_command("backup", "--url", production.get_url(), "--to", tmp_path / "newer")
    for target, name in zip(targets, ["older", "newer"]):
        run_command("restore", "--url", target.get_url(), "--from", tmp_path / name)
    lost_epoch = targets[0].create_client().append_events([{"op": "noop"}])["epoch"]
    reply = targets[1].create_client().post_query("RETURN 1", min_epoch=lost_epoch)
    assert reply.error_code == "SNAPSHOT_EXPIRED"


def test_verify_opens_more_files_than_the_soft_limit(start_cluster, tmp_path):
    cluster = start_cluster(partitions=64, replicas=1, storage_nodes=1)
    load_nodes(cluster)
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    limits = (48, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    run_command(
        "backup",
        "verify",
        tmp_path / "backup",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits),
    )
