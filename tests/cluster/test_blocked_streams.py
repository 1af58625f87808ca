"""Streams that cannot advance: behind a paused gateway, and at max_stream_count."""

import signal

import pytest
from harness.client import format_events

NOOP = {"op": "noop"}


def test_resend_through_another_gateway_unblocks_the_stream(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1, gateways=2)
    paused_client, client = cluster.create_client(0), cluster.create_client(1)
    paused_ids = [cluster.get_nodes("gateway")[0]["id"]]
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)
    try:
        paused_client.connection.request("POST", "/v1/streams/s/events", format_events([NOOP], 1))
        assert client.post_events("s", [NOOP], 2, timeout_ms=500).status != 200
        assert client.post_events("s", [NOOP, NOOP], 1).get_success_body()["acknowledged_seq"] == 2
    finally:
        cluster.signal_nodes(paused_ids, signal.SIGCONT)
    assert paused_client.connection.getresponse().status == 200
    assert client.get_stream("s")["acknowledged_seq"] == 2


@pytest.mark.xfail(reason="CRASH-31: no route deletes a stream", strict=True)
def test_stream_limit_leaves_a_way_to_add_streams(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1, settings={"max_stream_count": 1})
    client = cluster.create_client()
    client.append_events([NOOP], "finished")
    client.send_request("DELETE", "/v1/streams/finished")
    assert client.post_events("new", [NOOP], 1).status == 200
