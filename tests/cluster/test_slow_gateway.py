"""A gateway on a starved machine sends its clients to the other gateways (CRASH-113)."""

import contextlib
import os
import signal
import threading
import time
from typing import Callable, Iterator

from harness.client import wait_until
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
