"""Under query overload, replies arrive after timeout_ms."""

import json
import socket
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug

TIMEOUT_MS, SLACK_MS, DURATION_S, SO_TIMESTAMPNS = 50, 10, 15, 35
QUERY = "MATCH (c:Card) WITH sum(c.id) AS s RETURN reduce(n = s, i IN range(1, 50000) | n + 1)"


def measure_latencies_ms(address: str, end_time: float) -> list[float]:
    """Uses the receive timestamps of the kernel, so a delay of the client does not count."""
    body = json.dumps({"queries": [{"query": QUERY}] * 50, "timeout_ms": TIMEOUT_MS})
    request = (
        f"POST /v1/queries HTTP/1.1\r\nHost: {address}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    host, port = address.split(":")
    connection, latencies_ms = socket.create_connection((host, int(port)), 10), []
    connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    while time.monotonic() < end_time:
        connection.sendall(request)
        send_time, data, size = time.time(), b"", None
        while size is None or len(data) < size:
            chunk, messages, _, _ = connection.recvmsg(1 << 16, 64)
            if not chunk:
                raise ConnectionError(f"{address} closed the connection")
            data += chunk
            head, separator, _ = data.partition(b"\r\n\r\n")
            if separator:
                size = len(head) + 4 + int(head.lower().split(b"content-length: ")[1].split()[0])
        if messages:
            seconds, nanoseconds = struct.unpack("ll", messages[0][2])
            latencies_ms.append((seconds + nanoseconds / 1e9 - send_time) * 1000)
    return latencies_ms


@expect_bug("PROMISE-6", is_race=True)
def test_replies_arrive_in_time_under_overload(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(partitions=6, storage_nodes=6, gateways=6)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": {"id": "int"}}})
    client.append_events([upsert_node(("Card", index)) for index in range(5000)])
    addresses = [node["http"] for node in cluster.get_nodes("gateway")] * 16
    end_time = time.monotonic() + DURATION_S
    with ThreadPoolExecutor(len(addresses)) as pool:
        results = pool.map(lambda address: measure_latencies_ms(address, end_time), addresses)
        latencies_ms = [latency_ms for result in results for latency_ms in result]
    late_count = sum(latency_ms > TIMEOUT_MS + SLACK_MS for latency_ms in latencies_ms)
    if late_count >= 5:
        raise BugIsPresent(f"{late_count} of {len(latencies_ms)} were over {SLACK_MS} ms late")
