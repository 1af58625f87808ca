"""The limit on Bolt input counts the received bytes of each partial message."""

import contextlib
import time
from typing import Callable

import pytest

from clients.test_bolt_protocol import BoltConnection
from cluster.memory.test_client_memory import MIB, pytestmark  # noqa: F401
from cluster.memory.test_query_isolation import limit_memory

FULL_CHUNK = b"\xff\xff" + bytes(0xFFFF)


@pytest.mark.parametrize(("connection_count", "message_mib"), [(6, 9), (4, 16), (21, 3)])
def test_input_below_four_full_messages_closes_no_connection(
    start_cluster: Callable, connection_count: int, message_mib: int
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    limit_memory(cluster, 250 * MIB)
    time.sleep(2)  # The gateway reads its limits once a second.
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(BoltConnection(cluster)).socket for _ in range(connection_count)
        ]
        for connection in sockets:
            connection.sendall(FULL_CHUNK * 16 * message_mib)
        # One-byte chunks continue each message. A send fails once the gateway has closed it.
        for _ in range(100):
            for connection in sockets:
                connection.sendall(b"\x00\x01\x00")
            time.sleep(0.1)
