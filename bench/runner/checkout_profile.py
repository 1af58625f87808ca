"""The driver settings and the figures that only `--profile checkout` has."""

import math

MAX_LATE_RATIO = 0.0005
# The oracle scans a merchant's month for each sample, so its time grows with the sample count.
SAMPLES_PER_SECOND = 60
MAX_SAMPLE_INTERVAL = 450
REQUEST_RATE_PER_THREAD = 15_000
# A probe costs as much as a checkout, and is not counted as one.
PROBE_SHARE = 0.01
MAX_PROBE_RATE = 100


def get_checkout_arguments(request_rate: float, driver_arguments: list[str]) -> list:
    """Returns the options of `epochgraph-bench run` that driver_arguments does not set."""
    sample_interval = max(1, round(request_rate / SAMPLES_PER_SECOND))
    defaults = {
        "--sample-interval": min(sample_interval, MAX_SAMPLE_INTERVAL),
        "--probe-rate": min(request_rate * PROBE_SHARE, MAX_PROBE_RATE),
        "--query-threads": max(2, math.ceil(request_rate / REQUEST_RATE_PER_THREAD)),
    }
    given_names = {argument.partition("=")[0] for argument in driver_arguments}
    return [word for item in defaults.items() if item[0] not in given_names for word in item]


def add_checkout_figures(run: dict) -> None:
    run["is_sustained"] = run["is_sustained"] and run["late_ratio"] <= MAX_LATE_RATIO
    hub_p99_ms = run["templates"].get("largest_merchant", {}).get("query_p99_ms")
    run["largest_merchant_p99_ratio"] = hub_p99_ms and hub_p99_ms / run["query_p99_ms"]
