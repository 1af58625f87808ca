"""Each sub-request has its own copy of a parameter, which a storage node must charge."""

from harness.client import Client, wait_until
from harness.cluster import is_process_running
from harness.events import upsert_edge
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "props": {"amount": "int"}}},
}
QUERY = "MATCH (:Card {id: 1})-[p:PAID]->() WHERE p.amount + 1 IN $amounts RETURN count(*)"


def start_loaded_cluster(start_cluster, worker_count: int, edge_count: int) -> tuple[Client, int]:
    """Also returns the storage node's pid."""
    layout = {"partitions": 1, "replicas": 1, "storage_nodes": 1, "sequencers": 1, "gateways": 1}
    cluster = start_cluster({"worker_threads": worker_count}, **layout)
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_edge("PAID", ("Card", 1), ("Card", index), amount=index)
        for index in range(edge_count)
    )
    return client, pid


def test_queries_with_a_long_list_do_not_end_a_storage_node(start_cluster) -> None:
    client, pid = start_loaded_cluster(start_cluster, worker_count=2, edge_count=40)
    set_memory_limit(pid, compute_limit_bytes(pid, 96 << 20))
    parameters = {"amounts": list(range(60_000))}
    request = {"queries": [{"query": QUERY}] * 300, "params": parameters, "timeout_ms": 4000}
    results = client.send_request("POST", "/v1/queries", request).body.get("results", [])
    assert all(result["rows"] == [[40]] for result in results if "error" not in result)
    assert client.fetch_rows(QUERY, {"amounts": [1]}, timeout_ms=30_000) == [[1]]
    assert is_process_running(pid)


def test_queries_with_many_lists_do_not_end_a_storage_node(start_cluster) -> None:
    """CRASH-452: each list is below a query's grant."""
    client, pid = start_loaded_cluster(start_cluster, worker_count=4, edge_count=5000)
    set_memory_limit(pid, 256 << 20)
    lists = {f"list{index}": list(range(index * 7500, (index + 1) * 7500)) for index in range(40)}
    condition = " OR ".join(f"p.amount - 100 IN ${name}" for name in lists)
    query = f"MATCH (:Card {{id: 1}})-[p:PAID]->() WHERE {condition} RETURN count(*)"
    request = {"queries": [{"query": query}] * 100, "params": lists}
    for _ in range(3):
        results = client.send_request("POST", "/v1/queries", request).body.get("results", [])
        assert all(result["rows"] == [[4900]] for result in results if "error" not in result)
        assert is_process_running(pid)
    wait_until(
        lambda: client.post_query(QUERY, {"amounts": [1]}).body.get("rows") == [[1]], "reply"
    )
