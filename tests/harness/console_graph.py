"""The graph that the console's tests query."""

from harness.events import upsert_edge, upsert_node
from harness.payments import SCHEMA

MARKUP = "<img src=x onerror=document.title=1><b>bold</b>"
MAX_INTEGER = 2**63 - 1
HUB_DEGREE = 3000


def create_events() -> list[dict]:
    events = [upsert_node(("Account", 17), flagged_at="2027-01-06T09:30:00Z", country="NL")]
    for device, cards, accounts in [
        ("d-1", [9, 12, 31], [17, 204]),
        ("d-2", [9, 40, 44], [88]),
        ("d-3", [9, 57], [311, 342]),
    ]:
        users = [("Card", f"c-{card}") for card in cards] + [("Account", key) for key in accounts]
        events += [upsert_edge("USED", user, ("Device", device)) for user in users]
    events += [upsert_edge("USED", ("Account", 17), ("Device", f"d-{key}")) for key in (7, 8, 9)]
    events += [
        upsert_edge("PAID", ("Card", f"c-{card}"), ("Merchant", merchant), index, at=None)
        for index, (card, merchant) in enumerate([(9, 4), (9, 4), (9, 61), (12, 4), (57, 61)])
    ]
    events += [
        upsert_edge("USED", ("Card", f"h-{index}"), ("Device", "hub"))
        for index in range(HUB_DEGREE)
    ]
    return events + [
        upsert_edge("USED", ("Account", MAX_INTEGER), ("Device", "exact")),
        upsert_edge("USED", ("Account", MAX_INTEGER - 1), ("Device", "adjacent")),
        upsert_node(("Account", 666), country=MARKUP),
        upsert_edge("USED", ("Account", 666), ("Device", MARKUP)),
    ]


def apply_events(cluster, events: list[dict]) -> None:
    client = cluster.create_client()
    epoch = client.append_events(events, stream="payments")["epoch"]
    client.fetch_rows("RETURN 1", min_epoch=epoch)


def load_graph(cluster):
    cluster.create_client().put_schema(SCHEMA)
    apply_events(cluster, create_events())
    return cluster
