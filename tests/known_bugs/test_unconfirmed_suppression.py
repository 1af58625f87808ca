"""A backup at an unconfirmed time holds a suppression's deadline in the lagging epoch time."""

import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import Cluster, run_command
from harness.events import delete_node, upsert_node
from history.clocks import NodeClocks


class NodeReturned(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=NodeReturned, reason="WRONG-79")
def test_suppression_survives_a_backup_at_an_unconfirmed_time(
    start_cluster: Callable[..., Cluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    sequencers = cluster.get_nodes("sequencer")
    cluster.signal_nodes([node["id"] for node in sequencers], signal.SIGKILL)
    for node in sequencers:
        (Path(node["data_dir"]) / "sequencer/clock").unlink()
    # Every later process starts after a power cut of two hours.
    clocks = NodeClocks(tmp_path / "clocks")
    clocks.set_offset("host", 2 * 3600)
    for name, value in clocks.build_environment("host").items():
        monkeypatch.setenv(name, str(value))
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client.append_events([{**delete_node(("A", 1)), "suppress_for": "PT1H"}])
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")

    target = start_cluster(partitions=1, replicas=1, sequencers=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    client.append_events([upsert_node(("A", 1))])
    if client.fetch_rows("MATCH (a:A) RETURN a.id"):
        raise NodeReturned
