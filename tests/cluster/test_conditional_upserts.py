"""An upsert with if_exists changes a live element, and otherwise does nothing."""

import time
from typing import Callable

from harness.events import delete_node, make_conditional, upsert_edge, upsert_node

SHOP = ("Shop", 1)
SCHEMA = {
    "nodes": {
        "Card": {"id": "int", "props": {"risk": "int"}, "index": ["risk"]},
        "Shop": {"id": "int"},
    },
    "edges": {
        "PAID": {
            "endpoints": [["Card", "Shop"]],
            "id": "string",
            "props": {"at": "timestamp", "disputed": "bool"},
            "ttl": {"property": "at", "duration": "P1D"},
            "merge": {"at": "max"},
        }
    },
}


def make_payment(card_id: int, **props: object) -> dict:
    return upsert_edge("PAID", ("Card", card_id), SHOP, "payment", **props)


def test_conditional_upserts_change_only_live_elements(start_cluster: Callable) -> None:
    client = start_cluster(partitions=3, replicas=1).create_client()
    client.put_schema(SCHEMA)
    now_ms = int(time.time() * 1000)
    # Card 1 has a live payment and card 2 an expired one. Card 3 is deleted, and 4 never existed.
    payments = [make_payment(card_id, at=now_ms) for card_id in (1, 3)]
    late_payments = [make_payment(card_id, at=0) for card_id in (1, 2)]
    client.append_events([*payments, *late_payments, delete_node(("Card", 3))])
    card_ids = range(1, 5)
    client.append_events(
        [make_conditional(make_payment(card_id, disputed=True)) for card_id in card_ids]
    )
    for pattern in ("(c:Card) WITH c LIMIT 9 MATCH (c)-[r]->()", "(:Shop {id: 1})<-[r]-(c)"):
        query = f"MATCH {pattern} RETURN c.id, r.at.epochMillis, r.disputed"
        assert client.fetch_rows(query) == [[1, now_ms, True]]

    neighbor_query = "MATCH (:Shop {id: 1})<-[:PAID]-(c) RETURN c.id, c.risk ORDER BY c.id"
    assert "LoadReplicated" in str(client.fetch_rows(f"EXPLAIN {neighbor_query}"))
    client.append_events(
        [make_conditional(upsert_node(("Card", card_id), risk=9)) for card_id in card_ids]
    )
    assert client.fetch_rows("MATCH (c:Card) RETURN c.id, c.risk ORDER BY c.id") == [[1, 9], [2, 9]]
    client.append_events([make_payment(card_id, at=now_ms) for card_id in card_ids])
    assert client.fetch_rows(neighbor_query) == [[1, 9], [2, 9], [3, None], [4, None]]
    assert client.fetch_rows("MATCH (c:Card {risk: 9}) RETURN count(c)") == [[2]]
