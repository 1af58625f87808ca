"""Runs the modules of scripts/bench without its build step."""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness.cluster import REPOSITORY

SMALL_CLUSTER = ["--partitions", "2", "--storage-nodes", "3"]
SMALL_LOAD = ["--query-rate", "300", "--event-rate", "1000", "--driver-args=--timeout-ms 2000"]


def run_module(module: str, *arguments) -> subprocess.CompletedProcess:
    command = [sys.executable, "-m", f"runner.{module}", *map(str, arguments)]
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY / 'bench'}:{REPOSITORY / 'tests'}"}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def run_benchmark(directory: Path, *arguments) -> dict:
    report_path = directory / "report.json"
    result = run_module("benchmark", *SMALL_CLUSTER, *SMALL_LOAD, "--json", report_path, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(report_path.read_text())
