"""`backup recover` refuses what its files do not prove, until the operator states it."""

import shutil
import signal
from pathlib import Path

from cluster.backup.test_backup import parse_positions
from cluster.backup.test_backup_recovery import (
    CHECKPOINT_SETTINGS,
    MARKER,
    NOOP,
    SINGLE_LAYOUT,
    StartCluster,
    kill_nodes,
    list_directories,
    restore_backup,
    run_recovery,
    wait_for_marker,
)
from cluster.imports.test_bulk_load import assert_graph_has_events, begin_load, draw_runs, load_runs
from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import Client, wait_until
from harness.cluster import run_command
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
    settings = {**CHECKPOINT_SETTINGS, "wal_segment_bytes": 1 << 16}
    cluster = start_cluster(**SINGLE_LAYOUT, settings=settings)
    client = cluster.create_client()
    client.put_schema({**SCHEMA, "nodes": {**SCHEMA["nodes"], "Counter": COUNTER}})
    client.append_events([make_addition(1)], "idle")
    kafka.create_topic("orders", 1)
    kafka.produce_messages("orders", 0, [make_addition(10)])
    source = Source(client, "orders", kafka.brokers)
    source.put_definition()
    wait_until(lambda: client.fetch_rows(TOTAL_QUERY) == [[11]], "the first message")
    [directory] = list_directories(cluster, "storage")
    segments = list(directory.glob("storage/wal/[0-9]*.wal"))

    def is_wal_trimmed() -> bool:
        client.append_events([upsert_node(("Person", 1), name="x" * 70_000)], "busy")
        return not any(path.exists() for path in segments)

    wait_until(is_wal_trimmed, "the trimming of the WAL")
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
