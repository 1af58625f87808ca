"""Compares the import of one table in several file formats. See scripts/bench-import."""

import argparse
import time
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from .cluster import LocalCluster, create_directory
from .options import DEFAULT_STORAGE_NODE_COUNT, add_server_option, parse_positive_integer
from .report_table import format_table
from .system import PROFILE_SCHEMAS, BenchmarkError, log_progress, run_main

PAYMENTS_QUERY = """
    SELECT md5((hash(id) % 1000000)::text)[:20] AS "from", (hash(id, 1) % 40000)::bigint AS "to",
        id, to_timestamp(1799000000 + id / 1000) AS "at", (hash(id, 2) % 100000)::bigint AS amount,
        hash(id, 3) % 10 = 0 AS declined
    FROM range($row_count) AS numbers(id)"""


def write_files(directory: Path, row_count: int) -> None:
    table = duckdb.sql(PAYMENTS_QUERY, params={"row_count": row_count}).to_arrow_table()
    pq.write_table(table, directory / "pyarrow.parquet")
    pq.write_table(table, directory / "pyarrow-one-group.parquet", row_group_size=row_count)
    rows = duckdb.from_arrow(table)
    rows.to_parquet(str(directory / "duckdb.parquet"))
    rows.to_parquet(str(directory / "duckdb-one-group.parquet"), row_group_size=2 * row_count)
    # Milliseconds are the fastest form of a time in CSV.
    rows.select('* REPLACE (epoch_ms("at") AS "at")').to_csv(str(directory / "duckdb.csv"))


def measure_import_seconds(options: argparse.Namespace, path: Path) -> float:
    with create_directory() as directory:
        cluster = LocalCluster(options.server, directory / "cluster")
        cluster.create_cluster(options.partitions, options.replicas, DEFAULT_STORAGE_NODE_COUNT, 2)
        cluster.put_schema(PROFILE_SCHEMAS["standard"])
        start_time = time.monotonic()
        cluster.import_files([], [f"PAID:Card:Merchant={path}"])
        seconds = time.monotonic() - start_time
        query = {"query": "MATCH ()-[p:PAID]->() RETURN count(p)", "timeout_ms": 60_000}
        if (edge_count := cluster.run_query(query)["rows"][0][0]) != options.rows:
            raise BenchmarkError(f"{path.name} gave {edge_count} edges instead of {options.rows}")
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench-import", description=__doc__)
    add_server_option(parser)
    for name, default in (("rows", 10_000_000), ("runs", 3), ("partitions", 60), ("replicas", 3)):
        parser.add_argument(
            f"--{name}", type=parse_positive_integer, default=default, help=f"(default: {default})"
        )
    options = parser.parse_args()
    with create_directory() as directory:
        write_files(directory, options.rows)
        seconds: dict[Path, list[float]] = {path: [] for path in sorted(directory.iterdir())}
        for path in options.runs * list(seconds):
            log_progress(f"Importing {path.name}")
            seconds[path].append(measure_import_seconds(options, path))
        rows = [[path.name, path.stat().st_size >> 20, *times] for path, times in seconds.items()]
    print(format_table(["file", "MiB", *options.runs * ["seconds"]], rows))


if __name__ == "__main__":
    run_main(main)
