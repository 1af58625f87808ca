"""A wide outage whose servers return one after another."""

import signal
import time
from typing import Callable

import pytest
from harness.cluster import Cluster

REBUILD_DELAY_S = 3


# Not strict: on a loaded machine, the move can start after the observation has ended.
@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="PROMISE-137")
def test_end_of_wide_outage_starts_no_immediate_move(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        partitions=4, storage_nodes=6, settings={"rebuild_delay_ms": 1000 * REBUILD_DELAY_S}
    )
    cluster.wait_until_healthy()
    client = cluster.create_client()

    def fetch_placement() -> dict[str, set[int]]:
        nodes = client.send_request("GET", "/v1/nodes").get_success_body()["nodes"]
        return {node["id"]: {*node["partitions"], *node["incoming_partitions"]} for node in nodes}

    def has_move_within(timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            if fetch_placement() != placement:
                return True
            time.sleep(0.1)
        return False

    placement = fetch_placement()
    first_id, *other_ids = [node["id"] for node in cluster.get_nodes("storage")]
    second_id = next(
        node_id for node_id in other_ids if placement[node_id].isdisjoint(placement[first_id])
    )
    cluster.signal_nodes([first_id, second_id], signal.SIGSTOP)
    assert not has_move_within(REBUILD_DELAY_S + 1)
    cluster.signal_nodes([first_id], signal.SIGCONT)
    has_move = has_move_within(REBUILD_DELAY_S / 2)
    cluster.signal_nodes([second_id], signal.SIGCONT)
    if has_move:
        pytest.fail(f"replicas of {second_id} moved as soon as {first_id} returned")
