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
