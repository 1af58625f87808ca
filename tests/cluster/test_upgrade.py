"""Upgrades from an earlier release or build. scripts/test-upgrade provides their binaries."""

import os
import ssl
from pathlib import Path

import pytest

from cluster import test_cli_security
from cluster.test_release_fixtures import release, stored_cluster  # noqa: F401
from harness import cluster as cluster_module
from harness.checked_load import STREAM, CheckedLoad
from harness.client import Client, wait_until
from harness.cluster import BINARY, Cluster, run_command, wait_until_healthy
from harness.model import EventGenerator
from harness.random_queries import list_dump_queries

RELEASE_BINARY = os.environ.get("EPOCHGRAPH_RELEASE_BINARY", "")
PREVIOUS_BINARY = Path(os.environ.get("EPOCHGRAPH_PREVIOUS_BINARY", BINARY))
needs_release_binary = pytest.mark.skipif(not RELEASE_BINARY, reason="run by scripts/test-upgrade")


def test_cluster_version_is_raised(stored_cluster: Cluster, start_cluster) -> None:  # noqa: F811
    new_cluster = start_cluster(partitions=1, replicas=1)
    expected_version = new_cluster.create_client().get_status()["cluster_version"]
    assert expected_version > 1
    client = stored_cluster.create_client()
    wait_until(lambda: client.get_status()["closed_epoch"], "closed epoch")
    wait_until(lambda: client.get_status()["cluster_version"] == expected_version, "raise")
    logs = "".join(path.read_text() for path in stored_cluster.directory.glob("logs/*.log"))
    assert "raising the cluster version" in logs


class DeploymentGateways:
    """Gives a Deployment the interface that CheckedLoad needs."""

    def __init__(self, deployment: test_cli_security.Deployment):
        self.deployment = deployment

    def get_nodes(self, role: str) -> list[dict]:
        return [{"http": node[4]} for node in self.deployment.nodes if role in node[1]]

    def create_client(self, gateway_index: int = 0, socket_timeout_s: float = 60) -> Client:
        return Client(
            self.get_nodes("gateway")[gateway_index]["http"],
            socket_timeout_s,
            token=self.deployment.read_token("admin"),
            tls_context=ssl.create_default_context(cafile=self.deployment.ca_path),
        )


@pytest.fixture
def select_binary(monkeypatch):
    def select(path: Path) -> None:
        for module in (cluster_module, test_cli_security):
            monkeypatch.setattr(module, "BINARY", path)

    return select


def restart_nodes(deployment: test_cli_security.Deployment, node_ids: list[str]) -> None:
    for node_id in node_ids:
        deployment.processes[node_id].terminate()
    for node_id in node_ids:
        assert deployment.processes[node_id].wait(120) == 0, node_id
    for node_id in node_ids:
        deployment.start_node(node_id, deployment.config_path)
    deployment.save_event()
    wait_until_healthy(DeploymentGateways(deployment).create_client())


@needs_release_binary
def test_running_release_is_upgraded_under_load(tmp_path: Path, select_binary) -> None:
    select_binary(Path(RELEASE_BINARY))
    with test_cli_security.run_deployment(tmp_path) as deployment:
        gateways = DeploymentGateways(deployment)
        with CheckedLoad(gateways) as load:
            assert "cluster_version" not in gateways.create_client().get_status()
            wait_until(lambda: len(load.events) >= 2000, "2,000 events")
            select_binary(BINARY)
            restart_nodes(deployment, list(deployment.processes))
            client = gateways.create_client()
            wait_until(lambda: client.get_status()["cluster_version"] > 1, "raised version")
        assert not any(client.fetch_metric("storage_corrupt_files_total"))


@needs_release_binary
def test_backup_of_a_release_under_load_is_restored(
    tmp_path: Path, select_binary, start_cluster
) -> None:
    select_binary(Path(RELEASE_BINARY))
    with Cluster(tmp_path / "release", partitions=3) as source, CheckedLoad(source) as load:
        wait_until(lambda: load.acknowledgement["acknowledged_seq"] >= 2000, "2,000 events")
        run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    select_binary(BINARY)
    target = start_cluster(partitions=2)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    position = client.get_stream(STREAM)["accepted_seq"]
    assert position >= 2000
    for query in list_dump_queries(EventGenerator(load.seed)):
        query.check_rows(client.fetch_rows(query.text, query.params), load.graphs[position])
    # The producer continues at the restored position.
    load.cluster, load.acknowledgement = target, {"acknowledged_seq": position}
    load.verify_final_graph()


def test_failure_domains_are_upgraded_in_turn_under_load(tmp_path: Path, select_binary) -> None:
    select_binary(PREVIOUS_BINARY)
    with test_cli_security.run_deployment(tmp_path) as deployment:
        with CheckedLoad(DeploymentGateways(deployment)) as load:
            select_binary(BINARY)
            for domain in sorted({node[3] for node in deployment.nodes}):
                restart_nodes(
                    deployment, [node[0] for node in deployment.nodes if node[3] == domain]
                )
                load.wait_for_progress()
