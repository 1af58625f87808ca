"""Commands of this release while some nodes still run the last one."""

import json
from pathlib import Path
from typing import Callable

import pytest

from harness.client import wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.commands import kill_command_at_request, start_command
from harness.holding_proxy import HoldingProxy
from harness.markers import BugIsPresent, expect_bug
from upgrade.test_upgrade import get_cluster_version, restart_node, select_binary  # noqa: F401


def test_commands_run_once_in_every_phase(
    select_binary: Callable[[Path], None],  # noqa: F811
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
) -> None:
    labels: dict[str, dict] = {}

    def add_label() -> dict:
        labels[f"L{len(labels)}"] = {"id": "int"}
        return {"nodes": dict(labels)}

    def run_commands(gateway_index: int) -> None:
        path, url = tmp_path / "schema.json", cluster.get_url(gateway_index)
        path.write_text(json.dumps(add_label()))
        run_command("schema", path, "--url", url)
        run_command("nodes", "rebalance", "--url", url)
        run_command("import", "--abort", "--url", url)

    def check_late_copies() -> None:
        client = cluster.create_client(0)
        epoch = client.send_request("GET", "/v1/epoch").get_success_body()["epoch"]
        target = f"/v1/schema?allow_data_loss=true&command_epoch={epoch}&command_id="
        schema = add_label()
        for _ in range(2):
            client.send_request("PUT", f"{target}{epoch}", schema).get_success_body()
        client.put_schema(add_label())
        assert client.send_request("PUT", f"{target}1", schema).error_code == "SEQUENCE_CONFLICT"

    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)
    release_version = get_cluster_version(cluster)
    select_binary(BINARY)
    nodes = [cluster.get_nodes(role) for role in ("gateway", "sequencer", "storage")]
    for node in (nodes[0][0], nodes[1][0], nodes[2][0], nodes[0][1]):
        restart_node(cluster, node["id"])
        for gateway_index in range(2):
            run_commands(gateway_index)
        check_late_copies()
    wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
    check_late_copies()


@pytest.fixture
def mixed_cluster(select_binary, start_cluster) -> Cluster:  # noqa: F811
    """Only the second gateway runs the last release."""
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)
    cluster.create_client().put_schema({"nodes": {"A": {"id": "int"}}})
    select_binary(BINARY)
    for role in ("gateway", "sequencer", "storage"):
        restart_node(cluster, cluster.get_nodes(role)[0]["id"])
    return cluster


def fetch_epoch(cluster: Cluster) -> int:
    return cluster.create_client(0).send_request("GET", "/v1/epoch").get_success_body()["epoch"]


def test_epoch_from_before_the_upgrade_permits_no_later_loss(mixed_cluster: Cluster) -> None:
    schema, epoch = {"nodes": {"A": {"id": "int"}}}, fetch_epoch(mixed_cluster)
    release_version = get_cluster_version(mixed_cluster)
    mixed_cluster.create_client(1).put_schema(
        schema | {"edges": {"E": {"endpoints": [["A", "A"]]}}}
    )
    restart_node(mixed_cluster, mixed_cluster.get_nodes("gateway")[1]["id"])
    wait_until(lambda: get_cluster_version(mixed_cluster) > release_version, "raised version")
    target = f"/v1/schema?allow_data_loss=true&command_epoch={epoch}"
    reply = mixed_cluster.create_client(0).send_request("PUT", target, schema)
    assert reply.error_code == "SEQUENCE_CONFLICT"


def test_late_commands_yield_to_those_of_a_gateway_of_the_last_release(
    mixed_cluster: Cluster,
) -> None:
    epoch, release_version = fetch_epoch(mixed_cluster), get_cluster_version(mixed_cluster)
    query_set = {"queries": [{"query": "RETURN 1"}]}
    label = {"id": "int", "props": {"x": "int"}}
    old_client = mixed_cluster.create_client(1)
    old_client.send_request("PUT", "/v1/query-sets/s", query_set).get_success_body()
    old_client.put_schema({"nodes": {"A": label}})

    def check_late_commands() -> None:
        for method, path, body in [
            ("PUT", "/v1/query-sets/s", query_set),
            ("DELETE", "/v1/query-sets/s", None),
            ("PUT", "/v1/schema", {"nodes": {"A": label | {"index": ["x"]}}}),
        ]:
            target = f"{path}?command_epoch={epoch}"
            reply = mixed_cluster.create_client(0).send_request(method, target, body)
            assert reply.error_code == "SEQUENCE_CONFLICT", path

    check_late_commands()
    restart_node(mixed_cluster, mixed_cluster.get_nodes("gateway")[1]["id"])
    wait_until(lambda: get_cluster_version(mixed_cluster) > release_version, "raised version")
    check_late_commands()
    target = f"/v1/query-sets/other?command_epoch={epoch}"
    mixed_cluster.create_client(0).send_request("PUT", target, query_set).get_success_body()


def test_late_cancellation_yields_to_a_restore_through_the_last_release(
    mixed_cluster: Cluster, tmp_path: Path
) -> None:
    def is_restoring() -> bool:
        reply = client.send_request("POST", "/v1/query", {"query": "RETURN 1"})
        return "restoring_backup_epoch" in reply.body.get("error", {})

    client, directory = mixed_cluster.create_client(0), tmp_path / "backup"
    run_command("backup", "--to", directory, "--url", mixed_cluster.get_url(0))
    epoch = fetch_epoch(mixed_cluster)
    kill_command_at_request(
        mixed_cluster.create_client(1).address, "/v1/restore", 2, "restore", "--from", directory
    )
    wait_until(is_restoring, "begin of the restore")
    reply = client.send_request("DELETE", f"/v1/restore?command_epoch={epoch}")
    assert reply.error_code == "SEQUENCE_CONFLICT"
    # PROMISE-531: the reply to its DELETE is lost.
    with HoldingProxy(client.address, "/v1/restore?command", passed_count=0) as proxy:
        with start_command("restore", "--abort", "--url", proxy.url) as process:
            proxy.wait_for_held_reply()
            proxy.drop_held_replies()
            assert process.wait(120) == 0
    wait_until(lambda: not is_restoring(), "cancellation of the restore")
    run_command("restore", "--from", directory, "--url", mixed_cluster.get_url(0))


@expect_bug("WRONG-84")
def test_late_schema_yields_to_a_command_without_an_effect(mixed_cluster: Cluster) -> None:
    nodes, epoch = {"A": {"id": "int"}}, fetch_epoch(mixed_cluster)
    mixed_cluster.create_client(1).put_schema({"nodes": nodes})
    target, schema = f"/v1/schema?command_epoch={epoch}", {"nodes": nodes | {"B": {"id": "int"}}}
    if mixed_cluster.create_client(0).send_request("PUT", target, schema).status == 200:
        raise BugIsPresent("the outdated command was applied")
