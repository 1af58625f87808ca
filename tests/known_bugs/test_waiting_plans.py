"""The plans of queries that wait for paused storage nodes are not charged to the memory budget."""

import contextlib
import json
import os
import signal
import time
from typing import Callable

from cluster.memory.test_waiting_query_memory import REQUEST_COUNT, SCHEMA
from harness.cluster import Cluster, is_process_running
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import restart_with_limit

QUERIES_PER_REQUEST = 20
AGGREGATE_COUNT = 30
PAUSE_S = 10


def create_query(literal: int) -> dict:
    columns = ", ".join(
        f"sum(CASE WHEN q.amount > {literal + offset} THEN p.amount END)"
        for offset in range(AGGREGATE_COUNT)
    )
    return {"query": f"MATCH (:Card {{id: 1}})-[p:PAID]->()-[q:PAID]->() RETURN {columns}"}


@expect_bug("CRASH-150", is_race=True)
def test_waiting_queries_with_distinct_texts_do_not_abort_the_gateway(
    start_small_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_small_cluster({"worker_threads": 8}, partitions=2)
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    restart_with_limit(cluster, gateway_id, 512 << 20)
    cluster.wait_until_healthy()
    cluster.create_client().put_schema(SCHEMA)
    pid = cluster.get_node(gateway_id)["pid"]
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    cluster.signal_nodes(storage_ids, signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.signal_nodes, storage_ids, signal.SIGCONT)
        for index in range(REQUEST_COUNT):
            literals = range(index * QUERIES_PER_REQUEST, (index + 1) * QUERIES_PER_REQUEST)
            body = {"queries": list(map(create_query, literals)), "timeout_ms": 20_000}
            connection = cluster.create_client().connection
            stack.callback(connection.close)
            with contextlib.suppress(ConnectionError):
                connection.request("POST", "/v1/queries", json.dumps(body))
        deadline = time.monotonic() + PAUSE_S
        while is_process_running(pid) and time.monotonic() < deadline:
            time.sleep(0.05)
    has_exited = not is_process_running(pid)
    # The gateway can also abort after the pause, so it is killed before its log is read.
    if not has_exited:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    cluster.stop_nodes()
    log_path = cluster.directory / f"logs/{gateway_id}.log"
    log_text = log_path.read_text(errors="replace")
    if has_exited or "std::bad_alloc" in log_text:
        log_path.unlink()  # Only the crashes of other nodes fail the teardown.
        raise BugIsPresent(log_text[-500:])
