"""Bolt's RESET behind more pipelined input than the gateway buffers."""

import threading
from typing import Callable

import pytest

from clients.test_bolt_protocol import RESET, RUN, BoltConnection, pack_message
from harness.cluster import Cluster


class QueryNotInterruptedError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=QueryNotInterruptedError, reason="PROMISE-107")
def test_reset_behind_large_messages_interrupts_a_query(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    extra = {"tx_timeout": 2000, "tx_metadata": {"min_epoch": 10**12}}
    messages = pack_message(RUN, "RETURN 1", {}, extra)
    messages += pack_message(RUN, "RETURN $s", {"s": "x" * 60_000}, {}) * 256
    with BoltConnection(cluster) as connection:
        sender = threading.Thread(
            target=connection.socket.sendall, args=[messages + pack_message(RESET)]
        )
        sender.start()
        reply = connection.receive_message()
        sender.join()
    if b"CANCELLED" not in reply:
        raise QueryNotInterruptedError(reply)
