"""Records a history under faults and checks it. Run in tests/: python3 -m history.run --help"""

import argparse
import contextlib
import gc
import itertools
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from harness.client import Client, wait_until
from harness.cluster import REPOSITORY
from harness.kafka_mock import MockKafka
from history import bulk_loads, recreation, workload
from history.checker import check_history
from history.clients import build_read
from history.clocks import NodeClocks
from history.credentials import SecurableCluster
from history.disks import DISK_TYPES, Ext4Disk
from history.faults import FaultInjector
from history.generated_cluster import GeneratedCluster, ThreeSiteCluster
from history.index import History
from history.recorder import Connection, Recorder, load_history
from history.scenarios import SCENARIOS, ScenarioRunner
from peers.kafka.brokers import KafkaCluster

Kafka = MockKafka | KafkaCluster

DRIVER_PYTHON = REPOSITORY / "build/python-driver/bin/python"
UNSHARE = ["unshare", "--net", "--mount"]
SITE_ROUND_TRIP_S = 0.03
SETTINGS = {
    "retention_ms": workload.RETENTION_MS,
    "hub_split_degree": 12,
    "max_split_node_count": 500,
    "checkpoint_min_wal_bytes": 200_000,
    "wal_segment_bytes": 262_144,
    "segment_bytes": 262_144,
    "snapshot_interval_ms": 500,
    "catch_up_log_bytes": 1_000_000,
}


def build_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seconds", type=float, default=300, help="minimum duration")
    parser.add_argument("--scenarios", default=",".join(SCENARIOS), help="run at least once each")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sequencers", type=int, default=3)
    parser.add_argument("--storage-nodes", type=int, default=6)
    parser.add_argument("--colocate-gateways", action="store_true")
    parser.add_argument(
        "--generated-layout",
        action="store_true",
        help="as `config generate` plans three hosts; implies --colocate-gateways and --tls",
    )
    parser.add_argument(
        "--sites", action="store_true", help="like --generated-layout, at three sites 30 ms apart"
    )
    parser.add_argument(
        "--recreate", action="store_true", help="begin with a restore into a re-created cluster"
    )
    parser.add_argument("--file-system", choices=DISK_TYPES, default="tmpfs", help="of each node")
    parser.add_argument("--separate-clocks", action="store_true", help="for wrong_clocks")
    parser.add_argument("--tls", action="store_true", help="on every link, with tokens")
    parser.add_argument("--real-kafka", action="store_true", help="Apache Kafka, not the mock")
    parser.add_argument("--bulk-loads", action="store_true", help="import, back up and restore")
    parser.add_argument("--readers", type=int, default=4)
    parser.add_argument("--bulk-request-size", type=int, default=500)
    parser.add_argument("--client-delay-ms", type=float, default=10)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--slack-ms", type=float, default=50, help="allowed past a deadline")
    parser.add_argument("--skip-timing", action="store_true", help="for a slow or busy machine")
    parser.add_argument("--check-only", action="store_true", help="check an existing history")
    return parser


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    arguments = parser.parse_args()
    arguments.generated_layout |= arguments.sites
    if arguments.generated_layout:
        arguments.colocate_gateways = arguments.tls = True
    if arguments.recreate and arguments.tls:
        parser.error("--recreate interrupts the restore with a proxy, which does not support TLS")
    if arguments.recreate and arguments.bulk_loads:
        parser.error("--bulk-loads needs an empty cluster, which --recreate does not leave")
    if unknown_names := set(arguments.scenarios.split(",")) - set(SCENARIOS):
        parser.error(f"--scenarios has unknown names: {sorted(unknown_names)}")
    return arguments


def produce_messages(kafka: Kafka, recorder: Recorder, seed: int) -> None:
    generator, offsets = random.Random(seed), [0] * len(workload.KAFKA_STREAMS)
    while not recorder.is_stopped():
        partition = generator.randrange(len(offsets))
        stream, first = workload.KAFKA_STREAMS[partition], offsets[partition] + 1
        offsets[partition] += 5
        messages = [
            [workload.generate_event(generator, stream, position) for _ in range(4)]
            for position in range(first, offsets[partition] + 1)
        ]
        entries = list(messages)
        if generator.random() < 0.1:
            messages[2], entries[2] = [*messages[2], {"op": "invalid"}], []
        record = {"kind": "log", "stream": stream, "entries": entries, "start": time.monotonic()}
        kafka.produce_messages("topic", partition, messages)
        recorder.write_record({**record, "last": offsets[partition], "end": time.monotonic()})
        time.sleep(0.1)


@contextlib.contextmanager
def run_until_stopped(directory: Path, commands: list, run_kafka_producer: Callable[[], None]):
    """Runs the clients during the block. They must exit once `directory` has the file `stop`."""
    processes = [subprocess.Popen(command, cwd=REPOSITORY / "tests") for command in commands]
    with ThreadPoolExecutor(1) as pool:
        kafka_producer = pool.submit(run_kafka_producer)
        try:
            yield
        finally:
            (directory / "stop").touch()
            exit_codes = [process.wait(120) for process in processes]
        kafka_producer.result()
    assert not any(exit_codes), f"client exit codes {exit_codes}"


def run_clients(arguments: argparse.Namespace, recorder: Recorder, kafka: Kafka):
    clients = [("run_producer", name) for name in [*workload.HTTP_STREAMS, "bulk"]]
    clients += [("run_reader", f"reader{index}") for index in range(arguments.readers)]
    clients += [("run_schema_changes", "growth"), ("run_schema_reader", "schema_reader")]
    directory = recorder.directory
    commands = [[sys.executable, "-m", "history.clients", directory, *item] for item in clients]
    if DRIVER_PYTHON.exists():
        commands.append([DRIVER_PYTHON, "-m", "history.bolt_client", directory])
    return run_until_stopped(
        directory, commands, lambda: produce_messages(kafka, recorder, arguments.seed)
    )


def record_final_reads(recorder: Recorder, gateways: list[dict], seed: int) -> None:
    """With a staleness of 0, these must include every accepted event and produced message."""
    generator = random.Random(seed)
    options = {"max_staleness_ms": 0, "include_positions": True, "timeout_ms": 30_000}
    for gateway in gateways:
        statements = [workload.generate_statement(generator, {}) for _ in range(100)]
        record, *request = build_read(statements, options)
        connection = Connection(recorder, gateway, 60)
        wait_until(
            lambda: connection.send_request({**record, "is_final": True}, *request)["status"]
            == 200,
            f"final read on {gateway['id']}",
        )


def record_quarantine(recorder: Recorder, client: Client) -> None:
    messages, cursor = [], ""
    while cursor is not None:
        path = "/v1/sources/topic/quarantine" + (cursor and f"?after={cursor}")
        page = client.send_request("GET", path).get_success_body()
        messages += [[message["partition"], message["offset"]] for message in page["messages"]]
        cursor = page["next"]
    record = {"kind": "quarantine", "messages": messages, "start": time.monotonic()}
    record["problems"] = client.get_status()["problems"]
    client.send_request("DELETE", "/v1/sources/topic/quarantine").get_success_body()
    recorder.write_record({**record, "problems_after_clearing": client.get_status()["problems"]})


def select_scenarios(arguments: argparse.Namespace, injector: FaultInjector) -> list[str]:
    missing_options = {
        "power_loss": injector.disk_type is not Ext4Disk and "--file-system ext4 and root",
        "wrong_clocks": not injector.clocks and "--separate-clocks",
        "brief_clock_steps": not injector.clocks and "--separate-clocks",
        "survivors": not arguments.recreate and "--recreate",
        "token_rotation": not arguments.tls and "--tls",
        "secret_rotation": not arguments.tls and "--tls",
        "broker_restart": not arguments.real_kafka and "--real-kafka",
    }
    for name in ("disk_limit", "full_disks", "slow_links", "packet_loss"):
        missing_options[name] = not injector.is_isolated and "root"
    missing_options["paused_partition"] = arguments.colocate_gateways and "separate gateways"
    missing_options["host_faults"] = not arguments.generated_layout and "--generated-layout"
    missing_options["site_loss"] = not (arguments.sites and injector.is_isolated) and "--sites"
    has_delay = any(item.startswith("rebuild_delay_ms=") for item in arguments.set)
    missing_options["self_repair"] = (
        not (arguments.sites and has_delay) and "--sites and --set rebuild_delay_ms=N"
    )
    scenarios = arguments.scenarios.split(",")
    for name in sorted(set(filter(missing_options.get, scenarios))):
        print(f"SKIPPED: the scenario {name} needs {missing_options[name]}.")
    return [name for name in scenarios if not missing_options.get(name)]


def start_cluster(
    arguments: argparse.Namespace,
    recorder: Recorder,
    source: dict,
    is_isolated: bool,
    stack: contextlib.ExitStack,
    is_restored: bool = False,
) -> FaultInjector:
    settings = {**SETTINGS, **dict(item.split("=", 1) for item in arguments.set)}
    shape = {"sequencers": arguments.sequencers, "storage_nodes": arguments.storage_nodes}
    if arguments.colocate_gateways:
        shape["colocate_gateways"] = True
    directory = recorder.directory.parent / ("restored" if is_restored else "")
    partition_count = 4 if is_restored else 6
    if arguments.generated_layout:
        cluster_type = ThreeSiteCluster if arguments.sites else GeneratedCluster
        cluster = cluster_type(directory / "cluster", settings, partitions=partition_count)
    else:
        cluster = SecurableCluster(
            directory / "cluster", settings, partitions=partition_count, gateways=3, **shape
        )
    stack.enter_context(cluster)
    if arguments.recreate:
        recreation.recreate_cluster(cluster, source)
    cluster.wait_until_healthy()
    cluster.stop_nodes()
    if arguments.tls:
        if not arguments.generated_layout:
            cluster.enable_security()
        stack.callback(cluster.assert_no_secret_in_logs)
    disk_type = DISK_TYPES[arguments.file_system] if is_isolated else None
    clocks = NodeClocks(directory / "clocks") if arguments.separate_clocks else None
    injector = FaultInjector(cluster, recorder, disk_type, clocks, stack)
    for node_id in injector.nodes:
        injector.isolate_node(node_id)
    if arguments.sites and is_isolated:
        injector.delay_links_between_sites(SITE_ROUND_TRIP_S)
    for node_id in injector.nodes:
        injector.start_node(node_id)
    cluster.wait_until_healthy()
    return injector


def record_healthy_interval(injector: FaultInjector) -> None:
    injector.cluster.wait_until_healthy()
    for node_id in injector.nodes:
        assert injector.is_running(node_id), f"{node_id} has exited"
    injector.hold_state("none", [], 3.5)
    # Counters restart with their nodes, so each interval gets its own sample.
    with open(injector.recorder.directory.parent / "metrics.txt", "a") as metrics_file:
        metrics_file.write(injector.cluster.create_client().send_request("GET", "/metrics").body)


def run_scenarios(runner: ScenarioRunner, scenarios: list[str], min_duration_s: float) -> None:
    deadline = time.monotonic() + min_duration_s
    record_healthy_interval(runner.injector)
    for count, scenario in enumerate(itertools.cycle(scenarios), 1):
        runner.run_scenario(scenario)
        record_healthy_interval(runner.injector)
        if count >= len(scenarios) and time.monotonic() > deadline:
            break


def record_client_config(
    arguments: argparse.Namespace, recorder: Recorder, cluster: SecurableCluster, **fields: object
) -> dict:
    config = {
        "seed": arguments.seed,
        "ca_path": cluster.ca_path and str(cluster.ca_path),
        "bulk_request_size": arguments.bulk_request_size,
        "client_delay_s": arguments.client_delay_ms / 1000,
        "wall_clock_offset_s": time.time() - time.monotonic(),
        **fields,
    }
    recorder.write_record({"kind": "config", "start": 0, **config})
    return config


def record_history(arguments: argparse.Namespace, directory: Path, is_isolated: bool) -> None:
    directory.mkdir(parents=True)
    recorder = Recorder(directory)
    with contextlib.ExitStack() as stack:
        kafka = KafkaCluster(directory.parent / "kafka") if arguments.real_kafka else MockKafka()
        stack.enter_context(kafka)
        kafka.create_topic("topic", len(workload.KAFKA_STREAMS))
        source = {"brokers": kafka.brokers, "topic": "topic", "start": "earliest"}
        source |= {"on_invalid": "skip", "node_deletes": "ordered"}
        injector = start_cluster(arguments, recorder, source, is_isolated, stack)
        cluster = injector.cluster

        def put_source() -> None:
            cluster.create_client().send_request(
                "PUT", "/v1/sources/topic", source
            ).get_success_body()

        if arguments.recreate:
            recreation.begin_restore(injector)
        else:
            cluster.create_client().put_schema(workload.BASE_SCHEMA)
        config = record_client_config(arguments, recorder, cluster)
        scenarios = select_scenarios(arguments, injector)
        runner = ScenarioRunner(injector, kafka, arguments.seed, config, scenarios)
        backup_directory = directory.parent / "bulk-backup"
        if arguments.bulk_loads:
            bulk_loads.record_import(injector, runner.run_load_faults, arguments.seed)
        if not arguments.recreate:
            put_source()
        with run_clients(arguments, recorder, kafka):
            if arguments.recreate:
                recreation.finish_restore(injector)
                put_source()
            run_scenarios(runner, scenarios, arguments.seconds)
            if arguments.bulk_loads:
                bulk_loads.record_backup(injector, backup_directory)
                record_healthy_interval(injector)
        record_final_reads(recorder, cluster.get_nodes("gateway"), arguments.seed)
        record_quarantine(recorder, cluster.create_client())
        if arguments.bulk_loads:
            cluster.stop_nodes()
            injector = start_cluster(
                arguments, recorder, source, is_isolated, stack, is_restored=True
            )
            cluster = injector.cluster
            config["ca_path"] = cluster.ca_path and str(cluster.ca_path)
            runner = ScenarioRunner(injector, kafka, arguments.seed + 1, config, scenarios)
            history = History(load_history(directory))
            commands = bulk_loads.SHARD_COUNT * [["restore", "--from", backup_directory]]
            bulk_loads.record_load(injector, commands, runner.run_load_faults, arguments.seed)
            put_source()
            bulk_loads.resume_producers(injector, history)


def enter_private_namespaces() -> bool:
    """Restarts this program in new namespaces, where it returns true. False without root."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault("EPOCHGRAPH_ORIGINAL_NAMESPACE", namespace) != namespace:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return True
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode == 0:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.orig_argv[1:]])
    print("SKIPPED: network partitions and full disks need root.")
    return False


def list_loop_stalls(log_directory: Path) -> list[str]:
    """Tells a late node from a machine on which every process stalled. Pauses appear too."""
    return sorted(
        f"{line} ({path.stem})"
        for path in log_directory.glob("*.log")
        for line in path.read_text().splitlines()
        if "iteration of the event loop" in line
    )


def main() -> int:
    arguments = parse_arguments(build_parser(__doc__))
    directory = arguments.output_directory.resolve() / "history"
    if not arguments.check_only:
        record_history(arguments, directory, enter_private_namespaces())
    slack_ms = None if arguments.skip_timing else arguments.slack_ms
    gc.disable()  # The history is millions of objects without cycles.
    report = check_history(load_history(directory), slack_ms)
    print(report.format_text())
    if report.violations:
        print(*list_loop_stalls(directory.parent / "cluster/logs"), sep="\n")
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
