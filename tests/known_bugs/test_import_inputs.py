"""Inputs of `import` whose meaning their bytes do not show."""

from pathlib import Path

import pytest

from harness.cluster import Cluster, run_command
from harness.events import upsert_edge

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-119")
def test_key_of_release_030_outlives_a_new_property(start_cluster, tmp_path: Path) -> None:
    """The id and the stream are those that 0.3.0 made of the row with the minute 00."""
    cluster = start_cluster(partitions=1, replicas=1)
    client, properties = cluster.create_client(), {"at": "timestamp"}
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": properties}
    schema = {"nodes": {"A": {"id": "int"}}, "edges": {"SENT": edge_type}}
    client.put_schema(schema)
    event = upsert_edge("SENT", ("A", 1), ("A", 2), at="2027-01-06T09:00:00Z")
    client.append_events([event | {"id": 7344559402325784357}], "import-8aa344eedca3a8ec-run1-v2")
    properties["amount"] = "float"
    client.put_schema(schema)
    path = tmp_path / "a.csv"
    options = ["--edges", f"SENT:A:A={path}", "--id-from", "at,amount,note", "--timezone", "UTC"]
    for minute in ["01", "00"]:
        path.write_text(f"from,to,at,amount,note\n1,2,2027-01-06 09:{minute},0.50,NA\n")
        run_command("import", "--url", cluster.get_url(), *options, check=False)
    assert client.fetch_rows("MATCH ()-[s:SENT]->() RETURN count(s)")[0][0] <= 2
