"""scripts/bench --backfill: the acknowledgement of live events beside an import.

The spare capacity is the rate of the same import with `--priority live`, beside the same load."""

import contextlib
import json
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable, Iterator, Optional

from .cluster import Cluster
from .system import BenchmarkError, log_progress

# The payments workload reads none of these, so the oracle stays valid.
NODE_LABELS = {"HistoryCard": {"id": "int"}, "HistoryMerchant": {"id": "int"}}
EDGE_TYPE = "HISTORY"
EDGE_DEFINITION = {
    "endpoints": [list(NODE_LABELS)],
    "id": "int",
    "props": {"at": "timestamp", "amount": "int"},
}
CARD_COUNT = 300_007
MERCHANT_COUNT = 20_011
POLL_SECONDS = 0.05

# Performs one run, and calls the first argument at its start and the second after its warm-up.
RunFunction = Callable[[Optional[Callable[[], None]], Optional[Callable[[], None]]], dict]


def extend_schema(cluster: Cluster) -> None:
    schema = json.loads(cluster.send_request("/v1/schema"))
    nodes, edges = schema["nodes"] | NODE_LABELS, schema["edges"] | {EDGE_TYPE: EDGE_DEFINITION}
    cluster.send_request("/v1/schema", "PUT", json.dumps({"nodes": nodes, "edges": edges}).encode())


def write_rows(path: Path, row_count: int) -> None:
    """The ids differ between calls, so every row is a new edge."""
    now_ms = int(time.time() * 1000)
    first_id = now_ms << 20
    with path.open("w") as file:
        file.write("id,from,to,at,amount\n")
        file.writelines(
            f"{first_id + index},{index * 7919 % CARD_COUNT},{index % MERCHANT_COUNT},"
            f"{now_ms - row_count + index},{index % 10_000}\n"
            for index in range(row_count)
        )


def count_imported_rows(cluster: Cluster) -> int:
    streams = json.loads(cluster.send_request("/v1/streams"))["streams"]
    return sum(entry["accepted_seq"] for entry in streams if entry["name"].startswith("import-"))


@contextlib.contextmanager
def open_paused_import(cluster: Cluster, path: Path, priority: str) -> Iterator[subprocess.Popen]:
    """Yields an import that has checked its file, and is stopped with SIGSTOP."""
    command = [cluster.program, "import", "--force", "--priority", priority]
    command += [
        "--url",
        ",".join(cluster.urls),
        "--edges",
        f"{EDGE_TYPE}:{':'.join(NODE_LABELS)}={path}",
    ]
    command += ["--ca-file", cluster.ca_file] if cluster.ca_file else []
    start_count = count_imported_rows(cluster)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while count_imported_rows(cluster) == start_count:
                if process.poll() is not None and count_imported_rows(cluster) == start_count:
                    raise BenchmarkError(f"import exited with status {process.returncode}")
                time.sleep(POLL_SECONDS)
            process.send_signal(signal.SIGSTOP)
            yield process
        finally:
            process.kill()


def wait_until_imports_end(cluster: Cluster) -> None:
    """The leader still admits the requests of an import that was killed."""
    previous_count = None
    while previous_count != (previous_count := count_imported_rows(cluster)):
        time.sleep(1)


def run_beside_import(
    cluster: Cluster, path: Path, priority: str, seconds: int, perform_run: RunFunction
) -> dict:
    samples: list[tuple[float, int, bool]] = []
    with open_paused_import(cluster, path, priority) as process:
        wait_until_imports_end(cluster)

        def record_sample() -> None:
            samples.append((time.monotonic(), count_imported_rows(cluster), process.poll() is None))

        timer = threading.Timer(seconds, record_sample)

        def start_measurement() -> None:
            record_sample()
            timer.start()

        run = perform_run(lambda: process.send_signal(signal.SIGCONT), start_measurement)
        timer.join()
    wait_until_imports_end(cluster)
    (start_time, start_count, _), (end_time, end_count, is_running) = samples
    rate = (end_count - start_count) / (end_time - start_time)
    return run | {
        "import_priority": priority,
        "import_outlasted_run": is_running,
        "imported_rows_per_second": rate if is_running else None,
        "total_imported_row_count": end_count,
    }


def compute_ratio(run: dict, reference_run: dict, figure: str) -> Optional[float]:
    is_defined = run[figure] is not None and reference_run[figure]
    return run[figure] / reference_run[figure] if is_defined else None


def perform_backfill_runs(
    cluster: Cluster, directory: Path, row_count: int, seconds: int, perform_run: RunFunction
) -> list[dict]:
    """Returns the runs beside a backfill, alone, and beside an import with live priority."""
    extend_schema(cluster)
    alone = perform_run(None, None)
    path = directory / "backfill.csv"
    runs = []
    for priority in ("backfill", "live"):
        log_progress(f"Importing {row_count:,} rows with --priority {priority} during the next run")
        write_rows(path, row_count)
        runs.append(run_beside_import(cluster, path, priority, seconds, perform_run))
    path.unlink()
    beside, unlimited = runs
    beside["backfill"] = {
        "acknowledgement_p99_ratio": compute_ratio(beside, alone, "acknowledgement_p99_ms"),
        "alone_p99_ms": alone["acknowledgement_p99_ms"],
        "spare_rows_per_second": unlimited["imported_rows_per_second"],
        "spare_capacity_ratio": compute_ratio(beside, unlimited, "imported_rows_per_second"),
    }
    return [beside, alone, unlimited]
