"""No scenario gives a wrong answer, and at least 90% of the expressible ones pass.

`pytest -s tests/tck` prints every scenario that does not pass, with the reason.
"""

import re

import pytest

from harness.cluster import BINARY, TEST_DATA, Cluster
from tck.runner import Case, run_in_process, run_on_clusters, run_scenarios
from tck.verdicts import Verdict, compute_pass_ratio, format_report, group_outcomes

TCK_DIRECTORY = TEST_DATA / "opencypher-tck"
MIN_PASS_RATIO = 0.9

pytestmark = pytest.mark.skipif(not TCK_DIRECTORY.is_dir(), reason=f"{TCK_DIRECTORY} is absent")


def check_scenarios(run_cases):
    outcomes = run_scenarios(TCK_DIRECTORY, run_cases)
    print(format_report(outcomes))
    failures = [outcome for outcome in outcomes if outcome.verdict == Verdict.FAILED]
    assert not failures, format_report(failures)
    groups = group_outcomes(outcomes)
    assert compute_pass_ratio(groups["outside temporal"]) >= MIN_PASS_RATIO
    assert compute_pass_ratio(groups["of those, with a graph"]) >= MIN_PASS_RATIO


@pytest.mark.parametrize("partition_count", [1, 4])
def test_scenarios_on_cluster(tmp_path_factory, partition_count):
    def create_cluster():
        directory = tmp_path_factory.mktemp("tck") / "cluster"
        return Cluster(directory, partitions=partition_count, replicas=1)

    check_scenarios(lambda cases: run_on_clusters(cases, create_cluster))


@pytest.mark.parametrize("partition_count", [1, 4])
def test_scenarios_in_process(partition_count):
    command = [BINARY.parent / "tck_driver", str(partition_count)]
    check_scenarios(lambda cases: run_in_process(cases, command))


def reduce_to_milliseconds(case: Case) -> Case:
    """Replaces the fraction .645876123, which most temporal scenarios use, by .645."""
    case.query = re.sub(r"(nano|micro)second: 645876(123)?", "millisecond: 645", case.query)
    for step in case.scenario.steps:
        step.table = [
            [re.sub(r"\.645876(123)?", ".645", cell) for cell in row] for row in step.table
        ]
    return case


def test_temporal_scenarios_at_millisecond_precision():
    def run_cases(cases):
        reduced_cases = [reduce_to_milliseconds(case) for case in cases if "645876" in case.query]
        return run_in_process(reduced_cases, [BINARY.parent / "tck_driver", "1"])

    outcomes = group_outcomes(run_scenarios(TCK_DIRECTORY, run_cases))["temporal"]
    report = format_report(outcomes)
    print(report)
    assert all(outcome.verdict != Verdict.FAILED for outcome in outcomes), report
    assert compute_pass_ratio(outcomes) >= 0.75
