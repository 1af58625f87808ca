"""Stalls of a cluster with two partitions, each on one storage node, of which one has a hub."""

import re
import signal
from contextlib import contextmanager
from typing import Iterator

from harness.client import Client, wait_until
from harness.cluster import Cluster


def list_nodes_by_record_count(client: Client) -> list[str]:
    """In descending order, so the hub's storage node comes first."""
    pattern = r'^epochgraph_replica_applied_records_total{.*node="(\w+)".*} (\S+)$'

    def fetch_samples() -> list[tuple[str, str]]:
        text = client.send_request("GET", "/metrics?scope=cluster").get_success_body()
        samples = re.findall(pattern, text, re.MULTILINE)
        return samples if len(samples) == 2 else []

    samples = wait_until(fetch_samples, "metrics of both storage nodes")
    return [node_id for node_id, _ in sorted(samples, key=lambda sample: -float(sample[1]))]


@contextmanager
def stall_other_partition(cluster: Cluster, client: Client) -> Iterator[str]:
    """Pauses the storage node without the hub, and yields the id of the hub's."""
    hub_id, other_id = list_nodes_by_record_count(client)
    cluster.signal_nodes([other_id], signal.SIGSTOP)
    try:
        wait_until(lambda: client.post_query("RETURN 1").body["age_ms"] > 1000, "stall")
        yield hub_id
    finally:
        cluster.signal_nodes([other_id], signal.SIGCONT)


def wait_for_bounded_row(cluster: Cluster, query: str, parameters: dict, row: list) -> None:
    """Repeats a read of an unclosed epoch until its only row is `row`."""
    client = cluster.create_client()  # Later reads of its connection would not go back.

    def has_row() -> bool:
        reply = client.post_query(query, parameters, max_staleness_ms=1000, timeout_ms=10_000)
        return reply.body.get("rows") == [row]

    wait_until(has_row, f"bounded read of {row}")
