"""The changelog's upgrade steps for imports and exports. steps.py describes the form."""

import gzip
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Callable, Iterator

from harness.client import wait_until
from harness.cluster import BINARY, REPOSITORY, Cluster
from harness.events import upsert_edge
from harness.holding_proxy import HoldingProxy
from upgrade.steps import SMALL_LAYOUT, Upgrade, list_steps, run_upgrade
from upgrade.test_upgrade import RELEASE_BINARY, restart_node, select_binary  # noqa: F401

SUMMED_LABEL = {"id": "int", "props": {"total": "int"}, "merge": {"total": "sum"}}


def add_edge_type(upgrade: Upgrade, name: str, **props: str) -> None:
    definition = {"endpoints": [["Payer", "Payer"]], "id": "int", "props": props}
    upgrade.extend_schema(Payer={"id": "int"}, **{name: definition})


def count_edges(upgrade: Upgrade, name: str) -> int:
    return upgrade.client.fetch_rows(f"MATCH ()-[e:{name}]->() RETURN count(e)")[0][0]


def write_parquet(upgrade: Upgrade, name: str, table_expression: str) -> Path:
    """`table_expression` is Python, and may use pyarrow as `pa`, and Decimal."""
    path = upgrade.cluster.directory.parent / name
    program = "from decimal import Decimal; import pyarrow as pa, pyarrow.parquet as pq; "
    program += f"pq.write_table({table_expression}, {str(path)!r})"
    subprocess.run([REPOSITORY / "build/warehouse/bin/python", "-c", program], check=True)
    return path


def step_parquet_decimal_ids(upgrade: Upgrade) -> Iterator[None]:
    def write_ids(name: str, *ids: str) -> tuple[str, ...]:
        column = f"pa.array([Decimal(text) for text in {ids}], pa.decimal128(9, 2))"
        path = write_parquet(upgrade, name, f"pa.table({{'id': {column}}})")
        return "import", "--force", "--nodes", f"Priced={path}"

    upgrade.extend_schema(Priced={"id": "string"})
    upgrade.run_command(*write_ids("first.parquet", "1.50"))
    yield
    arguments = write_ids("overlapping.parquet", "1.50", "2.50")
    upgrade.assert_command_fails("--legacy-ids", *arguments, "--new-rows")
    upgrade.run_command(*arguments, "--legacy-ids")
    upgrade.run_command(*write_ids("first.parquet", "1.50"))
    upgrade.run_command(*write_ids("new.parquet", "3.50"), "--new-rows")
    rows = upgrade.client.fetch_rows("MATCH (p:Priced) RETURN p.id ORDER BY p.id")
    assert rows == [["1.50"], ["2.50"], ["3.50"]]

    upgrade.extend_schema(Exact={"id": "string"})
    for text, options in [("1.50", ["--exact-ids"]), ("2.50", [])]:
        *command, nodes = write_ids("exact.parquet", text)
        upgrade.run_command(*command, nodes.replace("Priced=", "Exact="), *options)
    rows = upgrade.client.fetch_rows("MATCH (e:Exact) RETURN e.id ORDER BY e.id")
    assert rows == [["1.5"], ["2.5"]]


def write_decimals(upgrade: Upgrade, name: str, columns: dict[str, str]) -> Path:
    """Writes one row."""
    arrays = (
        f"key: pa.array([Decimal(text)], pa.decimal128(9, 2)) for key, text in {columns}.items()"
    )
    return write_parquet(upgrade, name, f"pa.table({{{arrays}}})")


def step_choice_of_parquet_ids(upgrade: Upgrade) -> Iterator[None]:
    def list_arguments(label: str, text: str) -> list[str]:
        path = write_decimals(upgrade, "choice.parquet", {"id": text})
        return ["import", "--force", "--nodes", f"{label}={path}"]

    def fetch_ids(label: str) -> list[list]:
        return upgrade.client.fetch_rows(f"MATCH (n:{label}) RETURN n.id ORDER BY n.id")

    link = {"endpoints": [["Mistaken", "Mistaken"]], "id": "int"}
    upgrade.extend_schema(Detected={"id": "string"}, Mistaken={"id": "string"}, LINKED=link)
    upgrade.run_command(*list_arguments("Detected", "10.50"))
    upgrade.run_command(*list_arguments("Mistaken", "20.50"))
    yield
    upgrade.run_command(*list_arguments("Detected", "10.50"))
    upgrade.run_command(*list_arguments("Detected", "11.50"))
    assert fetch_ids("Detected") == [["10.50"], ["11.50"]]

    columns = {"from": "20.50", "to": "20.50", "reference": "7"}
    edges = f"LINKED:Mistaken:Mistaken={write_decimals(upgrade, 'linked.parquet', columns)}"
    upgrade.assert_command_fails(
        '"LINKED" and "Mistaken"', "import", "--force", "--edges", edges, "--id-from", "reference"
    )

    upgrade.run_command(*list_arguments("Mistaken", "21.50"), "--exact-ids")
    arguments = list_arguments("Mistaken", "20.50")
    upgrade.assert_command_fails("pass --legacy-ids", *arguments)
    upgrade.run_command(*arguments, "--legacy-ids")
    assert fetch_ids("Mistaken") == [["20.50"], ["21.5"]]


def step_identical_command_keeps_its_ids(upgrade: Upgrade) -> Iterator[None]:
    add_edge_type(upgrade, "REPEATED", memo="string")
    columns = "'from': [1], 'to': [2], 'key': pa.array([Decimal('1.50')], pa.decimal128(9, 2)), "
    columns += "'memo': pa.array([1_799_227_800_123_456], pa.timestamp('us', 'UTC'))"
    paths = [
        write_parquet(upgrade, "repeated.parquet", f"pa.table({{{columns}}})"),
        upgrade.write_file("repeated.csv", "from,to,key\n1,2,7.50\n"),
    ]
    arguments = ["import", "--force", "--id-from", "key", "--literal-text", "--edges"]
    arguments += [f"REPEATED:Payer:Payer={path}" for path in paths]
    upgrade.run_command(*arguments)
    yield
    for _ in range(2):
        upgrade.run_command(*arguments)
        assert count_edges(upgrade, "REPEATED") == 2


def step_property_of_a_key_column(upgrade: Upgrade) -> Iterator[None]:
    def import_rows(row_count: int) -> None:
        rows = "".join(f"1,2,{index}.50\n" for index in range(row_count))
        path = upgrade.write_file("keyed.csv", "from,to,amount\n" + rows)
        edges = f"KEYED:Payer:Payer={path}"
        upgrade.run_command("import", "--force", "--edges", edges, "--id-from", "amount")
        assert count_edges(upgrade, "KEYED") == row_count

    add_edge_type(upgrade, "KEYED")
    import_rows(2)
    yield
    import_rows(3)
    add_edge_type(upgrade, "KEYED", amount="float")
    import_rows(4)


def step_key_property_that_is_added_before_a_record(upgrade: Upgrade) -> Iterator[None]:
    def list_arguments(name: str, indexes: range) -> list[str]:
        rows = "".join(f"1,2,{index}.50\n" for index in indexes)
        path = upgrade.write_file("added.csv", "from,to,amount\n" + rows)
        return ["import", "--force", "--edges", f"{name}:Payer:Payer={path}", "--id-from", "amount"]

    add_edge_type(upgrade, "ADDED")
    add_edge_type(upgrade, "OVERLAPPED")
    add_edge_type(upgrade, "UNCHANGED", amount="float")
    names = ("ADDED", "OVERLAPPED", "UNCHANGED")
    for name in names:
        upgrade.run_command(*list_arguments(name, range(2)))
    yield
    add_edge_type(upgrade, "ADDED", amount="float")
    add_edge_type(upgrade, "OVERLAPPED", amount="float")
    upgrade.assert_command_fails("--column", *list_arguments("ADDED", range(2, 3)))
    upgrade.run_command(*list_arguments("ADDED", range(2, 3)), "--column", "amount=")
    upgrade.run_command(*list_arguments("OVERLAPPED", range(1, 3)))
    for name in names:
        for indexes in (range(2, 3), range(2), range(4)):
            upgrade.run_command(*list_arguments(name, indexes))
        assert count_edges(upgrade, name) == 4


def step_added_key_property_with_only_nulls(upgrade: Upgrade) -> Iterator[None]:
    def list_arguments(name: str, rows: str) -> list[str]:
        path = upgrade.write_file("unset.csv", "from,to,reference,fee\n" + rows)
        edges = f"{name}:Payer:Payer={path}"
        return ["import", "--force", "--edges", edges, "--id-from", "reference,fee"]

    first_rows = {"UNSET": "1,2,a,NULL\n1,2,c,NULL\n", "ASSUMED": "1,2,c,NULL\n"}
    for name in first_rows:
        add_edge_type(upgrade, name)
        upgrade.run_command(*list_arguments(name, "1,2,a,NULL\n1,2,b,1.50\n"))
    yield
    for name, rows in first_rows.items():
        add_edge_type(upgrade, name, fee="float")
        upgrade.run_command(*list_arguments(name, rows))
    upgrade.run_command(*list_arguments("UNSET", "1,2,b,1.50\n"))
    upgrade.assert_command_fails("leave out the rows", *list_arguments("ASSUMED", "1,2,b,1.50\n"))
    assert [count_edges(upgrade, name) for name in first_rows] == [3, 3]


def step_parquet_key_column_with_two_types(upgrade: Upgrade) -> Iterator[None]:
    """WRONG-620: 0.3.0 dropped the microseconds of `time`, so its run has another fingerprint."""

    def list_arguments(day: int) -> list[str]:
        columns = f"'from': [{day}], 'to': [9], 'booked': ['2027-01-0{day}T08:00:00Z'], "
        columns += f"'time': pa.array([{day}123456], pa.timestamp('us', 'UTC'))"
        path = write_parquet(upgrade, "two-types.parquet", f"pa.table({{{columns}}})")
        edges = f"BOOKED:Payer:Payer={path}"
        return ["import", "--force", "--edges", edges, "--id-from", "booked,time"]

    add_edge_type(upgrade, "BOOKED")
    upgrade.run_command(*list_arguments(1))
    add_edge_type(upgrade, "BOOKED", booked="timestamp")
    upgrade.run_command(*list_arguments(2))
    yield
    for day in [1, 2]:
        upgrade.run_command(*list_arguments(day))
    assert count_edges(upgrade, "BOOKED") == 2


def step_key_column_with_two_types(upgrade: Upgrade) -> Iterator[None]:
    def list_arguments(name: str, *minutes: int) -> list[str]:
        rows = "".join(f"1,2,2027-01-06T09:0{minute}:00Z\n" for minute in minutes)
        path = upgrade.write_file("two-types.csv", "from,to,time\n" + rows)
        return ["import", "--force", "--edges", f"{name}:Payer:Payer={path}", "--id-from", "time"]

    for name in ["LATE_ROW", "OLD_COMMAND"]:
        add_edge_type(upgrade, name)
        upgrade.run_command(*list_arguments(name, 1))
        add_edge_type(upgrade, name, time="timestamp")
        upgrade.run_command(*list_arguments(name, 2))
    yield
    upgrade.assert_command_fails("repeat the last command", *list_arguments("LATE_ROW", 1, 3))
    for minutes in [[2], [2, 3]]:
        upgrade.run_command(*list_arguments("LATE_ROW", *minutes))
    for minutes in [[1], [2], [1, 3], [2], [1]]:
        upgrade.run_command(*list_arguments("OLD_COMMAND", *minutes))
    assert [count_edges(upgrade, name) for name in ["LATE_ROW", "OLD_COMMAND"]] == [3, 3]


def step_key_of_nulls_beside_an_added_property(upgrade: Upgrade) -> Iterator[None]:
    def list_arguments(*rows: str) -> list[str]:
        path = upgrade.write_file("nulls.csv", "from,to,amount,fee\n" + "".join(rows))
        edges = f"CHARGED:Payer:Payer={path}"
        return ["import", "--force", "--edges", edges, "--id-from", "amount,fee"]

    add_edge_type(upgrade, "CHARGED", fee="float")
    upgrade.run_command(*list_arguments("1,2,1.50,\n"))
    yield
    add_edge_type(upgrade, "CHARGED", fee="float", amount="float")
    arguments = list_arguments("1,2,1.50,\n", "1,2,2.50,0.5\n")
    upgrade.assert_command_fails('also skip "amount"', *arguments)
    upgrade.run_command(*arguments, "--new-ids", "--column", "amount=")
    upgrade.run_command(*arguments)
    assert count_edges(upgrade, "CHARGED") == 2


def step_key_spelled_in_two_formats(upgrade: Upgrade) -> Iterator[None]:
    def import_file(path: Path, *options: str, check: bool = True) -> subprocess.CompletedProcess:
        arguments = ["--force", "--edges", f"MIXED:Payer:Payer={path}", "--id-from", "at"]
        return upgrade.run_command("import", *arguments, *options, check=check)

    add_edge_type(upgrade, "MIXED")
    times = "pa.array([1_799_227_800_000], pa.timestamp('ms', 'UTC'))"
    path = write_parquet(
        upgrade, "mixed.parquet", f"pa.table({{'from': [1], 'to': [2], 'at': {times}}})"
    )
    import_file(path)
    yield
    import_file(path)
    path = upgrade.write_file("mixed.csv", "from,to,at\n1,2,2027-01-06 09:30:00Z\n")
    assert "--new-ids" in import_file(path, check=False).stderr
    import_file(upgrade.write_file("mixed.csv", "from,to,at\n1,2,2027-01-06T09:30:00.000Z\n"))
    assert count_edges(upgrade, "MIXED") == 1


def step_summed_file(upgrade: Upgrade) -> Iterator[None]:
    def write_day(day: int) -> tuple[str, str]:
        return "--nodes", "Summed=" + str(upgrade.write_file(f"{day}.csv", f"id,total\n1,{day}\n"))

    upgrade.extend_schema(Summed=SUMMED_LABEL)
    upgrade.run_command("import", "--force", *write_day(1))
    upgrade.run_command("import", "--force", *write_day(64))
    upgrade.run_command("import", "--force", *write_day(8), *write_day(16), *write_day(32))
    yield
    upgrade.run_command("import", "--force", *write_day(1))
    compressed_path = upgrade.cluster.directory.parent / "64.csv.gz"
    compressed_path.write_bytes(gzip.compress(b"id,total\n1,64\n"))
    upgrade.run_command("import", "--force", "--nodes", f"Summed={compressed_path}")
    upgrade.assert_command_fails("--run 2", "import", "--force", *write_day(64), *write_day(4))
    upgrade.assert_command_fails("--run 1", "import", "--force", *write_day(16), *write_day(32))
    upgrade.run_command("import", "--force", *write_day(2), "--run", 1)
    upgrade.assert_command_fails("--run 2", "import", "--force", *write_day(2), *write_day(4))
    upgrade.run_command("import", "--force", *write_day(4), "--run", 1)
    assert upgrade.client.fetch_rows("MATCH (s:Summed) RETURN s.total") == [[127]]


def step_entry_with_an_underscore(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Listed={"id": "int"})
    directory = upgrade.write_file("listed/part.csv", "id\n1\n").parent
    path = upgrade.write_file("listed/_notes", "text")
    arguments = ("import", "--force", "--nodes", f"Listed={directory}")
    upgrade.run_command(*arguments)
    yield
    upgrade.assert_command_fails("_notes", *arguments)
    path.unlink()
    upgrade.run_command(*arguments)


def step_named_pandas_index(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Framed={"id": "int"})
    index = {"kind": "range", "name": "row", "start": 0, "stop": 1, "step": 1}
    metadata = {"pandas": json.dumps({"index_columns": [index], "columns": []})}
    path = write_parquet(upgrade, "frame.parquet", f"pa.table({{'id': [1]}}, metadata={metadata})")
    arguments = ("import", "--force", "--nodes", f"Framed={path}")
    upgrade.run_command(*arguments)
    yield
    upgrade.assert_command_fails('"row"', *arguments)
    upgrade.run_command(*arguments, "--column", "row=")


def step_padded_title(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Titled={"id": "string", "props": {"name": "string"}})
    path = upgrade.write_file("titled.csv", "Report,\nid,name\na,Ada\n")
    arguments = ("import", "--force", "--nodes", f"Titled={path}")
    upgrade.run_command(*arguments)
    yield
    upgrade.assert_command_fails("--skip-titles", *arguments)
    upgrade.run_command(*arguments, "--skip-titles")
    assert upgrade.client.fetch_rows("MATCH (t:Titled) RETURN t.id") == [["a"]]


def test_import_steps(start_cluster: Callable[..., Cluster]) -> None:
    run_upgrade(start_cluster, list_steps(globals()), **SMALL_LAYOUT)


def test_repeat_with_corrected_values_records_its_run(
    start_cluster: Callable[..., Cluster],
) -> None:
    """It has its own cluster, because any other run of 0.3.0 would require --run."""

    def run_step(upgrade: Upgrade) -> Iterator[None]:
        upgrade.extend_schema(Noted={"id": "int", "props": {"memo": "string"}}, Summed=SUMMED_LABEL)
        memos = "pa.array([1_799_227_800_123_456], pa.timestamp('us', 'UTC'))"
        path = write_parquet(upgrade, "noted.parquet", f"pa.table({{'id': [1], 'memo': {memos}}})")
        upgrade.run_command("import", "--force", "--nodes", f"Noted={path}")
        yield
        upgrade.run_command("import", "--force", "--nodes", f"Noted={path}")
        path = upgrade.write_file("summed.csv", "id,total\n1,5\n")
        upgrade.run_command("import", "--force", "--nodes", f"Summed={path}")
        rows = upgrade.client.fetch_rows("MATCH (n:Noted), (s:Summed) RETURN n.memo, s.total")
        assert rows == [["2027-01-06T09:30:00.123456Z", 5]]

    run_upgrade(start_cluster, [run_step], **SMALL_LAYOUT)


def test_compressed_repeat_records_each_file(start_cluster: Callable[..., Cluster]) -> None:
    """It has its own cluster, because any other run of 0.3.0 would require --run."""

    def run_step(upgrade: Upgrade) -> Iterator[None]:
        upgrade.extend_schema(Summed=SUMMED_LABEL)
        paths = [upgrade.write_file(f"{day}.csv", f"id,total\n1,{day}\n") for day in (1, 2)]
        upgrade.run_command("import", "--nodes", *(f"Summed={path}" for path in paths))
        yield
        for path in paths:
            Path(f"{path}.gz").write_bytes(gzip.compress(path.read_bytes()))
        upgrade.run_command("import", "--nodes", *(f"Summed={path}.gz" for path in paths))
        upgrade.assert_command_fails("--run 2", "import", "--nodes", f"Summed={paths[1]}")
        assert upgrade.client.fetch_rows("MATCH (s:Summed) RETURN s.total") == [[3]]

    run_upgrade(start_cluster, [run_step], **SMALL_LAYOUT)


def test_unfinished_bulk_load_is_aborted_first(start_cluster: Callable[..., Cluster]) -> None:
    def step_bulk_load(upgrade: Upgrade) -> Iterator[None]:
        upgrade.extend_schema(A={"id": "int"})
        path = upgrade.write_file("nodes.csv", "id\n1\n2\n")
        arguments = ["import", "--nodes", f"A={path}", "--shard-index", "0", "--shard-count"]
        command = [RELEASE_BINARY, *arguments, "2", "--url", upgrade.cluster.get_url()]
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: upgrade.client.get_status()["load"], "bulk load")
            finally:
                process.kill()
        upgrade.run_command("import", "--abort")
        yield
        upgrade.run_command(*arguments, 1)
        assert upgrade.client.fetch_rows("MATCH (a:A) RETURN count(a)") == [[2]]

    run_upgrade(start_cluster, [step_bulk_load], **SMALL_LAYOUT)


def test_bulk_load_of_the_last_release_continues(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    select_binary(BINARY)
    for row_count, options in [(1_000_000, []), (10, ["--shard-count", "1", "--shard-index", "0"])]:
        upgrade = Upgrade(start_cluster(**SMALL_LAYOUT))
        upgrade.extend_schema(A=SUMMED_LABEL | {"id": "string"})
        ids = f"pa.array([Decimal('1.50')] * {row_count}, pa.decimal128(9, 2))"
        table = f"pa.table({{'id': {ids}, 'total': [1] * {row_count}}})"
        path = write_parquet(upgrade, "a.parquet", table)
        arguments = ["import", "--nodes", f"A={path}", *options]
        select_binary(RELEASE_BINARY)
        if options:
            upgrade.run_command(*arguments)
        else:
            with HoldingProxy(upgrade.client.address, "/v1/load/run") as proxy:
                with subprocess.Popen([RELEASE_BINARY, *arguments, "--url", proxy.url]) as process:
                    try:
                        proxy.wait_for_held_reply()
                    finally:
                        process.kill()
        select_binary(BINARY)
        for _ in range(2):
            upgrade.run_command(*arguments)
            rows = upgrade.client.fetch_rows("MATCH (a:A) RETURN a.id, a.total")
            assert rows == [["1.50", row_count]]


def test_exports_between_releases(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    source, target = (Upgrade(start_cluster(**SMALL_LAYOUT)) for _ in range(2))
    edge_type = {"endpoints": [["A", "A"]], "props": {"end": "timestamp"}}
    source.extend_schema(
        A={"id": "int"}, E=edge_type | {"ttl": {"property": "end", "duration": "P1D"}}
    )
    source.client.append_events([upsert_edge("E", ("A", 1), ("A", 2), end=None)])
    old_export, new_export = (source.cluster.directory.parent / name for name in ("old", "new"))
    source.run_command("export", "--to", old_export)
    select_binary(BINARY)
    source.run_command("export", "--to", new_export)
    select_binary(RELEASE_BINARY)
    target.assert_command_fails("version", "import", "--from", new_export)

    select_binary(BINARY)
    target.assert_command_fails("keep_ttl", "import", "--from", old_export)
    for node in target.cluster.get_nodes("gateway"):
        restart_node(target.cluster, node["id"])
    for directory in (old_export, new_export):
        target.run_command("import", "--force", "--from", directory)
        assert target.client.fetch_rows("MATCH ()-[e:E]->() RETURN e.end") == [[None]]


def test_sharded_import_with_keys_needs_upgraded_gateways(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    upgrade = Upgrade(start_cluster(**SMALL_LAYOUT))
    add_edge_type(upgrade, "KEYED")
    path = upgrade.write_file("edges.csv", "from,to,key\n1,2,1\n2,3,2\n")
    arguments = [
        "import",
        "--edges",
        f"KEYED:Payer:Payer={path}",
        "--id-from=key",
        "--shard-count=2",
    ]

    def run_shards() -> list[subprocess.CompletedProcess]:
        with ThreadPoolExecutor() as executor:
            run_shard = partial(upgrade.run_command, *arguments, "--shard-index", check=False)
            return list(executor.map(run_shard, range(2)))

    select_binary(BINARY)
    assert all(result.returncode == 1 for result in run_shards())
    upgrade.run_command("import", "--abort", check=False)
    for node in upgrade.cluster.get_nodes("gateway"):
        restart_node(upgrade.cluster, node["id"])
    for result in run_shards():
        assert result.returncode == 0, result.stderr
    assert count_edges(upgrade, "KEYED") == 2


def test_old_import_after_a_rollback(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    upgrade = Upgrade(start_cluster(**SMALL_LAYOUT))
    add_edge_type(upgrade, "KEYED")
    upgrade.extend_schema(Summed=SUMMED_LABEL)

    def list_imports(number: int) -> list[list[str]]:
        edges = upgrade.write_file("edges.csv", f"from,to,key\n1,2,{number}\n")
        nodes = upgrade.write_file("nodes.csv", f"id,total\n1,{number}\n")
        return [
            ["import", "--force", "--edges", f"KEYED:Payer:Payer={edges}", "--id-from", "key"],
            ["import", "--force", "--nodes", f"Summed={nodes}"],
        ]

    select_binary(BINARY)
    for arguments in list_imports(1):
        upgrade.run_command(*arguments)
    select_binary(RELEASE_BINARY)
    for arguments, options in zip(list_imports(2), (["--new-rows"], ["--run", "1"])):
        upgrade.assert_command_fails(options[0], *arguments)
        upgrade.run_command(*arguments, *options)
    assert count_edges(upgrade, "KEYED") == 2
    assert upgrade.client.fetch_rows("MATCH (s:Summed) RETURN s.total") == [[3]]
