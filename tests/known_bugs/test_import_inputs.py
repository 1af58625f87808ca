"""Inputs of `import` whose meaning their bytes do not show."""

from pathlib import Path

import pytest

from cluster.imports.test_import_records import (
    append_null_fee_of_release_030,
    append_run_of_release_030,
    count_edges,
    put_edge_properties,
    run_import,
    write_fees,
    write_transfers,
)
from harness.cluster import Cluster, run_command
from harness.events import upsert_edge
from harness.markers import expect_bug, require_fix

PROPERTIES = {"name": "string", "total": "int"}
SCHEMA = {"nodes": {"A": {"id": "string", "props": PROPERTIES, "merge": {"total": "sum"}}}}


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def import_text(cluster: Cluster, path: Path, text: str) -> None:
    path.write_text(text)
    run_command("import", "--url", cluster.get_url(), "--nodes", f"A={path}", check=False)


@expect_bug("R12")
@pytest.mark.parametrize("text", ["id,name\na,x\ncode,title\nb,y\n", "id,total\na,1\nb,2\nAll,3\n"])
def test_unknown_header_or_total_is_no_node(cluster: Cluster, tmp_path: Path, text: str) -> None:
    import_text(cluster, tmp_path / "a.csv", text)
    require_fix(cluster.create_client().fetch_rows("MATCH (a:A) RETURN count(a)") in ([[0]], [[2]]))


@expect_bug("R13")
def test_overlapping_file_adds_only_its_new_rows(cluster: Cluster, tmp_path: Path) -> None:
    for text in ["id,total\na,1\nb,2\n", "id,total\nb,2\nc,3\n"]:
        import_text(cluster, tmp_path / "a.csv", text)
    require_fix(cluster.create_client().fetch_rows("MATCH (a:A {id: 'b'}) RETURN a.total") == [[2]])


@pytest.fixture
def keyed_cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": {"at": "timestamp"}}
    cluster.create_client().put_schema(
        {"nodes": {"A": {"id": "int"}}, "edges": {"SENT": edge_type}}
    )
    append_run_of_release_030(cluster.create_client())
    return cluster


def import_and_count_edges(cluster: Cluster, path: Path, row_count: int, zone: str) -> int:
    arguments = [*write_transfers(path, row_count), "--timezone", zone, "--force"]
    run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    return cluster.create_client().fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)")[0][0]


@expect_bug("R13")
def test_file_of_release_030_keeps_its_ids(keyed_cluster: Cluster, tmp_path: Path) -> None:
    require_fix(import_and_count_edges(keyed_cluster, tmp_path / "a.csv", 1, "Europe/Berlin") == 1)


@expect_bug("WRONG-119")
def test_key_outlives_a_property_that_a_stream_sets(keyed_cluster: Cluster, tmp_path: Path) -> None:
    put_edge_properties(keyed_cluster, tmp_path, {"at": "timestamp", "amount": "float"})
    event = upsert_edge("SENT", ("A", 3), ("A", 4), amount=1.0) | {"id": 1}
    keyed_cluster.create_client().append_events([event], "live")
    require_fix(import_and_count_edges(keyed_cluster, tmp_path / "a.csv", 2, "UTC") <= 3)


@expect_bug("WRONG-271")
def test_key_of_nulls_outlives_a_file_without_nulls(keyed_cluster: Cluster, tmp_path: Path) -> None:
    put_edge_properties(keyed_cluster, tmp_path, {"at": "timestamp", "fee": "float"})
    append_null_fee_of_release_030(keyed_cluster.create_client())
    for fee in ["2.5", "NULL"]:
        run_import(keyed_cluster, *write_fees(tmp_path / "a.csv", fee))
    require_fix(count_edges(keyed_cluster) == 3)
