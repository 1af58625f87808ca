"""Events and schema changes that release 0.2.1 cannot apply wait for the end of an upgrade."""

import time
from pathlib import Path
from typing import Callable

from harness.client import Reply, wait_until
from harness.cluster import BINARY, Cluster
from harness.events import make_conditional, suppress_node, upsert_node
from upgrade.test_upgrade import get_cluster_version, restart_node, select_binary  # noqa: F401

CARD, EMPTY_CARD = ("Card", "c"), ("Card", "")
LABEL = {"id": "string", "props": {"risk": "int"}, "index": ["risk"]}


def test_new_features_are_refused_until_the_version_is_raised(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    def put_label(**fields: object) -> Reply:
        schema = {"nodes": {"Card": LABEL | fields}}
        return client.send_lossy_schema(schema)

    checkout = {"queries": [], "events": [{"op": "noop"}], "request_id": "r"}

    def use_features() -> list[Reply]:
        return [
            put_label(index=[]),
            put_label(merge={"risk": "max"}),
            client.post_events("a", [suppress_node(EMPTY_CARD)], 1),
            client.post_events("b", [make_conditional(upsert_node(CARD, risk=1))], 1),
            client.send_request("PUT", "/v1/query-sets/s", {"queries": [{"query": "RETURN 1"}]}),
            client.send_request(
                "POST", "/v1/queries", checkout | {"request_time": int(time.time() * 1000)}
            ),
        ]

    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": LABEL | {"index": []}}})
    old_events = [upsert_node(EMPTY_CARD), upsert_node(CARD, risk=5)]
    client.append_events(old_events, "old")
    select_binary(BINARY)
    for node in cluster.get_nodes("gateway"):
        restart_node(cluster, node["id"])
    client = cluster.create_client()
    put_label().get_success_body()
    assert client.post_events("old", old_events, 1).get_success_body()["skipped_count"] == 2
    for reply in use_features():
        assert reply.error_code == "UNAVAILABLE" and "cluster_version 4" in str(reply.body)

    for node in cluster.get_nodes("sequencer") + cluster.get_nodes("storage"):
        restart_node(cluster, node["id"])
    wait_until(lambda: get_cluster_version(cluster) >= 4, "raised version")
    assert [reply.status for reply in use_features()] == 6 * [200]
    assert client.fetch_rows("MATCH (c:Card) RETURN c.id, c.risk") == [["c", 5]]
