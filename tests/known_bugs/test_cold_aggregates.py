"""The partial aggregates of a hub after a restart of all its replicas."""

from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_edge
from harness.markers import BugIsPresent, expect_bug

EDGE_COUNT = 20_000
SCHEMA = {
    "nodes": {"Card": {"id": "int"}, "Merchant": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Merchant"]], "props": {"amount": "int"}}},
}
QUERY = (
    "MATCH (:Merchant {id: 1})<-[p:PAID]-() WHERE p.amount > $limit RETURN sum(p.amount) AS total"
)


@expect_bug("CRASH-83")
def test_stored_query_with_a_parameter_in_its_filter_does_not_scan_a_hub_after_a_restart(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_edge("PAID", ("Card", index), ("Merchant", 1), amount=2)
        for index in range(EDGE_COUNT)
    )
    query_set = {"queries": [{"name": "total", "query": QUERY}]}
    client.send_request("PUT", "/v1/query-sets/checkout", query_set).get_success_body()

    def count_edges_read() -> int:
        reply = cluster.create_client().post_query(
            f"PROFILE {QUERY}", {"limit": 1}, timeout_ms=30_000
        )
        body = reply.get_success_body()
        assert body["rows"] == [[2 * EDGE_COUNT]]
        return body["profile"]["edges_read"]

    wait_until(lambda: count_edges_read() < EDGE_COUNT // 10, "a read of partial aggregates")
    cluster.stop_nodes()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    edges_read = count_edges_read()
    if edges_read >= EDGE_COUNT // 10:
        raise BugIsPresent(f"the first query read {edges_read} of {EDGE_COUNT} edges")
