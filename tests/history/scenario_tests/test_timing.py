"""Recorded histories with the checks of deadlines and freshness. Nothing may run beside them."""

from pathlib import Path

import pytest

from history.test_history import LIGHT_LOAD, run_history

# A virtual machine's host can withhold a CPU for longer than the default of 50 ms.
SLACK_MS = 250


@pytest.mark.parametrize(
    "scenarios, layout",
    [
        ("minority,host_faults,overlap", ["--generated-layout"]),
        ("paused_partition", ["--storage-nodes", "4"]),
    ],
    ids=["generated_layout", "separate_gateways"],
)
def test_replies_are_timely_and_fresh(tmp_path: Path, scenarios: str, layout: list[str]) -> None:
    output = run_history(tmp_path, scenarios, [*layout, "--slack-ms", str(SLACK_MS), *LIGHT_LOAD])
    for promise in ("deadline", "healthy_is_fresh", "epoch_time_not_behind"):
        assert f" check {promise}\n" in output
