"""`backup recover` replays merge rules, suppressions, drops and hub merges as the replicas did."""

import copy
from pathlib import Path

from cluster.backup.test_backup_recovery import (
    StartCluster,
    kill_nodes,
    list_directories,
    restore_backup,
    run_recovery,
)
from cluster.test_hub_split import count_split_hubs
from cluster.test_schema_changes import force_schema
from harness.client import Client, wait_until
from harness.events import delete_edge, make_conditional, suppress_node, upsert_edge, upsert_node

SCHEMA = {
    "nodes": {
        "Card": {
            "id": "int",
            "props": {"note": "int", "status": "string", "status_at": "int"},
            "merge": {"status": {"latest_by": "status_at"}},
        },
        "Shop": {"id": "string"},
    },
    "edges": {
        "SEEN": {"endpoints": [["Card", "Shop"]]},
        "PAID": {
            "endpoints": [["Card", "Shop"]],
            "props": {"total": "int"},
            "merge": {"total": "sum"},
        },
    },
}
HUB = ("Shop", "hub")
DUMP_QUERIES = [
    "MATCH (c:Card) RETURN c ORDER BY c.id",
    "MATCH (c:Card)-[e]->(s:Shop) RETURN e ORDER BY c.id, s.id, type(e)",
]


def dump_graph(client: Client) -> list[list]:
    return [client.fetch_rows(query) for query in DUMP_QUERIES]


def make_payments(card_ids: range) -> list[dict]:
    return [upsert_edge("PAID", ("Card", card_id), HUB, total=card_id) for card_id in card_ids]


def test_recovered_graph_equals_the_served_one(start_cluster: StartCluster, tmp_path: Path) -> None:
    settings = {"hub_split_degree": 1000, "retention_ms": 1000}
    cluster = start_cluster(settings, partitions=3, replicas=1, storage_nodes=1, sequencers=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    card = ("Card", 1)
    first_events = [
        upsert_node(card, note=5, status="new", status_at=9),
        upsert_edge("SEEN", card, HUB),
    ]
    client.append_events(first_events + make_payments(range(3000)))
    wait_until(lambda: count_split_hubs(client) == 1, "the split of the hub")
    client.append_events([suppress_node(("Card", 2)), suppress_node(("Card", 3), "forever")])

    narrow_schema = copy.deepcopy(SCHEMA)
    del narrow_schema["edges"]["SEEN"], narrow_schema["nodes"]["Card"]["props"]["note"]
    force_schema(client, narrow_schema)
    client.put_schema(SCHEMA)
    client.append_events(
        make_conditional(upsert_node(("Card", card_id), note=6)) for card_id in (4, -4)
    )
    client.append_events(
        delete_edge("PAID", ("Card", card_id), HUB) for card_id in range(100, 3000)
    )

    def is_merged_under_writes() -> bool:
        client.append_events(make_payments(range(50)))
        return count_split_hubs(client) == 0

    wait_until(is_merged_under_writes, "the merge of the hub")
    client.append_events(make_payments(range(50)))
    expected_graph = dump_graph(client)
    assert [len(rows) for rows in expected_graph] == [2998, 98]
    kill_nodes(cluster)

    run_recovery(list_directories(cluster, "storage"), tmp_path / "backup")
    client = restore_backup(start_cluster, tmp_path / "backup")
    # The recovered suppressions and version leave these without effect.
    late_events = [*make_payments(range(2, 4)), upsert_node(card, status="old", status_at=8)]
    client.append_events(late_events, "late")
    assert dump_graph(client) == expected_graph
