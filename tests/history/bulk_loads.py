"""A sharded import, backup and restore under faults, and their checks."""

import contextlib
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterator

from harness.client import wait_until
from harness.cluster import run_command
from harness.commands import add_shard_options, run_commands, start_command
from history import workload
from history.clients import build_read
from history.faults import FaultInjector
from history.index import History, Report, list_results, parse_time_ms
from history.recorder import Connection
from history.reference import ReferenceGraph, are_rows_equal

SHARD_COUNT = 3
IMPORTED_ID_COUNT = 3000
ROWS_PER_FILE = 60_000
LOAD_STATEMENTS = [
    {"query": query, "params": {}}
    for query in (
        "MATCH (a:Imported) RETURN count(a), sum(a.total)",
        "MATCH (a:Imported) WHERE a.shard = 1 RETURN count(a), sum(a.total)",
        "MATCH (:Imported)-[r:IMPORTED]->() RETURN count(r), sum(r.total)",
        "MATCH (:Imported {id: '0'})<-[r:IMPORTED]-() RETURN count(r), sum(r.total)",
    )
]


def write_import_files(directory: Path, generator: random.Random) -> tuple[list, list]:
    """Returns each shard's command, and the expected row of each of LOAD_STATEMENTS."""
    commands, node_totals, edge_totals, last_shards = [], Counter(), Counter(), {}
    for shard in range(SHARD_COUNT):
        node_lines, edge_lines = ["id,total,shard"], ["from,to,total"]
        for _ in range(ROWS_PER_FILE):
            node_id = generator.randrange(IMPORTED_ID_COUNT >> shard)
            amount = generator.randrange(1000)
            target_id = generator.choice([0, node_id, node_id // 2, node_id // 3])
            node_lines.append(f"{node_id},{amount},{shard}")
            edge_lines.append(f"{node_id},{target_id},{amount}")
            node_totals.update({target_id: 0, node_id: amount})
            edge_totals[node_id, target_id] += amount
            last_shards[node_id] = shard
        node_path, edge_path = directory / f"nodes{shard}.csv", directory / f"edges{shard}.csv"
        node_path.write_text("\n".join(node_lines))
        edge_path.write_text("\n".join(edge_lines))
        commands.append(["import", "--nodes", f"Imported={node_path}"])
        commands[-1] += ["--edges", f"IMPORTED:Imported:Imported={edge_path}"]
    groups = [
        node_totals.values(),
        [node_totals[node_id] for node_id, shard in last_shards.items() if shard == 1],
        edge_totals.values(),
        [total for (_, target_id), total in edge_totals.items() if target_id == 0],
    ]
    return commands, [[len(totals), sum(totals)] for totals in groups]


@contextlib.contextmanager
def record_load_reads(injector: FaultInjector, operation: str) -> Iterator[None]:
    """Reads on every gateway during the block, and until one success after it."""
    stop_event = threading.Event()

    def send_reads(gateway: dict) -> None:
        connection = Connection(injector.recorder, gateway, 60)

        def send_read(**options: Any) -> dict:
            record, *request = build_read(LOAD_STATEMENTS, options)
            # A cluster has no schema before its restore.
            record.update(kind="load_read", operation=operation, defect="undeclared")
            return connection.send_request(record, *request)

        while not stop_event.wait(0.005):
            send_read(timeout_ms=500)
        wait_until(
            lambda: send_read(timeout_ms=30_000)["status"] == 200,
            f"read on {gateway['id']} after the {operation}",
        )

    gateways = injector.cluster.get_nodes("gateway")
    with ThreadPoolExecutor(len(gateways)) as pool:
        results = pool.map(send_reads, gateways)
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def record_load(
    injector: FaultInjector, commands: list, inject_faults: Callable, seed: int
) -> None:
    """Kills each shard's process up to twice before it may finish, while nodes fail."""
    operation, url = commands[0][0], injector.get_gateway_urls()

    def run_shard(command: list) -> None:
        generator = random.Random(f"{seed} {command[-1]}")
        for _ in range(2):
            time.sleep(generator.uniform(0, 1.5))
            with start_command(*command, "--url", url) as process:
                time.sleep(generator.uniform(0.02, 0.5))
                process.kill()
        run_command(*command, "--url", url)
        record = {"kind": "load_exit", "operation": operation, "start": time.monotonic()}
        injector.recorder.write_record(record)

    with record_load_reads(injector, operation), ThreadPoolExecutor(len(commands)) as pool:
        results = pool.map(run_shard, add_shard_options(commands))
        inject_faults()
        list(results)
        injector.cluster.wait_until_healthy()


def record_import(injector: FaultInjector, inject_faults: Callable, seed: int) -> None:
    recorder, start = injector.recorder, time.monotonic()
    commands, rows = write_import_files(recorder.directory.parent, random.Random(seed))
    recorder.write_record({"kind": "import", "rows": rows, "start": start})
    record_load(injector, commands, inject_faults, seed)
    reply = injector.cluster.create_client().post_query("RETURN 1", include_positions=True)
    for stream, position in reply.get_success_body()["positions"].items():
        record = {"kind": "log", "stream": stream, "entries": [], "last": position}
        recorder.write_record({**record, "start": start, "end": time.monotonic()})


def record_backup(injector: FaultInjector, backup_directory: Path) -> None:
    options = ["--to", backup_directory, "--url", injector.get_gateway_urls()]
    epoch = int(run_command("backup", "prepare", *options).stdout)
    client = injector.cluster.create_client()
    reply = client.post_query("RETURN 1", at_epoch=epoch, include_positions=True)
    record = {"kind": "backup", "positions": reply.get_success_body()["positions"]}
    with ThreadPoolExecutor(1) as pool:
        restart = pool.submit(injector.restart_nodes, injector.list_ids("storage")[-1:], 0.5)
        run_commands(add_shard_options(2 * [["backup", "--epoch", epoch]]), *options)
        restart.result()
    injector.recorder.write_record({**record, "start": time.monotonic()})


def record_restored_reads(injector: FaultInjector, history: History, is_resumed: bool) -> None:
    generator = random.Random(history.config["seed"])
    positions = history.select("backup")[0]["positions"]
    statements = [workload.generate_statement(generator, positions) for _ in range(100)]
    options = {"max_staleness_ms": 0, "include_positions": True, "timeout_ms": 30_000}
    record, *request = build_read(statements, options)
    record.update(kind="restored_read", is_resumed=is_resumed)
    connection = Connection(injector.recorder, injector.cluster.get_nodes("gateway")[0], 60)
    wait_until(lambda: connection.send_request(record, *request)["status"] == 200, "restored read")


def resume_producers(injector: FaultInjector, history: History) -> None:
    """Replays each stream of the original cluster from its start into the restored cluster."""
    record_restored_reads(injector, history, False)
    for stream in workload.HTTP_STREAMS:
        events = [event for (event,) in history.logs[stream]]
        reply = injector.cluster.create_client().post_events(stream, events, 1, timeout_ms=50_000)
        reply.get_success_body()
    record_restored_reads(injector, history, True)


def check_bulk_loads(history: History, report: Report) -> None:
    """A reply shows no row of a load or all rows, and all of them once any shard has exited.

    A restore's schema is never visible without its rows.
    """
    exit_times = {item["operation"]: item["start"] for item in history.select("load_exit")[::-1]}
    visible_operations = set()
    reads = [read for read in history.select("load_read") if read["status"] == 200]
    for read in sorted(reads, key=lambda read: read["reply"]["epoch"]):
        pairs = [
            (result["rows"], [row])
            for result, row in zip(list_results(read), history.imported_rows, strict=True)
            if "rows" in result
        ]
        operation = read["operation"]
        if any(rows != [[0, 0]] or operation == "restore" for rows, _ in pairs):
            visible_operations.add(operation)
        if operation in visible_operations or read["start"] > exit_times[operation]:
            errors = [result["error"] for result in list_results(read) if "error" in result]
            is_complete = all(rows == expected for rows, expected in pairs)
            is_complete &= all(error["retryable"] for error in errors)
            report.check(f"atomic_{operation}", is_complete, pairs, read)


def check_restored_rows(history: History, report: Report) -> None:
    for read in history.select("restored_read"):
        if read["status"] != 200:
            continue
        positions, time_ms = read["reply"]["positions"], parse_time_ms(read["reply"])
        graph = ReferenceGraph()
        for stream, seq in history.select("backup")[0]["positions"].items():
            is_resumed = read["is_resumed"] and stream in workload.HTTP_STREAMS
            if is_resumed or stream in workload.KAFKA_STREAMS:
                seq = len(history.logs[stream])
            report.check("restored_positions", positions.get(stream) == seq, stream, seq, positions)
            for entry in history.logs[stream][: positions.get(stream, 0)]:
                for event in entry:
                    graph.apply_event(event, time_ms - workload.MAX_RUN_MS, time_ms)
        for statement, result in zip(read["statements"], list_results(read), strict=True):
            if statement["template"] not in ("register", "pings"):
                expected = graph.compute_rows(statement, time_ms, positions["bulk"])
                is_equal = are_rows_equal(result.get("rows", [result]), expected)
                report.check("restored_rows", is_equal, statement, result, expected)
