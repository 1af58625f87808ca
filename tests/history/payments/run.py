"""Records and checks checkouts on hubs under faults. In tests/: python3 -m history.payments.run"""

import argparse
import contextlib
import csv
import gc
import sys
import time
from pathlib import Path

from harness import cluster as cluster_module
from harness.client import wait_until
from harness.cluster import BINARY, run_command
from harness.kafka_mock import MockKafka
from history import run
from history.faults import FaultInjector
from history.payments import backups, workload
from history.payments.checker import check_history
from history.payments.clients import build_dump_read
from history.payments.upgrade import run_upgrade
from history.recorder import Connection, Recorder, load_history
from history.scenarios import ScenarioRunner
from history.workload import KAFKA_STREAMS

SCENARIOS = "healthy,overlap,restart_all,overlap,minority,corruption,power_loss,host_faults"
SETTINGS = [
    "replay_threads=3",
    "retention_ms=10000",
    f"hub_split_degree={workload.HUB_SPLIT_DEGREE}",
    "worker_threads=2",
    "compute_threads=3",
    "catch_up_log_bytes=8000000",
]
MESSAGES_PER_BATCH = 30


def parse_arguments() -> argparse.Namespace:
    parser = run.build_parser(__doc__)
    parser.set_defaults(scenarios=SCENARIOS, seconds=0, readers=2, storage_nodes=4, set=SETTINGS)
    parser.add_argument("--edge-ids", choices=workload.EDGE_ID_KINDS, default="string")
    parser.add_argument("--null-times", action="store_true", help="some edges never expire")
    parser.add_argument("--events-per-second", type=int, default=2000)
    parser.add_argument("--checkout-clients", type=int, default=2)
    parser.add_argument("--hub-readers", type=int, default=0, help="each has four connections")
    parser.add_argument("--upgrade-from", type=Path, metavar="BINARY", help="of the last release")
    parser.add_argument("--restores", action="store_true", help="end with a backup and a recovery")
    arguments = run.parse_arguments(parser)
    if arguments.recreate or arguments.bulk_loads or arguments.real_kafka:
        parser.error("--recreate, --bulk-loads and --real-kafka need history.run")
    if arguments.restores and arguments.tls:
        parser.error("--restores starts clusters without TLS")
    if arguments.seconds > workload.MAX_RUN_S:
        parser.error(f"--seconds exceeds {workload.MAX_RUN_S}")
    return arguments


def import_initial_edges(injector: FaultInjector, config: dict) -> None:
    """The shard options make this a bulk load."""
    recorder, start = injector.recorder, time.monotonic()
    events = workload.EventGenerator(config, workload.MAIN_STREAM).generate_initial_events()
    path = recorder.directory.parent / "payments.csv"
    with open(path, "w") as output_file:
        writer = csv.writer(output_file)
        writer.writerow(["from", "to", "id", *events[0]["props"]])
        for event in events:
            values = [event["from"]["id"], event["to"]["id"], event["id"], *event["props"].values()]
            writer.writerow(str(value).lower() for value in values)
    options = ["--shard-count", 1, "--shard-index", 0, "--url", injector.get_gateway_urls()]
    run_command("import", "--edges", f"PAID:Card:Merchant={path}", *options)
    reply = injector.cluster.create_client().post_query(
        "RETURN 1", include_positions=True, max_staleness_ms=0
    )
    for stream, position in reply.get_success_body()["positions"].items():
        record = {"kind": "log", "stream": stream, "entries": [], "last": position}
        recorder.write_record({**record, "start": start, "end": time.monotonic()})


def produce_messages(kafka: MockKafka, recorder: Recorder, config: dict) -> None:
    sources = [workload.EventGenerator(config, stream) for stream in KAFKA_STREAMS]
    offset = 0
    while not recorder.is_stopped():
        offset += MESSAGES_PER_BATCH
        for partition, source in enumerate(sources):
            events = [source.generate_simple_event() for _ in range(MESSAGES_PER_BATCH)]
            record = {"kind": "log", "stream": source.stream, "start": time.monotonic()}
            record.update(entries=[[event] for event in events], last=offset)
            kafka.produce_messages("topic", partition, map(workload.format_message, events))
            recorder.write_record({**record, "end": time.monotonic()})
            time.sleep(0.2)


def list_client_commands(arguments: argparse.Namespace, directory: Path) -> list[list]:
    clients = [("run_producer", workload.MAIN_STREAM)]
    clients += [("run_hub_readers", f"hubs{index}") for index in range(arguments.hub_readers)]
    clients += [("run_reader", f"reader{index}") for index in range(arguments.readers)]
    clients += [("run_checkouts", f"till{index}") for index in range(arguments.checkout_clients)]
    command = [sys.executable, "-m", "history.payments.clients", directory]
    return [[*command, *client] for client in clients]


def record_final_reads(recorder: Recorder, gateways: list[dict]) -> None:
    record, *request = build_dump_read({"max_staleness_ms": 0})
    for gateway in gateways:
        connection = Connection(recorder, gateway, 60)

        def is_answered() -> bool:
            reply = connection.send_request({**record, "is_final": True}, *request)["reply"]
            return "results" in reply and all("rows" in result for result in reply["results"])

        wait_until(is_answered, f"final read on {gateway['id']}")


def record_history(arguments: argparse.Namespace, directory: Path, is_isolated: bool) -> None:
    directory.mkdir(parents=True)
    recorder, release_binary = Recorder(directory), arguments.upgrade_from
    with contextlib.ExitStack() as stack:
        kafka = stack.enter_context(MockKafka())
        kafka.create_topic("topic", len(KAFKA_STREAMS))
        source = {"brokers": kafka.brokers, "topic": "topic", "start": "earliest"}
        source["mapping"] = workload.KAFKA_MAPPING
        cluster_module.BINARY = release_binary or BINARY
        injector = run.start_cluster(arguments, recorder, source, is_isolated, stack)
        cluster, client = injector.cluster, injector.cluster.create_client()
        fields = {"edge_id_kind": arguments.edge_ids, "has_null_times": arguments.null_times}
        fields["start_ms"] = workload.get_time_ms()
        fields["events_per_second"] = arguments.events_per_second
        config = run.record_client_config(arguments, recorder, cluster, **fields)
        state = workload.INITIAL_SCHEMA_STATE
        client.put_schema(workload.build_schema(state, arguments.edge_ids))
        import_initial_edges(injector, config)
        client.send_request("PUT", "/v1/sources/topic", source).get_success_body()
        scenarios = run.select_scenarios(arguments, injector)
        runner = ScenarioRunner(injector, kafka, arguments.seed, config, scenarios)
        commands = list_client_commands(arguments, directory)
        with run.run_until_stopped(
            directory, commands, lambda: produce_messages(kafka, recorder, config)
        ):
            if release_binary:
                run_upgrade(runner, release_binary)
                cluster_module.BINARY = BINARY
            run.run_scenarios(runner, scenarios, arguments.seconds)
            if arguments.restores:
                backups.recover_backup(injector)
                run.record_healthy_interval(injector)
                backups.take_backup(injector)
        record_final_reads(recorder, cluster.get_nodes("gateway"))
    if arguments.restores:
        for name in ("recovered", "backup"):
            backups.record_restore(recorder, name)


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.output_directory.resolve() / "history"
    if not arguments.check_only:
        record_history(arguments, directory, run.enter_private_namespaces())
    gc.disable()
    report = check_history(
        load_history(directory), None if arguments.skip_timing else arguments.slack_ms
    )
    print(report.format_text())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
