"""The numbers that `import --number-rows` suggests and accepts as a replacement of earlier rows."""

import re
from pathlib import Path
from typing import Iterable

import pytest

from cluster.test_import_history import (
    SCHEMA,
    fetch_amounts,
    get_refusal,
    run_import,
    start_upgraded_cluster,
    write_edges,
)
from harness.cluster import Cluster
from harness.events import upsert_edge

STREAM_OF_0_1_0 = "import-0000000000000001-1"


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def append_edges(cluster: Cluster, stream: str, ids: Iterable[int]) -> None:
    edges = [upsert_edge("SENT", ("Account", 1), ("Account", 2), id, amount=10 * id) for id in ids]
    cluster.create_client().append_events(edges, stream)


def test_new_file_after_a_correction_keeps_unrecorded_ids(cluster: Cluster, tmp_path: Path) -> None:
    append_edges(cluster, STREAM_OF_0_1_0, range(1, 7))
    run_import(cluster, *write_edges(tmp_path / "a.csv", [10, 21, 30]), "--first-row-number", 1)
    run_import(cluster, *write_edges(tmp_path / "c.csv", [70, 80]))
    assert fetch_amounts(cluster) == [10, 21, 30, 40, 50, 60, 70, 80]


def test_file_of_0_1_0_is_not_added_again(cluster: Cluster, tmp_path: Path) -> None:
    append_edges(cluster, STREAM_OF_0_1_0, range(1, 4))
    unrelated = write_edges(tmp_path / "b.csv", [70])
    assert "if it loaded some of these rows" in get_refusal(cluster, *unrelated)
    run_import(cluster, *unrelated, "--first-row-number", 4)
    for amounts in ([10, 20, 30], [10, 21, 31], [11, 21, 30], [10, 20, 30, 40, 50]):
        get_refusal(cluster, *write_edges(tmp_path / "a.csv", amounts))


def test_added_file_keeps_unrecorded_ids(cluster: Cluster, tmp_path: Path) -> None:
    append_edges(cluster, STREAM_OF_0_1_0, range(1, 5))
    second = write_edges(tmp_path / "02.csv", [51, 52, 53])
    run_import(cluster, *second, "--first-row-number", 5)
    first = write_edges(tmp_path / "01.csv", [61, 62, 63])
    assert "import each file by itself" in get_refusal(cluster, *first, *second[1:])
    get_refusal(cluster, *first, *second[1:], "--first-row-number", 2)
    run_import(cluster, *first)
    run_import(cluster, *second)
    assert fetch_amounts(cluster) == [10, 20, 30, 40, 51, 52, 53, 61, 62, 63]


def test_files_with_unknown_offsets_need_one_command_each(start_cluster, tmp_path: Path) -> None:
    first = write_edges(tmp_path / "a.csv", [10, 20])
    second = write_edges(tmp_path / "b.csv", [30, 40])
    third = write_edges(tmp_path / "c.csv", [50, 60])
    upgraded = start_upgraded_cluster(start_cluster, first + second[1:] + third[1:], 2, range(1, 7))
    write_edges(tmp_path / "a.csv", [10, 21])
    write_edges(tmp_path / "c.csv", [50, 61])
    assert "one command per file" in get_refusal(upgraded, *first, *third[1:])
    run_import(upgraded, *first, "--force", "--first-row-number", 1)
    run_import(upgraded, *third, "--force", "--first-row-number", 5)
    assert fetch_amounts(upgraded) == [10, 21, 30, 40, 50, 61]


@pytest.mark.parametrize("amounts", [[30, 41, 50], [30, 40, 50, 60, 70], [30, 40, 50, 60, 70, 80]])
def test_offset_of_a_file_with_ids_is_not_ignored(
    start_cluster, tmp_path: Path, amounts: list[int]
) -> None:
    with_ids = write_edges(tmp_path / "a.csv", ["91,910", "92,920"], "id,amount")
    numbered = write_edges(tmp_path / "b.csv", [30, 40, 50])
    upgraded = start_upgraded_cluster(start_cluster, with_ids + numbered[1:], 2, [3, 4, 5, 91, 92])
    write_edges(tmp_path / "b.csv", amounts)
    assert "--first-row-number 1 " not in get_refusal(upgraded, *numbered)
    get_refusal(upgraded, *numbered, "--first-row-number", 1)


def test_files_with_a_gap_are_not_renumbered(cluster: Cluster, tmp_path: Path) -> None:
    first = write_edges(tmp_path / "a.csv", [10, 20])
    second = write_edges(tmp_path / "b.csv", [30, 40])
    run_import(cluster, *first)
    run_import(cluster, *second, "--first-row-number", 1000)
    write_edges(tmp_path / "b.csv", [30, 41])
    for options in ([], ["--first-row-number", 1], ["--first-row-number", 998]):
        assert "import each file by itself" in get_refusal(cluster, *first, *second[1:], *options)
    assert "--first-row-number 1000 if these" in get_refusal(cluster, *second)
    run_import(cluster, *second, "--first-row-number", 1000)
    assert fetch_amounts(cluster) == [10, 20, 30, 41]


def test_shortened_file_is_no_replacement(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "a.csv", [10, 20, 30]))
    shortened = write_edges(tmp_path / "a.csv", [10, 30])
    assert "--first-row-number 1 " not in get_refusal(cluster, *shortened)
    get_refusal(cluster, *shortened, "--first-row-number", 1)


def test_similar_and_overlapping_files_of_0_2_0_are_refused(start_cluster, tmp_path: Path) -> None:
    def write_rows(indexes: range, factor: int = 1) -> list[str]:
        rows = "".join(f"{index},{index + 1},{factor * index}\n" for index in indexes)
        (tmp_path / "a.csv").write_text("from,to,amount\n" + rows)
        return ["--number-rows", "--edges", f"SENT:Account:Account={tmp_path / 'a.csv'}"]

    upgraded = start_upgraded_cluster(start_cluster, write_rows(range(100, 200)), 2, [900])
    edges = [
        upsert_edge("SENT", ("Account", index), ("Account", index + 1), index - 99, amount=index)
        for index in range(100, 200)
    ]
    upgraded.create_client().append_events(edges, "import-0000000000000002-run1")
    assert "resembles edges" in get_refusal(upgraded, *write_rows(range(100, 200), 100))
    for indexes in (range(300), range(199, 300), range(101)):
        assert "first or last rows" in get_refusal(upgraded, *write_rows(indexes))
    run_import(upgraded, *write_rows(range(200, 300)))


def test_force_beside_a_live_stream_still_checks_ids(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "a.csv", [10, 20]))
    append_edges(cluster, "payments", [3])
    unrelated = [*write_edges(tmp_path / "b.csv", [70]), "--force", "--first-row-number", 1]
    with_ids = [*write_edges(tmp_path / "c.csv", ["2,80"], "id,amount"), "--force"]
    extended = [*write_edges(tmp_path / "a.csv", [10, 20, 25]), "--force"]
    for arguments in (unrelated, with_ids, extended, [*extended, "--first-row-number", 1]):
        assert "--force-ids" in get_refusal(cluster, *arguments)
    corrected = [*write_edges(tmp_path / "a.csv", [10, 21]), "--force"]
    [number] = re.findall(r"--first-row-number (\d+) if these", get_refusal(cluster, *corrected))
    run_import(cluster, *corrected, "--first-row-number", number)
    assert fetch_amounts(cluster) == [10, 21, 30]
    run_import(cluster, *unrelated, "--force-ids")
    assert fetch_amounts(cluster) == [21, 30, 70]
