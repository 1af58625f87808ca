"""A repeated file neither stores its edges twice nor adds to a sum again."""

import copy
import gzip
import json
from pathlib import Path

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster, run_command
from harness.commands import kill_command_at_request
from harness.events import suppress_node, upsert_edge
from harness.import_tokens import ADMIN_TOKEN, start_cluster_with_tokens

SUMMED_LABEL = {
    "id": "int",
    "props": {"total": "int", "at": "timestamp"},
    "merge": {"total": "sum"},
}
SCHEMA = {
    "nodes": {"A": SUMMED_LABEL},
    "edges": {"SENT": {"endpoints": [["A", "A"]], "id": "int", "props": {"at": "timestamp"}}},
}
SHARD_OPTIONS = ["--shard-count", 1, "--shard-index", 0]
UTC, BERLIN = ["--timezone", "UTC"], ["--timezone", "Europe/Berlin"]


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=2, replicas=1, sequencers=1, gateways=1, storage_nodes=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def run_import(cluster: Cluster, *arguments: object) -> str:
    return run_command("import", "--url", cluster.get_url(), *arguments).stderr


def get_refusal(cluster: Cluster, *arguments: object) -> str:
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


def fetch_row(cluster: Cluster, query: str) -> list:
    return cluster.create_client().fetch_rows(query, max_staleness_ms=0, timeout_ms=60_000)[0]


def write_transfers(path: Path, row_count: int, first_index: int = 0) -> list[str]:
    indexes = range(first_index, first_index + row_count)
    rows = [f"1,2,2027-01-06 09:{index:02},{index}.50,NA\n" for index in indexes]
    path.write_text("from,to,at,amount,note\n" + "".join(rows))
    return ["--edges", f"SENT:A:A={path}", "--id-from", "at,amount,note"]


def put_edge_properties(cluster: Cluster, directory: Path, properties: dict[str, str]) -> None:
    schema = copy.deepcopy(SCHEMA)
    schema["edges"]["SENT"]["props"] = properties
    path = directory / "schema.json"
    path.write_text(json.dumps(schema))
    run_command("schema", path, "--allow-data-loss", "--url", cluster.get_url())


def append_run_of_release_030(client: Client) -> None:
    """The id and the stream are those that 0.3.0 made of the first row of write_transfers."""
    event = upsert_edge("SENT", ("A", 1), ("A", 2), at="2027-01-06T09:00:00Z")
    client.append_events([event | {"id": 7344559402325784357}], "import-8aa344eedca3a8ec-run1-v2")


@pytest.mark.parametrize(
    "properties",
    [{}, {"at": "timestamp", "amount": "float"}, {"amount": "float"}],
    ids=["drop", "add", "drop-and-add"],
)
def test_key_types_of_release_030_are_recovered(cluster: Cluster, tmp_path: Path, properties: dict):
    append_run_of_release_030(cluster.create_client())
    put_edge_properties(cluster, tmp_path, properties)
    for row_count in [1, 2]:
        run_import(cluster, *write_transfers(tmp_path / "a.csv", row_count), *UTC)
        assert fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s)") == [row_count]


def test_key_of_release_030_outlives_a_new_property(cluster: Cluster, tmp_path: Path):
    append_run_of_release_030(cluster.create_client())
    put_edge_properties(cluster, tmp_path, {"at": "timestamp", "amount": "float"})
    for row_count in [2, 1]:
        run_import(cluster, *write_transfers(tmp_path / "a.csv", row_count), *UTC)
        assert fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s), sum(s.amount)") == [
            2,
            2.0,
        ]


@pytest.mark.parametrize("is_added_again", [False, True])
def test_dropped_key_property_needs_a_command_of_release_030(
    cluster: Cluster, tmp_path: Path, is_added_again: bool
):
    append_run_of_release_030(cluster.create_client())
    put_edge_properties(cluster, tmp_path, {})
    if is_added_again:
        put_edge_properties(cluster, tmp_path, {"at": "timestamp"})
    error = get_refusal(cluster, *write_transfers(tmp_path / "a.csv", 1, first_index=1), *UTC)
    assert 'dropped property "at"' in error
    for row_count in [1, 2]:
        run_import(cluster, *write_transfers(tmp_path / "a.csv", row_count), *UTC)
    assert fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s)") == [2]


def test_copy_of_an_export_knows_the_dropped_key_property(
    cluster: Cluster, start_cluster, tmp_path: Path
):
    append_run_of_release_030(cluster.create_client())
    put_edge_properties(cluster, tmp_path, {})
    for name in ["copy", "copy_of_copy"]:
        run_command("export", "--url", cluster.get_url(), "--to", tmp_path / name)
        cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1, storage_nodes=1)
        run_import(cluster, "--from", tmp_path / name)
        error = get_refusal(cluster, *write_transfers(tmp_path / "a.csv", 1, first_index=1), *UTC)
        assert 'dropped property "at"' in error
    put_edge_properties(cluster, tmp_path, {"at": "timestamp"})
    run_import(cluster, *write_transfers(tmp_path / "a.csv", 2), *UTC, "--new-ids")
    run_import(cluster, *write_transfers(tmp_path / "a.csv", 3), *UTC)
    assert count_edges(cluster) == 3


def export_as_release_030(cluster: Cluster, directory: Path) -> None:
    """Like that of 0.3.0, the export's manifest has no trace of a dropped property."""
    run_command("export", "--url", cluster.get_url(), "--to", directory)
    manifest = json.loads((directory / "manifest.json").read_text())
    del manifest["import_records"], manifest["checksum"]
    (directory / "manifest.json").write_text(json.dumps(manifest | {"format_version": 1}))


def copy_as_release_030(cluster: Cluster, start_cluster, directory: Path) -> Cluster:
    export_as_release_030(cluster, directory)
    target = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1, storage_nodes=1)
    run_import(target, "--from", directory)
    return target


def test_stored_row_shows_an_unrecorded_dropped_property(
    cluster: Cluster, start_cluster, tmp_path: Path
):
    append_run_of_release_030(cluster.create_client())
    put_edge_properties(cluster, tmp_path, {})
    cluster = copy_as_release_030(cluster, start_cluster, tmp_path / "export")
    arguments = [*write_transfers(tmp_path / "a.csv", 2), *UTC]
    assert 'type timestamp, so version 0.3.0 hashed it as a dropped property "at"' in get_refusal(
        cluster, *arguments
    )
    put_edge_properties(cluster, tmp_path, {"at": "timestamp"})
    run_import(cluster, *arguments)
    assert count_edges(cluster) == 2


def add_amount_through_a_stream(cluster: Cluster, directory: Path) -> None:
    put_edge_properties(cluster, directory, {"at": "timestamp", "amount": "float"})
    event = upsert_edge("SENT", ("A", 3), ("A", 4), amount=1.0) | {"id": 1}
    cluster.create_client().append_events([event], "live")


def test_stored_text_row_and_an_edge_with_the_property_are_refused(
    cluster: Cluster, tmp_path: Path
):
    append_run_of_release_030(cluster.create_client())
    add_amount_through_a_stream(cluster, tmp_path)
    # The stored row is the last one of the second block.
    path = tmp_path / "a.csv"
    arguments = write_transfers(path, 1)
    header, stored_row = path.read_text().splitlines(keepends=True)
    rows = [f"{index},2,2027-01-07 09:00,1.50,NA\n" for index in range(40_000)]
    path.write_text("".join([header, *rows, stored_row]))
    assert "repeat the last command" in get_refusal(cluster, *arguments, *UTC, "--force")
    for options in [["--column", "amount="], []]:
        run_import(cluster, *arguments, *UTC, "--force", *options)
        assert count_edges(cluster) == 40_002


def assert_refusal_of_the_stored_row(cluster: Cluster, path: Path) -> None:
    """The first import has no row of 0.3.0, and so has to assume the types."""
    edge_count = count_edges(cluster)
    for row_count in [1, 2]:
        run_import(cluster, *write_transfers(path, row_count, first_index=1), *UTC, "--force")
    arguments = [*write_transfers(path, 3), *UTC, "--force"]
    assert "leave out the rows" in get_refusal(cluster, *arguments)
    assert count_edges(cluster) == edge_count + 2
    run_import(cluster, *arguments, "--new-ids")
    run_import(cluster, *write_transfers(path, 4), *UTC, "--force")
    assert count_edges(cluster) == edge_count + 4


def test_assumed_property_type_is_checked_by_later_imports(cluster: Cluster, tmp_path: Path):
    append_run_of_release_030(cluster.create_client())
    add_amount_through_a_stream(cluster, tmp_path)
    assert_refusal_of_the_stored_row(cluster, tmp_path / "a.csv")


def test_assumed_text_of_a_copy_is_checked_by_later_imports(
    cluster: Cluster, start_cluster, tmp_path: Path
):
    append_run_of_release_030(cluster.create_client())
    put_edge_properties(cluster, tmp_path, {})
    cluster = copy_as_release_030(cluster, start_cluster, tmp_path / "export")
    assert_refusal_of_the_stored_row(cluster, tmp_path / "a.csv")


def write_fees(path: Path, *fees: str, first_index: int = 0) -> list[str]:
    rows = [f"1,2,r{index},{fee}\n" for index, fee in enumerate(fees, first_index)]
    path.write_text("from,to,reference,fee\n" + "".join(rows))
    return ["--edges", f"SENT:A:A={path}", "--id-from", "reference,fee"]


def append_null_fee_of_release_030(client: Client, suffix: str = "") -> None:
    """The id is the one that 0.3.0 made of the first row of write_fees, with a null fee."""
    event = upsert_edge("SENT", ("A", 1), ("A", 2)) | {"id": 280519657228252165}
    client.append_events([event], "import-0123456789abcdef-run1-v2" + suffix)


def count_edges(cluster: Cluster) -> int:
    return fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s)")[0]


def test_key_column_of_nulls_keeps_the_type_of_its_property(cluster: Cluster, tmp_path: Path):
    put_edge_properties(cluster, tmp_path, {"at": "timestamp", "fee": "float"})
    append_null_fee_of_release_030(cluster.create_client())
    for last_fee in ["\\N", "2.5", "2.50"]:
        run_import(cluster, *write_fees(tmp_path / "a.csv", "NULL", last_fee))
    assert count_edges(cluster) == 3


@pytest.mark.parametrize("fees", [["2.50"], ["2.50", "NULL"]])
@pytest.mark.parametrize(
    ("options", "text_count"),
    [(["--new-ids"], 0), (["--column", "fee="], 1)],
    ids=["float", "text"],
)
def test_first_value_of_a_key_property_needs_a_key_type(
    cluster: Cluster, tmp_path: Path, fees: list[str], options: list[str], text_count: int
):
    put_edge_properties(cluster, tmp_path, {"at": "timestamp", "fee": "float"})
    append_null_fee_of_release_030(cluster.create_client())
    arguments = write_fees(tmp_path / "a.csv", *fees, first_index=1)
    assert "pass --new-ids once" in get_refusal(cluster, *arguments)
    run_import(cluster, *arguments, *options)
    run_import(cluster, *write_fees(tmp_path / "a.csv", "NULL", *fees))
    row = fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s), sum(s.fee)")
    assert row == [1 + len(fees) + text_count, 2.5]


def test_stored_null_shows_the_type_of_its_key_column(cluster: Cluster, tmp_path: Path):
    put_edge_properties(cluster, tmp_path, {"at": "timestamp", "fee": "float"})
    append_null_fee_of_release_030(cluster.create_client())
    for fee in ["2.50", "2.5"]:
        run_import(cluster, *write_fees(tmp_path / "a.csv", "NULL", fee))
    assert count_edges(cluster) == 2


def test_key_property_that_was_dropped_before_release_030_ran(cluster: Cluster, tmp_path: Path):
    for properties in [{"at": "timestamp", "fee": "float"}, {"at": "timestamp"}]:
        put_edge_properties(cluster, tmp_path, properties)
    append_null_fee_of_release_030(cluster.create_client(), "-c1")
    run_import(cluster, *write_fees(tmp_path / "a.csv", "", "2.50"))
    assert count_edges(cluster) == 2


def test_new_file_after_release_030_needs_no_query_role(start_cluster, monkeypatch, tmp_path: Path):
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    client = Client(cluster.create_client().address, token=ADMIN_TOKEN)
    client.put_schema(SCHEMA)
    append_run_of_release_030(client)
    run_import(cluster, *write_transfers(tmp_path / "a.csv", 2), *UTC)
    assert client.fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)") == [[2]]


def test_key_columns_keep_their_types_through_schema_changes(cluster: Cluster, tmp_path: Path):
    run_import(cluster, *write_transfers(tmp_path / "a.csv", 2), *UTC)
    put_edge_properties(cluster, tmp_path, {"amount": "float"})
    query = "MATCH ()-[s:SENT]->() RETURN count(s), sum(s.amount)"
    for row_count, total in [(2, 2.0), (3, 4.5)]:
        run_import(cluster, *write_transfers(tmp_path / "a.csv", row_count), *UTC)
        assert fetch_row(cluster, query) == [row_count, total]


@pytest.mark.parametrize("first_options", [[], SHARD_OPTIONS], ids=["log", "bulk"])
def test_file_is_refused_under_other_ids(cluster: Cluster, tmp_path: Path, first_options: list):
    arguments = write_transfers(tmp_path / "a.csv", 2)
    run_import(cluster, *arguments, *UTC, *first_options)
    for options in [BERLIN, [*UTC, "--null", "NA"]]:
        assert "--new-ids" in get_refusal(cluster, *arguments, *options)
    query = "MATCH ()-[s:SENT]->() RETURN count(s)"
    assert fetch_row(cluster, query) == [2]
    run_import(cluster, *arguments, *BERLIN, "--new-ids")
    run_import(cluster, *arguments, *BERLIN)
    assert "--new-ids" in get_refusal(cluster, *arguments, *UTC)
    assert fetch_row(cluster, query) == [4]


@pytest.mark.parametrize("first_options", [[], SHARD_OPTIONS], ids=["log", "bulk"])
def test_file_adds_to_a_sum_once_per_run(cluster: Cluster, tmp_path: Path, first_options: list):
    def write_day(day: int) -> Path:
        path = tmp_path / f"days/day={day}/part.csv"
        path.parent.mkdir(parents=True)
        path.write_text("id,total,at\n1,5,2027-01-06 09:30\n")
        return path

    def fetch_total() -> int:
        return fetch_row(cluster, "MATCH (a:A) RETURN a.total")[0]

    path = write_day(1)
    arguments = ["--nodes", f"A={tmp_path}/days", "--column", "day="]
    run_import(cluster, *arguments, *UTC, *first_options)
    assert "--run 2" in get_refusal(cluster, "--nodes", f"A={path}", *BERLIN)
    for day in range(2, 32):
        write_day(day)
    for options in [[], ["--run", 1], ["--run", 3]]:
        error = get_refusal(cluster, *arguments, *UTC, *options)
        assert f"{path}: " in error and "--run 2" in error
    assert fetch_total() == 5
    for _ in range(2):
        run_import(cluster, *arguments, *UTC, "--run", 2)
    assert "--run 3" in run_import(cluster, *arguments, *UTC)
    assert "--run 3" in get_refusal(cluster, "--nodes", f"A={tmp_path}/days/day=9", *BERLIN)
    assert fetch_total() == 5 * 32
    run_import(cluster, "--nodes", f"A={write_day(32)}", *BERLIN)
    assert fetch_total() == 5 * 33


def test_extended_or_compressed_file_adds_no_row_again(cluster: Cluster, tmp_path: Path):
    def write_file(name: str, text: str) -> list[str]:
        path = tmp_path / name
        path.write_bytes(gzip.compress(text.encode()) if name.endswith(".gz") else text.encode())
        return ["--nodes", f"A={path}"]

    # It exceeds one read of the checksum, and lacks a final line break.
    rows = "id,total\n" + "\n".join(["1,1"] * 70_000)
    run_import(cluster, *write_file("a.csv.gz", rows))
    other_file = write_file("b.csv", "id,total\n2,1\n")
    assert "--run 2" in get_refusal(cluster, *other_file, *write_file("a.csv", rows))
    for name in ["a.csv", "a.csv.gz"]:
        assert "its first rows" in get_refusal(cluster, *write_file(name, rows + "\n1,7\n"))
    assert fetch_row(cluster, "MATCH (a:A) RETURN sum(a.total)") == [70_000]

    run_import(cluster, *other_file)
    for _ in range(2):
        run_import(cluster, *write_file("b.csv", "id,total\n2,1\n3,1\n"), "--run", 2)
    # The first of these files ends inside a row of the second.
    for text in ["id,total\n4,1", "id,total\n4,10"]:
        run_import(cluster, *write_file("c.csv", text))
    assert fetch_row(cluster, "MATCH (a:A) RETURN sum(a.total)") == [70_014]


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_prefix_of_a_utf16_file_ends_at_a_line_break(cluster, tmp_path: Path, encoding: str):
    def write_rows(rows: str) -> list[str]:
        path = tmp_path / "a.csv"
        path.write_text("\ufeffid,total\r\n" + rows, encoding)
        return ["--nodes", f"A={path}"]

    for rows in ["1,1", "1,10", "2,100\r\n"]:
        run_import(cluster, *write_rows(rows))
    for rows in ["1,10\r\n3,1", "2,100\r\n3,1"]:
        assert "its first rows" in get_refusal(cluster, *write_rows(rows))
    assert fetch_row(cluster, "MATCH (a:A) RETURN sum(a.total)") == [111]


def test_file_loads_with_other_endpoint_columns(cluster: Cluster, tmp_path: Path):
    path = tmp_path / "a.csv"
    path.write_text("payer,payee,reference\n1,2,r\n")
    for columns in [["payer=from", "payee=to"], ["payer=to", "payee=from"]] * 2:
        options = ["--id-from", "reference", "--column", *columns]
        run_import(cluster, "--edges", f"SENT:A:A={path}", *options)
    assert fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s)") == [2]


def test_key_type_outlives_new_ids_and_a_renamed_column(cluster: Cluster, tmp_path: Path):
    def import_row(header: str, day: int, suffix: str, *options: str) -> None:
        path = tmp_path / "a.csv"
        path.write_text(f"from,to,{header}\n1,2,2027-01-0{day}T09:00:00Z{suffix}")
        run_import(cluster, "--edges", f"SENT:A:A={path}", "--id-from", "paid", *options)

    import_row("paid", 1, "")
    put_edge_properties(cluster, tmp_path, {"paid": "timestamp"})
    import_row("paid", 2, "", "--new-ids")
    import_row("paid", 1, "\n")
    import_row("time", 1, "", "--column", "time=paid")
    assert fetch_row(cluster, "MATCH ()-[s:SENT]->() RETURN count(s)") == [2]


def test_bulk_load_that_is_killed_at_its_commit_adds_once(cluster: Cluster, tmp_path: Path):
    paths = [tmp_path / f"{index}.csv" for index in range(2)]
    for index, path in enumerate(paths):
        path.write_text(f"id,total\n1,{index + 5}\n")
    first, second = (["--nodes", f"A={path}"] for path in paths)
    # The second comparison of the shard's totals follows the commit, and precedes the records.
    address = cluster.create_client().address
    kill_command_at_request(address, "/v1/load/shares", 1, "import", *first, *SHARD_OPTIONS)
    assert "--run 2" in get_refusal(cluster, *second, *first)
    assert "--run 1" in get_refusal(cluster, *second)
    run_import(cluster, *first, *SHARD_OPTIONS)
    assert "--run 2" in get_refusal(cluster, *second, *first)
    run_import(cluster, *second)
    assert fetch_row(cluster, "MATCH (a:A) RETURN a.total") == [11]


def test_copy_of_an_export_knows_the_summed_files(cluster: Cluster, start_cluster, tmp_path: Path):
    path = tmp_path / "a.csv"
    path.write_text("id,total\n1,5\n")
    run_import(cluster, "--nodes", f"A={path}")
    run_command("export", "--url", cluster.get_url(), "--to", tmp_path / "out")
    target = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1, storage_nodes=1)
    run_import(target, "--from", tmp_path / "out")
    assert "--run 2" in get_refusal(target, "--nodes", f"A={path}")
    extended_path = tmp_path / "b.csv"
    extended_path.write_text(path.read_text() + "2,5\n")
    assert "--run 2" in get_refusal(target, "--nodes", f"A={extended_path}")
    run_import(target, "--nodes", f"A={path}", "--run", 2)
    assert fetch_row(target, "MATCH (a:A) RETURN a.total") == [10]


def test_repeated_import_loads_a_row_whose_suppression_has_ended(cluster, tmp_path) -> None:
    path = tmp_path / "nodes.csv"
    path.write_text("id\n1\n2\n")
    client = cluster.create_client()
    client.append_events([suppress_node(("A", 1), "PT2S")])

    def import_and_count_nodes() -> int:
        run_import(cluster, "--force", "--nodes", f"A={path}")
        return fetch_row(cluster, "MATCH (a:A) RETURN count(a)")[0]

    wait_until(lambda: import_and_count_nodes() == 2, "import of the formerly suppressed row")
