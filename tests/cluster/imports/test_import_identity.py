"""Summed files with equal rows are told apart, and key columns outlive their properties' names."""

import gzip
import json
from pathlib import Path

import pytest

from cluster.imports.test_import_records import (
    SCHEMA,
    SHARD_OPTIONS,
    count_edges,
    fetch_row,
    get_refusal,
    put_edge_properties,
    run_import,
)
from harness.cluster import Cluster, run_command
from harness.events import upsert_edge, upsert_node


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=2, replicas=1, sequencers=1, gateways=1, storage_nodes=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def write_nodes(path: Path, text: str) -> list[str]:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(text.encode()) if path.suffix == ".gz" else text.encode())
    return ["--nodes", f"A={path}"]


def write_case(directory: Path, case_number: int) -> list[str]:
    text = f"id,total,case\n1,1,{case_number}\n2,0,\n"
    return [*write_nodes(directory / f"{case_number}.csv", text), "--column", "case="]


def fetch_total(cluster: Cluster) -> int:
    return fetch_row(cluster, "MATCH (a:A) RETURN sum(a.total)")[0]


def test_equal_rows_of_another_partition_need_a_run(cluster: Cluster, tmp_path: Path):
    """They are another day's, or a retry from a directory such as `run_id=2`."""
    days = [write_nodes(tmp_path / f"dt={day}/a.csv", "id,total\n1,1\n") for day in range(3)]
    run_import(cluster, *days[0])
    for number, arguments in enumerate(days[1:], 2):
        for options in [[], ["--run", 1]]:
            assert f"new rows, pass --run {number}" in get_refusal(cluster, *arguments, *options)
        for _ in range(2):
            run_import(cluster, *arguments, "--run", number)
    for arguments in days:
        assert "already imported" in run_import(cluster, *arguments)
    assert "--run" in get_refusal(cluster, *days[0], *days[2])
    copy = write_nodes(tmp_path / "a.csv", "id,total\n1,1\n")
    assert "equal rows" in get_refusal(cluster, *copy)
    assert fetch_total(cluster) == 3


@pytest.mark.parametrize("first_options", [[], SHARD_OPTIONS], ids=["log", "bulk"])
def test_other_skipped_cells_need_a_run(cluster: Cluster, tmp_path: Path, first_options: list):
    run_import(cluster, *write_case(tmp_path, 1), *first_options)
    for number in [2, 3]:
        arguments = write_case(tmp_path, number)
        for options in [[], ["--run", number - 1]]:
            error = get_refusal(cluster, *arguments, *options)
            assert "leave them out" in error and f"new rows, pass --run {number}" in error
        for options in [["--run", number], ["--run", number], []]:
            run_import(cluster, *arguments, *options)
    run_import(cluster, *write_case(tmp_path, 1))
    # This file has no value that the first run lacks.
    run_import(cluster, *write_nodes(tmp_path / "saved.csv", "id;total\r\n1;1\r\n2;0\r\n"))
    assert fetch_total(cluster) == 3


def test_other_file_completes_an_interrupted_run(cluster: Cluster, start_cluster, tmp_path: Path):
    run_import(cluster, *write_case(tmp_path, 1))
    streams = cluster.create_client().send_request("GET", "/v1/streams").get_success_body()
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1, storage_nodes=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    for stream in streams["streams"]:
        event = {"op": "noop"} if "-record-" in stream["name"] else upsert_node(("A", 1), total=1)
        client.append_events([event], stream["name"])
    assert "--run 1 to complete" in get_refusal(cluster, *write_case(tmp_path, 2))
    for options in [["--run", 1], []]:
        run_import(cluster, *write_case(tmp_path, 2), *options)
    assert fetch_row(cluster, "MATCH (a:A) RETURN count(a), sum(a.total)") == [2, 1]


@pytest.mark.parametrize("options", [[], SHARD_OPTIONS], ids=["log", "bulk"])
def test_command_adds_each_file_once(cluster: Cluster, tmp_path: Path, options: list):
    directory = ["--nodes", f"A={tmp_path}/parts"]
    first = write_nodes(tmp_path / "parts/a.csv", "id,total\n1,5")
    extended = write_nodes(tmp_path / "extended.csv", "id,total\n1,5\n2,5\n")
    for arguments in [[*directory, *first], [*extended, *first], [*first, *extended]]:
        assert "--allow-equal-files" in get_refusal(cluster, *arguments, *options)
    write_nodes(tmp_path / "parts/a.csv.gz", "id,total\n1,5")
    assert "same contents" in get_refusal(cluster, *directory, *options)
    # An equal first row, and equal bytes in another partition, are no repeat.
    other = write_nodes(tmp_path / "other.csv", "id,total\n1,5\n3,5\n")
    partition = write_nodes(tmp_path / "dt=1/a.csv", "id,total\n1,5\n3,5\n")
    run_import(cluster, *extended, *other, *partition, "--dry-run")
    run_import(cluster, *directory, *options, "--allow-equal-files")
    assert fetch_total(cluster) == 10


def test_symbolic_link_keeps_the_partition(cluster: Cluster, tmp_path: Path):
    (tmp_path / "store").mkdir()
    (tmp_path / "days").mkdir()
    (tmp_path / "days/dt=2").symlink_to(tmp_path / "store")
    for day in [1, 2]:
        write_nodes(tmp_path / f"days/dt={day}/a.csv", f"id,total\n{day},1\n")
    (tmp_path / "latest").symlink_to(tmp_path / "days/dt=1")
    run_import(cluster, "--nodes", f"A={tmp_path}/latest")
    assert "--run 2" in get_refusal(cluster, "--nodes", f"A={tmp_path}/days", "--column", "dt=")
    for day in [1, 2]:
        run_import(cluster, "--nodes", f"A={tmp_path}/days/dt={day}")
    assert fetch_total(cluster) == 2


def test_file_from_before_the_sum_rule_adds_once(start_cluster, tmp_path: Path):
    cluster = start_cluster(partitions=1, replicas=1)
    label = {"id": "int", "props": {"total": "int"}}
    cluster.create_client().put_schema({"nodes": {"A": label}})
    first, second = (write_nodes(tmp_path / f"{id}.csv", f"id,total\n{id},5\n") for id in [1, 2])
    run_import(cluster, *first)
    cluster.create_client().put_schema({"nodes": {"A": label | {"merge": {"total": "sum"}}}})
    assert "--run 2" in get_refusal(cluster, *second, *first)
    for arguments in [first, second]:
        run_import(cluster, *arguments)
    assert fetch_total(cluster) == 10


@pytest.mark.parametrize("has_header", [True, False], ids=["header", "positions"])
@pytest.mark.parametrize("has_property", [True, False], ids=["drop", "add"])
def test_renamed_key_column_keeps_its_ids(
    cluster: Cluster, start_cluster, tmp_path: Path, has_header: bool, has_property: bool
):
    path = tmp_path / "a.csv"
    for row_count in [1, 2, 3, 4]:
        if row_count == 3:
            run_command("export", "--url", cluster.get_url(), "--to", tmp_path / "export")
            cluster = start_cluster(partitions=1, replicas=1)
            run_import(cluster, "--from", tmp_path / "export")
        properties = {"at": "timestamp"} if has_property else {}
        put_edge_properties(cluster, tmp_path, properties | {"ref": "string"})
        rows = [f"1,2,r{index},2027-01-06T09:0{index}:00Z\n" for index in range(row_count)]
        path.write_text("from,to,ref,time\n" * has_header + "".join(rows))
        options = ["--id-from", "#3,#4", "--column", "#4=at" if has_property else "#4="]
        if not has_header:
            options += ["#1=from", "#2=to", "#3=ref", "--no-header"]
        run_import(cluster, "--edges", f"SENT:A:A={path}", *options)
        assert count_edges(cluster) == row_count
        has_property = not has_property


def test_headerless_key_columns_may_swap_positions(cluster: Cluster, tmp_path: Path):
    path = tmp_path / "a.csv"
    for row, at, reference in [("r,2027-01-06T09:00Z", 4, 3), ("2027-01-06T09:00Z,r", 3, 4)] * 2:
        path.write_text(f"1,2,{row}\n")
        columns = ["#1=from", "#2=to", f"#{at}=at", f"#{reference}="]
        options = ["--id-from", "#3,#4", "--no-header", "--column", *columns]
        run_import(cluster, "--edges", f"SENT:A:A={path}", *options)
    assert count_edges(cluster) == 1


def test_command_of_release_030_outlives_drops_in_two_types(cluster: Cluster, tmp_path: Path):
    def put_properties(properties: dict[str, str]) -> None:
        edge_type = SCHEMA["edges"]["SENT"] | {"props": properties}
        path = tmp_path / "schema.json"
        path.write_text(json.dumps(SCHEMA | {"edges": {"SENT": edge_type, "PAID": edge_type}}))
        run_command("schema", path, "--allow-data-loss", "--url", cluster.get_url())

    put_properties({"at": "timestamp"})
    path = tmp_path / "a.csv"
    path.write_text("from,to,at\n1,2,2027-01-06T09:00:00Z\n")
    # The id and the stream are those that 0.3.0 made with the command below.
    events = [
        upsert_edge(name, ("A", 1), ("A", 2), at="2027-01-06T09:00:00Z")
        | {"id": 3969463608570332108}
        for name in ["SENT", "PAID"]
    ]
    cluster.create_client().append_events(events, "import-7b96bb7622919592-run1-v2")
    put_properties({})
    run_import(cluster, "--edges", f"SENT:A:A={path}", f"PAID:A:A={path}", "--id-from", "at")
    assert fetch_row(cluster, "MATCH ()-[e]->() RETURN count(e)") == [2]
