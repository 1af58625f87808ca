"""Records and checks the recovery from outages. In tests/: python3 -m history.recovery.run"""

import argparse
import contextlib
import os
import signal
import sys
import time
from pathlib import Path
from typing import Iterator

from history.credentials import SecurableCluster
from history.disks import DISK_TYPES
from history.faults import FaultInjector
from history.recorder import Recorder, load_history
from history.recovery import checker
from history.recovery.loads import LOAD_TYPES, SCHEMA, Load
from history.run import enter_private_namespaces
from peers.kafka.brokers import KafkaCluster

FAULTS = ["none", "cut_off-partition", "reboot-sequencers"]
FAULTS += [
    f"{action}-{target}"
    for action in ("pause", "kill")
    for target in ("sequencers", "partition", "broker")
]
LOAD_RATIO = 0.7
# Above the default retention_ms, since the cost of an update grows with its edge's versions.
WARM_UP_S = 70
CAPACITY_DURATION_S = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--load", choices=LOAD_TYPES, required=True)
    parser.add_argument("--fault", choices=FAULTS, required=True)
    parser.add_argument("--outages", type=float, nargs="+", default=[1, 7, 20, 70], metavar="S")
    parser.add_argument("--cluster-cpus", type=int, nargs="+", required=True, metavar="CPU")
    parser.add_argument("--check-only", action="store_true", help="check an existing history")
    arguments = parser.parse_args()
    if arguments.fault.endswith("broker") and arguments.load != "kafka":
        parser.error(f"--fault {arguments.fault} needs --load kafka")
    return arguments


@contextlib.contextmanager
def pin_thread(cpus: list[int]) -> Iterator[None]:
    """Processes that this thread starts within the block inherit `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


@contextlib.contextmanager
def hold_broker_fault(kafka: KafkaCluster, action: str) -> Iterator[None]:
    if action == "kill":
        kafka.stop_broker(1, signal.SIGKILL)
        yield
        kafka.start_brokers([1])
    else:
        kafka.processes[1].send_signal(signal.SIGSTOP)
        yield
        kafka.processes[1].send_signal(signal.SIGCONT)


def select_nodes(cluster: SecurableCluster, action: str, target: str) -> list[str]:
    """A pause of the sequencers spares one follower. A partition stands for all its replicas."""
    if target == "sequencers" and action != "pause":
        return [node["id"] for node in cluster.get_nodes("sequencer")]
    if target == "sequencers":
        leader_id = cluster.get_leader_id()
        other_ids = [node["id"] for node in cluster.get_nodes("sequencer")]
        return [leader_id, next(node_id for node_id in other_ids if node_id != leader_id)]
    nodes = cluster.get_nodes() if target == "partition" else []
    return [node["id"] for node in nodes if 0 in node["partitions"]]


def start_nodes(injector: FaultInjector, node_ids: list[str], cpus: list[int]) -> None:
    with pin_thread(cpus):
        for node_id in node_ids:
            injector.start_node(node_id)


def inject_outage(
    injector: FaultInjector, load: Load, arguments: argparse.Namespace, duration_s: float
) -> dict:
    """The outage of a killed node ends before its start, and that of a broker after it."""
    action, _, target = arguments.fault.partition("-")
    node_ids = select_nodes(injector.cluster, action, target)
    outage = {"kind": "outage", "fault": arguments.fault, "start": time.monotonic()}
    with contextlib.ExitStack() as stack:
        if target == "broker":
            stack.enter_context(hold_broker_fault(load.kafka, action))
        elif action == "cut_off":
            stack.enter_context(injector.disconnect_nodes(node_ids))
        elif action == "pause":
            stack.callback(injector.cluster.signal_nodes, node_ids, signal.SIGCONT)
            injector.cluster.signal_nodes(node_ids, signal.SIGSTOP)
        elif action in ("kill", "reboot"):
            injector.cluster.signal_nodes(node_ids, signal.SIGKILL)
        if action == "reboot":  # A sequencer's clock record is valid only within one boot.
            for node in injector.cluster.get_nodes("sequencer"):
                (Path(node["data_dir"]) / "sequencer/clock").unlink()
        time.sleep(duration_s)
        backlog_events = load.fetch_pending_event_count()
    if target == "broker":
        backlog_events = load.fetch_pending_event_count()
    outage.update(backlog_events=backlog_events, end=time.monotonic())
    if action in ("kill", "reboot"):
        start_nodes(injector, node_ids, arguments.cluster_cpus)
    return outage


def read_idle_time_s(cpus: list[int]) -> float:
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{cpu}"][4]) for cpu in cpus) / os.sysconf("SC_CLK_TCK") / len(cpus)


def measure_capacity(load: Load, cpus: list[int]) -> float:
    """Returns the events that become visible per second while the clients send at full speed."""
    time.sleep(WARM_UP_S)
    start_count, start = load.fetch_visible_event_count(), time.monotonic()
    start_idle_s = read_idle_time_s(cpus)
    time.sleep(CAPACITY_DURATION_S)
    idle_ratio = (read_idle_time_s(cpus) - start_idle_s) / CAPACITY_DURATION_S
    assert idle_ratio < 0.1, f"the clients leave the CPUs {cpus} idle for {idle_ratio:.0%}"
    return (load.fetch_visible_event_count() - start_count) / (time.monotonic() - start)


def wait_for_fresh_interval(load: Load, start: float, limit_s: float) -> None:
    """Returns also once no fresh interval can begin within `limit_s` after `start`."""
    deadline = start + limit_s + checker.FRESH_DURATION_S + checker.MAX_READ_GAP_S
    first_index = sum(read["end"] < start for read in load.reads)
    while time.monotonic() < deadline and not load.stop_event.wait(1):
        # A read that is still running may fail, and is recorded only then.
        settled_time = time.monotonic() - checker.MAX_READ_GAP_S
        reads = [read for read in load.reads[first_index:] if read["start"] < settled_time]
        if checker.find_fresh_interval(reads, start):
            return


def wait_for_catch_up(load: Load, event_rate: float) -> None:
    """Lets each outage begin without the backlog of what preceded it."""
    load.set_rate(event_rate)
    deadline = time.monotonic() + 60
    while not load.stop_event.wait(2) and time.monotonic() < deadline:
        if all(map(checker.is_fresh, load.reads[-20:])):
            break
    load.set_rate(event_rate)


def record_history(arguments: argparse.Namespace, directory: Path, is_isolated: bool) -> None:
    directory.mkdir(parents=True)
    recorder = Recorder(directory)
    with contextlib.ExitStack() as stack:
        kafka = None
        if arguments.load == "kafka":
            kafka = stack.enter_context(KafkaCluster(directory.parent / "kafka", broker_count=1))
        shape = {"partitions": 2, "storage_nodes": 3, "gateways": 2}
        with pin_thread(arguments.cluster_cpus):
            cluster = SecurableCluster(directory.parent / "cluster", {}, **shape)
            stack.enter_context(cluster).wait_until_healthy()
            cluster.stop_nodes()
            disk_type = DISK_TYPES["tmpfs"] if is_isolated else None
            injector = FaultInjector(cluster, recorder, disk_type, None, stack)
            for node_id in injector.nodes:
                injector.isolate_node(node_id)
            for node_id in injector.nodes:
                injector.start_node(node_id)
        cluster.wait_until_healthy()
        cluster.create_client().put_schema(SCHEMA)
        load = LOAD_TYPES[arguments.load](cluster, recorder, kafka)
        stack.enter_context(load.run_clients())
        capacity = measure_capacity(load, arguments.cluster_cpus)
        event_rate = LOAD_RATIO * capacity
        print(f"capacity {capacity:,.0f} events/s, load {event_rate:,.0f} events/s", flush=True)
        for duration_s in arguments.outages:
            wait_for_catch_up(load, event_rate)
            outage = inject_outage(injector, load, arguments, duration_s)
            outage["event_rate"] = event_rate
            outage["drain_rate"] = load.compute_drain_rate(capacity, event_rate)
            wait_for_fresh_interval(load, outage["end"], checker.compute_limit_s(outage))
            recorder.write_record({**outage, "observation_end": time.monotonic()})


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Stops the cluster.
    directory = arguments.output_directory.resolve() / "history"
    if not arguments.check_only:
        is_isolated = enter_private_namespaces()
        if arguments.fault.startswith("cut_off") and not is_isolated:
            return 0
        record_history(arguments, directory, is_isolated)
    results = checker.check_history(load_history(directory))
    for is_passed, text in results:
        print("passed:" if is_passed else "FAILED:", text)
    return 0 if all(is_passed for is_passed, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
