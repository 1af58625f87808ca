"""A sharded import, backup and restore under faults pass the checker, and falsified ones fail."""

from pathlib import Path

from history import bulk_loads
from history.index import History, list_results
from history.test_history import (
    LIGHT_LOAD,
    assert_falsifications_fail,
    find_result,
    run_history,
    select_successes,
)


def find_load_results(history: History, operation: str) -> list[dict]:
    reads = select_successes(history, "load_read")
    return list_results([read for read in reads if read["operation"] == operation][-1])


def show_part_of_an_import(history: History) -> None:
    find_load_results(history, "import")[-1]["rows"] = [[0, 0]]


def hide_a_completed_restore(history: History) -> None:
    for result in find_load_results(history, "restore"):
        result["rows"] = [[0, 0]]


def restore_a_sum_twice(history: History) -> None:
    find_result(history.select("restored_read"), "bulk_sum")["rows"][0][0] *= 2


def restore_an_earlier_position(history: History) -> None:
    select_successes(history, "restored_read")[0]["reply"]["positions"]["a"] -= 1


FALSIFICATIONS = [
    (show_part_of_an_import, bulk_loads.check_bulk_loads, "atomic_import"),
    (hide_a_completed_restore, bulk_loads.check_bulk_loads, "atomic_restore"),
    (restore_a_sum_twice, bulk_loads.check_restored_rows, "restored_rows"),
    (restore_an_earlier_position, bulk_loads.check_restored_rows, "restored_positions"),
]


# One test, because parallel workers would each repeat the run of a shared fixture.
def test_bulk_loads_pass_and_falsified_ones_fail(tmp_path: Path) -> None:
    options = ["--skip-timing", "--storage-nodes", "4", "--bulk-loads", *LIGHT_LOAD]
    run_history(tmp_path, "restart_all", options)
    assert_falsifications_fail(tmp_path, FALSIFICATIONS)
