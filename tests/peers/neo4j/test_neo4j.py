"""A quick, seeded part of the comparison with Neo4j, and tests of the comparison itself."""

import json
import os

import pytest

from peers.neo4j.graphs import SEEDS_PER_GROUP
from peers.neo4j.queries import Query
from peers.neo4j.recordings import Case
from peers.neo4j.replay import Report
from peers.neo4j.run import parse_arguments, run_comparison

GROUP_COUNT = 12


def test_random_queries_agree_with_neo4j(tmp_path) -> None:
    job_count = min(GROUP_COUNT, max(1, len(os.sched_getaffinity(0)) // 2))
    options = [tmp_path, "--seed-count", GROUP_COUNT * SEEDS_PER_GROUP, "--jobs", job_count]
    report = run_comparison(parse_arguments([*map(str, options), "--http-interval", "10"]))
    assert not report.disagreements, json.dumps(report.disagreements[:5], indent=2)
    counts = report.counts
    assert counts["executions that agree"] > 3 * counts["queries"]
    assert counts["executions over HTTP"] > 1000
    assert counts["graph queries with rows in Neo4j"] > 0.5 * counts["queries"]
    assert counts["graph queries with an error in Neo4j"] < 0.03 * counts["queries"]


UNORDERED = Query("", ["int", "int"])
SORTED = Query("", ["int", "int"], sorted_columns=[0])
SECOND_ROW = Query("", ["int", "int"], sorted_columns=[0], row_range=(1, 1))
MAP_UNION = Query("RETURN {a: $x} AS m UNION RETURN {b: $x} AS m", ["map"])
TIME_TEXT = Query("RETURN toString($x)", ["string"])
DURATION_FIELD = Query("RETURN (duration('P100Y') / 7).seconds AS v", ["int"])
TIED_ROWS = [[1, 1], [1, 2], [2, 3]]


@pytest.mark.parametrize(
    "query, expected_rows, actual_rows, agrees",
    [
        (UNORDERED, TIED_ROWS, TIED_ROWS[::-1], True),
        (UNORDERED, TIED_ROWS, TIED_ROWS[:2], False),
        (UNORDERED, TIED_ROWS, [[1, 1], [1, 1], [2, 3]], False),
        (UNORDERED, [[1, 1]], [[1, 1.0]], False),
        (UNORDERED, [[1, 1]], [[1, True]], False),
        (UNORDERED, [], None, False),
        (SORTED, TIED_ROWS, [[1, 2], [1, 1], [2, 3]], True),
        (SORTED, TIED_ROWS, TIED_ROWS[::-1], False),
        (SECOND_ROW, TIED_ROWS, [[1, 1]], True),
        (SECOND_ROW, TIED_ROWS, [[1, 3]], False),
        (SECOND_ROW, TIED_ROWS, [[2, 3]], False),
        (Query("", ["multiset_int"]), [[[1, 2]]], [[[2, 1]]], True),
        (Query("", ["list_int"]), [[[1, 2]]], [[[2, 1]]], False),
        (Query("", ["approximate"]), [[0.1]], [[0.10000000000000002]], True),
        (Query("", ["approximate"]), [[0.1]], [[0.1000001]], False),
        (Query("", ["float"]), [[0.1]], [[0.10000000000000002]], False),
        (MAP_UNION, [[{"a": None}]], [[{"a": None}], [{"b": None}]], True),
        (MAP_UNION, [[{"a": None}]], [[{"a": None}], [{"a": 1}]], False),
        (MAP_UNION, [[{"a": None}]], [[{"a": None}], [{"a": None}]], False),
        (Query("RETURN 2 * 3 AS v", ["int"]), [[6]], [[7]], False),
        (TIME_TEXT, [["12:30:00Z"]], [["12:30Z"]], True),
        (TIME_TEXT, [["12:30:00Z"]], [["12:31Z"]], False),
        (Query("RETURN round(-0.0) AS v", ["float"]), [[0.0]], [[-0.0]], False),
        (Query("RETURN range(2, 3, -5) AS v", ["list"]), [[[2]]], [[[]]], True),
        (Query("RETURN range(2, 3, -5) AS v", ["list"]), [[[2]]], None, False),
        (Query("RETURN range(2, 3, 5) AS v", ["list"]), [[[2]]], [[[]]], False),
        (Query("RETURN rtrim('abc', 'c') AS v", ["string"]), [["ab"]], [["a"]], False),
        (DURATION_FIELD, [[3833]], [[3834]], True),
        (DURATION_FIELD, [[3833]], [[3835]], False),
        (Query("", ["int"], is_scalar=True), None, [[1]], False),
        (Query("", ["int"], is_scalar=True), None, None, True),
    ],
)
def test_comparison_detects_wrong_results(
    query: Query, expected_rows: list | None, actual_rows: list | None, agrees: bool
) -> None:
    expected, actual = (
        {"error": "failed"} if rows is None else {"columns": [], "rows": rows}
        for rows in (expected_rows, actual_rows)
    )
    report = Report()
    report.add_result(Case(query, {}, expected), actual, {})
    assert len(report.disagreements) == (0 if agrees else 1)
