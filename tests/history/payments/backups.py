"""Backups under load, from the cluster and from its data directories, and their restores."""

import shutil
import signal
import time
from pathlib import Path

from harness.client import wait_until
from harness.cluster import Cluster, run_command
from history.faults import FaultInjector
from history.index import History
from history.payments.checker import list_checkouts
from history.payments.clients import build_checkout, build_dump_read
from history.payments.workload import REQUEST_STREAM
from history.recorder import Connection, Recorder, load_history

RETRIED_CHECKOUT_COUNT = 30


def record_backup(injector: FaultInjector, name: str) -> Path:
    """Records the positions of a closed epoch, and returns the directory for a later backup."""
    reply = injector.cluster.create_client().post_query("RETURN 1", include_positions=True)
    record = {"kind": "backup", "name": name, "start": time.monotonic()}
    record["acknowledged_positions"] = reply.get_success_body()["positions"]
    injector.recorder.write_record(record)
    return injector.recorder.directory.parent / name


def take_backup(injector: FaultInjector) -> None:
    directory = record_backup(injector, "backup")
    run_command("backup", "--to", directory, "--url", injector.get_gateway_urls())


def recover_backup(injector: FaultInjector) -> None:
    """Kills all nodes, and recovers from the storage nodes' directories and an old sequencer's.

    The cluster then continues, so that the clients learn the position of each pending checkout.
    """
    copies = injector.recorder.directory.parent / "copies"

    def copy_directories(node_ids: list[str]) -> None:
        for node_id in node_ids:
            shutil.copytree(injector.get_paths(node_id)[0], copies / node_id)

    sequencer_id, *_ = injector.list_ids("sequencer")
    injector.kill_node(sequencer_id)
    copy_directories([sequencer_id])
    injector.start_nodes_after("kill", [sequencer_id], 1.5)
    injector.cluster.wait_until_healthy()
    directory = record_backup(injector, "recovered")
    injector.cluster.signal_nodes(list(injector.nodes), signal.SIGKILL)
    copy_directories(injector.list_ids("storage"))
    injector.start_nodes_after("kill", list(injector.nodes), 0)
    missing = [f"--missing={node_id}" for node_id in injector.list_ids("sequencer")[1:]]
    run_command("backup", "recover", *copies.iterdir(), *missing, "--to", directory)
    shutil.rmtree(copies)


def record_restore(recorder: Recorder, name: str) -> None:
    """Restores the backup, retries its last checkouts, and reads the graph before and after."""
    directory = recorder.directory.parent
    with Cluster(directory / f"restored-{name}", partitions=2, storage_nodes=3) as cluster:
        run_command("restore", "--url", cluster.get_url(), "--from", directory / name)
        connection = Connection(recorder, cluster.get_nodes("gateway")[0], 60)

        def send_request(record: dict, *request: str) -> dict:
            record = {**record, "kind": "restored_read", "backup": name}
            return connection.send_request(record, *request)

        def fetch_positions() -> dict:
            return send_request(*build_dump_read({}))["reply"].get("positions")

        position = wait_until(fetch_positions, "restored read").get(REQUEST_STREAM, 0)
        checkouts = list_checkouts(History(load_history(recorder.directory)))
        included = [record for record in checkouts if record["last"] <= position]
        for record in included[-RETRIED_CHECKOUT_COUNT:]:
            send_request(*build_checkout(record["body"], 10_000))
        wait_until(fetch_positions, "restored read")
