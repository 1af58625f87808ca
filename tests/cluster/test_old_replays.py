"""Events whose seq is far behind their stream's position."""

import subprocess
from pathlib import Path
from typing import Callable

from harness.client import format_events
from harness.cluster import Cluster, run_command
from harness.events import upsert_node
from harness.noop_streams import SMALL_WINDOW_SETTINGS, format_noops

NOOP = {"op": "noop"}
OTHER = upsert_node(("A", 1))
BATCH_SIZE = 100_000
POSITION = 400_000
LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1}


def ingest_text(cluster: Cluster, text: str, *flags: str) -> subprocess.CompletedProcess:
    path = cluster.directory / "events.jsonl"
    path.write_text(text)
    return run_command(
        "ingest", "--url", cluster.get_url(), "--stream=s", path, *flags, check=False
    )


def start_cluster_with_old_events(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(SMALL_WINDOW_SETTINGS, **LAYOUT)
    cluster.create_client().put_schema({"nodes": {"A": {"id": "int"}}})
    assert ingest_text(cluster, format_noops(1, POSITION)).returncode == 0
    return cluster


def test_old_event_is_skipped_only_after_a_comparison(
    start_cluster: Callable[..., Cluster]
) -> None:
    client = start_cluster_with_old_events(start_cluster).create_client()
    assert client.post_events("s", [NOOP] * 10, POSITION - 99_999).body["skipped_count"] == 10
    for events, first_seq in [([OTHER, NOOP], 999), ([NOOP, OTHER], 1), ([NOOP] * 3000, 500)]:
        reply = client.post_events("s", events, first_seq)
        assert reply.status == 409 and reply.body["error"]["accepted_seq"] == POSITION
    assert client.post_events("s", [NOOP] * 2000, 1001).body["skipped_count"] == 2000
    error = client.post_events("s", [NOOP, OTHER] + [NOOP] * 998, 1001).body["error"]
    assert (error["seq"], error["last_seq"]) == (1001, 2000)


def test_ingest_verifies_the_whole_prefix_after_a_restore(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    source = start_cluster_with_old_events(start_cluster)
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    cluster = start_cluster(**LAYOUT)
    run_command("restore", "--url", cluster.get_url(), "--from", tmp_path / "backup")
    client = cluster.create_client()
    new_event = format_events([OTHER], POSITION + 1)

    # The padding ends a request inside the block of the changed event, so only the sum reveals it.
    changed = format_noops(1, 1499) + format_events([OTHER], 1500) + " " * (9 << 20) + "\n"
    for flags in ([], ["--resume"]):
        result = ingest_text(cluster, changed + format_noops(1501, POSITION) + new_event, *flags)
        assert result.returncode == 1 and "differs" in result.stderr, result.stderr
    for text in (format_noops(2, POSITION) + new_event, format_noops(1, 1500)):
        result = ingest_text(cluster, text)
        assert result.returncode == 1 and "--resume" in result.stderr, result.stderr
    assert client.get_stream("s")["accepted_seq"] == POSITION

    assert '"skipped_count":1500' in ingest_text(cluster, format_noops(1, 1500), "--resume").stdout
    result = ingest_text(cluster, "\ufeff\n" + format_noops(1, POSITION) + new_event)
    assert f'"skipped_count":{POSITION}' in result.stdout, result.stderr
    assert client.fetch_rows("MATCH (a:A) RETURN a.id", min_positions={"s": POSITION + 1}) == [[1]]


def test_import_refuses_a_stream_with_other_events(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    path = tmp_path / "nodes.csv"
    # Each row fills a block, so sending the last row does not repeat the second.
    note = "x" * (2 << 20)
    path.write_text("id,note\n" + "".join(f"{row},{note}\n" for row in range(6)))

    def start_cluster_with_data() -> Cluster:
        cluster = start_cluster(**LAYOUT)
        cluster.create_client().put_schema(
            {"nodes": {"A": {"id": "int", "props": {"note": "string"}}}}
        )
        cluster.create_client().append_events([upsert_node(("A", 0))], "live")
        return cluster

    first, second = start_cluster_with_data(), start_cluster_with_data()
    arguments = ["import", "--force", "--nodes", f"A={path}", "--url"]
    run_command(*arguments, first.get_url())
    streams = first.create_client().send_request("GET", "/v1/streams").body["streams"]
    [stream] = [stream["name"] for stream in streams if stream["name"] != "live"]
    events = [NOOP if row == 1 else upsert_node(("A", row), note=note) for row in range(5)]
    second.create_client().append_events(events, stream)
    result = run_command(*arguments, second.get_url(), check=False)
    assert result.returncode == 1 and "seq 2 differs" in result.stderr, result.stderr


def test_restore_fits_the_hashes_into_a_small_request_limit(start_cluster, tmp_path):
    options = {"partitions": 1, "replicas": 1, "sequencers": 1}
    source = start_cluster(**options)
    client = source.create_client(socket_timeout_s=120)
    client.append_events([NOOP], "other")
    for first_seq in range(1, 3 * BATCH_SIZE, BATCH_SIZE):
        reply = client.post_events("s", [NOOP] * BATCH_SIZE, first_seq, timeout_ms=100_000)
        reply.get_success_body()
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")

    target = start_cluster(settings={"max_request_bytes": 1 << 20}, **options)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    assert client.get_stream("other")["acknowledged_seq"] == 1
    assert client.post_events("s", [NOOP], 2 * BATCH_SIZE + 1).body["skipped_count"] == 1
