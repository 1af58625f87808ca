"""Sequencers that copied a trimmed log lack epochs that are within retention_ms."""

import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug

QUERY = "MATCH (a:Account {id: 0}) RETURN a.version"
SCHEMA = {"nodes": {"Account": {"id": "int", "props": {"version": "int", "text": "string"}}}}


@expect_bug("PROMISE-9")
def test_restarted_gateway_reads_old_epochs_after_all_sequencers_were_emptied(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster({"retention_ms": 3_600_000, "max_log_bytes": 64 << 20}, partitions=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    epochs = []
    for version in range(60):
        properties = {"version": version, "text": "x" * 1000}
        events = [upsert_node(("Account", index), **properties) for index in range(1000)]
        epochs.append(client.append_events(events)["epoch"])
        time.sleep(0.1)
    time.sleep(3)  # The sequencers trim their logs.
    for node in [*cluster.get_nodes("sequencer"), cluster.get_nodes("gateway")[1]]:
        cluster.signal_nodes([node["id"]], signal.SIGTERM)
        wait_until(lambda: not is_process_running(node["pid"]), "exit of the node")
        if "sequencer" in node["roles"]:
            shutil.rmtree(Path(node["data_dir"]) / "sequencer")
        cluster.start_nodes()
        time.sleep(3)  # The status may predate the restart.
        cluster.wait_until_healthy()

    assert client.fetch_rows(QUERY, at_epoch=epochs[0]) == [[0]]
    reply = cluster.create_client(1).post_query(QUERY, at_epoch=epochs[0])
    if reply.error_code == "SNAPSHOT_EXPIRED":
        raise BugIsPresent(reply.body)
    assert reply.get_success_body()["rows"] == [[0]]
