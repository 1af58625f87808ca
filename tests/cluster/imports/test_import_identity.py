"""Summed files with equal rows are told apart, and each feed keeps the ids of its key columns."""

import gzip
import json
from concurrent.futures import ThreadPoolExecutor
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


def test_concurrent_attempts_add_once(cluster: Cluster, tmp_path: Path):
    attempts = [
        write_nodes(tmp_path / "attempt=1/a.csv", "id,total\n1,1\n"),
        write_nodes(tmp_path / "attempt=2/a.csv", "id,total\n1,1\n"),
        write_nodes(tmp_path / "attempt=1/b.csv", "id,total\r\n1,1\r\n"),
    ]

    def run_attempt(arguments: list[object]) -> None:
        result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
        assert result.returncode == 0 or "equal rows" in result.stderr, result.stderr

    with ThreadPoolExecutor(len(attempts)) as executor:
        for total, options in enumerate([[], ["--run", 2]], 1):
            list(executor.map(run_attempt, [[*arguments, *options] for arguments in attempts]))
            assert fetch_total(cluster) == total


def test_other_format_is_a_repeat_only_in_the_same_partition(cluster: Cluster, tmp_path: Path):
    run_import(cluster, *write_nodes(tmp_path / "dt=1/a.csv", "id,total\n1,1\n"))
    same, other = (write_nodes(tmp_path / f"dt={day}/b.csv", "id;total\n1;1\n") for day in [1, 2])
    assert "already imported" in run_import(cluster, *same)
    assert "equal rows" in get_refusal(cluster, *other)
    assert fetch_total(cluster) == 1


def test_file_adds_once_after_its_symbolic_link_moves(cluster: Cluster, tmp_path: Path):
    link = tmp_path / "current"
    for name in ["version=1/a.csv", "version=2/a.csv"]:
        write_nodes(tmp_path / name, "id,total\n1,1\n")
    write_nodes(tmp_path / "version=2/b.csv", "id,total\n2,1\n")
    link.symlink_to("version=1")
    run_import(cluster, "--nodes", f"A={link}")
    link.unlink()
    link.symlink_to("version=2")
    assert "--run 2" in get_refusal(cluster, "--nodes", f"A={link}")
    assert fetch_total(cluster) == 1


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


def test_feeds_with_two_key_orders_keep_their_ids(cluster: Cluster, tmp_path: Path):
    put_edge_properties(cluster, tmp_path, {"at": "timestamp", "settled_at": "timestamp"})
    for name, header in [("cards", "time"), ("wires", "time"), ("checks", "settled_at")]:
        (tmp_path / f"{name}.csv").write_text(
            f"from,to,ref,{header}\n1,2,{name},2027-01-06T09:00Z\n"
        )
    for property_name, names in [("at", ["cards"]), ("settled_at", ["wires", "checks"])] * 2:
        files = [f"SENT:A:A={tmp_path}/{name}.csv" for name in names]
        options = ["--id-from", f"ref,{property_name}", "--column", f"time={property_name}"]
        run_import(cluster, "--edges", *files, *options)
    assert count_edges(cluster) == 3


def test_headerless_feeds_keep_their_key_types(cluster: Cluster, tmp_path: Path):
    path = tmp_path / "a.csv"
    for cell, property_name in [("2027-01-06T09:00Z", "at"), ("W-1", "")] * 2:
        path.write_text(f"1,2,{cell}\n")
        columns = ["--column", "#1=from", "#2=to", f"#3={property_name}"]
        run_import(
            cluster, "--edges", f"SENT:A:A={path}", "--id-from", "#3", "--no-header", *columns
        )
    assert count_edges(cluster) == 2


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
