"""A gateway on a starved machine sends its clients to the other gateways (CRASH-113)."""

import contextlib
import os
import signal
import threading
import time
from typing import Callable, Iterator

from harness.client import Client, wait_until
from harness.cluster import Cluster

STALL_SECONDS = 0.15
RUN_SECONDS = 0.05


@contextlib.contextmanager
def stall_repeatedly(pid: int) -> Iterator[None]:
    stop_event = threading.Event()

    def run_stalls() -> None:
        while not stop_event.wait(RUN_SECONDS):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=run_stalls)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def test_starved_gateway_is_unready_but_answers(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(partitions=1, gateways=3)
    client = cluster.create_client(1)

    def is_withdrawn() -> bool:
        return "machine_delay_ms" in str(client.send_request("GET", "/readyz").body)

    with stall_repeatedly(cluster.get_nodes("gateway")[1]["pid"]):
        wait_until(
            lambda: client.post_query("RETURN 1").headers["Connection"] == "close",
            "closed connection",
        )
        wait_until(is_withdrawn, "failure of /readyz")
        assert client.post_query("RETURN 1", timeout_ms=60_000).get_success_body()["rows"] == [[1]]
        cluster.start_nodes()


def test_withdrawal_keeps_a_connection_at_an_unclosed_epoch(
    start_cluster: Callable[..., Cluster],
) -> None:
    """WRONG-453: a new connection would read the older, closed epoch."""
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, gateways=3)
    client = cluster.create_client(1)
    storage_ids = [cluster.get_nodes("storage")[0]["id"]]
    cluster.signal_nodes(storage_ids, signal.SIGSTOP)

    def read_unclosed_epoch() -> int | None:
        body = client.post_query("RETURN 1", max_staleness_ms=0).body
        return body["epoch"] if body.get("closed") is False else None

    def is_closed_after_a_query(client: Client) -> bool:
        return client.post_query("RETURN 1", timeout_ms=60_000).headers["Connection"] == "close"

    epoch = wait_until(read_unclosed_epoch, "unclosed epoch")
    # It is younger, so the gateway asks both to reconnect when it asks this one.
    default_client = cluster.create_client(1)
    with stall_repeatedly(cluster.get_nodes("gateway")[1]["pid"]):
        wait_until(lambda: is_closed_after_a_query(default_client), "closed connection")
    for _ in range(3):
        assert client.post_query("RETURN 1", timeout_ms=60_000).get_success_body()["epoch"] >= epoch
    cluster.signal_nodes(storage_ids, signal.SIGCONT)
    wait_until(lambda: is_closed_after_a_query(client), "closed connection after the stall")
