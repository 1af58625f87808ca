"""`ingest`, `query`, `shell` and the Python examples with bad input and failing gateways."""

import contextlib
import gzip
import json
import signal
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Iterator

import pytest

from harness.client import format_events, wait_until
from harness.cluster import BINARY, REPOSITORY, Cluster, run_command
from harness.events import upsert_node

SCHEMA = {"nodes": {"Card": {"id": "string", "props": {"note": "string"}}}, "edges": {}}
EXAMPLES = REPOSITORY / "examples/python"
NOOP = {"op": "noop"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster) -> Cluster:
    cluster = start_module_cluster(partitions=2, storage_nodes=3)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@contextlib.contextmanager
def serve_requests(handler: type[BaseHTTPRequestHandler]) -> Iterator[str]:
    """Yields the server's URL."""
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class ErrorPageHandler(BaseHTTPRequestHandler):
    def send_error_page(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_error(503)

    do_GET = do_POST = send_error_page


def test_ingest_refuses_text_after_gzip(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "events.gz"
    lines = [format_events([NOOP], seq).encode() for seq in (1, 2)]
    path.write_bytes(gzip.compress(lines[0]) + lines[1])
    result = run_command("ingest", "--url", cluster.get_url(), "--stream", "z", path, check=False)
    assert result.returncode == 1 and "not a valid gzip member" in result.stderr


def test_ingest_waits_for_its_highest_seq(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    lines = [format_events([upsert_node(("Card", str(seq)))], seq) for seq in (1, 2)]
    node_ids = [cluster.get_nodes("storage")[0]["id"]]
    command = [BINARY, "ingest", "--url", cluster.get_url(), "--stream", "s"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        print(lines[0], file=process.stdin, flush=True)
        wait_until(lambda: client.get_stream("s")["acknowledged_seq"] == 1, "saved seq 1")
        cluster.signal_nodes(node_ids, signal.SIGSTOP)
        try:
            print(lines[1], file=process.stdin, flush=True)
            wait_until(lambda: client.get_stream("s")["accepted_seq"] == 2, "accepted seq 2")
            print(lines[0], file=process.stdin, flush=True)
            process.stdin.close()
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
        finally:
            cluster.signal_nodes(node_ids, signal.SIGCONT)
        assert json.loads(process.stdout.read())["acknowledged_seq"] == 2


def test_ingest_escapes_control_characters(cluster: Cluster) -> None:
    events = format_events([upsert_node(("A\x9b2J\u202e", "a"))], 1)
    arguments = ["ingest", "--url", cluster.get_url(), "--stream", "c"]
    assert r"A\u009b2J\u202e" in run_command(*arguments, input=events, check=False).stderr


def test_json_output_escapes_control_characters(cluster: Cluster, tmp_path: Path) -> None:
    text = "A\x9b2J\u202e\x7f"
    mapping = [{"op": "upsert_node", "label": "Card", "id": "value.id"}]
    definition = tmp_path / "source.json"
    definition.write_text(json.dumps({"mapping": mapping}))
    message = json.dumps({"value": {"id": text}})
    for arguments in (
        ["source", "preview", "s", "-", "--definition", definition],
        ["query", "--format", "json", "RETURN $text", "--params", json.dumps({"text": text})],
    ):
        output = run_command(*arguments, "--url", cluster.get_url(), input=message).stdout
        assert output.rstrip().isprintable() and json.dumps(text) in json.dumps(json.loads(output))


def test_ingest_outlasts_its_timeout_on_a_slow_link(tmp_path: Path) -> None:
    class SlowHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            for offset in range(size := int(self.headers["Content-Length"]), 0, -8192):
                self.rfile.read(min(offset, 8192))
                time.sleep(17 * min(offset, 8192) / max(size, 1 << 20))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"accepted_seq":1,"acknowledged_seq":1,"epoch":1,"skipped_count":0}')

    path = tmp_path / "events.jsonl"
    path.write_text(format_events([NOOP] * 100_000, 1))
    with serve_requests(SlowHandler) as url:
        run_command("ingest", "--url", url, "--stream", "s", path)


@pytest.mark.parametrize("option", ["--max-staleness-ms", "--min-epoch", "--at-epoch"])
def test_query_refuses_an_invalid_bound(cluster: Cluster, option: str) -> None:
    for value in ("", " ", "-1"):
        arguments = ["query", "--url", cluster.get_url(), option, value, "RETURN 1"]
        result = run_command(*arguments, check=False)
        assert result.returncode == 2 and option in result.stderr


@pytest.mark.parametrize(
    ("script", "expected_message"),
    [
        ("RETURN 1; /* note\nRETURN 2;", "unterminated comment"),
        (":param card => 'c-9'\nRETURN $card;", "NAME=VALUE"),
    ],
)
def test_shell_refuses_a_malformed_script(
    cluster: Cluster, script: str, expected_message: str
) -> None:
    result = run_command("shell", "--url", cluster.get_url(), input=script, check=False)
    assert result.returncode == 1 and expected_message in result.stderr


def test_clients_fail_over_after_an_error_page(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "events.jsonl").write_text(json.dumps(NOOP))
    with serve_requests(ErrorPageHandler) as url:
        for name in ("query", "shell"):
            run_command(name, "--url", f"{url},{cluster.get_url()}", input="RETURN 1")
        producer = [sys.executable, EXAMPLES / "produce_events.py", tmp_path / "events.jsonl"]
        subprocess.run([*producer, "proxied", url, cluster.get_url()], check=True)
        scorer = [sys.executable, EXAMPLES / "score_checkout.py", url, "checkout-1", "c", "d"]
        output = subprocess.run(scorer, stdout=subprocess.PIPE).stdout
    assert json.loads(output)["decision"] == "review"


def test_timed_out_query_is_not_repeated(cluster: Cluster) -> None:
    class TimeoutHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            body = b'{"error": {"code": "DEADLINE_EXCEEDED", "message": "", "retryable": true}}'
            self.send_response(504)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with serve_requests(TimeoutHandler) as url:
        urls = f"{url},{cluster.get_url()}"
        result = run_command("query", "--url", urls, "RETURN 1", check=False)
    assert result.returncode == 1 and "DEADLINE_EXCEEDED" in result.stderr


def test_example_producer_refuses_a_different_file(cluster: Cluster, tmp_path: Path) -> None:
    def produce_cards(card_ids: str) -> subprocess.CompletedProcess:
        path = tmp_path / "events.jsonl"
        path.write_text("".join(json.dumps(upsert_node(("Card", id))) + "\n" for id in card_ids))
        command = [sys.executable, EXAMPLES / "produce_events.py", path, "p", cluster.get_url()]
        return subprocess.run(command, capture_output=True)

    assert [produce_cards(card_ids).returncode for card_ids in ("abc", "abcd")] == [0, 0]
    assert [produce_cards(card_ids).returncode for card_ids in ("xy", "", "xbcd")] == [1, 1, 1]


def test_gateways_share_the_timeout_of_a_query() -> None:
    timeouts_ms: list[int] = []

    class StalledHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            timeouts_ms.append(request["timeout_ms"])
            time.sleep(request["timeout_ms"] / 1000)
            body = b'{"error": {"code": "UNAVAILABLE", "message": "", "retryable": true}}'
            self.send_response(503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with serve_requests(StalledHandler) as url:
        arguments = ["--url", ",".join([url] * 3), "--timeout-ms", "1500", "RETURN 1"]
        result = run_command("query", *arguments, check=False)
    assert result.returncode == 1 and "UNAVAILABLE" in result.stderr
    assert timeouts_ms == [1500, 500, 500]


@pytest.mark.parametrize(
    "arguments",
    [
        ["import"],
        ["import", "--nodes", "foo"],
        ["import", "--nodes", "A=a.csv", "--delimiter", "ab"],
        ["import", "--nodes", "A=a.csv", "--encoding", "bogus"],
        ["query", "RETURN 1", "--timeout-ms", "0"],
        ["query", "RETURN 1", "--min-epoch", "1", "--at-epoch", "1"],
        ["query", "RETURN 1", "--max-staleness-ms", "1", "--at-epoch", "1"],
        ["query", "RETURN 1", "--param", "x"],
        ["query", "RETURN 1", "--params", "[]"],
        ["status", "--url", "http://127.0.0.1:port"],
    ],
)
def test_invalid_arguments_exit_with_2(cluster: Cluster, arguments: list[str]) -> None:
    assert run_command(*arguments, "--url", cluster.get_url(), check=False).returncode == 2


def test_invalid_setting_exits_with_2(tmp_path) -> None:
    arguments = ["--dir", tmp_path / "cluster", "--set", "foo"]
    assert run_command("cluster", "start", *arguments, check=False).returncode == 2
