"""Adding, draining, replacing and rebalancing nodes on real processes, under checked load."""

import signal

import pytest

from harness.checked_load import CheckedLoad
from harness.client import wait_until
from harness.cluster import run_command

# Short enough that new nodes need a snapshot or a peer's checkpoint.
SETTINGS = {"retention_ms": 1000, "snapshot_interval_ms": 300, "catch_up_log_bytes": 4096}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(partitions=4, storage_nodes=3, settings=SETTINGS)


def add_node(cluster, role: str) -> str:
    run_command("cluster", "add-node", "--dir", cluster.directory, "--role", role)
    return cluster.get_nodes()[-1]["id"]


def remove_node(cluster, node_id: str) -> None:
    run_command("cluster", "remove-node", "--dir", cluster.directory, "--node", node_id)


def get_replica_counts(cluster) -> dict[str, int]:
    nodes = cluster.create_client().send_request("GET", "/v1/nodes").get_success_body()["nodes"]
    return {node["id"]: len(node["partitions"]) for node in nodes if "storage" in node["roles"]}


def test_replace_every_storage_node_and_sequencer(cluster):
    with CheckedLoad(cluster) as load:
        for role in ("storage", "sequencer"):
            for index, node in enumerate(cluster.get_nodes(role)):
                if index == 0:
                    cluster.signal_nodes([node["id"]], signal.SIGKILL)
                add_node(cluster, role)
                remove_node(cluster, node["id"])
                load.wait_for_progress()
        assert [node["partitions"] for node in cluster.get_nodes("storage")] == [[0, 1, 2, 3]] * 3

        # No node of the initial configuration is left to find the cluster through.
        cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
        cluster.start_nodes()
        cluster.wait_until_healthy()


def test_rebalance_survives_leader_failure(cluster):
    with CheckedLoad(cluster):
        for _ in range(3):
            add_node(cluster, "storage")
        run_command("nodes", "rebalance", "--no-wait", "--url", cluster.get_url())
        cluster.signal_nodes([cluster.get_leader_id()], signal.SIGKILL)
        run_command("nodes", "rebalance", "--url", cluster.get_url())
        assert list(get_replica_counts(cluster).values()) == [2] * 6


def test_lost_node_is_rebuilt_on_spare(start_cluster):
    cluster = start_cluster(
        partitions=2, storage_nodes=3, settings={**SETTINGS, "rebuild_delay_ms": 3000}
    )
    with CheckedLoad(cluster) as load:
        lost_id, second_id, _ = get_replica_counts(cluster)
        spare_id = add_node(cluster, "storage")
        cluster.signal_nodes([lost_id], signal.SIGKILL)
        wait_until(lambda: get_replica_counts(cluster)[spare_id] == 2, "rebuild")
        cluster.signal_nodes([second_id], signal.SIGKILL)
        load.wait_for_progress()


def test_replace_gateway(cluster):
    old_id = cluster.get_nodes("gateway")[0]["id"]
    add_node(cluster, "gateway")
    remove_node(cluster, old_id)
    assert cluster.create_client(1).fetch_rows("RETURN 1") == [[1]]
    assert old_id + " " not in run_command("nodes", "list", "--url", cluster.get_url()).stdout


def test_unsafe_and_malformed_changes_are_refused(cluster):
    for role, cause in (("storage", "no other storage node"), ("sequencer", "too few sequencers")):
        node_id = cluster.get_nodes(role)[0]["id"]
        result = run_command("nodes", "drain", node_id, "--url", cluster.get_url(), check=False)
        assert result.returncode == 1 and cause in result.stderr

    client = cluster.create_client()
    node = {"number": 50, "roles": ["storage"], "address": f"127.0.0.1:{cluster.base_port + 49}"}
    for path, body in (
        ("n1", node),
        ("a%20b", node),
        ("n50", {**node, "number": 1}),
        ("n50", {**node, "roles": ["printer"]}),
        ("n50", {**node, "address": "no port"}),
        ("n50", {**node, "unknown": 1}),
        ("n50", "{"),
    ):
        assert client.send_request("PUT", f"/v1/nodes/{path}", body).error_code == "INVALID_REQUEST"
    assert client.send_request("DELETE", "/v1/nodes/n1").error_code == "INVALID_REQUEST"
    assert client.send_request("POST", "/v1/nodes/n50/drain").error_code == "NOT_FOUND"


def test_abandoned_command_does_not_undo_a_later_one(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=3)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    node_id = cluster.get_nodes("gateway")[-1]["id"]

    def fetch_listing() -> dict:
        return client.send_request("GET", "/v1/nodes").get_success_body()

    old_query = f"?if_version={fetch_listing()['version']}"
    run_command("nodes", "drain", node_id, "--url", cluster.get_url())
    config_flags = ["--config", cluster.directory / "cluster.toml"]
    run_command("nodes", "add", node_id, *config_flags, "--url", cluster.get_url())
    # What a paused gateway finds in its socket after the command line has failed over.
    reply = client.send_request("POST", f"/v1/nodes/{node_id}/drain{old_query}")
    assert reply.error_code == "SEQUENCE_CONFLICT"
    assert not any(node["draining"] for node in fetch_listing()["nodes"])
