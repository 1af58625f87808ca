"""Backup, verification and restore, compared with the model."""

import json
import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from harness.checked_load import STREAM, CheckedLoad
from harness.client import wait_until
from harness.cluster import run_command
from harness.commands import add_shard_options, run_commands, start_command
from harness.events import delete_node, upsert_edge, upsert_node
from harness.holding_proxy import HoldingProxy
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from harness.model import SCHEMA, EventGenerator
from harness.random_queries import list_dump_queries

HUB = ("Item", "hub")
COUNT_QUERY = "MATCH ()-[r:USES]->() RETURN count(r), sum(r.weight)"


def parse_positions(output: str) -> dict[str, int]:
    lines = re.findall(r'^  (".*"): (\d+)$', output, re.MULTILINE)
    return {json.loads(stream): int(position) for stream, position in lines}


def assert_graph_equals(client, graph) -> None:
    for query in list_dump_queries(EventGenerator(seed=1)):
        query.check_rows(client.fetch_rows(query.text, query.params), graph)


def load_star_graph(client, edge_count: int) -> list:
    """Links HUB with `edge_count` nodes in both directions. Returns the rows of COUNT_QUERY."""
    client.put_schema(SCHEMA)
    for start in range(0, edge_count, 20_000):
        events = []
        for index in range(start, min(start + 20_000, edge_count)):
            endpoints = (HUB, ("Item", f"i{index}")) if index % 2 else (("Person", index), HUB)
            events.append(upsert_edge("USES", *endpoints, str(index), weight=index))
        client.append_events(events)
    return [[edge_count, sum(range(edge_count))]]


@pytest.fixture(scope="module")
def small_backup(start_module_cluster, tmp_path_factory) -> Path:
    cluster = start_module_cluster(partitions=2, replicas=1)
    load_star_graph(cluster.create_client(), 100)
    directory = tmp_path_factory.mktemp("backup")
    run_command("backup", "--url", cluster.get_url(), "--to", directory)
    return directory


@pytest.mark.parametrize("partition_count", [1, 5])
def test_backup_under_load_restores_and_replays(start_cluster, tmp_path, partition_count):
    source = start_cluster(partitions=3, storage_nodes=3)
    with CheckedLoad(source) as load:
        backup = run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    last_source_epoch = source.create_client().get_status()["closed_epoch"]
    source.stop_nodes()
    assert "intact" in run_command("backup", "verify", tmp_path / "backup").stdout

    target = start_cluster(partitions=partition_count, replicas=1)
    restore = run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    position = parse_positions(restore.stdout)[STREAM]
    assert parse_positions(backup.stdout) == {STREAM: position}
    assert 0 < position < len(load.events)
    client = target.create_client()
    assert client.get_stream(STREAM)["acknowledged_seq"] == position
    assert_graph_equals(client, load.graphs[position])

    start = position - 10
    body = client.post_events(STREAM, load.events[start:], start + 1).get_success_body()
    assert last_source_epoch < body["epoch"] < 2**53
    assert_graph_equals(client, load.graphs[-1])
    target.signal_nodes([node["id"] for node in target.get_nodes()], signal.SIGKILL)
    target.start_nodes()
    assert_graph_equals(target.create_client(), load.graphs[-1])


def test_backup_outlasts_retention_and_a_killed_replica(start_cluster, tmp_path):
    settings = {"retention_ms": 1000, "hub_split_degree": 5000}
    source = start_cluster(partitions=3, storage_nodes=3, settings=settings)
    client = source.create_client()
    expected_rows = load_star_graph(client, 200_000)
    wait_until(lambda: 1 in client.fetch_metric("sequencer_split_hubs"), "the split of the hub")

    directory = tmp_path / "backup"
    with HoldingProxy(client.address, "/v1/backup/export") as proxy:
        backup = start_command("backup", "--url", proxy.url, "--to", directory, "--threads", 1)
        proxy.wait_for_held_reply()
        assert not (directory / "manifest").exists()
        epoch = client.append_events([delete_node(HUB)])["epoch"]
        wait_until(
            lambda: client.post_query("RETURN 1", at_epoch=epoch).error_code == "SNAPSHOT_EXPIRED",
            "the expiry of an epoch after the backup's",
        )
        source.signal_nodes([source.get_nodes("storage")[0]["id"]], signal.SIGKILL)
        proxy.drop_held_replies()
        assert backup.wait(60) == 0

    target = start_cluster(partitions=2, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", directory)
    assert target.create_client().fetch_rows(COUNT_QUERY) == expected_rows


def test_restore_keeps_positions_and_conflict_detection(start_cluster, tmp_path):
    # The hashes of these streams need several pages.
    positions = {"a": 120_000, "b": 100_000, "c": 100_000, "d": 100_000, "short": 3}
    source = start_cluster(partitions=1, replicas=1)
    client = source.create_client()
    client.put_schema(SCHEMA)
    noop, other = {"op": "noop"}, upsert_node(("Person", 1))
    for stream, position in positions.items():
        client.append_events([noop] * position, stream)

    for generation in ("first", "second"):
        run_command("backup", "--url", source.get_url(), "--to", tmp_path / generation)
        source = start_cluster(partitions=2, replicas=1)
        restore = run_command("restore", "--url", source.get_url(), "--from", tmp_path / generation)
        assert parse_positions(restore.stdout) == positions
    source.signal_nodes([node["id"] for node in source.get_nodes()], signal.SIGKILL)
    source.start_nodes()

    client = source.create_client()
    assert client.post_query("RETURN 1", include_positions=True).body["positions"] == positions
    assert [stream["name"] for stream in client.get_status()["streams"]] == list(positions)
    for stream, position in positions.items():
        for seq in (1, max(2, position - 99_999), position):
            assert client.post_events(stream, [other], seq).error_code == "SEQUENCE_CONFLICT"
            assert client.post_events(stream, [noop], seq).status == 200
        assert client.post_events(stream, [noop, other], position).status == 200


def test_shards_back_up_and_restore_without_a_common_directory(start_cluster, tmp_path):
    source = start_cluster(partitions=3, replicas=1)
    client, url = source.create_client(), ["--url", source.get_url()]
    expected_rows = load_star_graph(client, 300)
    first, second = directories = [tmp_path / "first", tmp_path / "second"]
    epoch = int(run_command("backup", "prepare", "--to", first, *url).stdout)
    later_epoch = client.append_events([delete_node(HUB)])["epoch"]
    shards = add_shard_options([["backup", "--to", directory] for directory in directories])
    result = run_command(*shards[0], *url, "--epoch", later_epoch, check=False)
    assert result.returncode == 1 and "snapshot" in result.stderr
    run_commands(shards, *url, "--epoch", epoch)
    assert "no shard-00001" in run_command("backup", "verify", first, check=False).stderr
    later_shard = add_shard_options([[], ["backup", "--to", tmp_path / "later"]])[1]
    run_command(*later_shard, *url, "--epoch", later_epoch)
    shutil.copytree(tmp_path / "later", first, dirs_exist_ok=True)
    assert "is not shard 1" in run_command("backup", "verify", first, check=False).stderr
    shutil.copytree(second, first, dirs_exist_ok=True)
    assert "301 nodes, 300 edges" in run_command("backup", "verify", first).stdout

    shutil.copytree(first, second, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.edges"))
    (first / "partition-00001.edges").unlink()
    target = start_cluster(partitions=2, replicas=1)
    shards = add_shard_options([["restore", "--from", directory] for directory in directories])
    result = run_command(*shards[1], "--url", target.get_url(), "--wait-seconds", 0, check=False)
    assert result.returncode == 1 and "waiting for shard 0 to begin" in result.stderr
    for _ in range(2):
        for result in run_commands(shards, "--url", target.get_url()):
            assert parse_positions(result.stdout) == {"events": 300}
        assert target.create_client().fetch_rows(COUNT_QUERY) == expected_rows


def test_restored_source_counts_toward_age_until_resumed(start_cluster, tmp_path):
    def post_fresh_query(client, timeout_ms: int):
        query = "MATCH (p:Person) RETURN count(p)"
        return client.post_query(query, max_staleness_ms=5000, timeout_ms=timeout_ms)

    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    with MockKafka(1) as kafka:
        for name in ("people", "unused"):
            kafka.create_topic(name, 1)
            kafka.produce_messages(name, 0, [upsert_node(("Person", 1))])
            source = Source(client, name, kafka.brokers)
            source.put_definition()
            source.wait_for_offsets([1])
        # The second backup is of a cluster whose sources are halted.
        for generation in ("first", "second"):
            run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / generation)
            cluster.stop_nodes()
            kafka.produce_messages("people", 0, [upsert_node(("Person", 2))])
            cluster = start_cluster(partitions=1, replicas=1)
            run_command("restore", "--url", cluster.get_url(), "--from", tmp_path / generation)
            client = cluster.create_client()
            assert client.post_query("RETURN 1").body["age_ms"] == 10**12
            assert post_fresh_query(client, 500).error_code == "STALE_SNAPSHOT"

        source = Source(client, "people", kafka.brokers)
        source.wait_for_state("halted", "restore")
        assert any("people" in problem for problem in client.get_status()["problems"])
        source.put_definition()
        source.wait_for_offsets([3])
        assert post_fresh_query(client, 500).error_code == "STALE_SNAPSHOT"
        client.send_request("DELETE", "/v1/sources/unused").get_success_body()
        assert post_fresh_query(client, 60_000).get_success_body()["rows"] == [[2]]


def test_restore_fits_the_request_limit(start_cluster, tmp_path):
    names = [f"text{index}" for index in range(5)]
    source = start_cluster(partitions=1, replicas=1)
    client = source.create_client()
    client.put_schema({"nodes": {"A": {"id": "string", "props": dict.fromkeys(names, "string")}}})
    client.append_events([upsert_node(("A", "large"), **{name: "\n" * 2**21}) for name in names])
    client.append_events([upsert_node(("A", str(index)), text0="x") for index in range(100)])
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")

    target = start_cluster(partitions=2, replicas=1, settings={"max_request_bytes": 5 << 20})
    restore = run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    assert " 101 nodes, 0 edges" in restore.stdout
    query = "MATCH (a:A) RETURN count(a), " + ", ".join(f"sum(size(a.{n}))" for n in names)
    rows = target.create_client().fetch_rows(query, timeout_ms=60_000)
    assert rows == [[101, 2**21 + 100, *[2**21] * 4]]


def test_restore_halves_requests_above_the_limit(start_cluster, tmp_path):
    source = start_cluster(partitions=1, replicas=1)
    expected_rows = load_star_graph(source.create_client(), 2000)
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=1, replicas=1, settings={"max_request_bytes": 20_000})
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    assert target.create_client().fetch_rows(COUNT_QUERY) == expected_rows


def test_restore_keeps_edge_values_and_expiry(start_cluster, tmp_path):
    source = start_cluster(partitions=2, replicas=1)
    client = source.create_client()
    client.put_schema(SCHEMA)
    person = ("Person", 1)
    expiring_ms = int(time.time() * 1000) + 3_600_000
    client.append_events(
        [
            upsert_edge("SENT", person, ("Item", "\u0000\n"), 1, at=None),
            upsert_edge("SENT", person, person, 2, at=expiring_ms),
            upsert_node(("Item", "x" * 5000), ratio=-0.0, valid=False),
            upsert_node(("Item", "tiny"), ratio=5e-324),
        ]
    )
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=1, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    restored = target.create_client()
    for query in ["MATCH (n) RETURN n", "MATCH ()-[r]->() RETURN r"]:
        expected_rows = sorted(map(repr, client.fetch_rows(query)))
        assert expected_rows and sorted(map(repr, restored.fetch_rows(query))) == expected_rows
    schemas = [each.send_request("GET", "/v1/schema").body for each in (client, restored)]
    assert schemas[0] == schemas[1]


def flip_middle_byte(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


@pytest.mark.parametrize(
    "name, damage",
    [
        ("manifest", flip_middle_byte),
        ("manifest", Path.unlink),
        ("partition-00001.nodes", flip_middle_byte),
        ("partition-00000.edges", Path.unlink),
        ("partition-00001.edges", lambda path: path.write_bytes(path.read_bytes()[:-1])),
        (
            "partition-00001.edges",
            lambda path: shutil.copy(path.parent / "partition-00000.edges", path),
        ),
    ],
)
def test_verify_names_damaged_file(small_backup, tmp_path, name, damage):
    directory = shutil.copytree(small_backup, tmp_path / "copy")
    damage(directory / name)
    result = run_command("backup", "verify", "--from", directory, check=False)
    assert result.returncode == 1 and name in result.stderr
