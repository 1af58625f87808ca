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


def test_daily_file_with_recurring_endpoints_is_new(start_cluster, tmp_path: Path) -> None:
    def write_day(day: int, row_count: int) -> list[str]:
        path = tmp_path / f"day{day}.csv"
        rows = "".join(f"{id},0,{1000 * day + id}\n" for id in range(1, row_count + 1))
        path.write_text("from,to,amount\n" + rows)
        return ["--number-rows", "--edges", f"SENT:Account:Account={path}"]

    upgraded = start_upgraded_cluster(start_cluster, write_day(1, 100), 2, [900])
    edges = [
        upsert_edge("SENT", ("Account", id), ("Account", 0), id, amount=1000 + id)
        for id in range(1, 101)
    ]
    upgraded.create_client().append_events(edges, "import-0000000000000002-run1")
    run_import(upgraded, *write_day(2, 110))
    assert fetch_amounts(upgraded) == [*range(1001, 1101), *range(2001, 2111), 9000]


def test_unrelated_files_of_0_2_0_with_one_first_number_are_repeatable(
    start_cluster, tmp_path: Path
) -> None:
    shorter = write_edges(tmp_path / "a.csv", [10, 20])
    upgraded = start_upgraded_cluster(start_cluster, shorter, 2, [1, 2])
    (tmp_path / "b.csv").write_text("from,to,amount\n3,4,50\n3,4,60\n3,4,70\n")
    longer = ["--number-rows", "--edges", f"SENT:Account:Account={tmp_path / 'b.csv'}"]
    run_import(upgraded, *longer, "--first-row-number", 1, "--force")
    run_import(upgraded, *shorter, "--first-row-number", 1)
    assert fetch_amounts(upgraded) == [10, 20, 50, 60, 70]

    extended = write_edges(tmp_path / "c.csv", [10, 20, 30])
    run_import(upgraded, *extended, "--first-row-number", 1, "--force")
    refusal = get_refusal(upgraded, *shorter, "--first-row-number", 1)
    assert "edges only if it is a version of this file" in refusal


def test_last_row_alone_proves_no_offset(start_cluster, tmp_path: Path) -> None:
    with_ids = write_edges(tmp_path / "a.csv", ["91,910", "92,920"], "id,amount")
    numbered = write_edges(tmp_path / "b.csv", [30, 40, 50])
    upgraded = start_upgraded_cluster(start_cluster, with_ids + numbered[1:], 2, range(1, 6))
    write_edges(tmp_path / "b.csv", [1, 2, 31, 40, 50])
    assert "--first-row-number 1 " not in get_refusal(upgraded, *numbered)
    get_refusal(upgraded, *numbered, "--first-row-number", 1)
    write_edges(tmp_path / "b.csv", [31, 40, 50])
    run_import(upgraded, *numbered, "--first-row-number", 3, "--force")
    assert fetch_amounts(upgraded) == [10, 20, 31, 40, 50]


def test_obsolete_version_hides_no_shift(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "a.csv"
    for amounts in ([10, 20, 30, 40, 50, 60], [10, 20, 30, 40, 51, 61]):
        run_import(cluster, *write_edges(path, amounts), "--first-row-number", 1)
    shifted = write_edges(path, [10, 20, 40, 51, 61, 70])
    assert "--first-row-number 1 " not in get_refusal(cluster, *shifted)
    assert "other positions" in get_refusal(cluster, *shifted, "--first-row-number", 1)


def test_shifted_last_row_of_0_2_0_is_refused(start_cluster, tmp_path: Path) -> None:
    path = tmp_path / "a.csv"
    numbered = write_edges(path, [10, 20, 30, 40])
    upgraded = start_upgraded_cluster(start_cluster, numbered, 2, range(1, 5))
    write_edges(path, [10, 30, 40, 50])
    assert "--first-row-number 1 " not in get_refusal(upgraded, *numbered)
    get_refusal(upgraded, *numbered, "--first-row-number", 1)
    get_refusal(upgraded, *write_edges(path, [10, 30, 40, 50, 60]), "--first-row-number", 1)
    extended = write_edges(path, [10, 20, 30, 40, 50])
    assert "--first-row-number 1 --force if" in get_refusal(upgraded, *extended)
    run_import(upgraded, *write_edges(path, [10, 20, 30, 41]), "--first-row-number", 1)
    assert fetch_amounts(upgraded) == [10, 20, 30, 41]


def test_correction_of_an_interrupted_import_of_0_2_0_needs_force(
    start_cluster, tmp_path: Path
) -> None:
    numbered = write_edges(tmp_path / "a.csv", [10, 20, 30, 40])
    upgraded = start_upgraded_cluster(start_cluster, numbered, 2, [1, 2])
    write_edges(tmp_path / "a.csv", [10, 21, 30, 40])
    assert "with --force" in get_refusal(upgraded, *numbered, "--first-row-number", 1)
    run_import(upgraded, *numbered, "--first-row-number", 1, "--force")
    assert fetch_amounts(upgraded) == [10, 21, 30, 40]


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
