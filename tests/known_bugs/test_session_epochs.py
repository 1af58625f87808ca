"""Open bugs in the order of epochs across connections."""

import signal
from typing import Callable

import pytest
from harness.client import wait_until


@pytest.mark.xfail(strict=True, reason="WRONG-10, WRONG-11")
def test_new_connection_reads_no_older_epoch_than_an_unclosed_one(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    cluster.signal_nodes([cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    wait_until(lambda: client.get_status()["blocking_partition"] == 0, "stalled partition")
    first_epoch = client.post_query("RETURN 1", max_staleness_ms=0).get_success_body()["epoch"]
    assert cluster.create_client().post_query("RETURN 1").body["epoch"] >= first_epoch
