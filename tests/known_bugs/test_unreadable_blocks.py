"""Files with a block that stays unreadable."""

import shutil
import time
from pathlib import Path

import pytest

from cluster.test_unreadable_files import NOTE_QUERY, start_loaded_cluster, wait_for_segment
from harness.client import wait_until
from harness.markers import expect_bug, require_fix
from harness.read_faults import is_node_running, restart_with_read_fault


@expect_bug("CRASH-98")
@pytest.mark.parametrize("role", ["storage", "sequencer"])
def test_node_with_peers_repairs_an_unreadable_log(start_cluster, role: str) -> None:
    cluster = start_loaded_cluster(start_cluster)
    node = cluster.get_nodes(role)[0]
    data_directory = Path(node["data_dir"])
    restart_with_read_fault(cluster, node["id"], wait_for_segment(data_directory))
    deadline = time.monotonic() + 15
    wait_until(
        lambda: not is_node_running(cluster, node["id"]) or time.monotonic() > deadline, "exit"
    )
    is_repaired = is_node_running(cluster, node["id"])
    if not is_repaired:
        # The manual's remedy.
        shutil.rmtree(data_directory)
        cluster.start_node(node["id"])
    cluster.wait_until_healthy()
    assert cluster.create_client().fetch_rows(NOTE_QUERY) == [["stored value"]]
    require_fix(is_repaired)
