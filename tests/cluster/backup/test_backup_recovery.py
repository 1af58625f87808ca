"""`backup recover` writes a backup from the data directories of a stopped cluster."""

import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from cluster.backup.test_backup import (
    COUNT_QUERY,
    assert_graph_equals,
    load_star_graph,
    parse_positions,
)
from cluster.membership.test_identity import remove_log_id
from cluster.kafka.test_kafka import kafka  # noqa: F401
from cluster.test_release_fixtures import Release, release  # noqa: F401
from harness.checked_load import STREAM, CheckedLoad
from harness.client import Client, format_events, wait_until
from harness.cluster import Cluster, is_process_running, run_command
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people
from harness.model import SCHEMA

StartCluster = Callable[..., Cluster]
# Each storage node has the only replica of one partition.
UNREPLICATED_LAYOUT = {"partitions": 2, "replicas": 1, "storage_nodes": 2, "sequencers": 1}
NOOP = {"op": "noop"}
CHECKPOINT_SETTINGS = {
    "retention_ms": 1000,
    "checkpoint_min_wal_bytes": 1 << 16,
    "checkpoint_wal_percent": 1,
}
TRIMMING_SETTINGS = {**CHECKPOINT_SETTINGS, "wal_segment_bytes": 1 << 16}
MARKER = "text-that-marks-an-epoch"


def list_directories(cluster: Cluster, role: str) -> list[Path]:
    return [Path(node["data_dir"]) for node in cluster.get_nodes(role)]


def kill_nodes(cluster: Cluster, exited_count: int = 0) -> None:
    node_ids = [node["id"] for node in cluster.get_nodes() if is_process_running(node["pid"])]
    assert len(node_ids) == len(cluster.get_nodes()) - exited_count, node_ids
    cluster.signal_nodes(node_ids, signal.SIGKILL)


def run_recovery(
    directories: list[Path], backup: Path, *flags: Any, check: bool = True
) -> subprocess.CompletedProcess:
    return run_command("backup", "recover", *flags, *directories, "--to", backup, check=check)


def parse_producer_positions(output: str) -> dict[str, int]:
    """Checks and omits the stream that a recovery adds unless it proves every position."""
    positions = parse_positions(output)
    [epoch] = re.findall(r"^Recovered epoch (\d+) ", output, re.MULTILINE)
    stream = f"recovered-epoch-{epoch}"
    added_positions = {name: seq for name, seq in positions.items() if "recovered-epoch-" in name}
    assert added_positions == ({stream: 1} if "backup confirm" in output else {}), output
    positions.pop(stream, None)
    return positions


def restore_backup(start_cluster: StartCluster, backup: Path) -> Client:
    target = start_cluster(partitions=2, replicas=1, sequencers=1)
    run_command("restore", "--url", target.get_url(), "--from", backup)
    return target.create_client()


def wait_for_marker(log_directory: Path) -> None:
    wait_until(
        lambda: any(MARKER.encode() in path.read_bytes() for path in log_directory.glob("*.wal")),
        f"{MARKER} in {log_directory}",
    )


def stop_first_sequencer(cluster: Cluster) -> Path:
    """Returns its data directory, which has every earlier write."""
    cluster.create_client().append_events([NOOP], MARKER)
    first = cluster.get_nodes("sequencer")[0]
    wait_for_marker(Path(first["data_dir"], "sequencer/log"))
    cluster.signal_nodes([first["id"]], signal.SIGKILL)
    return Path(first["data_dir"])


def trim_wal(client: Client, directory: Path, person_id: int) -> None:
    """Writes one Person on the stream "busy" until the present segments of the WAL are deleted."""
    segments = list(directory.glob("storage/wal/[0-9]*.wal"))

    def is_wal_trimmed() -> bool:
        client.append_events([upsert_node(("Person", person_id), name="x" * 70_000)], "busy")
        return not any(path.exists() for path in segments)

    wait_until(is_wal_trimmed, "the trimming of the WAL")


def recover_unproven_streams(
    start_cluster: StartCluster, tmp_path: Path, known_count: int, positions: list[str]
) -> Client:
    """The files have Person 1 and `known_count` noops of the stream "known", but do not prove any
    of `positions`, which the recovery is given. Returns a client of the restored cluster."""
    cluster = start_cluster(**SINGLE_LAYOUT, settings=TRIMMING_SETTINGS)
    cluster.create_client().put_schema(SCHEMA)
    cluster.create_client().append_events([NOOP] * known_count, "known")
    # This entry records that the earlier ones are closed.
    cluster.create_client().append_events([NOOP])
    cluster.stop_nodes()
    old_sequencer = shutil.copytree(list_directories(cluster, "sequencer")[0], tmp_path / "old")
    [directory] = list_directories(cluster, "storage")
    cluster.start_nodes()
    for _ in range(2):
        trim_wal(cluster.create_client(), directory, person_id=1)
    kill_nodes(cluster)
    flags = ["--assume-one-history", *(f"--position={position}" for position in positions)]
    run_recovery([old_sequencer, directory], tmp_path / "backup", *flags)
    return restore_backup(start_cluster, tmp_path / "backup")


def test_replicas_supply_the_epochs_that_no_sequencer_has(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=3, storage_nodes=3)
    cluster.wait_until_healthy()
    with CheckedLoad(cluster) as load:
        old_sequencer = stop_first_sequencer(cluster)
    client = cluster.create_client()
    client.put_schema({**SCHEMA, "nodes": {**SCHEMA["nodes"], "Late": {"id": "int"}}})
    epoch = client.append_events([upsert_node(("Late", 1))], "late")["epoch"]
    kill_nodes(cluster, exited_count=1)
    directories = [old_sequencer, *list_directories(cluster, "storage")[1:]]
    missing = "--missing=" + cluster.get_nodes("storage")[0]["id"]

    output = run_recovery(directories, tmp_path / "replayed", missing).stdout
    positions = parse_producer_positions(output)
    assert [positions[name] for name in (STREAM, "late", MARKER)] == [len(load.events), 1, 1]
    verification = run_command("backup", "verify", tmp_path / "replayed").stdout
    assert "the streams and sources are of epoch" in verification
    client = restore_backup(start_cluster, tmp_path / "replayed")
    assert client.fetch_rows("MATCH (n:Late) RETURN n.id", min_epoch=epoch) == [[1]]
    client.append_events([delete_node(("Late", 1))], "other")
    assert_graph_equals(client, load.graphs[-1])
    reply = client.post_events(STREAM, load.events, 1).get_success_body()
    assert reply["skipped_count"] == len(load.events)
    assert_graph_equals(client, load.graphs[-1])

    flags = ["--position", f"{STREAM}={len(load.events)}", "--position", "late=1"]
    run_recovery(directories, tmp_path / "continued", missing, *flags)
    client = restore_backup(start_cluster, tmp_path / "continued")
    client.post_events("late", [delete_node(("Late", 1))], 2).get_success_body()
    assert client.post_events("late", [NOOP], 1).error_code == "SEQUENCE_CONFLICT"
    assert client.post_events(STREAM, load.events, 1).body["skipped_count"] == len(load.events)
    assert_graph_equals(client, load.graphs[-1])


def test_request_that_no_sequencer_has_is_not_applied_again(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, storage_nodes=3)
    cluster.wait_until_healthy()
    cluster.create_client().put_schema({"nodes": {"Late": {"id": "int"}}})
    query_set = {"queries": [{"query": "RETURN 1"}]}
    cluster.create_client().send_request("PUT", "/v1/query-sets/s", query_set).get_success_body()
    old_sequencer = stop_first_sequencer(cluster)
    events = [upsert_node(("Late", 1))]
    request = {"query_set": "s", "events": events, "request_id": "r", "timeout_ms": 20_000}
    request["request_time"] = int(time.time() * 1000) + 5000
    cluster.create_client().send_request("POST", "/v1/queries", request).get_success_body()
    kill_nodes(cluster, exited_count=1)

    run_recovery([old_sequencer, *list_directories(cluster, "storage")], tmp_path / "backup")
    client = restore_backup(start_cluster, tmp_path / "backup")
    assert client.send_request("GET", "/v1/query-sets/s").body == query_set
    assert (
        "may have applied"
        in client.send_request("POST", "/v1/queries", request).body["error"]["message"]
    )
    assert client.get_stream("epochgraph-requests")["accepted_seq"] == 1


@pytest.mark.parametrize("max_delivery_bytes", [None, 64])
def test_repeated_events_are_not_applied_again(
    start_cluster: StartCluster, tmp_path: Path, max_delivery_bytes: int | None
) -> None:
    settings = {"max_delivery_bytes": max_delivery_bytes} if max_delivery_bytes else {}
    cluster = start_cluster(**UNREPLICATED_LAYOUT, settings=settings)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    people = make_people(range(1000))
    client.append_events(people, "orders%2F0")
    client.append_events([delete_node(("Person", index)) for index in range(1, 1000)], "deletes")
    kill_nodes(cluster)
    output = run_recovery(list_directories(cluster, "storage"), tmp_path / "backup").stdout
    assert "sources are of epoch 0" in output
    assert parse_producer_positions(output) == {"orders/0": 1000, "deletes": 999}

    client = restore_backup(start_cluster, tmp_path / "backup")
    assert client.post_events("orders%2F0", people, 1).body["skipped_count"] == 1000
    assert client.post_events("orders%2F0", people[:10], 1).error_code == "SEQUENCE_CONFLICT"
    assert client.post_events("orders%2F0", [NOOP], 1000).error_code == "SEQUENCE_CONFLICT"
    client.post_events("orders%2F0", make_people([2000]), 1001).get_success_body()
    assert fetch_person_ids(client) == [0, 2000]


def test_events_below_a_given_position_are_skipped_only_after_a_comparison(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    client = recover_unproven_streams(start_cluster, tmp_path, 100, ["known=200", "unknown=200"])
    people = make_people(range(10, 20))
    for stream in ("known", "unknown"):
        # The last request also has new events, so a client must not pass over it.
        for first_seq, uncompared_count in ((51, 10), (191, 10), (196, None)):
            reply = client.post_events(stream, people, first_seq)
            assert reply.error_code == "SEQUENCE_CONFLICT", reply.body
            assert reply.body["error"].get("uncompared_count") == uncompared_count
        assert client.get_stream(stream)["acknowledged_seq"] == 200
    assert client.post_events("unknown", people, 1).error_code == "SEQUENCE_CONFLICT"
    assert client.post_events("known", [NOOP] * 201, 1).body["error"]["accepted_seq"] == 200
    client.post_events("unknown", make_people([2]), 201).get_success_body()
    assert fetch_person_ids(client) == [1, 2]


def test_position_is_not_ahead_of_a_partition(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(**UNREPLICATED_LAYOUT)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(make_people([100]))
    cluster.signal_nodes([cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    # The records of the other partition do not show that the first lacks any.
    people = [upsert_node(("Person", index), name=MARKER) for index in range(50)]
    assert client.post_events("events", people, 2, wait="accepted").status == 202
    wait_for_marker(list_directories(cluster, "storage")[1] / "storage/wal")
    cluster.stop_nodes()
    output = run_recovery(list_directories(cluster, "storage"), tmp_path / "backup").stdout
    assert parse_producer_positions(output) == {"events": 1}
    assert fetch_person_ids(restore_backup(start_cluster, tmp_path / "backup")) == [100]


def test_checkpoints_and_split_hub_are_recovered_without_a_sequencer(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    settings = {
        "retention_ms": 1000,
        "hub_split_degree": 5000,
        "checkpoint_min_wal_bytes": 1 << 16,
        "checkpoint_wal_percent": 1,
    }
    cluster = start_cluster(partitions=2, replicas=1, storage_nodes=1, settings=settings)
    client = cluster.create_client()
    [[edge_count, weight]] = load_star_graph(client, 20_000)
    wait_until(lambda: 1 in client.fetch_metric("sequencer_split_hubs"), "the split of the hub")
    [directory] = list_directories(cluster, "storage")
    wait_until(lambda: list(directory.glob("storage/checkpoints/*[0-9]")), "a checkpoint")
    # With so short a retention, a further checkpoint could be ahead of the other partition's WAL.
    cluster.stop_nodes()
    config = cluster.directory / "cluster.toml"
    config.write_text(config.read_text().replace("retention_ms = 1000", "retention_ms = 60000"))
    assert "retention_ms = 60000" in config.read_text()
    cluster.start_nodes()
    cluster.create_client().append_events([delete_node(("Person", 2))])
    kill_nodes(cluster)
    assert "are of epoch 0" in run_recovery([directory], tmp_path / "backup").stdout
    client = restore_backup(start_cluster, tmp_path / "backup")
    assert client.fetch_rows(COUNT_QUERY) == [[edge_count - 1, weight - 2]]


def test_idle_partition_does_not_hold_back_acknowledged_events(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(**UNREPLICATED_LAYOUT)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    # The other partition's node closes this epoch without writing it.
    client.append_events(make_people([1]))
    client.append_events([NOOP])
    kill_nodes(cluster)
    directories = list_directories(cluster, "storage")
    run_recovery(directories, tmp_path / "backup")
    assert fetch_person_ids(restore_backup(start_cluster, tmp_path / "backup")) == [1]
    output = run_recovery(directories + list_directories(cluster, "sequencer"), tmp_path / "all")
    assert parse_producer_positions(output.stdout) == {"events": 2}


@pytest.mark.parametrize("has_sequencer", [False, True])
def test_epoch_that_a_partition_lacks_is_omitted(
    start_cluster: StartCluster, tmp_path: Path, has_sequencer: bool
) -> None:
    cluster = start_cluster(**UNREPLICATED_LAYOUT)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(make_people([100]))
    cluster.signal_nodes([cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    edges = [upsert_edge("USES", ("Person", index), ("Item", "i"), "e") for index in range(50)]
    assert client.post_events("events", edges, 2, wait="accepted").status == 202
    people = [upsert_node(("Person", index), name=MARKER) for index in range(50)]
    assert client.post_events("events", people, 52, wait="accepted").status == 202
    wait_for_marker(list_directories(cluster, "storage")[1] / "storage/wal")
    cluster.stop_nodes()
    directories = list_directories(cluster, "storage")
    directories += list_directories(cluster, "sequencer") if has_sequencer else []
    output = run_recovery(directories, tmp_path / "backup").stdout
    assert "are omitted" in output
    assert parse_producer_positions(output) == {"events": 1}
    assert fetch_person_ids(restore_backup(start_cluster, tmp_path / "backup")) == [100]


def test_kafka_source_resumes_at_the_offsets_in_the_wals(
    start_cluster: StartCluster, kafka: MockKafka, tmp_path: Path  # noqa: F811
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.wait_until_healthy()
    source = Source(cluster.create_client(), "orders", kafka.brokers)
    source.client.put_schema(SCHEMA)
    kafka.create_topic("orders", 1)
    kafka.produce_messages("orders", 0, make_people([1, 2]))
    source.put_definition()
    source.wait_for_offsets([2])
    old_sequencer = stop_first_sequencer(cluster)
    kafka.produce_messages("orders", 0, [*make_people([3]), delete_node(("Person", 1))])
    source.wait_for_offsets([4])
    source.client.append_events([NOOP])
    kill_nodes(cluster, exited_count=1)
    kafka.produce_messages("orders", 0, make_people([4]))

    directories = [old_sequencer, *list_directories(cluster, "storage")]
    result = run_recovery(directories, tmp_path / "backup", "--position", "orders/0=4", check=False)
    assert "Kafka" in result.stderr
    assert parse_positions(run_recovery(directories, tmp_path / "backup").stdout)["orders/0"] == 4
    source.client = restore_backup(start_cluster, tmp_path / "backup")
    assert fetch_person_ids(source.client) == [2, 3]
    source.put_definition()
    source.wait_for_offsets([5])
    wait_until(lambda: fetch_person_ids(source.client) == [2, 3, 4], "the replayed graph")


def test_lost_kafka_source_cannot_skip_the_outage(
    start_cluster: StartCluster, kafka: MockKafka, tmp_path: Path  # noqa: F811
) -> None:
    cluster = start_cluster(**SINGLE_LAYOUT)
    source = Source(cluster.create_client(), "orders", kafka.brokers)
    source.client.put_schema(SCHEMA)
    kafka.create_topic("orders", 1)
    source.put_definition(start="latest")
    kafka.produce_messages("orders", 0, make_people([1]))
    wait_until(lambda: fetch_person_ids(source.client) == [1], "the first message")
    kill_nodes(cluster)
    kafka.produce_messages("orders", 0, make_people([2]))
    run_recovery(list_directories(cluster, "storage"), tmp_path / "recovered")

    # A backup of the restored cluster lacks the source too.
    client = restore_backup(start_cluster, tmp_path / "recovered")
    run_command("backup", "--url", f"http://{client.address}", "--to", tmp_path / "later")
    for source.client in (client, restore_backup(start_cluster, tmp_path / "later")):
        reply = Source(source.client, "unknown", kafka.brokers).send_definition(
            topic="orders", start="latest"
        )
        assert reply.error_code == "INVALID_REQUEST", reply.body
        assert '{"0": 2}' in reply.body["error"]["message"]
    # The WAL has the offset of this one.
    source.put_definition(start="latest")
    wait_until(lambda: fetch_person_ids(source.client) == [1, 2], "the message of the outage")
    kafka.create_topic("empty", 1)
    Source(source.client, "empty", kafka.brokers).put_definition(start="latest")


def test_directories_that_may_lack_acknowledged_events_are_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def assert_refusal(directories: list[Path], message: str, *flags: str, status: int = 1) -> None:
        result = run_recovery(directories, tmp_path / "backup", *flags, check=False)
        assert result.returncode == status and message in result.stderr, result.stderr
        assert not (tmp_path / "backup/manifest").exists()

    cluster = start_cluster(partitions=2, replicas=3, storage_nodes=3, sequencers=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    directories = list_directories(cluster, "storage")
    [sequencer] = list_directories(cluster, "sequencer")
    assert_refusal(directories, "in use by process")
    cluster.stop_nodes()
    old_directories = [shutil.copytree(path, tmp_path / "old" / path.name) for path in directories]
    cluster.start_nodes()
    cluster.create_client().append_events(make_people(range(20)))
    cluster.stop_nodes()

    assert_refusal([sequencer], "no directory has a replica")
    assert_refusal([directories[0]] * 2, "a majority of the replicas of partition 0 is missing")
    assert_refusal([*old_directories, sequencer], "which was closed")
    assert_refusal(directories, "STREAM=SEQ", "--position", "events", status=2)
    other = start_cluster(partitions=1, replicas=1, sequencers=1)
    other.stop_nodes()
    assert_refusal(directories + list_directories(other, "storage"), "another cluster")

    # The positions stay behind the graph, although this sequencer has later ones.
    result = run_recovery([*old_directories, sequencer], tmp_path / "older", "--allow-loss")
    assert (
        "may lack acknowledged events" in result.stderr
        and parse_producer_positions(result.stdout) == {}
    )
    result = run_recovery([*old_directories, *directories], tmp_path / "backup")
    assert "20 nodes" in result.stdout


def test_directories_of_two_histories_are_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    cluster.stop_nodes()
    directories = list_directories(cluster, "storage") + list_directories(cluster, "sequencer")
    for path in directories:
        shutil.copytree(path, tmp_path / "old" / path.name)
    for name in ("first", "second"):
        cluster.start_nodes()
        cluster.create_client().append_events(make_people([1]))
        cluster.stop_nodes()
        (tmp_path / name).mkdir()
        for path in directories:
            shutil.move(path, tmp_path / name)
            shutil.copytree(tmp_path / "old" / path.name, path)
    for path in directories:
        mixed = [tmp_path / "first" / directories[0].name, tmp_path / "second" / path.name]
        assert "one history" in run_recovery(mixed, tmp_path / "backup", check=False).stderr


def test_directories_of_earlier_releases_are_recovered(
    start_cluster: StartCluster, release: Release, tmp_path: Path  # noqa: F811
) -> None:
    run_recovery(sorted(release.directory.glob("cluster/n*")), tmp_path / "recovered")
    client = restore_backup(start_cluster, tmp_path / "recovered")
    release.assert_state(client)
    release.assert_replays_are_compared(client)


@pytest.mark.parametrize("damage", ["corrupt", "absent"])
def test_replica_without_its_wal_does_not_count(
    start_cluster: StartCluster, tmp_path: Path, damage: str
) -> None:
    settings = CHECKPOINT_SETTINGS
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, settings=settings)
    load_star_graph(cluster.create_client(), 20_000)
    [directory] = list_directories(cluster, "storage")
    wait_until(lambda: list(directory.glob("storage/checkpoints/*[0-9]")), "a checkpoint")
    cluster.create_client().append_events(make_people([-1]))
    kill_nodes(cluster)
    if damage == "absent":
        shutil.rmtree(directory / "storage/wal")
    for path in directory.glob("storage/wal/*.wal"):
        path.write_bytes(path.read_bytes()[:20] + bytes(20) + path.read_bytes()[40:])
    result = run_recovery([directory], tmp_path / "backup", check=False)
    assert result.returncode == 1 and "missing or damaged" in result.stderr


SINGLE_LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1}


def create_directory_with_high_epochs(start_cluster: StartCluster, tmp_path: Path) -> Path:
    empty = start_cluster(**SINGLE_LAYOUT)
    run_command("backup", "--url", empty.get_url(), "--to", tmp_path / "empty")
    empty.stop_nodes()
    # The restore gives this cluster high epochs, and its WAL is then trimmed to them.
    settings = {**CHECKPOINT_SETTINGS, "wal_segment_bytes": 1 << 16}
    cluster = start_cluster(**SINGLE_LAYOUT, settings=settings)
    run_command("restore", "--url", cluster.get_url(), "--from", tmp_path / "empty")
    [directory] = list_directories(cluster, "storage")
    first_segment = min(directory.glob("storage/wal/*.wal"))
    load_star_graph(cluster.create_client(), 20_000)
    cluster.create_client().append_events(make_people([-1]))
    wait_until(lambda: not first_segment.exists(), "the trimming of the WAL")
    cluster.stop_nodes()
    return directory


def create_directory_with_low_epochs(start_cluster: StartCluster) -> Path:
    cluster = start_cluster(**SINGLE_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    cluster.stop_nodes()
    [directory] = list_directories(cluster, "storage")
    return directory


def test_earlier_cluster_without_a_common_epoch_is_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    foreign = create_directory_with_high_epochs(start_cluster, tmp_path)
    directory = create_directory_with_low_epochs(start_cluster)

    # As if release 0.2.0 had written them, with one configuration.
    shutil.copy(directory / "identity", foreign)
    for path, message in [(foreign, "without the file `log-id`"), (directory, "out of order")]:
        remove_log_id(path)
        result = run_recovery([directory, foreign], tmp_path / "backup", check=False)
        assert result.returncode == 1 and message in result.stderr, result.stderr


def test_later_cluster_without_a_log_id_is_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    directory = create_directory_with_low_epochs(start_cluster)
    foreign = create_directory_with_high_epochs(start_cluster, tmp_path)
    # As if release 0.2.0 had written them, with one configuration.
    shutil.copy(directory / "identity", foreign)
    for path in (directory, foreign):
        remove_log_id(path)
    for flags in ([], ["--allow-loss"]):
        result = run_recovery([directory, foreign], tmp_path / "backup", *flags, check=False)
        assert result.returncode == 1 and "another history" in result.stderr, result.stderr


def test_old_sequencer_without_a_common_epoch_needs_a_confirmation(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    settings = {**CHECKPOINT_SETTINGS, "wal_segment_bytes": 1 << 16}
    cluster = start_cluster(**SINGLE_LAYOUT, settings=settings)
    cluster.create_client().append_events([NOOP], "early")
    # This entry records that the first is closed.
    cluster.create_client().append_events([NOOP])
    cluster.stop_nodes()
    old_sequencer = shutil.copytree(list_directories(cluster, "sequencer")[0], tmp_path / "old")
    [directory] = list_directories(cluster, "storage")
    cluster.start_nodes()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    late_events = [*make_people([50_001, 50_002]), delete_node(("Person", 50_001))]
    client.append_events(late_events, "early")
    load_star_graph(client, 20_000)
    # The WAL then begins after every epoch of the copy.
    segments = list(directory.glob("storage/wal/*.wal"))
    client.append_events([upsert_node(("Person", -index), name=MARKER) for index in range(20_000)])
    client.append_events(make_people([-1]))
    wait_until(lambda: not any(path.exists() for path in segments), "the trimming of the WAL")
    cluster.stop_nodes()

    result = run_recovery([old_sequencer, directory], tmp_path / "backup", check=False)
    assert result.returncode == 1 and f"{old_sequencer}/sequencer ends" in result.stderr
    flags = ["--assume-one-history", "--position", "early=1"]
    result = run_recovery([old_sequencer, directory], tmp_path / "backup", *flags)
    assert parse_producer_positions(result.stdout)["early"] == 1
    # No file has the later position, and the operator lets the producer send those events again.
    client = restore_backup(start_cluster, tmp_path / "backup")
    query = "MATCH (p:Person) WHERE p.id > 50000 RETURN p.id"
    assert client.fetch_rows(query) == [[50_002]]
    reply = client.post_events("early", [NOOP, *late_events], 1).get_success_body()
    assert (reply["skipped_count"], reply["acknowledged_seq"]) == (1, 4)
    assert client.fetch_rows(query, min_epoch=reply["epoch"]) == [[50_002]]


def test_older_checkpoint_breaks_the_tie_between_replicas(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(**UNREPLICATED_LAYOUT, settings=CHECKPOINT_SETTINGS)
    cluster.create_client().put_schema(SCHEMA)
    cluster.create_client().append_events(make_people([-1]))
    directory, lagging = list_directories(cluster, "storage")
    # The links keep the segments that the checkpoint releases.
    (tmp_path / "segments").mkdir()
    for path in directory.glob("storage/wal/[0-9]*.wal"):
        (tmp_path / "segments" / path.name).hardlink_to(path)
    lagging_id = cluster.get_nodes("storage")[1]["id"]
    cluster.signal_nodes([lagging_id], signal.SIGKILL)
    lagging = shutil.copytree(lagging, tmp_path / "lagging")
    cluster.start_node(lagging_id)
    people = [upsert_node(("Person", index), name=MARKER) for index in range(20_000)]
    cluster.create_client().append_events(people)
    wait_until(lambda: list(directory.glob("storage/checkpoints/*[0-9]")), "a checkpoint")
    # A delete reaches every partition, so the WAL continues beyond the checkpoint.
    cluster.create_client().append_events([delete_node(("Person", -1))])
    cluster.stop_nodes()
    # Both end at one epoch, but only the copy can be loaded at the lagging partition's last epoch.
    replayable = shutil.copytree(directory, tmp_path / "replayable")
    for path in replayable.glob("storage/checkpoints/*"):
        path.unlink()
    shutil.copytree(tmp_path / "segments", replayable / "storage/wal", dirs_exist_ok=True)

    result = run_recovery([directory, lagging], tmp_path / "backup", "--allow-loss", check=False)
    assert "no epoch in common" in result.stderr
    for index, replicas in enumerate([(directory, replayable), (replayable, directory)]):
        run_recovery([*replicas, lagging], tmp_path / f"backup-{index}", "--allow-loss")


def test_clients_do_not_pass_over_a_given_position_without_a_comparison(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    positions = ["known=8", "unknown=4", "example=100"]
    client = recover_unproven_streams(start_cluster, tmp_path, 1, positions)
    url, path = f"http://{client.address}", tmp_path / "events.jsonl"

    # `ingest` reads 4 MiB at a time, so each request has four of these lines.
    lines = format_events([NOOP] * 9, 1).splitlines()
    path.write_text("".join(line.ljust((1 << 20) - 1) + "\n" for line in lines))
    result = run_command("ingest", "--url", url, "--stream", "unknown", path, check=False)
    assert result.returncode == 1 and "SEQUENCE_CONFLICT" in result.stderr, result.stdout
    assert client.get_stream("unknown")["acknowledged_seq"] == 4
    result = run_command("ingest", "--url", url, "--stream", "known", "--resume", path)
    assert '"skipped_count":8' in result.stdout

    path.write_text('{"op": "noop"}\n' * 101)
    script = Path(__file__).parents[3] / "examples/python/produce_events.py"
    command = [sys.executable, script, path, "example", url]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1 and "cannot verify" in result.stderr, result.stdout
    assert client.get_stream("example")["acknowledged_seq"] == 100
