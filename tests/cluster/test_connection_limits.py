"""Clients that hold connections or responses cannot exhaust a node's descriptors or memory."""

import contextlib
import http.client
import json
import os
import resource
import socket

import pytest

from harness.client import wait_until

DESCRIPTOR_LIMIT = 256


def connect_to(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=120)


@pytest.mark.parametrize("port_name", ["address", "http", "bolt"])
def test_idle_connections_leave_descriptors_for_files(start_cluster, port_name):
    settings = {"wal_segment_bytes": 65536}
    cluster = start_cluster(partitions=1, colocate_gateways=True, settings=settings)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"text": "string"}}}})
    node = cluster.get_nodes("gateway")[0]
    assert "storage" in node["roles"]
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with contextlib.ExitStack() as stack:
        for _ in range(2 * DESCRIPTOR_LIMIT):
            stack.enter_context(connect_to(node[port_name]))
        # Each event fills a WAL segment, so the node opens new files.
        for index in range(40):
            event = {
                "op": "upsert_node",
                "label": "A",
                "id": index,
                "props": {"text": "x" * 60_000},
            }
            client.append_events([event])
        assert len(os.listdir(f"/proc/{node['pid']}/fd")) < DESCRIPTOR_LIMIT - 16
        assert client.fetch_rows("MATCH (a:A) RETURN count(a)") == [[40]]
        assert cluster.create_client().fetch_rows("RETURN 1") == [[1]]
        cluster.wait_until_healthy()


def test_unread_metrics_stop_the_requests_behind_them(start_cluster):
    client = start_cluster(partitions=1).create_client()
    request_count = 1000

    def fetch_value(name: str) -> float:
        return client.fetch_metric(name, "local")[0]

    with connect_to(client.address) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n" * request_count)
        # Reading pauses at 4 MiB, of which the kernel may still take a part.
        wait_until(
            lambda: 3 << 20 < fetch_value("http_unsent_bytes") == fetch_value("http_unsent_bytes"),
            "full buffer",
        )
        for _ in range(20):
            assert fetch_value("http_unsent_bytes") < 5 << 20


def test_unread_responses_are_bounded(start_cluster):
    # Under ThreadSanitizer the queries take about a minute, for which their epoch must be retained.
    timeout_s = 240
    cluster = start_cluster({"retention_ms": 2 * timeout_s * 1000}, partitions=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"text": "string"}}}})
    text = "x" * 500_000
    client.append_events([{"op": "upsert_node", "label": "A", "id": 1, "props": {"text": text}}])
    request_count = 400
    query = "MATCH (a:A {id: 1}) RETURN a.text AS b, a.text AS c, a.text AS d, a.text AS e"
    body = json.dumps({"query": query, "timeout_ms": timeout_s * 1000})
    request = (
        f"POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    )
    with connect_to(client.address) as connection:
        # Raises the gateway's read size, so that it reads all the later requests at once.
        connection.sendall(b"\r\n" * 1_000_000)
        connection.sendall(request.encode() * request_count)
        wait_until(
            lambda: client.fetch_metric("queries_total", "local")[0] > 100, "replies", timeout_s
        )
        wait_until(
            lambda: client.fetch_metric("queries_pending", "local") == [0], "last reply", timeout_s
        )
        # The limit is 64 MiB, of which the kernel may take about 4 MiB after the last reply.
        wait_until(
            lambda: client.fetch_metric("http_unsent_bytes", "local")[0] > 56 << 20, "full buffer"
        )
        assert client.fetch_rows(query, timeout_ms=100_000) == [[text] * 4]
        assert client.fetch_metric("http_unsent_bytes", "local")[0] < 70 << 20

        statuses = set()
        with connection.makefile("rb") as responses:
            for _ in range(request_count):
                statuses.add(int(responses.readline().split()[1]))
                reply = json.loads(
                    responses.read(int(http.client.parse_headers(responses)["Content-Length"]))
                )
                assert reply.get("rows") == [[text] * 4] or reply["error"]["code"] == "THROTTLED"
        assert statuses == {200, 429}
