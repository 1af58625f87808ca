"""A lagging replica reports a deleted node as a hub."""

import signal
import time

import pytest

from cluster.test_hub_split import HUB, SCHEMA, count_split_hubs, make_payments
from harness.client import wait_until


class RetainedIdError(Exception):
    """The catalog holds the id of a deleted node."""


# Not strict: the replica's report must fall between the upserts and the delete.
@pytest.mark.xfail(strict=False, raises=RetainedIdError, reason="SEC-13")
def test_resumed_replica_does_not_split_a_deleted_hub(start_cluster) -> None:
    cluster = start_cluster({"hub_split_degree": 300}, partitions=2, storage_nodes=3, sequencers=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    paused_ids = [cluster.get_nodes("storage")[0]["id"]]
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)
    client.append_events(make_payments(range(5000), 1))
    wait_until(lambda: count_split_hubs(client) == 1, "split")
    time.sleep(1)  # The replica's next report becomes due.
    client.append_events([{"op": "delete_node", **HUB}])
    cluster.signal_nodes(paused_ids, signal.SIGCONT)
    time.sleep(4)  # Several reports of hub candidates.
    if count_split_hubs(client) > 0:
        raise RetainedIdError
