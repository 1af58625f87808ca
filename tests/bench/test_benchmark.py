"""scripts/bench on a tiny graph. No test asserts a latency."""

import json
import signal
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest
from harness.benchmark import SMALL_CLUSTER, SMALL_LOAD, run_benchmark, run_module
from harness.cluster import BINARY, REPOSITORY


def test_checks_answers_and_fails_over_when_a_gateway_is_killed(tmp_path):
    fault = ["--fault", "kill-gateway", "--fault-at", 1, "--fault-seconds", 1]
    report = run_benchmark(tmp_path, "--scale", 0.001, "--seconds", 4, *fault)
    assert report["wrong_answers"] == 0
    assert report["position_error"] == 0
    answer_counts = [gateway["answer_count"] for gateway in report["gateways"].values()]
    assert sum(answer_counts) == report["answer_count"]
    assert report["bytes_per_edge"] > 0
    assert report["nonempty_ratio"] >= 0.2
    assert report["series"][-1]["answer_count"] > 0
    for name, figures in report["templates"].items():
        assert report["checked_by_template"][name] >= figures["answer_count"] / 100

    assert run_module("plots", tmp_path / "report.json", tmp_path / "plot.svg").returncode == 0
    assert len(ElementTree.parse(tmp_path / "plot.svg").findall(".//{*}polyline")) == 2


def test_checks_all_templates_of_the_production_profile_over_bolt_after_a_sharded_load(tmp_path):
    profile = ["--profile", "production", "--flagged-accounts", 1000, "--protocol", "bolt"]
    report = run_benchmark(tmp_path, "--scale", 0.001, "--seconds", 3, "--loaders", 3, *profile)
    assert report["node_count"] == 4000 + 1000 - 14
    assert report["wrong_answers"] == 0
    assert len(report["checked_by_template"]) == 11
    assert min(report["checked_by_template"].values()) > 0


@pytest.mark.parametrize("protocol", ["http", "bolt"])
def test_checks_every_feature_of_the_checkout_profile(tmp_path: Path, protocol: str) -> None:
    report = run_benchmark(
        *(tmp_path, "--profile", "checkout", "--flagged-accounts", 100, "--scale", 0.001),
        *("--seconds", 2, "--query-rate", 20, "--protocol", protocol),
        "--driver-args=--timeout-ms 20000 --max-staleness-ms 0 --connections 8",
    )
    assert report["wrong_answers"] == 0
    assert report["sampled_request_count"] == report["answer_count"] > 0
    assert len(report["checked_by_template"]) == 16
    assert min(report["checked_by_template"].values()) >= report["answer_count"]
    assert report["error_ratio"] <= report["late_ratio"] <= 1
    assert list(report["templates"]) == ["other_merchants", "largest_merchant"]


def test_checks_checkouts_that_carry_their_payment(tmp_path: Path) -> None:
    report = run_benchmark(
        *(tmp_path, "--profile", "checkout", "--flagged-accounts", 100, "--scale", 0.001),
        *("--seconds", 2, "--query-rate", 20),
        "--driver-args=--timeout-ms 20000 --max-staleness-ms 0 --connections 8 --carry-payments",
    )
    assert report["wrong_answers"] == 0
    assert report["checked_answers"] > report["uncertain_answers"]
    assert len(report["checked_by_template"]) == 16


def test_learns_the_outcomes_of_carried_payments_whose_requests_failed(tmp_path: Path) -> None:
    report = run_benchmark(
        *(tmp_path, "--profile", "checkout", "--flagged-accounts", 100, "--scale", 0.001),
        *("--seconds", 5, "--query-rate", 20),
        *("--fault", "pause-partition", "--fault-at", 0, "--fault-seconds", 3),
        "--driver-args=--timeout-ms 1000 --max-staleness-ms 0 --connections 8 --carry-payments",
    )
    assert report["error_count"] > 0
    assert report["unacknowledged_payments"] == 0
    assert report["wrong_answers"] == 0


def test_follower_checks_combined_requests_while_its_first_gateway_is_down(start_cluster, tmp_path):
    cluster = start_cluster(partitions=2, replicas=1)
    client = cluster.create_client()
    client.put_schema(json.loads((REPOSITORY / "bench/payments/schema.json").read_text()))
    urls = ["--url", cluster.get_url(0), cluster.get_url(1)]

    def start_driver(*arguments) -> subprocess.Popen:
        command = [Path(BINARY).with_name("epochgraph-bench"), *arguments, "--state-dir", tmp_path]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)

    def read_report(process: subprocess.Popen) -> dict:
        return json.loads(process.communicate(timeout=120)[0].splitlines()[-1])

    assert read_report(start_driver("load", *urls, "--scale", 0.001))["is_bulk_load"]
    cluster.signal_nodes([cluster.get_nodes("gateway")[0]["id"]], signal.SIGKILL)
    options = [*urls, "--timeout-ms", 5000, "--warmup-seconds", 0, "--connections", 2]
    follower = start_driver(
        *("follow", *options, "--scale", 0.001, "--seconds", 1, "--query-rate", 20),
        *("--template", "all", "--sample-interval", 1),
    )
    read_report(
        start_driver("run", *options, "--seconds", 3, "--query-rate", 0, "--event-rate", 500)
    )
    answer_count = read_report(follower)["answer_count"]
    report = read_report(start_driver("check"))
    assert answer_count > 0 and report["wrong_answers"] == 0
    assert list(report["checked_by_template"].values()) == [answer_count] * 7


def test_runs_background_work_beside_checkout_and_restores_the_backup(tmp_path):
    result = run_module(
        *("interference", *SMALL_CLUSTER, *SMALL_LOAD, "--scale", 0.001),
        *("--phases", "scan=1", "backup=1", "--restore-partitions", 3, "--restore-replicas", 1),
        *("--json", tmp_path / "report.json"),
    )
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert [phase["name"] for phase in report["phases"]] == ["scan", "backup"]
    assert report["wrong_answers"] == 0
    assert report["restore_seconds"] > 0


def test_imports_with_both_priorities_and_reports_too_few_rows(tmp_path: Path) -> None:
    """An import that outlasts a run on every machine would need millions of rows."""
    result = run_module(
        *("benchmark", *SMALL_CLUSTER, *SMALL_LOAD, "--scale", 0.001, "--seconds", 2),
        *("--backfill", 100, "--json", tmp_path / "report.json"),
    )
    assert result.returncode == 1 and "pass more rows to --backfill" in result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert [
        (run.get("import_priority"), run.get("total_imported_row_count")) for run in report["runs"]
    ] == [("backfill", 100), (None, None), ("live", 200)]
    assert report["backfill"]["spare_capacity_ratio"] is None
    assert report["checked_answers"] > report["wrong_answers"] == 0


def test_replays_another_schema(tmp_path):
    schema = {
        "nodes": {"User": {"id": "int"}},
        "edges": {"KNOWS": {"endpoints": [["User", "User"]]}},
    }
    events = [
        {"seq": seq, "op": "upsert_node", "label": "User", "id": seq} for seq in range(1, 501)
    ]
    query = {
        "name": "degree",
        "query": "MATCH (:User {id: $id})-->(u) RETURN count(u)",
        "params": {"id": 1},
    }
    (tmp_path / "schema.json").write_text(json.dumps(schema))
    (tmp_path / "knows.csv").write_text("from,to\n1,2\n1,3\n")
    (tmp_path / "events.jsonl").write_text("\n".join(map(json.dumps, events)))
    (tmp_path / "queries.jsonl").write_text(json.dumps(query))
    report = run_benchmark(
        *(tmp_path, "--seconds", 1, "--schema", tmp_path / "schema.json"),
        *("--edges", f"KNOWS:User:User={tmp_path}/knows.csv"),
        *("--events", tmp_path / "events.jsonl", "--queries", tmp_path / "queries.jsonl"),
    )
    assert report["edge_count"] == 2
    assert report["final_seq"] == 500
    assert report["templates"]["degree"]["nonempty_ratio"] == 1


def test_never_deletes_a_directory_that_it_did_not_create(tmp_path):
    (tmp_path / "notes.txt").write_text("keep")
    for option in ("--keep", "--discard"):
        result = run_module("benchmark", option, tmp_path)
        assert result.returncode != 0
        assert str(tmp_path) in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]
