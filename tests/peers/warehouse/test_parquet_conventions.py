"""Parquet values reach their property or id exactly, under the conventions of their writer."""

import json
import random
import struct
from datetime import date, datetime, timedelta, timezone
from decimal import Context, Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, run_command
from harness.commands import add_shard_options, run_commands
from harness.events import upsert_node
from peers.warehouse.test_parquet import (
    LOCAL_TIME,
    NODE_IDS,
    SCHEMA,
    SMALL_LAYOUT,
    TIME_TEXT,
    fetch_nodes,
    get_failure,
    run_import,
    run_sql,
)

SPARK_VERSION = {"org.apache.spark.version": "3.5.1"}
LEGACY_CALENDAR = {"org.apache.spark.legacyDateTime": "", "org.apache.spark.legacyINT96": ""}
MICROSECONDS = 1_799_227_800_000_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster) -> Cluster:
    cluster = start_module_cluster(**SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def write_nodes(path: Path, columns: dict, metadata: dict | None = None, **options) -> int:
    """Returns the first node's id."""
    first_id = next(NODE_IDS)
    ids = range(first_id, first_id + len(next(iter(columns.values()))))
    pq.write_table(pa.table({"id": ids, **columns}, metadata=metadata), path, **options)
    return first_id


def format_exactly(value: pa.Scalar) -> str:
    """A timestamp has the fewest of 3, 6 and 9 fractional digits that hold it."""
    if not pa.types.is_timestamp(value.type):
        number = value.as_py()
        return f"{number:f}" if isinstance(number, Decimal) else str(number)
    seconds, fraction = divmod(
        value.value, {"ms": 10**3, "us": 10**6, "ns": 10**9}[value.type.unit]
    )
    digits = f"{fraction:0{dict(ms=3, us=6, ns=9)[value.type.unit]}}"
    digits = digits[:3] + digits[3:].removesuffix("000").removesuffix("000")
    text = (datetime(1970, 1, 1) + timedelta(seconds=seconds)).isoformat()
    return f"{text}.{digits}{'Z' if value.type.tz else ''}"


def generate_column(generator: random.Random) -> pa.Array:
    def draw_integers(limit: int) -> list[int]:
        values = [generator.randrange(-limit, limit) for _ in range(60)]
        return [
            value - value % 10 ** generator.randrange(10) if value > 0 else value
            for value in values
        ]

    kind = generator.randrange(4)
    if kind == 0:
        precision = generator.choice([4, 9, 18, 25, 38])
        scale = generator.randrange(precision + 1)
        values = [Decimal(f"{value}e-{scale}") for value in draw_integers(10**precision - 1)]
        return pa.array(values, pa.decimal128(precision, scale))
    if kind == 1:
        unit, limit = generator.choice(
            [("ms", 5 * 10**13), ("us", 5 * 10**16), ("ns", 2**62)]
        )
        return pa.array(draw_integers(limit), pa.timestamp(unit, generator.choice([None, "UTC"])))
    if kind == 2:
        return pa.array(draw_integers(700_000), pa.date32())
    return pa.array([value % 2**64 for value in draw_integers(2**63)], pa.uint64())


@pytest.mark.parametrize("seed", range(30))
def test_generated_values_equal_those_of_pyarrow(cluster, tmp_path, seed):
    generator, path = random.Random(seed), tmp_path / "a"
    column = generate_column(generator)
    options = {
        "use_dictionary": generator.random() < 0.5,
        "data_page_version": generator.choice(["1.0", "2.0"]),
        "store_decimal_as_integer": generator.random() < 0.5,
        "use_deprecated_int96_timestamps": column.type == pa.timestamp("ns"),
        "row_group_size": 25,
    }
    first_id = write_nodes(path, {"string": column}, **options)
    column = pq.read_table(path)["string"]
    texts = list(map(format_exactly, column))
    run_import(cluster, "--nodes", f"A={path}")
    assert fetch_nodes(cluster, first_id, ["string"]) == [[text] for text in texts]

    if pa.types.is_decimal(column.type):
        texts = [f"{value.normalize(Context(prec=38)):f}" for value in column.to_pylist()]
    run_import(cluster, "--nodes", f"Card={path}", "--column", "id=", "string=id")
    query = "MATCH (c:Card) WHERE c.id IN $ids RETURN count(*)"
    assert cluster.create_client().fetch_rows(query, {"ids": texts}) == [[len(set(texts))]]

    first_id = write_nodes(path, {"int": column}, **options)
    command = ["import", "--url", cluster.get_url(), "--nodes", f"A={path}"]
    if (result := run_command(*command, check=False)).returncode == 0:
        assert fetch_nodes(cluster, first_id, ["int"]) == [[value] for value in column.to_pylist()]
    else:
        assert 'column 2 "int"' in result.stderr and " int" in result.stderr


def write_keys(path: Path, from_id: int, keys: pa.Array) -> list[str]:
    """The key's name differs between tests, because the cluster records its spelling."""
    ids = [from_id] * len(keys)
    pq.write_table(pa.table({"from": ids, "to": ids, f"key{from_id}": keys}), path)
    return ["--edges", f"SENT:A:A={path}", "--id-from", f"key{from_id}"]


def fetch_edge_ids(cluster: Cluster, from_id: int) -> list[int]:
    query = "MATCH (:A {id: $id})-[s:SENT]->() RETURN s.id ORDER BY s.id"
    return [row[0] for row in cluster.create_client().fetch_rows(query, {"id": from_id})]


@pytest.mark.parametrize(
    "columns, text, other_text",
    [
        (
            [
                pa.array([MICROSECONDS + 100], pa.timestamp("us", "UTC")),
                pa.array([MICROSECONDS * 1000 + 100_000], pa.timestamp("ns", "UTC")),
                pa.array([MICROSECONDS + 900], pa.timestamp("us", "UTC")),
            ],
            "2027-01-06T09:30:00.000100Z",
            "2027-01-06 09:30:00.0001+00",
        ),
        (
            [
                pa.array([Decimal("12.5")], pa.decimal128(9, 2)),
                pa.array([Decimal("12.5")], pa.decimal128(38, 9)),
                pa.array([Decimal("12")], pa.decimal128(38, 9)),
            ],
            "12.5",
            "12.50",
        ),
    ],
)
def test_key_is_its_exact_value(cluster, tmp_path, columns, text, other_text):
    from_id, path = next(NODE_IDS), tmp_path / "a"
    for column in columns:
        arguments = write_keys(path, from_id, column)
        run_import(cluster, *arguments)
    path.write_text(f"from,to,key{from_id}\n{from_id},{from_id},{text}\n")
    run_import(cluster, *arguments)
    path.write_text(f"from,to,key{from_id}\n{from_id},{from_id},{other_text}\n")
    assert "another spelling" in get_failure(cluster, *arguments)
    assert len(fetch_edge_ids(cluster, from_id)) == 2


def test_edges_of_release_030_keep_their_ids(start_cluster, tmp_path):
    """The id and the stream are those that 0.3.0 made of the first file."""
    cluster, edge_id = start_cluster(**SMALL_LAYOUT), 3647147390747598650
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    node = {"label": "A", "id": 1}
    event = {"op": "upsert_edge", "type": "SENT", "from": node, "to": node, "id": edge_id}
    client.append_events([event], "import-858b03b11bccd244-run1-v2")
    times = pa.array([MICROSECONDS + 100, MICROSECONDS + 5100], pa.timestamp("us", "UTC"))
    arguments = write_keys(tmp_path / "b", 1, times)
    run_command("export", "--url", cluster.get_url(), "--to", tmp_path / "out")
    copy = start_cluster(**SMALL_LAYOUT)
    run_import(copy, "--from", tmp_path / "out")
    for target in (cluster, copy):
        assert "--legacy-ids" in get_failure(target, *arguments)
    assert fetch_edge_ids(cluster, 1) == [edge_id]

    # A command of 0.3.0 records the choice, and so does the option.
    run_import(cluster, *write_keys(tmp_path / "a", 1, times[:1]))
    run_import(copy, *write_keys(tmp_path / "c", 1, times[1:]), "--legacy-ids")
    for target in (cluster, copy):
        assert "omit --legacy-ids" in get_failure(
            target, *write_keys(tmp_path / "d", 2, times), "--exact-ids"
        )
        run_import(target, *arguments)
        assert len(fetch_edge_ids(target, 1)) == 2 and edge_id in fetch_edge_ids(target, 1)


def test_decimal_id_is_one_node_in_parquet_and_csv(start_cluster, tmp_path):
    def write_ids(*texts: str) -> str:
        ids = pa.array(map(Decimal, texts), pa.decimal128(10, 2))
        pq.write_table(pa.table({"id": ids}), tmp_path / "a.parquet")
        return f"Card={tmp_path}/a.parquet"

    cluster = start_cluster(**SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    (tmp_path / "a.csv").write_text("id\n4711.10\n")
    arguments = ["--nodes", write_ids("4711.10"), f"Card={tmp_path}/a.csv"]
    assert "--legacy-ids" in get_failure(cluster, *arguments)
    run_import(cluster, "--nodes", arguments[2])
    assert "--legacy-ids" in get_failure(cluster, *arguments[:2])
    run_import(cluster, *arguments, "--legacy-ids")
    run_import(cluster, "--nodes", write_ids("4711.10", "5"))
    rows = cluster.create_client().fetch_rows("MATCH (c:Card) RETURN c.id ORDER BY c.id")
    assert rows == [["4711.10"], ["5.00"]]


def write_decimal_card(path: Path) -> list[str]:
    pq.write_table(pa.table({"id": pa.array([Decimal("1.50")], pa.decimal128(18, 2))}), path)
    return ["--nodes", f"Card={path}"]


def test_decimal_id_beside_a_stream_needs_a_choice(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_LAYOUT)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_node(("Card", "1.50"))])
    arguments = ["--force", *write_decimal_card(tmp_path / "a.parquet")]
    assert "--legacy-ids" in get_failure(cluster, *arguments)
    run_import(cluster, *arguments, "--legacy-ids")
    run_import(cluster, *arguments)
    assert client.fetch_rows("MATCH (c:Card) RETURN c.id") == [["1.50"]]


def test_decimal_id_of_a_shard_needs_a_choice(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    (tmp_path / "a.csv").write_text("id\n1.50\n")
    files = [write_decimal_card(tmp_path / "a.parquet"), ["--nodes", f"Card={tmp_path}/a.csv"]]
    options = ["--shard-count", 2, "--shard-index", 0, "--wait-seconds", 5]
    assert "--legacy-ids" in get_failure(cluster, *files[0], *options)
    shards = add_shard_options([["import", *arguments] for arguments in files])
    run_commands(shards, "--url", cluster.get_url(), "--legacy-ids")
    assert cluster.create_client().fetch_rows("MATCH (c:Card) RETURN c.id") == [["1.50"]]


def test_int96_of_spark_is_an_instant(cluster, tmp_path):
    path, options = tmp_path / "a", {"use_deprecated_int96_timestamps": True}
    for metadata, zones in [(SPARK_VERSION, []), (None, ["timestamp=UTC"])]:
        first_id = write_nodes(path, {"timestamp": [LOCAL_TIME]}, metadata, **options)
        run_import(cluster, "--nodes", f"A={path}", "--timezone", "Europe/Berlin", *zones)
        assert fetch_nodes(cluster, first_id, ["timestamp"]) == [[TIME_TEXT]]
    assert "INT96" in get_failure(cluster, "--nodes", f"A={path}")


@pytest.mark.parametrize(
    "metadata", [SPARK_VERSION | LEGACY_CALENDAR, {"org.apache.spark.version": "2.4.8"}]
)
def test_legacy_calendar_of_spark_is_rebased_or_refused(cluster, tmp_path, metadata):
    days = {-719_164: "0001-01-01", -354_280: "1000-01-01", -141_428: "1582-10-04"}
    days |= {-141_427: "1582-10-15", -354_221: "1000-03-01", -354_220: "1000-03-01"}
    expected_rows = [[f"{text}T00:00:00.000Z"] for text in days.values()]
    times = pa.array([day * 86_400_000 for day in days], pa.timestamp("ms", "UTC"))
    path = tmp_path / "a"
    arguments = ["--nodes", f"A={path}", "--timezone", "UTC"]
    for column, zone in [(pa.array(days, pa.date32()), "Asia/Tokyo"), (times, "UTC")]:
        zone_metadata = metadata | {"org.apache.spark.timeZone": zone}
        first_id = write_nodes(path, {"timestamp": column}, zone_metadata)
        run_import(cluster, *arguments)
        assert fetch_nodes(cluster, first_id, ["timestamp"]) == expected_rows
    write_nodes(path, {"timestamp": [datetime(1899, 12, 30, tzinfo=timezone.utc)]}, metadata)
    assert "legacy calendar" in get_failure(cluster, *arguments)
    first_id = write_nodes(path, {"string": [date(1000, 1, 1)]}, SPARK_VERSION)
    run_import(cluster, *arguments)
    assert fetch_nodes(cluster, first_id, ["string"]) == [["1000-01-01"]]


def test_named_range_index_of_pandas_is_a_column(cluster, tmp_path):
    def write_frame(name: str | None, stop: int) -> int:
        index = {"kind": "range", "name": name, "start": 10, "stop": stop, "step": -7}
        text = json.dumps({"attributes": float("nan"), "index_columns": [index]})
        return write_nodes(path, {"string": ["x" * 300] * 5000}, {"pandas": text})

    path = tmp_path / "a"
    for name, values in [("int", range(10, -34_985, -7)), (None, [None] * 5000)]:
        first_id = write_frame(name, -34_985)
        run_import(cluster, "--nodes", f"A={path}")
        assert fetch_nodes(cluster, first_id, ["int"]) == [[value] for value in values]
    write_frame("int", 0)
    assert "a pandas index" in get_failure(cluster, "--nodes", f"A={path}")
    run_import(cluster, "--nodes", f"A={path}", "--column", "int=")


def encode_thrift(value: int | bytes | list | dict) -> tuple[int, bytes]:
    """Returns the type and the compact encoding. Integers are below 64, and i64 if negated."""
    if isinstance(value, int):
        return (6 if value < 0 else 5), bytes([abs(value) * 2])
    if isinstance(value, bytes):
        return 8, bytes([len(value)]) + value
    if isinstance(value, list):
        types, parts = zip(*map(encode_thrift, value))
        return 9, bytes([len(value) << 4 | types[0]]) + b"".join(parts)
    fields = ((field_id, *encode_thrift(field)) for field_id, field in value.items())
    return 12, b"".join(bytes([kind, key * 2]) + data for key, kind, data in fields) + b"\0"


@pytest.mark.parametrize(
    "page_sizes, vendor_fields", [([0, 1], {}), ([1], {15: [{1: 7}]})], ids=["empty", "dremio"]
)
def test_unusual_valid_file_is_read(cluster, tmp_path, page_sizes, vendor_fields):
    node_id, pages = next(NODE_IDS), b""
    for count in page_sizes:
        header = {1: 0, 2: 4 * count, 3: 4 * count, 5: {1: count, 2: 0, 3: 3, 4: 3}}
        pages += encode_thrift(header)[1] + struct.pack("<i", node_id) * count
    chunk = {1: 1, 2: [0], 3: [b"id"], 4: 0, 5: -1, 6: -len(pages), 7: -len(pages), 9: -4}
    group = {1: [{2: -4, 3: chunk | vendor_fields}], 2: -len(pages), 3: -1}
    schema = [{4: b"root", 5: 1}, {1: 1, 3: 0, 4: b"id"}]
    footer = encode_thrift({1: 1, 2: schema, 3: -1, 4: [group]})[1]
    path = tmp_path / "a"
    path.write_bytes(b"PAR1" + pages + footer + struct.pack("<i", len(footer)) + b"PAR1")
    # pyarrow stops at an empty page.
    assert run_sql(f"FROM read_parquet('{path}')") == [(node_id,)]
    run_import(cluster, "--nodes", f"A={path}")
    assert fetch_nodes(cluster, node_id, ["id"]) == [[node_id]]
