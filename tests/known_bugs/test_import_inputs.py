"""Inputs of `import` whose meaning their bytes do not show."""

from pathlib import Path

import pytest

from cluster.imports.test_import_records import (
    SUMMED_LABEL,
    append_run_of_release_030,
    export_as_release_030,
    put_edge_properties,
    run_import,
    write_transfers,
)
from harness.client import Client
from harness.cluster import Cluster, run_command
from harness.events import upsert_node
from harness.import_tokens import ADMIN_TOKEN, start_cluster_with_tokens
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


@expect_bug("LOSS-460")
def test_equal_rows_of_another_day_add_after_release_030(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.create_client()
    # The stream is the one that 0.3.0 made of the same row in the directory dt=1.
    client.append_events([upsert_node(("A", "a"), total=1)], "import-45cb1a0b582f8d9d-run1-v2")
    path = tmp_path / "dt=2/a.csv"
    path.parent.mkdir()
    path.write_text("id,total\na,1\n")
    run_import(cluster, "--nodes", f"A={path}", "--run", 1)
    require_fix(client.fetch_rows("MATCH (a:A) RETURN a.total") == [[2]])


@expect_bug("WRONG-516")
def test_second_file_from_before_the_sum_rule_adds_once(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "string", "props": PROPERTIES}}})
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text(f"id,total\n{name},1\n")
    run_import(cluster, "--nodes", f"A={tmp_path}/a.csv", f"A={tmp_path}/b.csv")
    client.put_schema(SCHEMA)
    import_text(cluster, tmp_path / "b.csv", "id,total\nb,1\n")
    require_fix(client.fetch_rows("MATCH (a:A) RETURN sum(a.total)") == [[2]])


@expect_bug("WRONG-515")
def test_file_behind_a_symbolic_link_adds_once(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "days/dt=1").mkdir(parents=True)
    (tmp_path / "days/dt=2").mkdir()
    (tmp_path / "days/dt=1/a.csv").write_text("id,total\na,1\n")
    (tmp_path / "days/dt=2/a.csv").write_text("id,total\nb,1\n")
    (tmp_path / "latest").symlink_to("days/dt=1")
    run_import(cluster, "--nodes", f"A={tmp_path}/latest")
    arguments = ["--nodes", f"A={tmp_path}/days", "--column", "dt="]
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert result.returncode == 0 or "--run" in result.stderr, result.stderr
    require_fix(cluster.create_client().fetch_rows("MATCH (a:A {id: 'a'}) RETURN a.total") == [[1]])


def make_keyed_schema(**properties: str) -> dict:
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": properties}
    return {"nodes": {"A": SUMMED_LABEL}, "edges": {"SENT": edge_type}}


@expect_bug("WRONG-462")
@pytest.mark.parametrize("has_header", [True, False], ids=["header", "positions"])
def test_renamed_key_column_keeps_its_ids(start_cluster, tmp_path: Path, has_header: bool) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    path = tmp_path / "a.csv"
    for row_count, properties in enumerate([{}, {"at": "timestamp"}], 1):
        client.put_schema(make_keyed_schema(ref="string", **properties))
        rows = [f"1,2,r{index},2027-01-06T09:0{index}:00Z\n" for index in range(row_count)]
        path.write_text("from,to,ref,time\n" * has_header + "".join(rows))
        options = ["--id-from", "#3,#4", "--column", "#4=at" if properties else "#4="]
        if not has_header:
            options += ["#1=from", "#2=to", "#3=ref", "--no-header"]
        run_import(cluster, "--edges", f"SENT:A:A={path}", *options)
    require_fix(client.fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)") == [[2]])


@pytest.fixture
def keyed_cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(make_keyed_schema(at="timestamp"))
    append_run_of_release_030(cluster.create_client())
    return cluster


def import_and_count_edges(cluster: Cluster, path: Path, row_count: int, zone: str) -> int:
    arguments = [*write_transfers(path, row_count), "--timezone", zone, "--force"]
    run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    return cluster.create_client().fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)")[0][0]


@expect_bug("R13")
def test_file_of_release_030_keeps_its_ids(keyed_cluster: Cluster, tmp_path: Path) -> None:
    require_fix(import_and_count_edges(keyed_cluster, tmp_path / "a.csv", 1, "Europe/Berlin") == 1)


def import_transfers(cluster: Cluster, path: Path) -> None:
    """The first row is that of 0.3.0. The import may be refused."""
    arguments = [*write_transfers(path, 2), "--timezone", "UTC", "--force"]
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert result.returncode == 0 or "0.3.0" in result.stderr, result.stderr


@expect_bug("WRONG-119")
def test_key_outlives_a_new_property_without_the_query_role(
    start_cluster, monkeypatch, tmp_path: Path
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    client = Client(cluster.create_client().address, token=ADMIN_TOKEN)
    client.put_schema(make_keyed_schema(at="timestamp"))
    append_run_of_release_030(client)
    client.put_schema(make_keyed_schema(at="timestamp", amount="float"))
    import_transfers(cluster, tmp_path / "a.csv")
    require_fix(client.fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)")[0][0] <= 2)


@expect_bug("WRONG-325")
def test_key_outlives_a_drop_before_an_export_without_the_query_role(
    keyed_cluster: Cluster, start_cluster, monkeypatch, tmp_path: Path
) -> None:
    put_edge_properties(keyed_cluster, tmp_path, {})
    export_as_release_030(keyed_cluster, tmp_path / "export")
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    client = Client(cluster.create_client().address, token=ADMIN_TOKEN)
    client.put_schema(make_keyed_schema())
    run_import(cluster, "--from", tmp_path / "export")
    import_transfers(cluster, tmp_path / "a.csv")
    require_fix(client.fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)")[0][0] <= 2)
