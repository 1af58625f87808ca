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
from harness.commands import start_command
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


def assert_restore_blocks_clients(cluster) -> None:
    for gateway_index in range(2):
        client = cluster.create_client(gateway_index)
        wait_until(
            lambda: "restore" in str(client.send_request("GET", "/readyz").body), "unreadiness"
        )
        for reply in (
            client.send_request("GET", "/readyz"),
            client.post_query("RETURN 1"),
            client.post_query("RETURN 1", at_epoch=client.get_status()["closed_epoch"]),
            client.post_events("producer", [{"op": "noop"}], 1),
        ):
            assert reply.error_code == "UNAVAILABLE" and "restore" in str(reply.body)
        assert "restore" in client.get_status()["problems"][0]


@pytest.mark.parametrize(
    "target_text, passed_count",
    [
        ("/v1/restore", 1),
        ("/v1/restore/load/runs", 1),
        ("/v1/restore/load/commit", 0),
        ("/v1/restore/positions", 1),
    ],
    ids=["before_verification", "while_loading", "while_building", "before_completion"],
)
def test_killed_restore_serves_nothing_until_resumed(
    start_cluster, small_backup, tmp_path, target_text, passed_count
):
    target = start_cluster(partitions=3, replicas=1)
    client = target.create_client()
    arguments = ["restore", "--from", small_backup]
    with HoldingProxy(client.address, target_text, passed_count) as proxy:
        restore = start_command(*arguments, "--url", proxy.url, "--threads", 1)
        proxy.wait_for_held_reply()
        restore.kill()
        restore.wait()
    assert_restore_blocks_clients(target)
    result = run_command("backup", "--url", target.get_url(), "--to", tmp_path / "b", check=False)
    assert result.returncode == 1 and "restore is incomplete" in result.stderr

    target.signal_nodes([node["id"] for node in target.get_nodes()], signal.SIGKILL)
    target.start_nodes()
    assert_restore_blocks_clients(target)
    assert "Resuming" in run_command(*arguments, "--url", target.get_url()).stderr
    client = target.create_client()
    assert client.fetch_rows(COUNT_QUERY) == [[100, 4950]]
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")

    assert "already" in run_command(*arguments, "--url", target.get_url()).stderr
    client.append_events([delete_node(HUB)])
    result = run_command(*arguments, "--url", target.get_url(), check=False)
    assert result.returncode == 1 and "has since advanced" in result.stderr and not result.stdout
    assert client.fetch_rows(COUNT_QUERY) == [[0, 0]]


def test_epochs_that_a_restore_lost_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    kept_epochs, lost_epochs = [], []
    for generation in range(2):
        directory = tmp_path / f"backup{generation}"
        kept_epochs.append(client.append_events([upsert_node(("Person", generation))])["epoch"])
        run_command("backup", "--url", cluster.get_url(), "--to", directory)
        lost_epochs.append(client.append_events([upsert_node(("Person", 99))])["epoch"])
        # The first restore of the backup takes a write that the second one lacks.
        for is_final in (False, True):
            cluster.stop_nodes()
            cluster = start_cluster(partitions=1, replicas=1)
            client = cluster.create_client()
            empty_epoch = client.post_query("RETURN 1").body["epoch"]
            run_command("restore", "--url", cluster.get_url(), "--from", directory)
            if not is_final:
                lost_epochs.append(client.append_events([upsert_node(("Person", 98))])["epoch"])

        for epoch in kept_epochs:
            rows = client.fetch_rows("MATCH (p:Person) RETURN count(p)", min_epoch=epoch)
            assert rows == [[generation + 1]]
        options = [{"min_epoch": epoch} for epoch in lost_epochs]
        options += [{"at_epoch": epoch} for epoch in [empty_epoch, *kept_epochs, *lost_epochs]]
        for option in options:
            reply = client.post_query("RETURN 1", **option)
            assert reply.error_code == "SNAPSHOT_EXPIRED" and "restore" in str(reply.body), option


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


def test_refusals_change_nothing(start_cluster, small_backup, tmp_path):
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    damaged = shutil.copytree(small_backup, tmp_path / "copy")
    flip_middle_byte(damaged / "partition-00001.edges")
    assert run_command("restore", "--url", cluster.get_url(), "--from", damaged, check=False).stderr
    assert client.send_request("GET", "/v1/schema").body["nodes"] == {}

    client.put_schema({"nodes": {"Person": SCHEMA["nodes"]["Person"]}, "edges": {}})
    client.append_events([upsert_node(("Person", 1))])
    for command, flag, message in [
        ("restore", "--from", "not empty"),
        ("backup", "--to", "already"),
    ]:
        result = run_command(command, "--url", cluster.get_url(), flag, small_backup, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert client.fetch_rows("MATCH (n) RETURN count(n)") == [[1]]
    run_command("backup", "verify", small_backup)

    for target, body in [
        ("/v1/backup/lease", {"lease_id": 1, "epoch": 1, "partitions": [1]}),
        ("/v1/backup/export?epoch=1&partition=x", ""),
        ("/v1/backup/export?epoch=1&partition=0", "malformed"),
        ("/v1/restore/positions", "malformed"),
        ("/v1/restore/positions", b"\x00\x01\x01s\x05\x00"),  # No restore is running.
        ("/v1/restore/records", "malformed"),
        ("/v1/restore/completion", "malformed"),
        ("/v1/backup/streams", "malformed"),
    ]:
        assert client.send_request("POST", target, body).error_code == "INVALID_REQUEST", target


def test_running_restore_refuses_invalid_steps(start_cluster):
    def encode_text(text: bytes) -> bytes:
        return bytes([len(text)]) + text

    client = start_cluster(partitions=1, replicas=1).create_client()
    assert client.post_events("epochgraph-restore-x", [{"op": "noop"}], 1).status == 400
    stream = encode_text(b"epochgraph-restore-x")
    client.send_request("PUT", "/v1/restore", stream + b"\x01\x05\x09\x00").get_success_body()
    for step, body, cause in [
        ("positions", b"\x00\x01\x01s\x05\x01x", "malformed"),  # A truncated stream state.
        ("records", stream + b"\x01" + encode_text(encode_text(b"\x01\x07")), "record 1"),
        ("records", stream + b"\x01\x00", "needs a record"),
        ("records", encode_text(b"other") + b"\x01\x00", "has begun"),
        ("completion", stream + b"\x03\x00", "0 of 3 records"),
    ]:
        reply = client.send_request("POST", f"/v1/restore/{step}", body)
        assert reply.error_code == "INVALID_REQUEST" and cause in str(reply.body)
    client.send_request("DELETE", "/v1/restore").get_success_body()
    assert client.fetch_rows("RETURN 1") == [[1]]
