"""Ambiguous input that `import` still loads in one of its readings, without an error."""

from pathlib import Path
from typing import Iterable

import pytest

from cluster.test_import_history import (
    fetch_amounts,
    get_refusal,
    run_import,
    start_upgraded_cluster,
    write_edges,
)
from cluster.test_import_shared_rows import import_files
from harness.cluster import run_command
from harness.events import upsert_edge
from harness.import_tokens import SCHEMA, count_edges, import_amounts, start_cluster_with_tokens


def import_names(start_cluster, path: Path, text: str, *options: str) -> list[list[str]]:
    """Returns the stored names, of which there are none if `import` refuses the file."""
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": {"id": "string", "props": {"name": "string"}}}})
    path.write_text(text)
    arguments = ["--url", cluster.get_url(), *options, "--nodes", f"Card={path}"]
    run_command("import", *arguments, check=False)
    return client.fetch_rows("MATCH (c:Card) RETURN c.name ORDER BY c.id", max_staleness_ms=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-21")
def test_stray_quotes_that_form_a_valid_cell_absorb_no_row(start_cluster, tmp_path: Path) -> None:
    names = import_names(start_cluster, tmp_path / "cards.csv", 'id,name\na,"Big Al\nb, 15"\n')
    assert len(names) in (0, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-46")
def test_quoted_text_of_an_r_export_is_kept(start_cluster, tmp_path: Path) -> None:
    text = '"id","name"\n"a","NA"\n'
    assert import_names(start_cluster, tmp_path / "cards.csv", text, "--null", "NA") != [[None]]


@pytest.mark.xfail(strict=True, reason="WRONG-9")
def test_excerpt_without_timestamps_adds_no_edges_with_the_role_ingest(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    import_amounts(cluster, tmp_path / "all.csv", range(100))
    import_amounts(cluster, tmp_path / "excerpt.csv", range(50, 52))
    assert count_edges(cluster) == 100


@pytest.mark.xfail(strict=True, reason="WRONG-46")
def test_short_overlap_in_another_order_is_refused(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    first, second = (["amount"], list(range(200))), (["amount"], list(range(399, 194, -1)))
    assert import_files(cluster, tmp_path, first, second) != ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-69")
@pytest.mark.parametrize(
    ("reservation_seq", "amounts"), [(2, [11, 21, 31]), (0, [1, 2, 10, 20, 30, 41, 42])]
)
def test_changed_file_of_an_earlier_release_is_not_added_again(
    start_cluster, tmp_path: Path, reservation_seq: int, amounts: list[int]
) -> None:
    numbered = write_edges(tmp_path / "a.csv", [10, 20, 30])
    upgraded = start_upgraded_cluster(start_cluster, numbered, reservation_seq, [1, 2, 3])
    command = ["import", "--url", upgraded.get_url()]
    run_command(*command, *write_edges(tmp_path / "b.csv", [90]), "--first-row-number", 4)
    run_command(*command, *write_edges(tmp_path / "a.csv", amounts), check=False)
    assert len(fetch_amounts(upgraded)) <= len(amounts) + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-73")
def test_shift_between_unchanged_outer_rows_adds_no_edges(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    path = tmp_path / "a.csv"
    for amounts in ([1, 2, 3, 4, 5, 6], [1, 2, 4, 3, 5, 6]):
        path.write_text("from,to,amount\n" + "".join(f"a,b{value},{value}\n" for value in amounts))
        arguments = ["--number-rows", "--first-row-number", 1, "--edges", f"SENT:Card:Card={path}"]
        run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert len(fetch_amounts(cluster)) <= 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-80")
def test_extended_file_of_0_1_0_keeps_the_next_file(start_cluster, tmp_path: Path) -> None:
    numbered = write_edges(tmp_path / "a.csv", [10, 20, 30])
    upgraded = start_upgraded_cluster(start_cluster, numbered, 0, range(1, 7))
    write_edges(tmp_path / "a.csv", [10, 20, 30, 35])
    run_command(
        "import", "--url", upgraded.get_url(), *numbered, "--first-row-number", 1, check=False
    )
    assert 40 in fetch_amounts(upgraded)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-76")
def test_corrected_file_of_0_2_0_is_recognized_without_its_oldest_edges(
    start_cluster, tmp_path: Path
) -> None:
    def write_rows(indexes: Iterable[int], factor: int) -> list[str]:
        rows = "".join(f"{index},{index + 1},{factor * index}\n" for index in indexes)
        (tmp_path / "a.csv").write_text("from,to,amount\n" + rows)
        return ["--number-rows", "--edges", f"SENT:Account:Account={tmp_path / 'a.csv'}"]

    upgraded = start_upgraded_cluster(start_cluster, write_rows(range(1, 101), 1), 2, [900])
    edges = [
        upsert_edge("SENT", ("Account", index), ("Account", index + 1), index, amount=index)
        for index in range(40, 101)
    ]
    upgraded.create_client().append_events(edges, "import-0000000000000002-run1")
    assert "resembles edges" in get_refusal(upgraded, *write_rows(range(1, 101), 1000))
    run_import(upgraded, *write_rows(range(100, 0, -1), 7))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-75")
def test_return_from_a_dissimilar_longer_version_is_refused_after_an_upgrade(
    start_cluster, tmp_path: Path
) -> None:
    path = tmp_path / "a.csv"
    upgraded = start_upgraded_cluster(start_cluster, write_edges(path, [10, 20]), 2, [1, 2])
    run_import(upgraded, *write_edges(path, [11, 21, 31]), "--first-row-number", 1, "--force")
    get_refusal(upgraded, *write_edges(path, [10, 20]), "--first-row-number", 1)
