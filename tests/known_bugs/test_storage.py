"""Open bugs of the storage nodes. Each test fails while its bug exists."""

import struct
import time

import pytest

from harness.client import wait_until
from harness.events import upsert_node
from harness.memory_faults import corrupt_node


@pytest.mark.xfail(strict=True, reason="LOSS-27")
def test_damaged_index_is_detected(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=3, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"n": "int"}, "index": ["n"]}}})
    value, node_id = 0x1122_3344_5566, 0x7788_99AA
    client.append_events([upsert_node(("A", node_id), n=value)])
    wait_until(lambda: client.fetch_metric("replica_nodes") == [1, 1, 1], "replicas")
    # An index entry is the value, 8 bytes of hashes, and the node's id.
    entry, damaged_entry = (struct.pack("<qqq", n, 0, node_id) for n in (value, value + 1))
    corrupt_node(cluster, cluster.get_nodes("storage")[0], entry, damaged_entry)
    # Two samples of the graph hash.
    time.sleep(9)
    assert client.fetch_metric("sequencer_diverged_replicas_total") == [1]
