"""`backup recover` refuses what its files do not prove, until the operator states it."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster.backup.test_backup import parse_positions
from cluster.backup.test_backup_recovery import (
    MARKER,
    NOOP,
    SINGLE_LAYOUT,
    TRIMMING_SETTINGS,
    StartCluster,
    kill_nodes,
    list_directories,
    restore_backup,
    run_recovery,
    trim_wal,
    wait_for_marker,
)
from cluster.imports.test_bulk_load import assert_graph_has_events, begin_load, draw_runs, load_runs
from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import Client, wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.events import delete_node, upsert_node
from harness.holding_proxy import ForwardingHandler, HoldingProxy
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people
from harness.model import SCHEMA

COUNTER = {"id": "int", "props": {"total": "int"}, "merge": {"total": "sum"}}
TOTAL_QUERY = "MATCH (c:Counter) RETURN c.total"


def make_addition(amount: int) -> dict:
    return upsert_node(("Counter", 1), total=amount)


def test_missing_replica_must_be_named(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=3, storage_nodes=3, sequencers=1)
    cluster.wait_until_healthy()
    cluster.create_client().put_schema(SCHEMA)
    _, second, lagging = list_directories(cluster, "storage")
    lost_id, second_id, lagging_id = [node["id"] for node in cluster.get_nodes("storage")]

    def has_schema(directory: Path) -> bool:
        return any(b"Person" in path.read_bytes() for path in directory.glob("storage/wal/*.wal"))

    wait_until(lambda: has_schema(second) and has_schema(lagging), "the schema in both WALs")
    cluster.stop_nodes()
    old = shutil.copytree(second, tmp_path / "old")
    cluster.start_nodes()
    cluster.signal_nodes([lagging_id], signal.SIGKILL)
    cluster.create_client().append_events(make_people([1]))
    kill_nodes(cluster, exited_count=1)

    backup = tmp_path / "backup"
    for directories, node_ids, message in [
        ([old, lagging], [], f"--missing {lost_id}"),
        ([old, lagging], [second_id], f"--missing {lost_id}"),
        ([old, lagging], [lost_id, "n99"], "unknown node"),
        ([lagging], [lost_id, second_id], "a majority of the replicas"),
    ]:
        flags = [f"--missing={node_id}" for node_id in node_ids]
        result = run_recovery(directories, backup, *flags, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
    run_recovery([old, lagging], backup, "--missing", lost_id)
    target = start_cluster(**SINGLE_LAYOUT)
    for arguments in (["backup", "verify"], ["restore", "--url", target.get_url(), "--from"]):
        assert "may lack acknowledged events" in run_command(*arguments, backup).stdout


def copy_stopped_directories(cluster: Cluster, target: Path) -> list[Path]:
    """Returns copies of the storage nodes' directories, and restarts the cluster."""
    cluster.stop_nodes()
    directories = list_directories(cluster, "storage")
    copies = [shutil.copytree(directory, target / directory.name) for directory in directories]
    cluster.start_nodes()
    return copies


def test_stated_position_proves_that_all_disks_are_old(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(**SINGLE_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    people = make_people(range(20))
    cluster.create_client().append_events(people[:10])
    old_directories = copy_stopped_directories(cluster, tmp_path / "old")
    cluster.create_client().append_events(people[10:])
    cluster.stop_nodes()

    backup = tmp_path / "backup"
    for position, events in [("events=20", '11 to 20 of stream "events"'), ("new=3", "1 to 3")]:
        for flags in ([], ["--positions-complete"]):
            flags = ["--position", position, *flags]
            result = run_recovery(old_directories, backup, *flags, check=False)
            assert result.returncode == 1 and events in result.stderr, result.stderr
    result = run_recovery(old_directories, backup, "--position=events=20", "--allow-loss")
    assert parse_positions(result.stdout) == {"events": 10}
    assert "11 to 20" in run_command("backup", "verify", backup).stdout
    client = restore_backup(start_cluster, backup)
    assert client.post_events("events", [NOOP], 21, timeout_ms=1000).error_code == "SEQUENCE_GAP"
    client.post_events("events", people[10:], 11).get_success_body()
    assert fetch_person_ids(client) == list(range(20))


def test_majority_that_lacks_a_closed_epoch_is_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    settings = {"retention_ms": 1000}
    cluster = start_cluster(settings, partitions=1, replicas=3, storage_nodes=3, sequencers=1)
    cluster.wait_until_healthy()
    cluster.create_client().put_schema(SCHEMA)
    cluster.create_client().append_events([upsert_node(("Person", 1), name=MARKER)])
    directories = list_directories(cluster, "storage")
    for directory in directories:
        wait_for_marker(directory / "storage/wal")
    old_directories = copy_stopped_directories(cluster, tmp_path / "old")
    cluster.wait_until_healthy()
    client = cluster.create_client()
    epoch = client.append_events(make_people([2]))["epoch"]
    wait_until(lambda: has_expired(client, epoch), "the expiry of the epoch")
    # The horizon in a later record shows that the epoch was closed.
    time.sleep(0.5)
    client.append_events([upsert_node(("Person", 3), name="last-write")])
    for directory in directories:
        wait_until(
            lambda: any(
                b"last-write" in path.read_bytes() for path in directory.glob("*/wal/*.wal")
            ),
            "the last write in the WAL",
        )
    cluster.stop_nodes()

    result = run_recovery([directories[0], *old_directories[1:]], tmp_path / "backup", check=False)
    assert result.returncode == 1 and "one of these disks is old" in result.stderr, result.stderr
    output = run_recovery([*directories[:2], old_directories[2]], tmp_path / "backup").stdout
    assert "3 nodes" in output


def has_expired(client: Client, epoch: int) -> bool:
    return client.post_query("RETURN 1", at_epoch=epoch).error_code == "SNAPSHOT_EXPIRED"


def test_epochs_that_a_restore_lost_stay_expired(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def get_error_code(client: Client, epoch: int) -> str | None:
        return client.post_query("RETURN 1", min_epoch=epoch).error_code

    first = start_cluster(**SINGLE_LAYOUT)
    first.create_client().put_schema(SCHEMA)
    saved_epoch = first.create_client().append_events(make_people([1]))["epoch"]
    run_command("backup", "--url", first.get_url(), "--to", tmp_path / "backup")
    lost_epoch = first.create_client().append_events(make_people([2]))["epoch"]
    first.stop_nodes()
    second = start_cluster(**SINGLE_LAYOUT)
    run_command("restore", "--url", second.get_url(), "--from", tmp_path / "backup")
    later_epoch = second.create_client().append_events(make_people([3]))["epoch"]
    second.stop_nodes()

    for index, sequencers in enumerate([[], list_directories(second, "sequencer")]):
        backup = tmp_path / f"recovered-{index}"
        run_recovery(list_directories(second, "storage") + sequencers, backup)
        client = restore_backup(start_cluster, backup)
        assert get_error_code(client, lost_epoch) == "SNAPSHOT_EXPIRED"
        assert get_error_code(client, later_epoch) is None
        assert not sequencers or get_error_code(client, saved_epoch) is None


def test_running_node_of_another_pid_namespace_is_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    unshare = ["unshare", "--user", "--map-root-user", "--pid", "--fork"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    cluster = start_cluster(**SINGLE_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    command = [*unshare, BINARY, "backup", "recover", *list_directories(cluster, "storage")]
    command += ["--to", tmp_path / "backup"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 1 and "is in use" in result.stderr, result.stderr


def test_replica_without_the_checkpoint_of_a_bulk_load_is_skipped(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=3, storage_nodes=3, sequencers=1)
    cluster.wait_until_healthy()
    [events] = draw_runs(seed=1, run_count=1)
    load_runs(begin_load(cluster), [events])
    directories = list_directories(cluster, "storage")

    def list_checkpoints(directory: Path) -> list[Path]:
        return list(directory.glob("storage/checkpoints/*[0-9]"))

    wait_until(lambda: all(map(list_checkpoints, directories)), "the checkpoints of the load")
    later_events = [upsert_node(("Person", 1), name=MARKER)]
    cluster.create_client().append_events(later_events)
    for directory in directories:
        wait_for_marker(directory / "storage/wal")
    kill_nodes(cluster)

    for path in list_checkpoints(directories[0]):
        path.unlink()
    node_id = cluster.get_nodes("storage")[0]["id"]
    backup = tmp_path / "backup"
    assert f"--missing {node_id}" in run_recovery(directories, backup, check=False).stderr
    output = run_recovery(directories, backup, "--missing", node_id).stdout
    assert parse_positions(output) == {"events": 1, "load": len(events)}
    assert_graph_has_events(restore_backup(start_cluster, backup), events + later_events)

    for path in list_checkpoints(directories[1]) + list_checkpoints(directories[2]):
        path.unlink()
    flags = [f"--missing={node['id']}" for node in cluster.get_nodes("storage")]
    result = run_recovery(directories, tmp_path / "refused", *flags, check=False)
    assert result.returncode == 1 and "bulk load" in result.stderr, result.stderr


def test_incomplete_restore_is_found_without_a_sequencer(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    class IncompleteRestoreHandler(ForwardingHandler):
        def do_POST(self) -> None:
            self.path = self.path.replace("/restore/completion", "/unknown")
            self.forward_request()

    source, target = start_cluster(**SINGLE_LAYOUT), start_cluster(**SINGLE_LAYOUT)
    source.create_client().put_schema(SCHEMA)
    source.create_client().append_events(make_people([1]))
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    proxy = HoldingProxy(target.create_client().address, "no held target")
    proxy.server.RequestHandlerClass = IncompleteRestoreHandler
    with proxy:
        run_command("restore", "--url", proxy.url, "--from", tmp_path / "backup", check=False)
    kill_nodes(target)
    result = run_recovery(list_directories(target, "storage"), tmp_path / "recovered", check=False)
    assert result.returncode == 1 and "a restore was incomplete" in result.stderr, result.stderr


def test_kafka_message_is_not_applied_again(
    start_cluster: StartCluster, kafka: MockKafka, tmp_path: Path  # noqa: F811
) -> None:
    cluster = start_cluster(**SINGLE_LAYOUT)
    source = Source(cluster.create_client(), "orders", kafka.brokers)
    source.client.put_schema(SCHEMA)
    kafka.create_topic("orders", 1)
    kafka.create_topic("other", 1)
    kafka.produce_messages("orders", 0, make_people([1]))
    source.put_definition()
    source.wait_for_offsets([1])
    source.client.append_events([delete_node(("Person", 1))])
    kill_nodes(cluster)
    kafka.produce_messages("orders", 0, make_people([2]))
    run_recovery(list_directories(cluster, "storage"), tmp_path / "backup")
    assert b"source/anchor/orders/0" in (tmp_path / "backup/manifest").read_bytes()
    source.client = restore_backup(start_cluster, tmp_path / "backup")
    assert "belong to topic" in source.send_definition(topic="other").body["error"]["message"]
    source.put_definition()
    wait_until(lambda: 2 in fetch_person_ids(source.client), "the second message")
    assert fetch_person_ids(source.client) == [2]


def test_stream_without_a_proven_position_adds_nothing_twice(
    start_cluster: StartCluster, kafka: MockKafka, tmp_path: Path  # noqa: F811
) -> None:
    cluster = start_cluster(**SINGLE_LAYOUT, settings=TRIMMING_SETTINGS)
    client = cluster.create_client()
    client.put_schema({**SCHEMA, "nodes": {**SCHEMA["nodes"], "Counter": COUNTER}})
    client.append_events([make_addition(1)], "idle")
    kafka.create_topic("orders", 1)
    kafka.produce_messages("orders", 0, [make_addition(10)])
    source = Source(client, "orders", kafka.brokers)
    source.put_definition()
    wait_until(lambda: client.fetch_rows(TOTAL_QUERY) == [[11]], "the first message")
    [directory] = list_directories(cluster, "storage")
    trim_wal(client, directory, person_id=1)
    busy_seq = client.append_events(make_people([2]), "busy")["acknowledged_seq"]
    kill_nodes(cluster)
    kafka.produce_messages("orders", 0, [make_addition(100)])
    output = run_recovery([directory], tmp_path / "recovered", f"--position=busy={busy_seq}").stdout
    assert "idle" not in parse_positions(output) and "backup confirm" in output

    # A backup of the restored cluster keeps the refusal.
    client = restore_backup(start_cluster, tmp_path / "recovered")
    run_command("backup", "--url", f"http://{client.address}", "--to", tmp_path / "later")
    client = source.client = restore_backup(start_cluster, tmp_path / "later")
    source.put_definition()
    client.post_events("busy", [NOOP], busy_seq + 1).get_success_body()
    assert_refusal(client, "idle")
    assert "backup confirm" in str(client.get_status()["problems"])

    confirm = ["backup", "confirm", "--url", f"http://{client.address}"]
    for _ in range(2):
        run_command(*confirm, "--position", "idle=1", "--position", "orders/0=1")
    assert "cannot be changed" in run_command(*confirm, "--position=idle=5", check=False).stderr
    assert client.post_events("idle", [make_addition(1)], 1).error_code == "SEQUENCE_CONFLICT"
    client.post_events("idle", [make_addition(1000)], 2).get_success_body()
    source.wait_for_offsets([2])
    assert client.fetch_rows(TOTAL_QUERY, min_positions={"orders/0": 2}) == [[1111]]
    assert_refusal(client, "new")
    run_command(*confirm, "--positions-complete")
    client.post_events("new", [NOOP], 1).get_success_body()
    assert "backup confirm" not in str(client.get_status()["problems"])


def assert_refusal(client: Client, stream: str) -> None:
    reply = client.post_events(stream, [make_addition(1)], 1)
    assert reply.error_code == "UNAVAILABLE" and "backup confirm" in reply.body["error"]["message"]
