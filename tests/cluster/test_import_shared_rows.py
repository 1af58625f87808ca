"""Numbered files of one `import` command that share rows in other columns or another order."""

import random
from pathlib import Path

import pytest

from harness.cluster import Cluster, run_command
from harness.import_tokens import SCHEMA, count_edges

FULL_COLUMNS = ["amount", "at"]


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def import_files(cluster: Cluster, directory: Path, *files: tuple[list[str], list[int]]) -> str:
    """Each file has column names and one number for each row. Returns the error, if any."""
    arguments = []
    for index, (columns, numbers) in enumerate(files):
        lines = [",".join(["from", "to", *columns])]
        for number in numbers:
            cells = {"amount": str(number), "at": f"{2000 + number}-01-01T00:00:00Z"}
            cells["approved_at"] = f"{1980 + number % 20}-01-01T00:00:00Z"
            lines.append(",".join(["a", "b", *(cells[column] for column in columns)]))
        path = directory / f"{index}.csv"
        path.write_text("\n".join(lines) + "\n")
        arguments += ["--edges", f"SENT:Card:Card={path}"]
    url = cluster.get_url()
    result = run_command("import", "--url", url, "--number-rows", *arguments, check=False)
    return result.stderr if result.returncode else ""


def shuffle_range(start: int, stop: int) -> list[int]:
    return random.Random(start).sample(range(start, stop), stop - start)


def test_shared_rows_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    first = (FULL_COLUMNS, list(range(200)))
    for second in [
        (FULL_COLUMNS, shuffle_range(185, 400)),
        (["at", "amount"], list(range(399, 184, -1))),
        (["at"], list(range(185, 400))),
        (["amount"], shuffle_range(100, 300)),
    ]:
        assert "if all rows are different" in import_files(cluster, tmp_path, first, second)
    assert import_files(cluster, tmp_path, first, (["at"], shuffle_range(200, 400))) == ""
    assert count_edges(cluster) == 400


def test_second_timestamp_does_not_hide_shared_rows(cluster: Cluster, tmp_path: Path) -> None:
    columns = ["approved_at", "at"]
    first = (columns, list(range(200)))
    overlapping = (columns, shuffle_range(180, 400))
    assert "if all rows are different" in import_files(cluster, tmp_path, first, overlapping)
    assert import_files(cluster, tmp_path, first, (columns, shuffle_range(200, 400))) == ""
    assert count_edges(cluster) == 400


def test_round_robin_parts_with_double_rows_are_accepted(cluster: Cluster, tmp_path: Path) -> None:
    numbers = sorted([*range(4000), *range(100, 4000, 100)])
    parts = [(FULL_COLUMNS, numbers[index::2]) for index in range(2)]
    assert import_files(cluster, tmp_path, *parts) == ""
    assert count_edges(cluster) == len(numbers)


def test_parts_of_a_table_with_repeated_rows_are_accepted(cluster: Cluster, tmp_path: Path) -> None:
    numbers = random.Random(1).choices(range(500), k=1000)
    parts = [(["amount"], numbers[:500]), (FULL_COLUMNS, numbers[500:])]
    assert import_files(cluster, tmp_path, *parts) == ""
    assert count_edges(cluster) == 1000


@pytest.mark.parametrize(
    "first, second",
    [
        ([*range(500), 499], list(range(499, 999))),
        (list(range(500)), [499, *range(499, 999)]),
        (sorted([*range(500), *range(100, 200)]), list(range(499, 999))),
    ],
    ids=["run_in_first", "run_in_second", "runs_elsewhere"],
)
def test_run_of_equal_rows_may_span_two_parts(
    cluster: Cluster, tmp_path: Path, first: list[int], second: list[int]
) -> None:
    assert import_files(cluster, tmp_path, (["amount"], first), (["amount"], second)) == ""
    assert count_edges(cluster) == len(first) + len(second)
