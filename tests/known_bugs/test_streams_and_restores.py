"""Open bugs of streams."""

import pytest

NOOP = {"op": "noop"}


@pytest.mark.xfail(strict=True, reason="CRASH-31")
def test_stream_limit_leaves_a_way_to_add_streams(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1, settings={"max_stream_count": 1})
    client = cluster.create_client()
    client.append_events([NOOP], "finished")
    client.send_request("DELETE", "/v1/streams/finished")
    assert client.post_events("new", [NOOP], 1).status == 200
