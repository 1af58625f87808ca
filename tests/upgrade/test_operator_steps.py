"""The changelog's upgrade steps for operators. steps.py describes the form."""

import json
from pathlib import Path
from typing import Callable, Iterator

import pytest

from cluster.backup.test_restored_contents import format_labels_only
from cluster.test_clock import HOUR_S, get_time_ms, reboot_sequencers
from harness.checkouts import make_checkout
from harness.client import wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.events import upsert_node
from harness.markers import expect_bug, require_fix
from harness.model import format_timestamp
from upgrade.steps import SMALL_LAYOUT, Upgrade, list_steps, run_upgrade
from upgrade.test_upgrade import RELEASE_BINARY, select_binary  # noqa: F401

COUNT_QUERY = "MATCH (a:A) RETURN count(a)"


def step_lossy_schema_change(upgrade: Upgrade) -> Iterator[None]:
    path = "/v1/schema?allow_data_loss=true"
    upgrade.extend_schema(Lossy={"id": "int", "props": {"a": "int", "b": "int"}})
    props = upgrade.schema["nodes"]["Lossy"]["props"]
    del props["a"]
    assert upgrade.client.send_request("GET", "/v1/epoch").status == 404
    upgrade.client.send_request("PUT", path, upgrade.schema).get_success_body()
    yield
    del props["b"]
    reply = upgrade.client.send_request("PUT", path, upgrade.schema)
    assert reply.error_code == "INVALID_SCHEMA" and "command_epoch" in reply.body["error"]
    upgrade.client.send_lossy_schema(upgrade.schema).get_success_body()


def step_ttl_change_at_an_unconfirmed_time(upgrade: Upgrade) -> Iterator[None]:
    edge_type = {"endpoints": [["Timed", "Timed"]], "props": {"at": "timestamp"}}
    ttl = {"property": "at", "duration": "P1D"}
    upgrade.extend_schema(Timed={"id": "int"}, EXPIRING=edge_type | {"ttl": ttl})
    yield
    reboot_sequencers(upgrade.cluster, upgrade.cluster.directory.parent, HOUR_S)
    upgrade.cluster.wait_until_healthy()
    client = upgrade.client
    wait_until(lambda: "unconfirmed_time" in client.post_query("RETURN 1").body, "label")
    ttl["duration"] = "P2D"
    reply = client.send_request("PUT", "/v1/schema", upgrade.schema)
    assert reply.error_code == "UNAVAILABLE" and "/v1/clock" in str(reply.body)
    confirmation = {"time": format_timestamp(get_time_ms(HOUR_S))}
    client.send_request("POST", "/v1/clock", confirmation).get_success_body()
    client.put_schema(upgrade.schema)


def test_operator_steps(start_cluster: Callable[..., Cluster]) -> None:
    run_upgrade(start_cluster, list_steps(globals()))


def test_schema_whose_stored_form_exceeds_the_limit(start_cluster: Callable[..., Cluster]) -> None:
    def step_large_schema(upgrade: Upgrade) -> Iterator[None]:
        text = format_labels_only(2**20)
        upgrade.client.send_request("PUT", "/v1/schema", text).get_success_body()
        yield
        upgrade.client.send_request("PUT", "/v1/schema", text).get_success_body()
        target = Upgrade(start_cluster(**SMALL_LAYOUT))
        assert "default fields" in str(target.client.send_request("PUT", "/v1/schema", text).body)
        backup_directory = upgrade.cluster.directory.parent / "backup"
        upgrade.run_command("backup", "--to", backup_directory)
        target.run_command("restore", "--from", backup_directory)
        replies = [each.client.send_request("GET", "/v1/schema") for each in (upgrade, target)]
        assert replies[0].get_success_body() == replies[1].get_success_body()

    run_upgrade(start_cluster, [step_large_schema], **SMALL_LAYOUT)


def test_new_command_line_drops_a_property_on_the_release(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    upgrade = Upgrade(start_cluster(**SMALL_LAYOUT))
    upgrade.extend_schema(A={"id": "int", "props": {"dropped": "int"}})
    select_binary(BINARY)
    path = upgrade.write_file("schema.json", json.dumps({"nodes": {"A": {"id": "int"}}}))
    upgrade.run_command("schema", path, "--allow-data-loss")
    assert "dropped" not in str(upgrade.client.send_request("GET", "/v1/schema").body)


def test_recovery_and_restore_of_the_release(
    select_binary: Callable[[Path], None],  # noqa: F811
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
) -> None:
    source = Upgrade(start_cluster(partitions=1, sequencers=1))
    source.extend_schema(A={"id": "int"})
    source.client.append_events([upsert_node(("A", 1))])
    source.run_command("backup", "--to", "backup")
    source.cluster.stop_nodes()
    old_target = Upgrade(start_cluster(**SMALL_LAYOUT))

    select_binary(BINARY)
    missing_node, *storage_nodes = source.cluster.get_nodes("storage")
    directories = [
        node["data_dir"] for node in storage_nodes + source.cluster.get_nodes("sequencer")
    ]
    arguments = ["backup", "recover", *directories, "--to", tmp_path / "recovered"]
    assert "--missing" in run_command(*arguments, check=False).stderr
    arguments += ["--missing", missing_node["id"]]
    assert "2 to 5" in run_command(*arguments, "--position=events=5", check=False).stderr
    run_command(*arguments)
    target = Upgrade(start_cluster(**SMALL_LAYOUT))
    target.extend_schema(Replaced={"id": "int"})
    query_set = {"queries": [{"query": "MATCH (r:Replaced) RETURN r"}]}
    target.client.send_request("PUT", "/v1/query-sets/broken", query_set).get_success_body()
    target.assert_command_fails('"broken"', "restore", "--from", "recovered")
    target.run_command("query-set", "delete", "broken")
    target.run_command("restore", "--from", "recovered")
    target.run_command("backup", "confirm", "--positions-complete")
    assert target.client.fetch_rows(COUNT_QUERY) == [[1]]
    assert "Replaced" not in str(target.client.send_request("GET", "/v1/schema").body)

    old_target.run_command("restore", "--from", "backup")
    assert old_target.client.fetch_rows(COUNT_QUERY) == [[1]]


def start_cluster_with_a_checkout(start_cluster: Callable[..., Cluster]) -> Upgrade:
    source = Upgrade(start_cluster(**SMALL_LAYOUT))
    wait_until(lambda: source.client.get_status()["cluster_version"] >= 5, "cluster version 5")
    source.extend_schema(A={"id": "int"})
    checkout = make_checkout(upsert_node(("A", 1)))
    source.client.send_request("POST", "/v1/queries", checkout).get_success_body()
    return source


@pytest.mark.parametrize("is_sharded", [False, True])
def test_release_refuses_a_backup_that_it_would_misread(
    select_binary: Callable[[Path], None],  # noqa: F811
    start_cluster: Callable[..., Cluster],
    is_sharded: bool,
) -> None:
    """WRONG-541: it ignores the times of the backup's checkouts, so a retry was applied again."""
    old_target = Upgrade(start_cluster(**SMALL_LAYOUT))
    select_binary(BINARY)
    source = start_cluster_with_a_checkout(start_cluster)
    if is_sharded:
        epoch = source.run_command("backup", "prepare", "--to", "backup").stdout.strip()
        for index in range(2):
            options = ["--epoch", epoch, "--shard-count", 2, "--shard-index", index]
            source.run_command("backup", "--to", "backup", *options)
    else:
        source.run_command("backup", "--to", "backup")
    old_target.assert_command_fails("needs cluster version 5", "restore", "--from", "backup")
    select_binary(RELEASE_BINARY)
    old_target.assert_command_fails("this build reads version", "restore", "--from", "backup")


@expect_bug("WRONG-621")
def test_release_refuses_its_own_backup_of_a_newer_cluster(
    select_binary: Callable[[Path], None],  # noqa: F811
    start_cluster: Callable[..., Cluster],
) -> None:
    old_target = Upgrade(start_cluster(**SMALL_LAYOUT))
    select_binary(BINARY)
    source = start_cluster_with_a_checkout(start_cluster)
    select_binary(RELEASE_BINARY)
    source.run_command("backup", "--to", "backup")
    require_fix(old_target.run_command("restore", "--from", "backup", check=False).returncode != 0)
