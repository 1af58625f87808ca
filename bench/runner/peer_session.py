"""Successive runs of the payments workload on one server, for scripts/bench-peers."""

import argparse
import math
from typing import Callable, Optional

from .driver import run_driver
from .options import get_graph_arguments
from .peer_servers import Server
from .system import log_progress

PEAK_EVENT_RATE = 250_000
DRIVER_THREAD_COUNT = 4
CONNECTION_COUNTS = (16, 64)
CONCURRENCIES = (1, 4, 16, 64, 256, 1024, 4096)
BISECTION_STEP_COUNT = 3
# Above the latency limit, the search ends when the throughput grows by less than this factor.
MIN_THROUGHPUT_GROWTH = 1.1
FIXED_CONCURRENCY = 16
FIXED_CONCURRENCY_RUN = f"mix, {FIXED_CONCURRENCY} in flight"
REPORTED_FIGURES = (
    *("queries_per_second", "events_per_second", "query_p50_ms", "query_p99_ms"),
    *("error_count", "connections", "concurrency", "is_within_limit"),
)


def get_client_arguments(concurrency: int, connection_count: int) -> list:
    return [
        *("--query-threads", DRIVER_THREAD_COUNT),
        *("--connections", connection_count // DRIVER_THREAD_COUNT),
        # A peer executes the queries of one connection in turn.
        *("--pipeline-depth", max(1, min(8, concurrency // connection_count))),
    ]


def select_best_trial(trials: list[dict]) -> dict:
    """Returns the fastest trial within the limit, or if there is none, the fastest of all."""
    return max(trials, key=lambda trial: (trial["is_within_limit"], trial["queries_per_second"]))


def search_concurrency(run_trial: Callable[[int], dict]) -> dict:
    """Returns the best trial of a search over the number of queries in flight."""
    trials: list[dict] = []
    for concurrency in CONCURRENCIES:
        previous_rate = trials[-1]["queries_per_second"] if trials else 0
        trials.append(trial := run_trial(concurrency))
        is_saturated = trial["queries_per_second"] <= MIN_THROUGHPUT_GROWTH * previous_rate
        if is_saturated and not trial["is_within_limit"]:
            break
    best = select_best_trial(trials)
    successor = trials[min(trials.index(best) + 1, len(trials) - 1)]
    if best["is_within_limit"] and not successor["is_within_limit"]:
        low, high = best["concurrency"], successor["concurrency"]
        for _ in range(BISECTION_STEP_COUNT):
            if (middle := round(math.sqrt(low * high))) in (low, high):
                break
            trials.append(trial := run_trial(middle))
            low, high = (middle, high) if trial["is_within_limit"] else (low, middle)
    return select_best_trial(trials)


class PaymentsSession:
    """run_step takes the options of `epochgraph-bench run`, and returns its report."""

    def __init__(
        self, server: Server, options: argparse.Namespace, run_step: Callable[[list], dict]
    ) -> None:
        self.server = server
        self.options = options
        self.run_step = run_step
        self.position = 0

    def run_command(self, command: str, *arguments: object) -> dict:
        words = [command, "--state-dir", self.server.directory, *arguments]
        return run_driver(words, self.options.driver_cpus)

    def load_graph(self) -> float:
        log_progress(f"{self.server.name}: loading scale {self.options.scale:g}")
        self.server.prepare_database("before load")
        report = self.run_command(
            "load", *get_graph_arguments(self.options), *self.server.driver_arguments
        )
        self.server.prepare_database("after load")
        return report["load_seconds"]

    def run_load(
        self,
        seconds: int,
        event_rate: float,
        concurrency: int = 0,
        connection_count: int = CONNECTION_COUNTS[0],
        template: Optional[str] = None,
        sample_interval: int = 0,
    ) -> dict:
        report = self.run_step(
            [
                *(*self.server.driver_arguments, "--start-seq", self.position),
                *("--seconds", seconds, "--warmup-seconds", 0.5, "--event-rate", event_rate),
                *("--query-rate", 0, "--probe-rate", 0, "--concurrency", concurrency),
                *("--batch-ms", 20, *get_client_arguments(concurrency, connection_count)),
                *("--timeout-ms", 30_000, "--max-staleness-ms", 0),
                *(
                    "--sample-interval",
                    sample_interval,
                    *(["--template", template] if template else []),
                ),
            ]
        )
        self.position = report["final_seq"]
        if report["errors"]:
            log_progress(f"{self.server.name}: failed queries: {report['errors']}")
        report["is_within_limit"] = (
            report["query_p99_ms"] or math.inf
        ) <= self.options.max_p99_ms and report["events_per_second"] >= 0.9 * event_rate
        return report | {"connections": connection_count, "concurrency": concurrency}

    def choose_event_rate(self) -> float:
        """Returns half of what the server ingests without queries, or the peak rate."""
        capacity = self.run_load(5, 2 * PEAK_EVENT_RATE)["events_per_second"]
        log_progress(f"{self.server.name}: ingests {capacity:,.0f} events/s without queries")
        return min(PEAK_EVENT_RATE, max(100, round(capacity / 2, -2)))

    def measure_capacity(
        self, event_rate: float, connection_count: int, template: Optional[str] = None
    ) -> dict:
        best = search_concurrency(
            lambda concurrency: self.run_load(
                self.options.seconds, event_rate, concurrency, connection_count, template
            )
        )
        log_progress(
            f"{self.server.name}: {template or 'mix'}: {best['queries_per_second']:,.0f} "
            f"queries/s, p99 {best['query_p99_ms']} ms, {best['concurrency']} in flight"
        )
        return best

    def measure_queries(self, event_rate: float) -> dict:
        log_progress(f"{self.server.name}: filling the time windows at {event_rate:,.0f} events/s")
        # The queries warm up the server's caches and compiled code.
        self.run_load(self.options.fill_seconds, event_rate, DRIVER_THREAD_COUNT)
        trials = [self.measure_capacity(event_rate, count) for count in CONNECTION_COUNTS]
        fixed_trial = self.run_load(2 * self.options.seconds, event_rate, FIXED_CONCURRENCY)
        mix = select_best_trial([*trials, fixed_trial])
        runs = {"mix": mix, FIXED_CONCURRENCY_RUN: fixed_trial}
        for template in self.options.template or mix["templates"]:
            runs[template] = self.measure_capacity(event_rate, mix["connections"], template)
        self.run_load(2, 0, FIXED_CONCURRENCY, sample_interval=1)
        check = self.run_command("check")
        return {
            "version": self.server.version,
            "event_rate": event_rate,
            "runs": {
                key: {name: run[name] for name in REPORTED_FIGURES} for key, run in runs.items()
            },
            **{key: check[key] for key in ("checked_answers", "wrong_answers", "mismatches")},
        }
