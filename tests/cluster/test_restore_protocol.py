"""What a cluster refuses before, during and after a restore, also an interrupted one."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster.test_backup import COUNT_QUERY, HUB, flip_middle_byte
from cluster.test_backup import small_backup  # noqa: F401
from harness.client import wait_until
from harness.cluster import run_command
from harness.commands import kill_command_at_request
from harness.events import delete_node, upsert_node
from harness.model import SCHEMA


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
    start_cluster, small_backup, tmp_path, target_text, passed_count  # noqa: F811
):
    target = start_cluster(partitions=3, replicas=1)
    client = target.create_client()
    arguments = ["restore", "--from", small_backup]
    kill_command_at_request(client.address, target_text, passed_count, *arguments)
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

    client.append_events([delete_node(HUB)])
    assert "already" in run_command(*arguments, "--url", target.get_url()).stderr
    assert client.fetch_rows(COUNT_QUERY) == [[0, 0]]


def test_no_event_precedes_the_suppressions_of_a_killed_restore(start_cluster, tmp_path):
    source, target = (start_cluster(partitions=2, replicas=1) for _ in range(2))
    # More deadlines than one request of the restore takes.
    people = [("Person", number) for number in range(3000)]
    upserts = [upsert_node(person) for person in people]
    source.create_client().put_schema(SCHEMA)
    source.create_client().append_events(
        [{**delete_node(person), "suppress_for": "P1D"} for person in people]
    )
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    client, arguments = target.create_client(), ["restore", "--from", tmp_path / "backup"]
    client.put_schema(SCHEMA)

    with ThreadPoolExecutor() as executor:
        # It passes its gateway now, and waits at the leader for the backup's position.
        early_request = executor.submit(
            target.create_client().post_events,
            "events",
            upserts,
            len(people) + 1,
            timeout_ms=120_000,
        )
        wait_until(lambda: any(client.fetch_metric("sequencer_held_bytes")), "held batch")
        for route in ("load/commit", "records", "positions"):
            kill_command_at_request(client.address, f"/v1/restore/{route}", 0, *arguments)
            assert_restore_blocks_clients(target)
        assert "restore" in early_request.result().body["error"]["message"]
    run_command(*arguments, "--url", target.get_url())
    client.append_events([*upserts, upsert_node(HUB)])
    assert client.fetch_rows("MATCH (n) RETURN n.id") == [["hub"]]


def test_aborted_restore_leaves_no_data_and_can_be_repeated(
    start_cluster, small_backup  # noqa: F811
):
    target = start_cluster(partitions=2, replicas=1)
    client, url = target.create_client(), ["--url", target.get_url()]
    arguments = ["restore", "--from", small_backup]
    kill_command_at_request(client.address, "/v1/restore/load/runs", 1, *arguments)
    run_command("restore", "--abort", *url)
    assert client.fetch_rows("MATCH (n) RETURN count(n)") == [[0]]
    run_command(*arguments, *url)
    assert run_command("restore", "--abort", *url, check=False).returncode == 1
    assert client.fetch_rows(COUNT_QUERY) == [[100, 4950]]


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


def test_refusals_change_nothing(start_cluster, small_backup, tmp_path):  # noqa: F811
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    damaged = shutil.copytree(small_backup, tmp_path / "copy")
    flip_middle_byte(damaged / "partition-00001.edges")
    assert run_command("restore", "--url", cluster.get_url(), "--from", damaged, check=False).stderr
    assert client.send_request("GET", "/v1/schema").body["nodes"] == {}

    client.put_schema({"nodes": {"Person": SCHEMA["nodes"]["Person"]}, "edges": {}})
    result = run_command("restore", "--url", cluster.get_url(), "--from", small_backup, check=False)
    assert result.returncode == 1 and "another schema" in result.stderr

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
