"""A cluster that is created again from its configuration, and restored while its clients run."""

import shutil
import time
from pathlib import Path

from cluster.backup.test_write_preconditions import interrupt_restore
from harness.cluster import Cluster, run_command
from harness.events import upsert_edge, upsert_node
from history import workload
from history.disks import clear_directory
from history.faults import FaultInjector

RESTORED_STREAM = "restored"
RESTORED_EVENT_COUNT = 1000


def get_earlier_directory(cluster: Cluster, node_id: str) -> Path:
    return cluster.directory / f"{node_id}.earlier"


def recreate_cluster(cluster: Cluster, source: dict) -> None:
    """Takes a backup, adds edges that no reply may show, and sets all data directories aside."""
    client = cluster.create_client()
    client.put_schema(workload.BASE_SCHEMA)
    client.send_request("PUT", "/v1/sources/topic", source).get_success_body()
    nodes = [upsert_node(("Padding", -1 - index)) for index in range(RESTORED_EVENT_COUNT)]
    client.append_events(nodes, RESTORED_STREAM)
    run_command("backup", "--url", cluster.get_url(), "--to", cluster.directory / "backup")
    items = [("Item", f"earlier{index}") for index in range(100)]
    edges = [upsert_edge("LINK", item, workload.SHARED_HUB, weight=1) for item in items]
    client.append_events(edges, workload.HTTP_STREAMS[0])
    cluster.stop_nodes()
    for node in cluster.get_nodes():
        shutil.move(node["data_dir"], get_earlier_directory(cluster, node["id"]))
        flags = ["--id", node["id"], "--data-dir", node["data_dir"]]
        run_command("init", "--config", cluster.directory / "cluster.toml", *flags)
    cluster.start_nodes()


def begin_restore(injector: FaultInjector) -> None:
    """The restored stream changes no row that the readers query."""
    record = {"kind": "log", "stream": RESTORED_STREAM, "entries": [[]] * RESTORED_EVENT_COUNT}
    record.update(last=RESTORED_EVENT_COUNT, start=time.monotonic(), end=time.monotonic())
    injector.recorder.write_record(record)
    interrupt_restore(injector.cluster, injector.cluster.directory / "backup", "/v1/restore", 1)


def finish_restore(injector: FaultInjector) -> None:
    """Kills all nodes, and `restore`, before and after the graph is loaded."""
    cluster = injector.cluster
    for target in ("/v1/restore/load/runs", "/v1/restore/positions"):
        time.sleep(2)
        injector.restart_nodes(list(injector.nodes), 0.2)
        cluster.wait_until_healthy()
        interrupt_restore(cluster, cluster.directory / "backup", target, 0)
    run_command("restore", "--url", cluster.get_url(), "--from", cluster.directory / "backup")
    end = time.monotonic()
    injector.recorder.write_record({"kind": "restore", "start": end, "end": end})


def start_survivor(injector: FaultInjector, node_id: str) -> None:
    """Runs the node on its directory of the earlier cluster, and then on an empty one."""
    data_directory = injector.get_paths(node_id)[0]
    injector.kill_node(node_id)
    clear_directory(data_directory)
    earlier_directory = get_earlier_directory(injector.cluster, node_id)
    shutil.copytree(earlier_directory, data_directory, dirs_exist_ok=True)
    injector.start_node(node_id, may_exit=True)
    injector.hold_state("survivor", [node_id], 3)
    injector.restart_nodes([node_id], 0.1, "no_disk")
