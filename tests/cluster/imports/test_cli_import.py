"""`import` on a running cluster. import_files_test.cc covers the spellings of CSV."""

import collections
import csv
import gzip
import itertools
import random
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY, TEST_DATA, Cluster, run_command
from harness.events import upsert_node
from harness.holding_proxy import HoldingProxy

SCHEMA = {
    "nodes": {"Account": {"id": "int", "props": {"name": "string", "opened_at": "timestamp"}}},
    "edges": {
        "SENT": {"endpoints": [["Account", "Account"]], "id": "int", "props": {"amount": "float"}}
    },
}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(partitions=2, storage_nodes=3, settings={"max_request_bytes": 1 << 20})
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def run_import(cluster, *arguments, check=True):
    return run_command("import", "--url", cluster.get_url(), *arguments, check=check)


def write_transfers(path, row_count: int) -> str:
    """Returns the value of --edges."""
    rows = (f"{index % 977},{index % 983},{index},{index}.5\n" for index in range(row_count))
    path.write_text("from,to,id,amount\n" + "".join(rows))
    return f"SENT:Account:Account={path}"


def test_spreadsheet_and_gzip_files_load_in_order(cluster, tmp_path):
    (tmp_path / "a.csv").write_bytes(
        '\ufeffID;Name;Opened At\r\n1;old;\r\n;;\r\n2;"";2027-01-06 09:30:00 UTC\r\n'.encode()
    )
    (tmp_path / "b.csv").write_text('id,name\n1,"Zoë\n""Z"""\n3,\n')
    (tmp_path / "e.gz").write_bytes(gzip.compress(b"payer\tto\tamount\n1\t2\t5\n1\t2\t7.25\n"))
    run_import(
        cluster,
        *["--edges", f"SENT:Account:Account={tmp_path}/e.gz", "--id-from", "amount"],
        *["--nodes", f"Account={tmp_path}/a.csv", f"Account={tmp_path}/b.csv"],
        *["--column", "payer=from", "--quoting", "csv"],
    )
    client = cluster.create_client()
    assert client.fetch_rows(
        "MATCH (a:Account) RETURN a.id, a.name, a.opened_at ORDER BY a.id"
    ) == [
        [1, 'Zoë\n"Z"', None],
        [2, "", "2027-01-06T09:30:00.000Z"],
        [3, None, None],
    ]
    edges = client.fetch_rows("MATCH (a)-[s:SENT]->(b) RETURN a.id, b.id, s.amount")
    assert sorted(edges) == [[1, 2, 5.0], [1, 2, 7.25]]


def write_keyed_file(path: Path, rows: list[tuple[int, int, str, int]]) -> list[str]:
    """Returns the arguments that import the file."""
    lines = (",".join(map(str, row)) + "\n" for row in rows)
    path.write_text("from,to,reference,amount\n" + "".join(lines))
    return ["--id-from", "reference", "--edges", f"SENT:Account:Account={path}"]


def fetch_transfers(cluster: Cluster) -> list[list]:
    query = "MATCH (a)-[s:SENT]->(b) RETURN a.id, b.id, s.amount"
    return sorted(cluster.create_client().fetch_rows(query))


def test_successful_imports_store_exactly_their_rows(cluster: Cluster, tmp_path: Path) -> None:
    """The files overlap, reorder and correct each other's rows, and some repeat a key."""
    generator = random.Random(4)
    keys = list(itertools.product(range(3), range(3), "abcd"))
    expected_amounts = {}
    exit_statuses = set()
    for _ in range(16):
        rows = [(*key, generator.randrange(1000)) for key in generator.choices(keys, k=6)]
        result = run_import(cluster, *write_keyed_file(tmp_path / "a.csv", rows), check=False)
        amounts = {row[:3]: row[3] for row in rows}
        assert result.returncode == (0 if len(amounts) == len(rows) else 1), result.stderr
        exit_statuses.add(result.returncode)
        if result.returncode == 0:
            expected_amounts.update(amounts)
        expected = sorted([*key[:2], amount] for key, amount in expected_amounts.items())
        assert fetch_transfers(cluster) == expected
    assert exit_statuses == {0, 1}


@pytest.mark.parametrize(
    "stream",
    ["import-0123456789abcdef-1", "import-0123456789abcdef-run1-AA", "recovered-epoch-7"],
)
def test_id_from_needs_new_rows_after_an_earlier_release(
    cluster: Cluster, tmp_path: Path, stream: str
) -> None:
    cluster.create_client().append_events([{"op": "noop"}], stream)
    run_import(cluster, "--force", "--edges", write_transfers(tmp_path / "ids.csv", 1))
    arguments = ["--force", *write_keyed_file(tmp_path / "a.csv", [(1, 2, "a", 7)])]
    result = run_import(cluster, *arguments, check=False)
    assert result.returncode == 1 and "--new-rows" in result.stderr
    assert fetch_transfers(cluster) == [[0, 0, 0.5]]
    run_import(cluster, *arguments, "--new-rows")
    assert fetch_transfers(cluster) == [[0, 0, 0.5], [1, 2, 7]]


@pytest.mark.parametrize("option", ["--number-rows", "--first-row-number 5", "--force-ids"])
def test_removed_option_names_its_replacement(option: str) -> None:
    result = run_command("import", *option.split(), "--edges", "SENT:A:A=a.csv", check=False)
    assert result.returncode == 2
    assert f"{option.split()[0]} was removed" in result.stderr and "--id-from" in result.stderr


def test_timestamp_formats_apply_to_their_columns(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("id,opened_at\n1,20240102\n2,2024-01-02\n3,1704153600000.0\n")
    (tmp_path / "b.csv").write_text("id,day\n4,45293\n")
    arguments = ["--nodes", f"Account={tmp_path}/a.csv", f"Account={tmp_path}/b.csv"]
    arguments += ["--column", "day=opened_at", "--timezone", "UTC"]
    assert 'line 2, column 2 "opened_at"' in run_import(cluster, *arguments, check=False).stderr
    run_import(cluster, *arguments, "--timestamp-format", "%Y%m%d", "day=excel")
    rows = cluster.create_client().fetch_rows("MATCH (a:Account) RETURN a.opened_at")
    assert rows == [["2024-01-02T00:00:00.000Z"]] * 4


def test_error_in_the_last_row_loads_nothing(cluster, tmp_path):
    edges = write_transfers(tmp_path / "e.csv", 100_000)
    with open(tmp_path / "e.csv", "a") as file:
        file.write("1,2,3,much\n")
    result = run_import(cluster, "--edges", edges, check=False)
    assert result.returncode == 1
    assert 'e.csv: line 100002, column 4 "amount": "much"' in result.stderr
    assert cluster.create_client().get_status()["streams"] == []


def test_live_stream_is_overwritten_only_with_force(cluster, tmp_path):
    client = cluster.create_client()
    (tmp_path / "a.csv").write_text("id,name\n1,from file\n")
    nodes = ["--nodes", f"Account={tmp_path}/a.csv"]
    run_import(cluster, *nodes)
    assert "1 of 1 rows are already loaded" in run_import(cluster, *nodes).stderr
    client.append_events([upsert_node(("Account", 1), name="live")], stream="payments")
    result = run_import(cluster, *nodes, check=False)
    assert result.returncode == 1 and '"payments"' in result.stderr and "--force" in result.stderr
    assert client.fetch_rows("MATCH (a:Account) RETURN a.name") == [["live"]]
    run_import(cluster, *nodes, "--force")
    assert client.fetch_rows("MATCH (a:Account) RETURN a.name") == [["from file"]]


@pytest.mark.parametrize("killed_process", ["importer", "gateway"])
def test_import_survives_a_kill(cluster, tmp_path, killed_process):
    row_count = 400_000
    edges = write_transfers(tmp_path / "e.csv", row_count)
    client = cluster.create_client(1)
    first_gateway = cluster.get_nodes("gateway")[0]
    with HoldingProxy(first_gateway["http"], "/events") as proxy:
        urls = f"{proxy.url},{cluster.get_url(1)}"
        with subprocess.Popen(
            [BINARY, "import", "--url", urls, "--edges", edges, "--threads", "1"]
        ) as importer:
            proxy.wait_for_held_reply()
            if killed_process == "importer":
                importer.kill()
            else:
                cluster.signal_nodes([first_gateway["id"]], signal.SIGKILL)
            proxy.drop_held_replies()
    if killed_process == "importer":
        assert importer.returncode == -signal.SIGKILL
        assert "Resuming" in run_import(cluster, "--edges", edges).stderr
    else:
        assert importer.returncode == 0
    (stream,) = client.get_status()["streams"]
    assert client.get_stream(stream["name"])["accepted_seq"] == row_count
    rows = client.fetch_rows(
        "MATCH ()-[s:SENT]->() RETURN count(s), sum(s.amount)",
        min_positions={stream["name"]: row_count},
        timeout_ms=60_000,
    )
    assert rows == [[row_count, row_count**2 / 2]]


@pytest.mark.skipif(not (TEST_DATA / "amlsim").is_dir(), reason="the AMLSim sample is not present")
def test_amlsim_loads_with_an_id_column_and_its_patterns_match(start_cluster, tmp_path):
    cluster = start_cluster(partitions=4, storage_nodes=3)
    client = cluster.create_client()
    account = {"isFraud": "bool", "init_balance": "float", "fraudStep": "int"}
    transfer = {"endpoints": [["A", "A"]], "id": "int", "props": {"value": "float", "time": "int"}}
    client.put_schema({"nodes": {"A": {"id": "int", "props": account}}, "edges": {"T": transfer}})
    path = TEST_DATA / "amlsim/transactions.csv"
    arguments = ["--nodes", f"A={TEST_DATA}/amlsim/nodes.csv"]
    arguments += ["--column", "nodeid=id", "sourceNodeId=from", "targetNodeId=to", "--edges"]
    result = run_import(cluster, *arguments, f"T:A:A={path}", "--id-from=value,time", check=False)
    assert "same endpoints and --id-from key" in result.stderr
    lines = (
        f"{index or 'id'},{line}\n" for index, line in enumerate(path.read_text().splitlines())
    )
    (tmp_path / "transactions.csv").write_text("".join(lines))
    run_import(cluster, *arguments, f"T:A:A={tmp_path}/transactions.csv")
    targets = collections.defaultdict(collections.Counter)
    sources = collections.defaultdict(set)
    with open(TEST_DATA / "amlsim/transactions.csv", newline="") as file:
        for row in csv.DictReader(file):
            targets[int(row["sourceNodeId"])][int(row["targetNodeId"])] += 1
            sources[int(row["targetNodeId"])].add(int(row["sourceNodeId"]))
    cycle_count = sum(
        targets[first][second] * targets[second][third] * targets[third][first]
        for first in list(targets)
        for second in targets[first]
        for third in targets[second]
        if first < second and first < third and second != third
    )
    fan_in_counts = sorted([target, len(s)] for target, s in sources.items() if len(s) >= 20)
    assert cycle_count > 0 and fan_in_counts

    def fetch_rows(query):
        return client.fetch_rows(query, timeout_ms=120_000)

    assert fetch_rows("MATCH (a:A) WHERE a.isFraud RETURN count(a)") == [[1804]]
    assert fetch_rows("MATCH ()-[t:T]->() RETURN count(t)") == [[120_558]]
    assert fetch_rows(
        "MATCH (a:A)-[:T]->(b:A)-[:T]->(c:A)-[:T]->(a) "
        "WHERE a.id < b.id AND a.id < c.id AND b <> c RETURN count(*)"
    ) == [[cycle_count]]
    assert fan_in_counts == fetch_rows(
        "MATCH (s:A)-[:T]->(t:A) WITH t, count(DISTINCT s) AS source_count "
        "WHERE source_count >= 20 RETURN t.id, source_count ORDER BY t.id"
    )


def test_encoding_of_one_file_does_not_garble_another(cluster, tmp_path) -> None:
    (tmp_path / "a.csv").write_text("id,name\n1,Zoë\n", "windows-1252")
    (tmp_path / "b.tsv").write_text('id\tname\n2\t"Zoë\n', "utf-8")
    arguments = ["--nodes", f"Account={tmp_path}/a.csv", f"Account={tmp_path}/b.tsv"]
    result = run_import(cluster, *arguments, "--encoding", "windows-1252", check=False)
    assert result.returncode == 2 and "--encoding FILE=windows-1252" in result.stderr
    run_import(cluster, *arguments, "--encoding", "a.csv=windows-1252", "--quoting", "none")
    rows = cluster.create_client().fetch_rows("MATCH (a:Account) RETURN a.name ORDER BY a.id")
    assert rows == [["Zoë"], ['"Zoë']]


def test_ambiguous_files_load_only_with_the_named_option(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.create_client()
    positions = "--column #1=id #2=name"
    expected_names: list[str | None] = []
    for text, options, declaration, names in [
        ('id,name\n1,"Big Al\n2, 15"\n', "", "--quoting none", ['"Big Al', ' 15"']),
        ('id,name\n3,"Main St\n4, NY"\n', "", "--quoting csv", ["Main St\n4, NY"]),
        ('"id","name"\n"5","NA"\n', "--null NA", "--quoted-null text", ["NA"]),
        ('"id","name"\n"6","NA"\n', "--null NA", "--quoted-null null", [None]),
        ("7,ID\n8,name\n", positions, "--no-header", ["ID", "name"]),
        ("9,Ann\n", positions, "--no-header Account", ["Ann"]),
        ("0,1\n10,Bo\n", positions, "--header", ["Bo"]),
        ("2027,May\nid,name\n11,Cy\n", "", "--skip-titles", ["Cy"]),
    ]:
        (tmp_path / "a.csv").write_text(text)
        arguments = ["--nodes", f"Account={tmp_path}/a.csv", *options.split()]
        result = run_import(cluster, *arguments, check=False)
        assert result.returncode == 1 and declaration in result.stderr
        run_import(cluster, *declaration.split(), *arguments)
        expected_names += names
        rows = client.fetch_rows("MATCH (a:Account) RETURN a.name ORDER BY a.id")
        assert [name for (name,) in rows] == expected_names
