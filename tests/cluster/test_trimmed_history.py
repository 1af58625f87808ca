"""Epochs within retention_ms stay readable across a restart after the log was trimmed past them."""

import signal

from harness.client import wait_until
from harness.events import upsert_node

VERSION_COUNT = 60


def test_restarted_gateway_reads_epochs_that_left_the_log(start_cluster) -> None:
    settings = {"retention_ms": 3_600_000, "max_log_bytes": 64 << 20}
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1, settings=settings)
    client = cluster.create_client()
    properties = {"version": "int", "text": "string"}
    client.put_schema({"nodes": {"A": {"id": "int", "props": properties}}})
    epochs = []
    for version in range(VERSION_COUNT):
        events = [upsert_node(("A", i), version=version, text="x" * 10_000) for i in range(100)]
        epochs.append(client.append_events(events)["epoch"])
    sequencer, gateway = cluster.get_nodes("sequencer")[0], cluster.get_nodes("gateway")[0]

    def find_snapshot_index() -> int:
        paths = cluster.directory.glob("n*/**/sequencer/snapshot-" + "[0-9]" * 20)
        return max((int(path.name[-20:]) for path in paths), default=0)

    wait_until(lambda: find_snapshot_index() > epochs[1], "a trim past the first versions")
    cluster.signal_nodes(list({sequencer["id"], gateway["id"]}), signal.SIGKILL)
    cluster.start_nodes()
    client = cluster.create_client()
    for version, epoch in enumerate(epochs):
        rows = client.fetch_rows("MATCH (a:A {id: 0}) RETURN a.version", at_epoch=epoch)
        assert rows == [[version]]
