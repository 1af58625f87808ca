"""`import --number-rows` of files with inserted or removed rows, or whose edges have changed."""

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
    write_refunds,
)
from harness.cluster import Cluster
from harness.events import delete_edge, upsert_edge

ENDPOINTS = (("Account", 1), ("Account", 2))


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@pytest.mark.parametrize(
    ("event", "amounts"),
    [
        (upsert_edge("SENT", *ENDPOINTS, 3, amount=99), [30, 40, 50, 60, 70]),
        (delete_edge("SENT", *ENDPOINTS, 3), [30, 40, 50, 60, 70, 80]),
        ({"op": "noop"}, [1, 2, 30, 40, 50]),
    ],
)
def test_unproved_offset_is_refused(
    start_cluster, tmp_path: Path, event: dict, amounts: list[int]
) -> None:
    with_ids = write_edges(tmp_path / "a.csv", ["91,910", "92,920"], "id,amount")
    numbered = write_edges(tmp_path / "b.csv", [30, 40, 50])
    upgraded = start_upgraded_cluster(start_cluster, with_ids + numbered[1:], 2, range(1, 6))
    upgraded.create_client().append_events([event], "payments")
    write_edges(tmp_path / "b.csv", amounts)
    assert "--first-row-number 1 " not in get_refusal(upgraded, *numbered, "--force")
    get_refusal(upgraded, *numbered, "--force", "--first-row-number", 1)


def test_shifted_rows_are_no_replacement(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "a.csv"
    run_import(cluster, *write_edges(path, [10, 20, 30, 40]))
    for amounts in (
        [5, 10, 20, 30, 40],
        [10, 20, 30, 35, 40],
        [5, 10, 20, 30],
        [10, 20, 25, 31, 41],
    ):
        shifted = write_edges(path, amounts)
        assert "--first-row-number 1 " not in get_refusal(cluster, *shifted)
        assert "other positions" in get_refusal(cluster, *shifted, "--first-row-number", 1)
    for amounts in ([10, 20, 31, 41], [10, 20, 31, 42, 50]):
        run_import(cluster, *write_edges(path, amounts), "--first-row-number", 1)
        assert fetch_amounts(cluster) == amounts


def test_row_indexes_span_blocks_and_files(cluster: Cluster, tmp_path: Path) -> None:
    def write_files(amounts: Iterable[int]) -> list[str]:
        rows = [f"{amount},{'n' * 1000}" for amount in amounts]
        second = write_edges(tmp_path / "b.csv", rows, "amount,note")
        return write_edges(tmp_path / "a.csv", [-2, -1]) + second[1:]

    run_import(cluster, *write_files(range(3000)))
    inserted = write_files([*range(1500), 9000, *range(1500, 3000)])
    assert "other positions" in get_refusal(cluster, *inserted, "--first-row-number", 1)
    run_import(cluster, *write_files(range(4000)), "--first-row-number", 1)
    assert fetch_amounts(cluster) == list(range(-2, 4000))


def test_advice_covers_an_unrecognized_file(cluster: Cluster, tmp_path: Path) -> None:
    first = write_edges(tmp_path / "a.csv", [10, 20, 30])
    second = write_edges(tmp_path / "b.csv", [40, 50, 60])
    run_import(cluster, *first, *second[1:])
    write_edges(tmp_path / "b.csv", [41, 51, 61, 71])
    refusal = get_refusal(cluster, *first, *second[1:])
    assert "without --first-row-number" not in refusal
    assert "needs the id of its first row's edge as --first-row-number" in refusal
    run_import(cluster, *first, "--first-row-number", 1)
    run_import(cluster, *write_edges(tmp_path / "b.csv", [41, 51, 61]), "--first-row-number", 4)
    run_import(cluster, *write_edges(tmp_path / "c.csv", [71]))
    assert fetch_amounts(cluster) == [10, 20, 30, 41, 51, 61, 71]


def test_advice_for_a_shortened_file_leaves_no_edge(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "a.csv", [10, 20, 30]))
    shortened = write_edges(tmp_path / "a.csv", [10, 30])
    refusal = get_refusal(cluster, *shortened, "--first-row-number", 1)
    assert "ids 3 to 3 would remain" in refusal and "--force" not in refusal
    [number] = re.findall(r"--first-row-number (\d+) .* are deleted", refusal)
    cluster.create_client().append_events([delete_edge("SENT", *ENDPOINTS, id) for id in (1, 2, 3)])
    run_import(cluster, *shortened, "--force", "--first-row-number", number)
    assert fetch_amounts(cluster) == [10, 30]


def test_return_to_a_shorter_version_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    for amounts in ([10, 20], [10, 20, 30], [10, 20, 30]):
        run_import(cluster, *write_edges(tmp_path / "a.csv", amounts), "--first-row-number", 1)
    shortened = write_edges(tmp_path / "a.csv", [10, 20])
    assert "ids 3 to 3 would remain" in get_refusal(cluster, *shortened, "--first-row-number", 1)
    cluster.create_client().append_events([delete_edge("SENT", *ENDPOINTS, id) for id in (1, 2, 3)])
    run_import(cluster, *shortened, "--force")
    assert fetch_amounts(cluster) == [10, 20]


def test_advice_for_an_unknown_row_count_states_its_condition(
    start_cluster, tmp_path: Path
) -> None:
    numbered = write_edges(tmp_path / "a.csv", [10, 20, 30])
    refunds = write_refunds(tmp_path / "b.csv", range(5))
    upgraded = start_upgraded_cluster(start_cluster, numbered + refunds, 2, [1, 2, 3])
    refusal = get_refusal(upgraded, *write_edges(tmp_path / "a.csv", [10, 20]))
    assert "begin with all of those rows" in refusal and "obsolete edges remain" in refusal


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


def test_command_of_0_2_0_with_an_id_column_is_repeatable(start_cluster, tmp_path: Path) -> None:
    arguments = write_edges(tmp_path / "a.csv", ["1,10", "2,20"], "id,amount")
    arguments += write_edges(tmp_path / "b.csv", [30, 40, 50])[1:]
    upgraded = start_upgraded_cluster(
        start_cluster, [*arguments, "--first-row-number", "1"], 2, range(1, 6)
    )
    write_edges(tmp_path / "a.csv", ["1,10", "3,20"], "id,amount")
    assert "overlaps the row numbers" in get_refusal(upgraded, *arguments)
    write_edges(tmp_path / "a.csv", ["1,10", "2,20"], "id,amount")
    for _ in range(2):
        run_import(upgraded, *arguments)
    assert fetch_amounts(upgraded) == [10, 20, 30, 40, 50]
