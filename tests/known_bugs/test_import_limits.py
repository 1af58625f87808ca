"""Ambiguous input that `import` still loads in one of its readings, without an error."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY, Cluster, run_command
from harness.events import upsert_edge

SCHEMA = {
    "nodes": {"Card": {"id": "string", "props": {"holder": "string"}}},
    "edges": {"SENT": {"endpoints": [["Card", "Card"]], "id": "int", "props": {"amount": "int"}}},
}
NUMBERED_EDGES = ["--number-rows", "--edges", "SENT:Card:Card="]


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def import_text(cluster: Cluster, path: Path, text: str, arguments: list[str]) -> bool:
    """Appends `path` to the last argument. Returns whether the import succeeded."""
    path.write_text(text)
    command = ["import", "--url", cluster.get_url(), *arguments[:-1], f"{arguments[-1]}{path}"]
    return run_command(*command, check=False).returncode == 0


def count_matches(cluster: Cluster, pattern: str) -> int:
    query = f"MATCH {pattern} RETURN count(*)"
    return cluster.create_client().fetch_rows(query, max_staleness_ms=0)[0][0]


@pytest.mark.xfail(strict=True, reason="WRONG-9")
def test_excerpt_of_a_numbered_file_adds_no_edges(cluster: Cluster, tmp_path: Path) -> None:
    rows = [f"a,b,{amount}\n" for amount in range(100)]
    for name, selected_rows in [("all.csv", rows), ("excerpt.csv", rows[50:52])]:
        text = "from,to,amount\n" + "".join(selected_rows)
        import_text(cluster, tmp_path / name, text, NUMBERED_EDGES)
    assert count_matches(cluster, "()-[:SENT]->()") == 100


@pytest.mark.xfail(strict=True, reason="LOSS-23")
def test_forced_row_numbers_avoid_the_ids_of_events(cluster: Cluster, tmp_path: Path) -> None:
    event = upsert_edge("SENT", ("Card", "a"), ("Card", "b"), 1, amount=7)
    cluster.create_client().append_events([event])
    import_text(
        cluster, tmp_path / "a.csv", "from,to,amount\na,b,8\n", ["--force", *NUMBERED_EDGES]
    )
    assert count_matches(cluster, "()-[:SENT {amount: 7}]->()") == 1


@pytest.mark.xfail(strict=True, reason="LOSS-21")
def test_stray_quotes_on_adjacent_lines_absorb_no_row(cluster: Cluster, tmp_path: Path) -> None:
    text = 'id,holder\na,"Big Al\nb,Screens 15"\n'
    is_loaded = import_text(cluster, tmp_path / "a.csv", text, ["--nodes", "Card="])
    assert not is_loaded or count_matches(cluster, "(:Card)") == 2


@pytest.mark.xfail(strict=True, reason="WRONG-16")
def test_lone_spark_backslash_is_not_doubled(cluster: Cluster, tmp_path: Path) -> None:
    text = 'id,holder\n"a,b\\\\c",Ann\n'
    is_loaded = import_text(cluster, tmp_path / "part-00000.csv", text, ["--nodes", "Card="])
    assert not is_loaded or count_matches(cluster, "(c:Card) WHERE size(c.id) = 5") == 1


@pytest.mark.xfail(strict=True, reason="LOSS-25")
def test_example_producer_notices_an_early_difference(cluster: Cluster, tmp_path: Path) -> None:
    noops = [{"op": "noop"}] * 100_001
    cluster.create_client().post_events("p", noops, 1, timeout_ms=60_000).get_success_body()
    events = [{"op": "upsert_node", "label": "Card", "id": "a"}, *noops[1:]]
    path = tmp_path / "events.jsonl"
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    command = [sys.executable, REPOSITORY / "examples/python/produce_events.py", path, "p"]
    assert subprocess.run([*command, cluster.get_url()], capture_output=True).returncode != 0
