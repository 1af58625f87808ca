"""`import` of files that pyarrow and DuckDB have written, and their reading of an export."""

import itertools
import json
import random
import uuid
from datetime import date, datetime, time, timezone
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, run_command
from harness.commands import kill_command_at_request
from harness.warehouse_graph import TEXTS, create_graph

TYPES = ["int", "float", "bool", "string", "timestamp"]
SCHEMA = {
    "nodes": {
        "A": {"id": "int", "props": {name: name for name in TYPES}},
        "Card": {"id": "string"},
    },
    "edges": {"SENT": {"endpoints": [["A", "A"]], "id": "int", "props": {"amount": "int"}}},
}
SMALL_LAYOUT = {"partitions": 2, "replicas": 1, "sequencers": 1, "gateways": 1, "storage_nodes": 1}
LOCAL_TIME = datetime(2027, 1, 6, 9, 30, 0, 123999)
UTC_TIME = LOCAL_TIME.replace(tzinfo=timezone.utc)
TIME_TEXT = "2027-01-06T09:30:00.123Z"
UUID = uuid.UUID(int=0x0123456789ABCDEF << 8)
NODE_IDS = itertools.count(1, 10_000)


@pytest.fixture(scope="module")
def cluster(start_module_cluster) -> Cluster:
    cluster = start_module_cluster(**SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def run_sql(statement: str) -> list[tuple]:
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        return connection.execute(statement).fetchall()


def run_import(cluster: Cluster, *arguments) -> str:
    return run_command("import", "--url", cluster.get_url(), *arguments).stdout


def get_failure(cluster: Cluster, *arguments) -> str:
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


def fetch_nodes(cluster: Cluster, first_id: int, names: list[str]) -> list[list]:
    columns = ", ".join(f"a.{name}" for name in names)
    query = f"MATCH (a:A) WHERE a.id >= $id AND a.id < $id + 10000 RETURN {columns} ORDER BY a.id"
    return cluster.create_client().fetch_rows(query, {"id": first_id})


def write_column(path: Path, name: str, value, value_type: pa.DataType, **options) -> int:
    """Writes a null and `value`. Returns the first node's id."""
    first_id = next(NODE_IDS)
    table = pa.table({"id": [first_id, first_id + 1], name: pa.array([None, value], value_type)})
    pq.write_table(table, path, **options)
    return first_id


@pytest.mark.parametrize(
    "name, value, value_type, options, expected",
    [
        ("int", -128, pa.int8(), "", -128),
        ("int", 2**32 - 1, pa.uint32(), "", 2**32 - 1),
        ("int", -(2**63), pa.int64(), "", -(2**63)),
        ("int", 12.0, pa.float64(), "--decimal-comma", 12),
        ("int", Decimal("-12.000"), pa.decimal128(9, 3), "", -12),
        ("int", Decimal(2**63 - 1), pa.decimal128(38, 0), "", 2**63 - 1),
        ("int", "12", pa.string(), "", 12),
        ("int", -999, pa.int64(), "--null=-999", None),
        ("int", None, pa.null(), "", None),
        ("float", 0.1, pa.float32(), "", 0.1),
        ("float", -123456790.0, pa.float32(), "", -123456790.0),
        ("float", 2.0**53 + 2, pa.float64(), "--null NaN", 2.0**53 + 2),
        ("float", float("nan"), pa.float64(), "--null NaN", None),
        ("float", Decimal("-0.05"), pa.decimal128(20, 2), "--decimal-comma", -0.05),
        ("float", Decimal("90071992547409.93"), pa.decimal128(20, 2), "", 90071992547409.93),
        ("float", 7, pa.int32(), "", 7.0),
        ("bool", True, pa.bool_(), "", True),
        ("bool", 0, pa.int8(), "", False),
        ("string", "", pa.string(), "", ""),
        ("string", ' "ü"\n', pa.large_string(), "", ' "ü"\n'),
        ("string", "NULL", pa.dictionary(pa.int32(), pa.string()), "", "NULL"),
        ("string", b"text", pa.binary(), "", "text"),
        ("string", UUID.bytes, pa.uuid(), "", str(UUID)),
        ("string", 2**64 - 1, pa.uint64(), "", str(2**64 - 1)),
        ("string", Decimal("12.50"), pa.decimal128(9, 2), "", "12.50"),
        ("string", date(2027, 1, 6), pa.date32(), "", "2027-01-06"),
        ("timestamp", UTC_TIME, pa.timestamp("ns", "Asia/Tokyo"), "--timezone +05:00", TIME_TEXT),
        ("timestamp", -1, pa.timestamp("us", "UTC"), "", "1969-12-31T23:59:59.999Z"),
        ("timestamp", 2 * 10**9, pa.timestamp("ms", "UTC"), "", "1970-01-24T03:33:20.000Z"),
        ("timestamp", LOCAL_TIME, pa.timestamp("us"), "--timezone UTC", TIME_TEXT),
        ("timestamp", 20_824, pa.date32(), "--timezone Europe/Berlin", "2027-01-05T23:00:00.000Z"),
        ("timestamp", 1_799_227_800_123, pa.int64(), "", TIME_TEXT),
        ("timestamp", 1_799_227_800, pa.int64(), "--timestamp-format %s", TIME_TEXT[:20] + "000Z"),
    ],
)
def test_value_keeps_its_meaning(cluster, tmp_path, name, value, value_type, options, expected):
    first_id = write_column(tmp_path / "a", name, value, value_type)
    run_import(cluster, "--nodes", f"A={tmp_path}/a", *options.split())
    assert json.dumps(fetch_nodes(cluster, first_id, [name])) == json.dumps([[None], [expected]])


@pytest.mark.parametrize(
    "name, value, value_type, options, cause",
    [
        ("int", 2**63, pa.uint64(), "", "does not fit a 64-bit int"),
        ("int", Decimal(10**30), pa.decimal128(38, 0), "", "does not fit a 64-bit int"),
        ("int", Decimal("12.50"), pa.decimal128(9, 2), "", "is not an int"),
        ("int", 2.0**53, pa.float64(), "", "is not an int"),
        ("int", 2.0**24, pa.float32(), "", "is not an int"),
        ("int", UTC_TIME, pa.timestamp("us", "UTC"), "", "is not an int"),
        ("float", float("nan"), pa.float64(), "", "pass --null 'NaN'"),
        ("float", float("inf"), pa.float32(), "", "is not a finite float"),
        ("bool", 2, pa.int8(), "", "is not a bool"),
        ("string", b"\xff", pa.binary(), "", "is not UTF-8"),
        ("timestamp", LOCAL_TIME, pa.timestamp("us"), "", "has no UTC offset: pass --timezone"),
        ("timestamp", date(2027, 1, 6), pa.date32(), "", "has no UTC offset: pass --timezone"),
        ("timestamp", datetime(2027, 10, 31, 2), pa.timestamp("s"), "--timezone CET", "repeated"),
        ("timestamp", 2**62, pa.timestamp("ms", "UTC"), "", "outside the years 1 to 9999"),
        ("timestamp", 1_799_227_800, pa.int64(), "", "pass --timestamp-format"),
    ],
)
def test_ambiguous_value_names_its_row(cluster, tmp_path, name, value, value_type, options, cause):
    write_column(tmp_path / "a", name, value, value_type)
    error = get_failure(cluster, "--nodes", f"A={tmp_path}/a", *options.split())
    assert f'{tmp_path}/a: row 2, column 2 "{name}": ' in error and cause in error


@pytest.mark.parametrize(
    "value, value_type, cause",
    [
        ([1], pa.list_(pa.int64()), "a list, map or struct"),
        ({"x": 1, "y": 2}, pa.struct({"x": pa.int8(), "y": pa.int8()}), "a list, map or struct"),
        (time(9), pa.time64("ns"), "a time of day"),
        (Decimal(1), pa.decimal256(50, 0), "a decimal of more than 38 digits"),
    ],
)
def test_unsupported_column_is_refused_or_skipped(cluster, tmp_path, value, value_type, cause):
    first_id = next(NODE_IDS)
    table = pa.table({"string": pa.array([value], value_type), "id": [first_id], "Int": [7]})
    pq.write_table(table, tmp_path / "a")
    error = get_failure(cluster, "--nodes", f"A={tmp_path}/a")
    assert f'/a: column 1 "string": no property can hold {cause}' in error
    run_import(cluster, "--nodes", f"A={tmp_path}/a", "--column", "string=")
    assert fetch_nodes(cluster, first_id, ["int"]) == [[7]]


def test_int96_needs_a_zone(cluster, tmp_path):
    arguments = (tmp_path / "a", "timestamp", LOCAL_TIME, pa.timestamp("us"))
    first_id = write_column(*arguments, use_deprecated_int96_timestamps=True)
    assert "--timezone" in get_failure(cluster, "--nodes", f"A={tmp_path}/a")
    run_import(cluster, "--nodes", f"A={tmp_path}/a", "--timezone", "UTC")
    assert fetch_nodes(cluster, first_id, ["timestamp"]) == [[None], [TIME_TEXT]]


@pytest.mark.parametrize("suspect_id", [None, "", "nan", "12.0", 12.0, 4.1e17])
def test_id_that_could_merge_nodes_is_refused(cluster, tmp_path, suspect_id):
    pq.write_table(pa.table({"id": [suspect_id]}), tmp_path / "a")
    assert 'row 1, column 1 "id"' in get_failure(cluster, "--nodes", f"Card={tmp_path}/a")


def test_codecs_encodings_and_row_groups(cluster, tmp_path):
    first_id, row_count = next(NODE_IDS), 1500
    expected_rows = []
    for index, codec in enumerate(["none", "snappy", "gzip", "brotli", "lz4", "zstd"]):
        ids = range(first_id + index * row_count, first_id + (index + 1) * row_count)
        texts = [None if node_id % 7 == 0 else f"{codec}{node_id}" for node_id in ids]
        expected_rows += map(list, zip(ids, texts))
        options = {"data_page_version": "2.0", "use_dictionary": False}
        options["column_encoding"] = {"id": "DELTA_BINARY_PACKED", "string": "DELTA_BYTE_ARRAY"}
        pq.write_table(
            pa.table({"id": ids, "string": texts}),
            tmp_path / f"part-{index}",
            compression=codec,
            row_group_size=1100,
            **(options if index % 2 else {}),
        )
    pq.write_table(pa.table({"id": pa.array([], pa.int64())}), tmp_path / "part-empty")
    run_import(cluster, "--nodes", f"A={tmp_path}")
    assert fetch_nodes(cluster, first_id, ["id", "string"]) == expected_rows


@pytest.mark.parametrize("writer", ["pyarrow", "pyarrow-delta", "duckdb"])
def test_large_row_groups_are_divided_among_threads(start_cluster, tmp_path, writer):
    cluster = start_cluster(**SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    path, row_count, group_size = tmp_path / "a", 1_100_000, 800_001
    rows = f"""SELECT range AS id, if(range % 7 = 0, NULL, range % 1000) AS int,
        if(range % 5 = 0, NULL, range::text) AS string, range % 3 = 0 AS bool,
        range::double AS float FROM range({row_count})"""
    options = {"data_page_version": "2.0", "use_dictionary": False}
    options["column_encoding"] = {
        "int": "DELTA_BINARY_PACKED",
        "string": "DELTA_BYTE_ARRAY",
        "float": "BYTE_STREAM_SPLIT",
    }
    if writer == "duckdb":
        run_sql(f"COPY ({rows}) TO '{path}' (FORMAT parquet, ROW_GROUP_SIZE {group_size})")
    else:
        table = duckdb.sql(rows).to_arrow_table()
        pq.write_table(table, path, group_size, **(options if "delta" in writer else {}))
    assert pq.read_metadata(path).row_group(0).num_rows >= group_size
    # Two threads decode, so each also skips rows after it has read some.
    run_import(cluster, "--nodes", f"A={path}", "--threads", 4)
    query = """MATCH (a:A) WHERE a.float = a.id AND a.bool = (a.id % 3 = 0)
        AND CASE a.id % 7 WHEN 0 THEN a.int IS NULL ELSE a.int = a.id % 1000 END
        AND CASE a.id % 5 WHEN 0 THEN a.string IS NULL ELSE a.string = toString(a.id) END
        RETURN count(*)"""
    assert cluster.create_client().fetch_rows(query, timeout_ms=50_000) == [[row_count]]


@pytest.mark.parametrize("writer", ["pyarrow", "parquet", "csv, COMPRESSION zstd"])
def test_partition_values_are_columns(cluster, tmp_path, writer):
    first_id = next(NODE_IDS)
    texts = ["a/b=ü %", None, "+", "null"]
    ids = range(first_id, first_id + len(texts))
    table = pa.table({"id": ids, "string": texts, "dt": [date(2027, 1, 6)] * 4, "int": ids})
    if writer == "pyarrow":
        pq.write_to_dataset(table, tmp_path / "parts", partition_cols=["dt", "string"])
    else:
        pq.write_table(table, tmp_path / "a")
        options = f"FORMAT {writer}, PARTITION_BY (dt, string)"
        run_sql(f"COPY (FROM read_parquet('{tmp_path}/a')) TO '{tmp_path}/parts' ({options})")
    arguments = ["--nodes", f"A={tmp_path}/parts"]
    assert 'partition column "dt": A has no such property' in get_failure(cluster, *arguments)
    run_import(cluster, *arguments, "--column", "parts:dt=timestamp", "--timezone", "UTC")
    assert fetch_nodes(cluster, first_id, ["int", "string", "timestamp"]) == [
        [node_id, text, "2027-01-06T00:00:00.000Z"] for node_id, text in zip(ids, texts)
    ]


def test_types_of_duckdb(cluster, tmp_path):
    first_id = next(NODE_IDS)
    columns = f"""{first_id}::UBIGINT AS id, 12::DECIMAL(18, 3) AS int,
        1.25::DECIMAL(4, 2) AS float,
        '{UUID}'::UUID AS string, '{TIME_TEXT}'::TIMESTAMPTZ AS timestamp, true AS bool"""
    run_sql(f"COPY (SELECT {columns}) TO '{tmp_path}/a' (FORMAT parquet, PARQUET_VERSION v2)")
    run_import(cluster, "--nodes", f"A={tmp_path}/a")
    assert fetch_nodes(cluster, first_id, TYPES) == [[12, 1.25, True, str(UUID), TIME_TEXT]]


def test_derived_ids_equal_those_of_csv(cluster, tmp_path):
    first_id = next(NODE_IDS)
    rows = f'SELECT {first_id} AS "from", 0 AS "to", range % 200000 AS reference, range AS amount'
    run_sql(f"COPY ({rows} FROM range(200001)) TO '{tmp_path}/all.parquet'")
    options = ["--id-from", "reference", "--edges"]
    error = get_failure(cluster, *options, f"SENT:A:A={tmp_path}/all.parquet")
    assert "row 200001: the row has the same endpoints and --id-from key as row 1 of" in error
    for name in ["a.csv", "a.parquet"]:
        run_sql(f"COPY ({rows} FROM range(10)) TO '{tmp_path}/{name}'")
        run_import(cluster, *options, f"SENT:A:A={tmp_path}/{name}")
    query = "MATCH (:A {id: $id})-[s:SENT]->() RETURN count(s)"
    assert cluster.create_client().fetch_rows(query, {"id": first_id}) == [[10]]


@pytest.mark.parametrize(
    "options, target_text", [(["--online"], "/events"), ([], "/v1/load/runs")], ids=["log", "bulk"]
)
def test_interrupted_import_resumes(start_cluster, tmp_path, options, target_text):
    cluster = start_cluster(**SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    count = 200_000 if options else 1_000_000
    rows = 'SELECT range % 977 AS "from", range % 983 AS "to", range AS id, range AS amount'
    run_sql(f"COPY ({rows} FROM range({count})) TO '{tmp_path}/e.parquet'")
    arguments = ["import", "--edges", f"SENT:A:A={tmp_path}/e.parquet", *options]
    kill_command_at_request(cluster.get_url().removeprefix("http://"), target_text, 1, *arguments)
    assert "Resuming: " in run_command(*arguments, "--url", cluster.get_url()).stderr
    query = "MATCH ()-[s:SENT]->() RETURN count(s), sum(s.amount)"
    totals = cluster.create_client().fetch_rows(query, timeout_ms=50_000)
    assert totals == [[count, sum(range(count))]]


def test_damaged_file_is_an_error_and_no_crash(cluster, tmp_path):
    path = tmp_path / "a"
    table = pa.table({"id": range(50), "string": [f"text{index}" for index in range(50)]})
    pq.write_table(table, path, compression="none", write_page_checksum=True)
    contents = path.read_bytes()
    arguments = ["--nodes", f"A={path}", "--dry-run"]
    path.write_bytes(contents[:-1])
    assert f"{path}: cannot read the Parquet footer" in get_failure(cluster, *arguments)
    path.write_bytes(contents.replace(b"text25", b"next25"))
    assert "checksum" in get_failure(cluster, *arguments)
    pq.write_table(table, path, compression="none", store_schema=False)
    contents, generator = path.read_bytes(), random.Random(1)
    for _ in range(100):
        damaged = bytearray(contents)
        for _ in range(4):
            damaged[generator.randrange(4, len(damaged))] = generator.randrange(256)
        path.write_bytes(damaged)
        command = ["import", "--url", cluster.get_url(), *arguments]
        result = run_command(*command, check=False, errors="replace")
        assert result.returncode == 0 or result.stderr.startswith(f"error: {path}"), result


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_other_programs_read_an_export(start_cluster, tmp_path, file_format):
    cluster = start_cluster(**SMALL_LAYOUT)
    create_graph(cluster.create_client())
    directory = tmp_path / "out"
    run_command("export", "--url", cluster.get_url(), "--to", directory, "--format", file_format)
    files = f"'{directory}/edges/PAID/*/*/*.{file_format}'"
    actual_rows = run_sql(f'SELECT id, "from", "to", epoch_ms("at"), amount FROM {files}')
    query = "MATCH (c)-[p:PAID]->(a) RETURN p.id, c.id, a.id, p.at.epochMillis, p.amount"
    assert sorted(map(list, actual_rows)) == sorted(cluster.create_client().fetch_rows(query))
    if file_format == "parquet":
        table = pq.read_table(directory / "nodes/Account")
        types = [pa.int64(), pa.string(), pa.float64(), pa.bool_(), pa.timestamp("ms", "UTC")]
        assert table.schema.types == types
        assert set(table["note"].to_pylist()) == {None, "", *TEXTS}
