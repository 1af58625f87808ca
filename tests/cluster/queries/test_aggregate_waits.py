"""The operator's commands end only once the replicas have the aggregates of the query sets."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster, run_command

EDGE_COUNT = 40_000
SCHEMA = {
    "nodes": {"Card": {"id": "int"}, "Merchant": {"id": "int"}},
    "edges": {
        "PAID": {
            "endpoints": [["Card", "Merchant"]],
            "id": "int",
            "props": {"amount": "int"},
        }
    },
}
QUERY_COUNT = 24
# With distinct amounts, their build outlasts the copy of the replica.
COSTLY_QUERIES = [
    "MATCH (:Merchant {id: 1})<-[p:PAID]-() "
    f"RETURN sum(size([x IN range(p.amount, p.amount + 20) WHERE x % {index + 2} = 0]))"
    for index in range(12)
]
SETTINGS = {"shutdown_delay_ms": 0}
LAYOUT = {"partitions": 1, "replicas": 1, "storage_nodes": 1, "sequencers": 1, "gateways": 1}


def make_query_set() -> dict:
    pattern = "MATCH (:Merchant {id: $merchant})<-[p:PAID]-()"
    texts = [f"{pattern} RETURN sum(p.amount * {factor + 2})" for factor in range(QUERY_COUNT)]
    return {"queries": [{"query": text} for text in texts]}


@pytest.fixture
def start_hub_cluster(start_cluster, tmp_path):
    def start(**options) -> Cluster:
        cluster = start_cluster(SETTINGS, **{**LAYOUT, **options})
        client = cluster.create_client()
        client.put_schema(SCHEMA)
        path = tmp_path / "payments.csv"
        rows = [f"{each % 100},1,{each},{each}\n" for each in range(EDGE_COUNT)]
        path.write_text("".join(["from,to,id,amount\n", *rows]))
        run_command("import", "--url", cluster.get_url(), "--edges", f"PAID:Card:Merchant={path}")
        target = "/v1/query-sets/checkout?timeout_ms=50000"
        client.send_request("PUT", target, make_query_set()).get_success_body()
        return cluster

    return start


def are_aggregates_built(client: Client, node_count: int) -> bool:
    """A replica that has not yet searched for long lists keeps none."""

    def fetch_counts(name: str) -> list[float]:
        counts = client.fetch_metric(name)
        return counts if len(counts) == node_count else []

    kept_counts = wait_until(lambda: fetch_counts("storage_kept_aggregates"), "metrics")
    unbuilt_counts = wait_until(lambda: fetch_counts("storage_unbuilt_aggregates"), "metrics")
    return kept_counts == [QUERY_COUNT] * node_count and not any(unbuilt_counts)


def test_status_is_healthy_only_with_the_aggregates_of_a_restarted_node(start_hub_cluster) -> None:
    cluster = start_hub_cluster(replicas=3, storage_nodes=3)
    client = cluster.create_client()
    wait_until(lambda: are_aggregates_built(client, 3), "aggregates")
    node_id = cluster.get_nodes("storage")[-1]["id"]
    cluster.signal_nodes([node_id], signal.SIGKILL)
    cluster.start_node(node_id)
    wait_until(
        lambda: client.send_request("GET", "/v1/status").get_success_body()["healthy"], "health"
    )
    assert are_aggregates_built(client, 3)


def test_restore_ends_with_the_aggregates(start_hub_cluster, start_cluster, tmp_path) -> None:
    run_command("backup", "--url", start_hub_cluster().get_url(), "--to", tmp_path / "backup")
    cluster = start_cluster(SETTINGS, **LAYOUT)
    run_command("restore", "--url", cluster.get_url(), "--from", tmp_path / "backup")
    assert are_aggregates_built(cluster.create_client(), 1)


def test_drain_ends_with_the_aggregates_of_the_new_replica(start_hub_cluster) -> None:
    cluster = start_hub_cluster()
    old_id = cluster.get_nodes("storage")[0]["id"]
    run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "storage")
    run_command("nodes", "drain", old_id, "--url", cluster.get_url())
    cluster.signal_nodes([old_id], signal.SIGKILL)
    assert are_aggregates_built(cluster.create_client(), 1)


@pytest.mark.parametrize("is_target_new", [False, True])
def test_only_replica_moves_with_its_aggregates(start_hub_cluster, is_target_new: bool) -> None:
    cluster = start_hub_cluster(storage_nodes=1 if is_target_new else 2)
    client = cluster.create_client()
    [old_id] = [node["id"] for node in cluster.get_nodes("storage") if node["partitions"]]
    query_set = {"queries": [{"query": query} for query in COSTLY_QUERIES]}
    target = "/v1/query-sets/checkout?timeout_ms=50000"
    client.send_request("PUT", target, query_set).get_success_body()
    if is_target_new:
        run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "storage")

    def count_edges_read() -> int:
        queries = [{"query": f"PROFILE {query}"} for query in COSTLY_QUERIES]
        request = {"queries": queries, "timeout_ms": 50_000}
        body = client.send_request("POST", "/v1/queries", request).get_success_body()
        return max(result["profile"]["edges_read"] for result in body["results"])

    assert count_edges_read() < EDGE_COUNT // 4
    with ThreadPoolExecutor(1) as executor:
        drain = executor.submit(run_command, "nodes", "drain", old_id, "--url", cluster.get_url())
        while not drain.done():
            assert count_edges_read() < EDGE_COUNT // 4
        drain.result()
    assert count_edges_read() < EDGE_COUNT // 4
