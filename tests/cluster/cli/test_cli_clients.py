"""`schema`, `ingest`, `query` and `shell`."""

import gzip
import json
import os
import pty
import select
import subprocess

import pytest

from harness.client import format_events, wait_until
from harness.cluster import BINARY, read_process_state, reserve_port_range, run_command
from harness.events import upsert_edge, upsert_node

SCHEMA = {
    "nodes": {"Card": {"id": "string", "props": {"note": "string"}}},
    "edges": {"LINKED": {"endpoints": [["Card", "Card"]]}},
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(partitions=2, storage_nodes=3)
    run_command("schema", "--url", cluster.get_url(), "-", input=json.dumps(SCHEMA))
    events = [
        upsert_node(("Card", "a"), note="=x"),
        upsert_edge("LINKED", ("Card", "a"), ("Card", "b")),
    ]
    cluster.create_client().append_events(events)
    return cluster


@pytest.fixture
def run_client(cluster):
    return lambda name, *arguments, **options: run_command(
        name, "--url", cluster.get_url(), *arguments, **options
    )


def test_schema_is_printed_and_an_invalid_one_is_refused(run_client):
    assert json.loads(run_client("schema").stdout)["nodes"]["Card"]["props"] == {"note": "string"}
    result = run_client("schema", "-", input='{"nodes": {}}', check=False)
    assert result.returncode == 1 and "INVALID_SCHEMA" in result.stderr


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_schema_and_query_files_may_have_windows_encodings(run_client, tmp_path, encoding):
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA), encoding)
    (tmp_path / "query.txt").write_text("RETURN 'é' AS letter\r\n", encoding)
    assert json.loads(run_client("schema", tmp_path / "schema.json").stdout)["epoch"] > 0
    result = run_client("query", "--file", tmp_path / "query.txt", "--format", "csv")
    assert result.stdout.split() == ["letter", "é"]


def test_mistyped_subcommand_and_column_are_named(run_client, tmp_path):
    result = run_command("qurey", check=False)
    assert result.returncode == 2 and '"qurey" is not a subcommand' in result.stderr
    (tmp_path / "cards.csv").write_text("id\na\n")
    arguments = ["--dry-run", "--nodes", f"Card={tmp_path}/cards.csv", "--column", "nubmer=id"]
    assert 'no file has the column "nubmer"' in run_client("import", *arguments).stderr


def test_ingest_names_the_line_that_exceeds_max_request_bytes(start_cluster) -> None:
    cluster = start_cluster({"max_request_bytes": 1 << 20}, partitions=1, replicas=1)
    lines = format_events([{"op": "noop"}] * 2, 1) + f'{{"seq": 3, {" " * (2 << 20)}"op": "noop"}}'
    arguments = ["--url", cluster.get_url(), "--stream", "s"]
    result = run_command("ingest", *arguments, input=lines, check=False)
    assert result.returncode == 1 and "standard input: line 3: LIMIT_EXCEEDED" in result.stderr


def test_ingest_is_repeatable_and_reports_the_line_in_the_file(run_client, tmp_path):
    lines = format_events([upsert_node(("Card", "bulk"), note="n" * 99)] * 40_000, 1)
    path = tmp_path / "events.jsonl.gz"
    path.write_bytes(gzip.compress((lines + "\n{oops\n").encode()))
    result = run_client("ingest", "--stream", "bulk", path, check=False)
    assert result.returncode == 1 and f"{path}: line 40002: INVALID_EVENT" in result.stderr
    for _ in range(2):
        reply = json.loads(run_client("ingest", "--stream", "bulk", input=lines.rstrip()).stdout)
        assert reply["acknowledged_seq"] == 40_000
    assert reply["skipped_count"] == 40_000
    result = run_client("ingest", "--stream", "bulk", input=format_events([{"op": "noop"}], 40_001))
    assert json.loads(result.stdout)["skipped_count"] == 0


def test_ingest_forwards_standard_input_as_it_arrives(cluster):
    client = cluster.create_client()
    arguments = [BINARY, "ingest", "--url", cluster.get_url(), "--stream", "piped"]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, text=True) as process:
        print('{"seq": 1, "op": "noop"}', file=process.stdin, flush=True)
        wait_until(lambda: client.get_stream("piped")["acknowledged_seq"] == 1, "acknowledgement")
    assert process.returncode == 0


def test_query_formats_and_parameters(run_client):
    query = "MATCH (c:Card {id: $card}) RETURN c.note AS note, $number + 1 AS number"
    arguments = ["--param", "card=a", "--params", '{"number": 1}', query]
    table = run_client("query", *arguments).stdout
    assert table.startswith("note | number\n-----+-------\n=x   | 2\n(1 row; epoch ")
    assert run_client("query", "--format", "csv", *arguments).stdout == "note,number\n'=x,2\n"
    reply = json.loads(run_client("query", "--format", "json", *arguments).stdout)
    assert reply["rows"] == [["=x", 2]]


def test_query_error_points_at_the_column(run_client):
    result = run_client("query", input="MATCH (c:Card)\nRETURN 'é', missing", check=False)
    assert result.returncode == 1 and result.stdout == ""
    assert result.stderr.endswith("\n  RETURN 'é', missing\n              ^\n")


def test_unreachable_url_fails_or_is_skipped(cluster):
    unused_port, port_lock = reserve_port_range()
    with port_lock:
        url = f"http://127.0.0.1:{unused_port}"
        for command in (["status"], ["schema"], ["query", "RETURN 1"]):
            result = run_command(*command, "--url", url, check=False)
            assert result.returncode == 1 and "Connection refused" in result.stderr
            run_command(*command, "--url", f"{url},{cluster.get_url()}")


def test_shell_script_stops_at_the_first_error(run_client):
    script = ":format csv\n:param n=2\nRETURN ';' AS a,\n$n AS b; RETURN x;\nRETURN 3;"
    result = run_client("shell", input=script, check=False)
    assert (result.returncode, result.stdout) == (1, 'a,b\n";",2\n')


def test_shell_profile_shows_rounds_partitions_and_edges(run_client):
    script = ":schema\nPROFILE MATCH (:Card {id: 'a'})-[:LINKED]->(c) RETURN c.note"
    output = run_client("shell", input=script).stdout
    assert "(:Card)-[:LINKED]->(:Card)" in output
    assert all(word in output for word in ("round", "partition", "edges"))
    assert "\nQuery\n" in output, "the plan has one operator per line"


class Terminal:
    """Runs the shell on a pseudo-terminal."""

    def __init__(self, url: str, history_path):
        environment = {**os.environ, "EPOCHGRAPH_HISTORY": str(history_path), "TERM": "xterm"}
        self.pid, self.descriptor = pty.fork()
        if self.pid == 0:
            os.execve(BINARY, [BINARY, "shell", "--url", url], environment)
        self.type_keys("", "epochgraph> ")

    def type_keys(self, keys: str, expected_text: str, prompt: str = "> ") -> None:
        """Waits for `expected_text`, with `prompt` at the end of the output."""
        os.write(self.descriptor, keys.encode())
        output = b""
        while not (expected_text.encode() in output and output.endswith(prompt.encode())):
            assert select.select([self.descriptor], [], [], 30)[0], output
            output += os.read(self.descriptor, 4096)
        # libedit prints the prompt before it sets the terminal mode and starts to read.
        wait_until(lambda: read_process_state(self.pid) == "S", "read of the terminal")

    def quit_shell(self) -> None:
        os.write(self.descriptor, b":quit\n")
        assert os.waitpid(self.pid, 0)[1] == 0
        os.close(self.descriptor)


def test_interactive_shell_edits_lines_and_keeps_history(cluster, tmp_path):
    terminal = Terminal(cluster.get_url(), tmp_path / "history")
    terminal.type_keys("RETURN nothing;\n", "^")
    terminal.type_keys("RETURN 'discarded\n", "...", "... ")
    terminal.type_keys("\x03", "epochgraph> ")
    terminal.type_keys("6 *\x01RETURN \n", "...", "... ")
    terminal.type_keys("7 AS product;\n", "\n42\r\n(1 row; epoch")
    terminal.quit_shell()

    terminal = Terminal(cluster.get_url(), tmp_path / "history")
    terminal.type_keys("\x1b[A\x1b[A\n", "\n42\r\n")
    terminal.quit_shell()


def test_interactive_shell_keeps_pasted_tabs(cluster, tmp_path) -> None:
    terminal = Terminal(cluster.get_url(), tmp_path / "history")
    terminal.type_keys("RETURN\tsize('a\tb') * 14 AS product;\n", "\n42\r\n")
    terminal.quit_shell()
