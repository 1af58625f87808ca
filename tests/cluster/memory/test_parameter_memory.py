"""Each sub-request has its own copy of a parameter, which a storage node must charge."""

from harness.cluster import is_process_running
from harness.events import upsert_edge
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Card"]], "props": {"amount": "int"}}},
}
QUERY = "MATCH (:Card {id: 1})-[p:PAID]->() WHERE p.amount + 1 IN $amounts RETURN count(*)"


def test_queries_with_a_long_list_do_not_end_a_storage_node(start_cluster) -> None:
    cluster = start_cluster(
        {"worker_threads": 2}, partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1
    )
    pid = cluster.get_nodes("storage")[0]["pid"]
    skip_under_sanitizer(pid)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_edge("PAID", ("Card", 1), ("Card", index), amount=index) for index in range(40)
    )
    set_memory_limit(pid, compute_limit_bytes(pid, 96 << 20))
    parameters = {"amounts": list(range(60_000))}
    request = {"queries": [{"query": QUERY}] * 300, "params": parameters, "timeout_ms": 4000}
    results = client.send_request("POST", "/v1/queries", request).body.get("results", [])
    assert all(result["rows"] == [[40]] for result in results if "error" not in result)
    assert client.fetch_rows(QUERY, {"amounts": [1]}, timeout_ms=30_000) == [[1]]
    assert is_process_running(pid)
