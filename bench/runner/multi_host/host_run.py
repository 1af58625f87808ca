"""One host's part of the run: its processes, its share of the load, and its timetable."""

import argparse
import collections
import contextlib
import json
import os
import random
import shlex
import signal
import statistics
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path
from typing import Any

from . import hardware_probe
from .deployment import Deployment
from .request_trace import ExperimentFile
from .timetable import (
    EVENT_RATE,
    PRODUCER_QUERY_RATE,
    QUERY_RATE,
    TRACED_PHASES,
    Phase,
    sleep_until,
)

SCAN_CLIENT_COUNT = 12
# Merchant 1 is the largest. $amount varies, so that no partial aggregate serves a scan.
SCAN_PATTERN = "MATCH (:Merchant {id: 1})<-[p:PAID]-() WHERE p.amount > $amount"
SCAN_QUERIES = {
    "scan_plain": SCAN_PATTERN + " RETURN count(*) AS payment_count, sum(p.amount) AS total",
    "scan_costly": SCAN_PATTERN
    + " AND (datetime({datetime: p.at, timezone: 'America/New_York'}).hour < 5"
    + " OR toString(p.at) ENDS WITH ':00Z') RETURN count(*) AS payment_count",
}
# Each of the producer's runs connects anew, and sends no event until its handshakes have ended.
PRODUCER_GATEWAY_COUNT = 36
RECENT_PROBE_COUNT = 2400
MAX_LOG_BYTES = 1 << 20
MIN_SNAPSHOT_PHASE_SECONDS = 8


class HostRun:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.host: str = options.host
        self.deployment = Deployment(options.bundle)
        self.node = self.deployment.find_node(self.host)
        self.directory: Path = options.work_directory.resolve()
        self.results = self.directory / "results"
        self.results.mkdir(parents=True, exist_ok=True)
        self.experiment = ExperimentFile(options.experiment_file)

    def record_event(self, name: str, **fields: Any) -> None:
        with open(self.results / "events.jsonl", "a") as file:
            print(json.dumps({"name": name, "time": time.time(), **fields}), file=file)

    def start_process(
        self, name: str, command: list, is_traced: bool = True, **popen_options: Any
    ) -> subprocess.Popen:
        experiment_path = self.options.experiment_file if is_traced else None
        with open(self.results / f"{name}.log", "a") as log:
            streams: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            process = subprocess.Popen(
                [str(word) for word in command],
                env=self.deployment.get_environment(experiment_path),
                start_new_session=True,
                **streams | popen_options,
            )
        (self.directory / f"{name}.pid").write_text(str(process.pid))
        return process

    def signal_process(self, name: str, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int((self.directory / f"{name}.pid").read_text()), number)
        self.record_event("signal", process=name, number=number)

    def start_node(self, subcommand: str = "node") -> subprocess.Popen:
        assert self.node is not None
        command = [self.deployment.directory / "bin/epochgraph", subcommand]
        command += ["--config", self.deployment.config_path, "--id", self.node.node_id]
        return self.start_process("server", [*command, "--data-dir", self.directory / "data"])

    def start_driver(
        self, name: str, arguments: list, is_traced: bool = True, **popen_options: Any
    ) -> subprocess.Popen:
        state_directory = self.results if is_traced else self.directory
        command = [self.deployment.directory / "bin/epochgraph-bench", arguments[0]]
        command += ["--state-dir", state_directory, *arguments[1:]]
        return self.start_process(
            name, command, is_traced, stdout=subprocess.PIPE, text=True, **popen_options
        )

    def record_driver_output(self, name: str, process: subprocess.Popen) -> None:
        """Returns at the end of the output, or of one run of `steps`."""
        assert process.stdout is not None
        while (line := process.stdout.readline().strip()) != "finished":
            if not line:
                return self.record_event(f"{name}_exit", status=process.wait())
            if line.startswith("{"):
                self.record_event(f"{name}_report", report=json.loads(line))
            else:
                self.record_event(f"{name}_{line}")

    def start_host(self) -> None:
        self.experiment.set_switches({})
        for name in ("monitor", "probe"):
            self.start_process(name, [sys.executable, "-m", __package__, *sys.argv[1:-1], name])
        if self.host in self.deployment.sequencer_hosts:
            self.start_node("init").wait()
        if self.node:
            self.start_node()

    def run_probe(self) -> None:
        probe = hardware_probe.RoundTripProbe(
            self.options.listen_host or self.host,
            self.options.probe_port,
            self.results / "round_trips.txt",
        )
        peers = [host for host in self.deployment.server_hosts if host != self.host]
        probe.run_probes(peers, 10 if self.node else 40)

    def calibrate_host(self) -> None:
        self.record_event("calibration_started")
        hosts = self.deployment.server_hosts
        if self.host in hosts:
            index = hosts.index(self.host)
            distances = [1 + step * (len(hosts) - 1) // 4 for step in range(4)]
            rates = hardware_probe.measure_throughput(
                [hosts[(index + distance) % len(hosts)] for distance in distances],
                self.options.probe_port,
                self.directory / "calibration",
                self.options.disk_mib,
            )
            self.record_event("calibration", **rates)
            print(*(round(rate) for rate in rates.values()))
        if self.host == self.deployment.producer_host:
            schema = (self.deployment.directory / "schema.json").read_bytes()
            self.deployment.send_request("/v1/schema", "PUT", schema)
            print(json.loads(self.deployment.send_request("/v1/status"))["problems"])

    def load_graph(self) -> None:
        hosts = self.deployment.loader_hosts
        if self.host not in hosts:
            return
        arguments = ["load", "--scale", self.options.scale, "--shard-count", len(hosts)]
        arguments += ["--shard-index", hosts.index(self.host)]
        arguments += ["--load-end-time", round(1000 * self.options.end_time)]
        self.record_event("load_started")
        process = self.start_driver("load", arguments + self.deployment.get_client_arguments())
        self.record_driver_output("load", process)
        print(process.returncode)

    def rank_probed_servers(self) -> list[str]:
        """Orders the probed hosts by their recent mean round trip, the shortest first."""
        lines = (self.results / "round_trips.txt").read_text().split("\n")[-RECENT_PROBE_COUNT:-1]
        round_trips = collections.defaultdict(list)
        for _, peer, milliseconds in map(str.split, lines):
            round_trips[peer].append(float(milliseconds))
        return sorted(round_trips, key=lambda peer: statistics.mean(round_trips[peer]))

    def produce_events(self, phases: list[Phase]) -> None:
        process = self.start_driver("driver", ["steps"], stdin=subprocess.PIPE)
        first_phases = [phase for phase in phases if phase.event_factor]
        end_times = [phase.start_time for phase in first_phases[1:]] + [phases[-1].end_time]
        position = 0
        sleep_until(phases[0].start_time)
        for phase, end_time in zip(first_phases, end_times):
            rate_factor = self.options.rate_factor
            # The report's totals exclude the first run's warm-up, but no transition.
            warmup_seconds = max(0, phase.end_time - time.time()) if phase is phases[0] else 0
            seconds = max(1, round(end_time - time.time() - warmup_seconds))
            arguments = ["--event-rate", EVENT_RATE * (phase.event_factor or 0) * rate_factor]
            arguments += ["--query-rate", PRODUCER_QUERY_RATE * min(1, 10 * rate_factor)]
            arguments += ["--warmup-seconds", warmup_seconds, "--seconds", seconds]
            arguments += ["--connections", 2, "--start-seq", position, "--query-url"]
            arguments += [node.url for node in self.deployment.servers[:PRODUCER_GATEWAY_COUNT]]
            if "--probe-rate" not in phase.producer_arguments:
                arguments += ["--probe-rate", 0]
            hosts = self.rank_probed_servers()[: phase.producer_gateway_count or 0]
            arguments += [*phase.producer_arguments, *self.deployment.get_client_arguments(hosts)]
            print(shlex.join(map(str, arguments)), file=process.stdin, flush=True)
            self.record_driver_output("driver", process)
            if process.returncode is not None:
                return
            timeline = (self.results / "timeline.txt").read_text()
            position = int(timeline.rsplit(maxsplit=3)[1])
        process.communicate()

    def follow_events(self, phases: list[Phase]) -> None:
        rate = (QUERY_RATE - PRODUCER_QUERY_RATE) * self.options.rate_factor
        sleep_until(phases[0].start_time)
        arguments = ["follow", "--scale", self.options.scale, "--connections", 2]
        arguments += ["--query-rate", rate / len(self.deployment.follower_hosts)]
        arguments += ["--seconds", round(phases[-1].end_time - time.time())]
        arguments += ["--warmup-seconds", 0, *shlex.split(self.options.follower_arguments)]
        process = self.start_driver("driver", arguments + self.deployment.get_client_arguments())
        self.record_driver_output("driver", process)

    def scan_hub(self, phase: Phase) -> None:
        name, query_path = str(phase.fault), self.directory / "scans.jsonl"
        with open(query_path, "w") as file:
            for amount in random.sample(range(1000), 1000):
                entry = {"name": name, "query": SCAN_QUERIES[name], "params": {"amount": amount}}
                print(json.dumps(entry), file=file)
        arguments = ["replay", "--queries", query_path, "--concurrency", SCAN_CLIENT_COUNT]
        arguments += ["--seconds", max(1, round(phase.seconds) - 1), "--warmup-seconds", 0]
        arguments += ["--connections", 1, "--pipeline-depth", 1, "--query-threads", 1]
        arguments += ["--timeout-ms", 10_000, "--max-staleness-ms", 0]
        arguments += self.deployment.get_client_arguments()
        self.record_driver_output(name, self.start_driver(name, arguments, is_traced=False))

    def record_snapshot(self, phase: Phase) -> None:
        for path, suffix in (("/v1/status", "json"), ("/metrics", "metrics")):
            try:
                text = self.deployment.send_request(path)
            except OSError as error:
                self.record_event("snapshot_failed", path=path, error=str(error))
                continue
            offset = round(phase.end_time - self.options.start_time)
            (self.results / f"after_{offset:04}_{phase.name}.{suffix}").write_text(text)

    def list_fault_targets(self, fault: str | None) -> list[str]:
        """The killed server may still be restarting, so the paused one has another partition."""
        placement = self.deployment.placement
        return {
            "kill_server": placement[len(placement) // 2][1:2],
            "pause_server": placement[0][2:3],
            "pause_partition": placement[-1],
        }.get(str(fault), [])

    def perform_phase(self, phase: Phase) -> None:
        is_producer = self.host == self.deployment.producer_host
        is_target = self.node and self.node.node_id in self.list_fault_targets(phase.fault)
        is_kill = phase.fault == "kill_server"
        sleep_until(phase.start_time)
        self.experiment.set_switches(
            phase.switches | ({"query_rate_percent": 0} if is_producer else {})
        )
        if is_target:
            self.signal_process("server", signal.SIGKILL if is_kill else signal.SIGSTOP)
            sleep_until(phase.end_time)
            self.start_node() if is_kill else self.signal_process("server", signal.SIGCONT)
        if phase.fault in SCAN_QUERIES and self.host == self.deployment.follower_hosts[0]:
            threading.Thread(target=self.scan_hub, args=[phase]).start()
        min_seconds = MIN_SNAPSHOT_PHASE_SECONDS * self.options.time_factor
        if is_producer and phase.seconds >= min_seconds and phase.name != "transition":
            lead_seconds = 0 if phase.name in TRACED_PHASES else 2 * self.options.time_factor
            delay = phase.end_time - lead_seconds - time.time()
            threading.Timer(delay, self.record_snapshot, [phase]).start()

    def run_timetable(self, phases: list[Phase]) -> None:
        self.record_event(
            "timetable", start_time=self.options.start_time, time_factor=self.options.time_factor
        )
        driver = None
        if not self.node:
            is_producer = self.host == self.deployment.producer_host
            target = self.produce_events if is_producer else self.follow_events
            driver = threading.Thread(target=target, args=[phases])
            driver.start()
        for phase in phases:
            self.perform_phase(phase)
        sleep_until(phases[-1].end_time)
        if driver:
            summary = self.experiment.summarize_queries(phases)
            (self.results / "queries.json").write_text(json.dumps(summary, separators=(",", ":")))
            driver.join()
        self.archive_results()

    def archive_results(self) -> None:
        """Replaces HOST.tar.xz in the output directory. A long log keeps its start and its end."""
        temporary_path = self.directory / "results.tar.xz"
        with tarfile.TarFile.xzopen(temporary_path, "w", preset=3) as archive:
            for path in sorted(self.results.iterdir()):
                content, copy_path = path.read_bytes(), self.directory / "archive_member"
                if path.suffix == ".log" and len(content) > MAX_LOG_BYTES:
                    content = content[: MAX_LOG_BYTES // 2] + content[-MAX_LOG_BYTES // 2 :]
                copy_path.write_bytes(content)
                archive.add(copy_path, path.name)
        output_path = self.options.output_directory / f"{self.host}.tar.xz"
        output_path.write_bytes(temporary_path.read_bytes())

    def stop_processes(self) -> None:
        for path in self.directory.glob("*.pid"):
            with contextlib.suppress(OSError):  # The process has ended.
                # Otherwise the id belongs to an unrelated, later process.
                if self.deployment.token in Path("/proc", path.read_text(), "environ").read_text():
                    self.signal_process(path.stem, signal.SIGKILL)
            path.unlink()
