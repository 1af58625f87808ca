"""The example producer with a file that is longer than the cluster's window of compared events."""

import json
import socket
import subprocess
import sys
from pathlib import Path

from harness.client import wait_until
from harness.cluster import REPOSITORY
from harness.events import upsert_node
from harness.noop_streams import SMALL_WINDOW_SETTINGS

NOOP = {"op": "noop"}
# Large batches reach the same code with fewer requests.
PROGRAM = """import sys, produce_events as example
example.BATCH_SIZE = example.REPLAY_BATCH_SIZE = int(sys.argv[1])
example.produce_events(sys.argv[2], "p", sys.argv[3:])"""


def run_producer(
    url: str, path: Path, events: list[dict], batch_size: int, *other_urls: str
) -> subprocess.CompletedProcess:
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    return subprocess.run(
        [sys.executable, "-B", "-c", PROGRAM, str(batch_size), path, url, *other_urls],
        cwd=REPOSITORY / "examples/python",
        capture_output=True,
        text=True,
    )


def test_early_difference_is_found_by_the_sum(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(SMALL_WINDOW_SETTINGS, partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": {"id": "string"}}})
    events = [NOOP] * 102_000
    url, path = cluster.get_url(), tmp_path / "events.jsonl"
    assert run_producer(url, path, events, 10_000).returncode == 0
    # No request of 999 events holds a whole block.
    changed_events = [NOOP, upsert_node(("Card", "a")), *events]
    assert "cannot verify" in run_producer(url, path, changed_events, 999).stderr
    result = run_producer(url, path, [*events, NOOP], 999)
    assert result.stdout.splitlines() == ["saved up to 102000", "saved up to 102001"]


def test_batches_of_an_open_pipe_are_sent(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    script = REPOSITORY / "examples/python/produce_events.py"
    command = [sys.executable, "-B", script, "/dev/stdin", "p", cluster.get_url()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        process.stdin.write((json.dumps(NOOP) + "\n") * 100)
        process.stdin.flush()
        wait_until(lambda: client.get_stream("p")["acknowledged_seq"] == 100, "first batch")
    assert process.returncode == 0


def test_failed_gateway_is_not_used_again(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        failed_url = f"http://127.0.0.1:{unlistening.getsockname()[1]}"
        result = run_producer(failed_url, tmp_path / "a", [NOOP] * 35, 10, cluster.get_url())
    assert result.returncode == 0 and result.stderr.count("refused") == 1
