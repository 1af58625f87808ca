"""The only replica of a partition gets far less CPU time than its query load needs."""

import json
import os
import signal
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.events import upsert_edge
from harness.markers import BugIsPresent, expect_bug

SCHEMA = {"nodes": {"Card": {"id": "int"}}, "edges": {"PAID": {"endpoints": [["Card", "Card"]]}}}
QUERY = "MATCH (:Card {id: $card})-[:PAID]->(c) WHERE c.id > %d RETURN count(*)"
CARD_COUNT, QUERY_COUNT, CLIENT_COUNT, TIMEOUT_MS, DURATION_S = 50, 64, 150, 200, 6
# SIGSTOP and SIGCONT stand in for a CPU quota.
RUN_DURATION_S, STOP_DURATION_S = 0.002, 0.08


def count_outcomes(cluster: Cluster, end_time: float) -> Counter[str]:
    """Sends one request per timeout, so refusals do not raise the offered load."""
    client, outcomes = cluster.create_client(), Counter[str]()
    while (send_time := time.monotonic()) < end_time:
        params = {"card": outcomes.total() % CARD_COUNT}
        body = {"query_set": "checkout", "params": params, "timeout_ms": TIMEOUT_MS}
        text = json.dumps(client.send_request("POST", "/v1/queries", body).body)
        if "UNAVAILABLE" in text or "DEADLINE_EXCEEDED" in text:
            outcomes["timed out"] += 1
        elif "THROTTLED" in text:
            outcomes["refused"] += 1
        else:
            assert '"error"' not in text, text
            outcomes["answered"] += 1
        time.sleep(max(0, send_time + TIMEOUT_MS / 1000 - time.monotonic()))
    return outcomes


def run_throttled_load(cluster: Cluster, client_count: int, duration_s: float) -> Counter[str]:
    pid = cluster.get_nodes("storage")[0]["pid"]
    end_time = time.monotonic() + duration_s
    with ThreadPoolExecutor(client_count) as pool:
        futures = []
        for _ in range(client_count):
            futures.append(pool.submit(count_outcomes, cluster, end_time))
            time.sleep(TIMEOUT_MS / 1000 / client_count)
        try:
            while not all(future.done() for future in futures):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(STOP_DURATION_S)
                os.kill(pid, signal.SIGCONT)
                time.sleep(RUN_DURATION_S)
        finally:
            os.kill(pid, signal.SIGCONT)
        return sum((future.result() for future in futures), Counter[str]())


@expect_bug("CRASH-525", is_race=True)
def test_excess_load_of_a_throttled_replica_is_refused(
    start_small_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_small_cluster({"worker_threads": 1})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cards = [("Card", index) for index in range(CARD_COUNT)]
    client.append_events([upsert_edge("PAID", start, end) for start in cards for end in cards])
    queries = [{"name": f"q{index}", "query": QUERY % index} for index in range(QUERY_COUNT)]
    client.send_request("PUT", "/v1/query-sets/checkout", {"queries": queries}).get_success_body()

    outcomes = run_throttled_load(cluster, client_count=1, duration_s=2)
    assert outcomes["answered"] > 0, f"the replica is too slow even for one client: {outcomes}"

    outcomes = run_throttled_load(cluster, CLIENT_COUNT, DURATION_S)
    if 20 * outcomes["timed out"] > outcomes.total():
        raise BugIsPresent(f"over 5% of the requests timed out, and were not refused: {outcomes}")
