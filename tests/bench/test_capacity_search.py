"""The searches of scripts/bench-peers, on a model of a server."""

import importlib
from pathlib import Path
from types import ModuleType

import pytest

WORKER_COUNT = 8


@pytest.fixture
def peer_session(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    monkeypatch.syspath_prepend(Path(__file__).resolve().parents[2] / "bench")
    return importlib.import_module("runner.peer_session")


def simulate_trial(concurrency: int, service_ms: float) -> dict:
    latency_ms = service_ms * (1 + concurrency / WORKER_COUNT)
    return {
        "concurrency": concurrency,
        "queries_per_second": 1000 * concurrency / latency_ms,
        "is_within_limit": latency_ms <= 10,
    }


def test_finds_the_highest_concurrency_within_the_latency_limit(peer_session: ModuleType) -> None:
    best = peer_session.search_concurrency(lambda concurrency: simulate_trial(concurrency, 2))
    assert best["concurrency"] == 32


def test_finds_the_saturated_throughput_if_no_trial_is_within_the_limit(
    peer_session: ModuleType,
) -> None:
    best = peer_session.search_concurrency(lambda concurrency: simulate_trial(concurrency, 20))
    assert not best["is_within_limit"]
    assert best["queries_per_second"] == pytest.approx(1000 * WORKER_COUNT / 20, rel=0.05)


@pytest.mark.parametrize(
    "peer_p99s, own_p99s, expected_rates",
    [
        ((2, 11), (2, 9), [100, 200]),
        ((2, 9), (2, 11), [200, 100]),
        ((50, 90), (20, 45), [100, 200]),
        ((50, 90), (20, 60), [100, 100]),
    ],
)
def test_breadth_trials_are_selected_at_equal_latency(
    peer_session: ModuleType, peer_p99s: tuple, own_p99s: tuple, expected_rates: list
) -> None:
    breadth_comparison = importlib.import_module("runner.breadth_comparison")
    peer_trials, own_trials = (
        [{"queries_per_second": rate, "query_p99_ms": p99} for rate, p99 in zip((100, 200), p99s)]
        for p99s in (peer_p99s, own_p99s)
    )
    selected = breadth_comparison.select_trials(peer_trials, own_trials, 10)
    assert [trial["queries_per_second"] for trial in selected] == expected_rates
