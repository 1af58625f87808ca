"""The options for an orchestrator: --probe-port, --host, --skip-formatted and --listen-host."""

import contextlib
import signal
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from harness.client import Client, wait_until
from harness.cluster import BINARY, PORTS_PER_RANGE, Cluster, run_command


@contextlib.contextmanager
def run_probed_node(cluster: Cluster, node: dict) -> Iterator[Client]:
    """Yields a client of the probe port once the node, which must be stopped, is live."""
    port = cluster.base_port + PORTS_PER_RANGE - 1
    flags = ["--config", cluster.directory / "cluster.toml", "--id", node["id"]]
    flags += ["--data-dir", node["data_dir"], "--probe-port", str(port)]
    probe = Client(f"127.0.0.1:{port}")
    with subprocess.Popen([BINARY, "node", *flags]) as process:
        try:
            wait_until(lambda: probe.send_request("GET", "/livez").status == 200, "live node")
            yield probe
        finally:
            process.terminate()
    assert process.returncode == 0


@pytest.mark.parametrize(
    "role, cause",
    [("sequencer", "is recovering"), ("storage", "partition 0"), ("gateway", "this gateway")],
)
def test_node_is_live_alone_and_ready_with_the_others(
    start_cluster: Callable[..., Cluster], role: str, cause: str
) -> None:
    cluster = start_cluster(partitions=1)
    cluster.stop_nodes()
    node = cluster.get_nodes(role)[-1]
    if role == "sequencer":
        # Otherwise its note in /dev/shm lets it vote at once.
        Path(node["data_dir"]).rename(cluster.directory / "lost-disk")
    with run_probed_node(cluster, node) as probe:
        reply = probe.send_request("GET", "/readyz")
        assert reply.status == 503 and cause in reply.body["error"]["message"]
        assert probe.send_request("GET", "/v1/status").status == 404
        cluster.start_nodes()
        wait_until(lambda: probe.send_request("GET", "/readyz").status == 200, "ready node")


def test_init_selects_its_node_by_host_and_skips_only_its_own_directory(tmp_path: Path) -> None:
    def run_init(cluster_name: str, *flags: str) -> subprocess.CompletedProcess:
        config_flags = ("--config", tmp_path / cluster_name / "nodes/cluster.toml")
        return run_command(
            "init", *config_flags, "--data-dir", tmp_path / "data", *flags, check=False
        )

    (tmp_path / "hosts").write_text("a.test a sequencer\nb.test b\nc.test c\n")
    for name in ("first", "second"):
        flags = ("--hosts", tmp_path / "hosts", "--replicas", 2, "--listen-host", "::")
        run_command("config", "generate", *flags, "--out", tmp_path / name)
    assert (tmp_path / "first/nodes/cluster.toml").read_text().count('listen_host = "::"') == 5

    assert "--id or --host is required" in run_init("first").stderr
    assert "configuration has 2" in run_init("first", "--host", "b.test").stderr
    assert "configuration has 0" in run_init("first", "--host", "d.test").stderr
    flags = ("--host", "a.test", "--skip-formatted")
    assert [run_init("first", *flags).returncode for _ in range(2)] == [0, 0]
    assert "not empty" in run_init("first", "--id", "n1").stderr
    assert "belongs to" in run_init("second", *flags).stderr


def test_empty_disk_is_not_ready_although_the_configuration_assigns_no_replica(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=2)
    owner, spare = sorted(cluster.get_nodes("storage"), key=lambda node: not node["partitions"])
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}, "edges": {}})

    def list_replica_nodes() -> list[str]:
        return [replica["node"] for replica in client.get_status()["partitions"][0]["replicas"]]

    cluster.signal_nodes([spare["id"]], signal.SIGKILL)
    with run_probed_node(cluster, spare) as probe:
        wait_until(lambda: probe.send_request("GET", "/readyz").status == 200, "ready spare")
        run_command("nodes", "drain", owner["id"], "--url", cluster.get_url())
        wait_until(lambda: list_replica_nodes() == [spare["id"]], "moved replica")
    cluster.stop_nodes()
    Path(spare["data_dir"]).rename(cluster.directory / "lost-disk")
    with run_probed_node(cluster, spare) as probe:
        reply = probe.send_request("GET", "/readyz")
        assert reply.status == 503 and "its partitions" in reply.body["error"]["message"]
