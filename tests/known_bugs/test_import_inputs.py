"""Inputs of `import` whose meaning their bytes do not show."""

from pathlib import Path

import pytest

from harness.cluster import Cluster, run_command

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R12")
@pytest.mark.parametrize("text", ["id,name\na,x\ncode,title\nb,y\n", "id,total\na,1\nb,2\nAll,3\n"])
def test_unknown_header_or_total_is_no_node(cluster: Cluster, tmp_path: Path, text: str) -> None:
    import_text(cluster, tmp_path / "a.csv", text)
    assert cluster.create_client().fetch_rows("MATCH (a:A) RETURN count(a)") in ([[0]], [[2]])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R13")
def test_extended_file_adds_only_its_new_rows(cluster: Cluster, tmp_path: Path) -> None:
    for text in ["id,total\na,1\n", "id,total\na,1\nb,2\n"]:
        import_text(cluster, tmp_path / "a.csv", text)
    assert cluster.create_client().fetch_rows("MATCH (a:A {id: 'a'}) RETURN a.total") == [[1]]
