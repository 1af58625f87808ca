"""Open bugs of the storage nodes. Each test fails while its bug exists."""

import pytest

from harness.events import upsert_node
from harness.memory_faults import corrupt_node


@pytest.mark.xfail(strict=True, reason="LOSS-27")
def test_damaged_value_is_never_returned(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    client.append_events([upsert_node(("A", 1), note="the original value")])
    corrupt_node(
        cluster, cluster.get_nodes("storage")[0], b"the original value", b"a corrupted value."
    )
    reply = client.post_query("MATCH (a:A) RETURN a.note")
    assert reply.status != 200 or reply.body["rows"] == [["the original value"]]
