"""Runs a recording's queries on epochgraph, and compares the results with Neo4j's."""

import contextlib
import json
import random
import re
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from harness.client import Client, format_events, wait_until
from harness.cluster import BINARY, Cluster
from harness.events import format_node
from peers.neo4j.comparison import describe_mismatch
from peers.neo4j.differences import find_difference
from peers.neo4j.drivers import Driver
from peers.neo4j.graphs import assign_epochs, get_snapshot_epoch
from peers.neo4j.recordings import Case, Recording

QUERIES_PER_REQUEST = 8
SINGLE_PARTITION = {
    "partition_count": 1,
    "server_count": 0,
    "serves_only_target": False,
    "work_budget": 10_000,
    "reply_order_seed": 0,
    "replicates_indexes": True,
    "retains_epochs": False,
    "threshold_shift": 0,
    "disabled_rules": 0,  # A bit for each planner rule.
    "max_event_loop_steps": 50_000,
}
MINIMUM_BUDGETS = {"work_budget": 1, "threshold_shift": 20, "max_event_loop_steps": 0}
MERGE_SETTINGS = {"retention_ms": 1000, "hub_split_degree": 1_000_000}


@dataclass
class Report:
    counts: Counter = field(default_factory=Counter)
    disagreements: list[dict] = field(default_factory=list)

    def add_result(self, case: Case, actual: dict, context: dict) -> None:
        expected, problem = case.expected, None
        if actual.get("error", "").startswith("INTERNAL"):
            problem = actual["error"]
        elif "error" in expected and not case.query.is_scalar:
            self.counts["executions without an answer from Neo4j"] += 1
            return
        elif "rows" in expected and "rows" in actual:
            # Most configurations return the same reply, and the comparison is slow.
            if (text := repr(actual)) != case.accepted_reply:
                problem = describe_mismatch(case.query, expected, actual)
                case.accepted_reply = "" if problem else text
        elif "rows" in expected or "rows" in actual:
            problem = actual.get("error") or f"no error, expected {expected['error']}"
        if problem is None:
            self.counts["executions that agree"] += 1
        elif difference := find_difference(case.get_text(), case.params, expected, actual):
            self.counts[f"executions with a known difference: {difference.description}"] += 1
        else:
            self.counts["executions that disagree"] += 1
            self.disagreements.append(
                {"query": case.get_text(), "params": case.params, "problem": problem[:600]}
                | {"expected": f"{expected!s:.400}", "actual": f"{actual!s:.400}", **context}
            )


def choose_configurations(recording: Recording) -> dict[str, dict]:
    generator = random.Random(recording.seed)

    def choose_layout() -> dict:
        return SINGLE_PARTITION | {
            "partition_count": generator.choice([2, 3, 4, 7, 16]),
            "server_count": generator.choice([0, 0, 1, 2]),
            "serves_only_target": generator.random() < 0.2,
            "reply_order_seed": generator.randrange(4),
            "replicates_indexes": generator.random() < 0.5,
            "retains_epochs": generator.random() < 0.85,
        }

    small_budgets = {
        "partition_count": generator.choice([1, 2, 5]),
        "server_count": generator.choice([0, 1]),
        "work_budget": generator.choice([1, 3, 20, 200]),
        "threshold_shift": generator.randrange(4, 14),
        "max_event_loop_steps": generator.choice([5, 50_000]),
    }
    few_rules = {"disabled_rules": generator.getrandbits(63) & generator.getrandbits(63)}
    configurations = {
        "single partition": SINGLE_PARTITION,
        "many partitions": choose_layout(),
        "minimum budgets": choose_layout() | MINIMUM_BUDGETS,
    }
    if recording.seed % 3 == 0:
        configurations["small budgets"] = choose_layout() | small_budgets
    if recording.seed % 3 == 1 and len(recording.batches[0]) < 300:  # Plans may be exponential.
        configurations["fewer planner rules"] = choose_layout() | few_rules
    return configurations


def replay_in_process(recording: Recording, name: str, options: dict, report: Report) -> None:
    """With `retains_epochs`, the queries run after the last batch, so most read old epochs."""

    def run_cases(index: int) -> None:
        context = {"seed": recording.seed, "snapshot": index, "configuration": name}
        for case in recording.cases[index]:
            if case.is_too_expensive():
                continue
            request = {"query": case.get_text(), "params": case.params}
            try:
                actual = driver.send_request(**request, at_epoch=get_snapshot_epoch(index))
            except ChildProcessError as error:
                report.add_result(case, {"error": f"INTERNAL: {error}"}, context)
                raise QueryCrash from error
            report.add_result(case, actual, context)

    driver = Driver([BINARY.with_name("query_driver")])
    with contextlib.closing(driver), contextlib.suppress(QueryCrash):
        driver.send_request(schema=json.dumps(recording.schema), options=options)
        for index, batch in enumerate(recording.batches):
            for epoch, events in assign_epochs(index, batch):
                if epoch == get_snapshot_epoch(index) and options["partition_count"] > 1:
                    driver.send_request(split=format_node(recording.hubs[index]))
                driver.send_request(advance_to=epoch - 1)
                driver.send_request(events=format_events(events, 1))
            if not options["retains_epochs"]:
                run_cases(index)
        if options["retains_epochs"]:
            for index in range(len(recording.batches)):
                run_cases(index)


class QueryCrash(Exception):
    """The driver exited during a query, which has been reported."""


def choose_cluster_settings(generator: random.Random) -> dict:
    """The small values force paths that a small graph would not reach."""
    choices = {
        "retention_ms": [600_000],
        "checkpoint_min_wal_bytes": [16_384],
        "hub_split_degree": [5, 30, 1_000_000],
        "max_event_loop_steps": [0, 50_000],
        "max_delivery_bytes": [5000, 16 << 20],
        "max_replicated_index_bytes": [2000, 64 << 20],
        "read_work_per_iteration": [1, 32_000],
    }
    return {name: generator.choice(values) for name, values in choices.items()}


def fetch_results(client: Client, cases: list[Case], **options: int) -> list[dict]:
    queries = [{"query": case.get_text(), "params": case.params} for case in cases]
    request = {"queries": queries, "timeout_ms": 50_000, **options}
    results = client.send_request("POST", "/v1/queries", request).get_success_body()["results"]
    return [
        {"error": "{code}: {message}".format(**result["error"])} if "error" in result else result
        for result in results
    ]


def restart_cluster(cluster: Cluster, changed_settings: dict) -> Client:
    cluster.stop_nodes()
    path = cluster.directory / "cluster.toml"
    for name, value in changed_settings.items():
        text, match_count = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", path.read_text())
        assert match_count == 1, f"{path} sets {name} {match_count} times"
        path.write_text(text)
    cluster.start_nodes()
    return cluster.create_client()


def replay_over_http(recording: Recording, directory: Path, report: Report) -> None:
    """Reads every snapshot as an old epoch, and the last one again after a restart, and until
    a split hub has been merged."""

    def run_cases(index: int, **options: int) -> None:
        context = {"seed": recording.seed, "snapshot": index, "configuration": f"HTTP {options}"}
        cases = [case for case in recording.cases[index] if not case.is_too_expensive()]
        for start in range(0, len(cases), QUERIES_PER_REQUEST):
            batch = cases[start : start + QUERIES_PER_REQUEST]
            for case, actual in zip(batch, fetch_results(client, batch, **options), strict=True):
                report.counts["executions over HTTP"] += 1
                report.add_result(case, actual, context)

    def read_last_snapshot() -> float:
        """Returns the number of split hubs before the first query."""
        hub_count = max(wait_until(lambda: client.fetch_metric("sequencer_split_hubs"), "metrics"))
        run_cases(len(epochs) - 1, min_epoch=epochs[-1])
        return hub_count

    generator = random.Random(recording.seed)
    partition_count = generator.choice([1, 2, 5])
    shape = {"partitions": partition_count, "storage_nodes": min(partition_count, 2)}
    settings = choose_cluster_settings(generator)
    with Cluster(directory, settings, replicas=1, sequencers=1, **shape) as cluster:
        client = cluster.create_client()
        client.put_schema(recording.schema)
        epochs = [client.append_events(batch)["epoch"] for batch in recording.batches]
        for index, epoch in enumerate(epochs):
            run_cases(index, at_epoch=epoch)
        client = restart_cluster(cluster, {})
        if split_hub_count := read_last_snapshot():
            client = restart_cluster(cluster, MERGE_SETTINGS)
            wait_until(lambda: read_last_snapshot() < split_hub_count, "merge of a split hub")
            report.counts["clusters that merged a split hub"] += 1
