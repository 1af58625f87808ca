"""A storage node that has lost only its file `log-id`."""

import signal
import subprocess
from typing import Callable

import pytest

from cluster.test_identity import SCHEMA, get_directory, list_ids, list_node_flags, make_events
from harness.cluster import BINARY, Cluster


@pytest.mark.xfail(strict=True, raises=ChildProcessError, reason="PROMISE-104")
def test_storage_node_without_its_log_id_runs(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(partitions=1, storage_nodes=3)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(make_events(1))
    cluster.wait_until_healthy()
    node_id = list_ids(cluster, "storage")[0]
    cluster.signal_nodes([node_id], signal.SIGKILL)
    (get_directory(cluster, node_id) / "log-id").unlink()
    command = [BINARY, "node", *list_node_flags(cluster, node_id)]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired:
        return
    assert "lost its file log-id" in result.stdout + result.stderr
    raise ChildProcessError(f"node {node_id} exited with {result.returncode}")
