#!/usr/bin/env python3
"""P7, P47 (J15, D14, X7): under query overload, replies arrive after timeout_ms.

96 connections keep 4,800 expensive queries in flight for 15 s, with timeout_ms=50. Arrival is the
kernel's receive timestamp, so a delay of the client does not count. The control uses 2 connections.
"""

import json
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helper import run_script

TIMEOUT_MS, SLACK_MS, DURATION_S, SO_TIMESTAMPNS = 50, 10, 15, 35
QUERY = "MATCH (c:Card) WITH sum(c.id) AS s RETURN reduce(n = s, i IN range(1, 50000) | n + 1)"


def measure_latencies_ms(address, token, end_time):
    body = json.dumps({"queries": [{"query": QUERY}] * 50, "timeout_ms": TIMEOUT_MS})
    request = (
        f"POST /v1/queries HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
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


def find_violation(cluster, is_control):
    cluster.configure_hosts(host_count=6, partitions=6)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.connect()
    client.require_success("PUT", "/v1/schema", {"nodes": {"Card": {"id": "int"}}, "edges": {}})
    events = [{"op": "upsert_node", "label": "Card", "id": index} for index in range(5000)]
    client.require_events("cards", events, 1)
    addresses = [cluster.nodes[node_id]["http"] for node_id in cluster.gateways] * 16
    addresses, end_time = addresses[:2] if is_control else addresses, time.monotonic() + DURATION_S
    with ThreadPoolExecutor(len(addresses)) as pool:
        lists = pool.map(
            lambda item: measure_latencies_ms(item, cluster.token, end_time), addresses
        )
        latencies_ms = [latency_ms for items in lists for latency_ms in items]
    late_count = sum(latency_ms > TIMEOUT_MS + SLACK_MS for latency_ms in latencies_ms)
    summary = (
        f"{late_count} of {len(latencies_ms)} replies were over {SLACK_MS} ms late; the "
        f"slowest took {max(latencies_ms):.0f} ms with timeout_ms={TIMEOUT_MS}"
    )
    print(summary)
    return summary if late_count >= 5 else None


run_script(__doc__, find_violation)
