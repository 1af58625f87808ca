"""The workers of a gateway share its stream positions and its retained catalogs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster
from harness.memory_limits import read_memory_bytes, skip_under_sanitizer

NOOP = {"op": "noop"}
CLIENT_COUNT = 40


def create_streams(cluster: Cluster) -> None:
    """Creates 12,000 streams."""

    def post_noops(client_index: int) -> None:
        client = cluster.create_client()
        for index in range(300):
            client.post_events(f"{client_index}-{index:0100}", [NOOP], 1).get_success_body()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(post_noops, range(CLIENT_COUNT)))


def change_schema(cluster: Cluster) -> None:
    """Makes 12 catalogs."""
    client = cluster.create_client()
    props = dict.fromkeys((f"p{index}" for index in range(100)), "int")
    labels = {f"L{index}": {"id": "int", "props": props} for index in range(80)}
    for index in range(12):
        labels[f"Extra{index}"] = {"id": "int"}
        client.put_schema({"nodes": labels})


@pytest.mark.parametrize("state", ["streams", "catalogs"])
def test_workers_do_not_copy_the_state(start_cluster, state: str) -> None:
    cluster = start_cluster(
        {"worker_threads": 24}, partitions=1, replicas=1, sequencers=1, gateways=1
    )
    pid = cluster.get_nodes("gateway")[0]["pid"]
    skip_under_sanitizer(pid)
    initial_bytes = read_memory_bytes(pid)
    (create_streams if state == "streams" else change_schema)(cluster)
    assert read_memory_bytes(pid) - initial_bytes < 50 << 20


def test_workers_report_exact_positions(start_cluster) -> None:
    settings = {"worker_threads": 3, "retention_ms": 5000}
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=1, gateways=1)
    cluster.create_client().put_schema({"nodes": {"A": {"id": "int"}}})

    def read_count(client: Client, stream: str, **options) -> dict:
        """Each event adds a node, so the sum of the positions is the node count."""
        query = "MATCH (a:A) RETURN count(a)"
        reply = client.post_query(query, include_positions=True, timeout_ms=30_000, **options)
        if "at_epoch" in options and reply.error_code == "SNAPSHOT_EXPIRED":
            return {}
        body = reply.get_success_body()
        assert body["rows"] == [[sum(body["positions"].values())]] and stream in body["positions"]
        return body

    def write_and_read(client_index: int) -> None:
        client, stream = cluster.create_client(), f"s{client_index}"
        bodies: list[dict] = []

        def has_first_epoch_expired() -> bool:
            seq = len(bodies) + 1
            event = {"op": "upsert_node", "label": "A", "id": client_index * 10**6 + seq}
            client.post_events(stream, [event], seq, timeout_ms=30_000).get_success_body()
            bodies.append(read_count(client, stream, min_positions={stream: seq}))
            assert bodies[-1]["positions"][stream] == seq
            for expected in (bodies[len(bodies) // 2], bodies[0]):
                if actual := read_count(client, stream, at_epoch=expected["epoch"]):
                    assert actual["positions"] == expected["positions"]
            return not actual

        wait_until(has_first_epoch_expired, "expiry of the first epoch")

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(write_and_read, range(6)))
