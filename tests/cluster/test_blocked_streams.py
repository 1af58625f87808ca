"""A stream whose next request is inside a paused gateway."""

import signal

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
