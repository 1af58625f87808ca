"""The schema and the events of the payments workload.

Each stream has its own cards, so the streams commute although they share the merchants. An edge is
*recent* or *expiring*. No age is near SHORT_TTL_MS, and only recent edges get upserts that could
create them again, so no result depends on the exact time at which an event or a change is applied.
"""

import random
import time

from harness.events import (
    delete_edge,
    delete_node,
    make_conditional,
    suppress_node,
    upsert_edge,
    upsert_node,
)

MAIN_STREAM, REQUEST_STREAM = "payments", "epochgraph-requests"
HOUR_MS = 3_600_000
LONG_TTL_MS, SHORT_TTL_MS, MAX_RECENT_AGE_MS = 4 * HOUR_MS, 3 * HOUR_MS, 2 * HOUR_MS
MAX_RUN_S = 1800
CARD_COUNT = 3000  # Per stream.
# Merchant 1 is split at once, and 7 once it has grown. Only MAIN_STREAM pays DELETED_MERCHANT.
INITIAL_DEGREES = {1: 28_000, 2: 19_000, 3: 6000, 4: 1500, 5: 400, 6: 5000, 7: 24_000}
PAYMENT_WEIGHTS = {1: 18, 2: 14, 3: 8, 4: 3, 5: 1, 6: 18, 7: 28, None: 10}
DELETED_MERCHANT = 6
SMALL_MERCHANTS = range(10, 110)
HUB_SPLIT_DEGREE = 25_000
STATUSES = ["pending", "settled", "settled", "refunded"]
EDGE_ID_KINDS = ["string", "ordered", "random"]

KAFKA_EDGE = {
    "type": "PAID",
    "id": "value.id",
    "from": {"label": "Card", "id": "value.card"},
    "to": {"label": "Merchant", "id": "value.merchant"},
}
PAYMENT_PROPS = {"at": "timestamp", "amount": "int", "fee": "int", "status": "string"}
PAYMENT_PROPS |= {"declined": "bool", "score": "float"}
KAFKA_PROPS = {name: f"value.{name}" for name in PAYMENT_PROPS}
KAFKA_MAPPING = [
    {"when": "value.op = 'upsert_edge'", "op": "upsert_edge", **KAFKA_EDGE, "props": KAFKA_PROPS},
    {"when": "value.op = 'delete_edge'", "op": "delete_edge", **KAFKA_EDGE},
]
INITIAL_SCHEMA_STATE = {"version": 0, "ttl_ms": LONG_TTL_MS, "has_note": True, "has_index": True}


def get_time_ms() -> int:
    return int(time.time() * 1000)


def build_schema(state: dict, edge_id_kind: str) -> dict:
    """Each version adds a label, so a delayed request for an earlier version is refused."""
    card = {"id": "string", "props": {"risk": "int"}, "index": state["has_index"] * ["risk"]}
    merchant = {"id": "int", "props": {"volume": "int"}, "merge": {"volume": "sum"}}
    props = PAYMENT_PROPS | {"retries": "int"} | ({"note": "int"} if state["has_note"] else {})
    paid = {
        "endpoints": [["Card", "Merchant"]],
        "id": "string" if edge_id_kind == "string" else "int",
        "props": props,
        "merge": {"retries": "sum"},
        "ttl": {"property": "at", "duration": f"PT{state['ttl_ms'] // HOUR_MS}H"},
    }
    nodes = {"Card": card, "Merchant": merchant}
    nodes["Padding"] = {"id": "int", "props": {"text": "string"}}
    nodes |= {f"Version{number}": {"id": "int"} for number in range(state["version"])}
    return {"nodes": nodes, "edges": {"PAID": paid}}


def choose_next_schema_state(generator: random.Random, state: dict) -> dict:
    """A short TTL and a dropped property last for one version."""
    return {
        "version": state["version"] + 1,
        "ttl_ms": SHORT_TTL_MS
        if state["ttl_ms"] == LONG_TTL_MS and generator.random() < 0.3
        else LONG_TTL_MS,
        "has_note": not state["has_note"] or generator.random() < 0.7,
        "has_index": generator.random() < 0.8,
    }


def format_message(event: dict) -> dict:
    """Returns the Kafka message from which KAFKA_MAPPING derives `event`."""
    identity = {"id": event["id"], "card": event["from"]["id"], "merchant": event["to"]["id"]}
    return {"op": event["op"], **identity, **event.get("props", {})}


class EventGenerator:
    """Generates the events of one stream. `edges` has the (card, merchant, id, at) of some."""

    def __init__(self, config: dict, stream: str):
        self.generator = random.Random(f"{config['seed']} events of {stream}")
        self.config, self.stream = config, stream
        self.edges: list[tuple] = []

    def choose_card(self) -> tuple:
        index = int(CARD_COUNT * self.generator.random() ** 2)
        return "Card", f"{self.stream}:{index}"

    def choose_merchant(self) -> int:
        (merchant,) = self.generator.choices(list(PAYMENT_WEIGHTS), list(PAYMENT_WEIGHTS.values()))
        if not merchant or merchant == DELETED_MERCHANT and self.stream != MAIN_STREAM:
            return self.generator.choice(SMALL_MERCHANTS)
        return merchant

    def choose_time(self, now_ms: int, current_share: float) -> int:
        if self.generator.random() < current_share:
            return now_ms + self.generator.choice([0, 0, -now_ms % 1000, 2000, -3000])
        if self.stream == MAIN_STREAM and self.generator.random() < 0.2:
            return now_ms - LONG_TTL_MS + self.generator.randrange(-5000, 120_000)
        return now_ms - self.generator.randrange(MAX_RECENT_AGE_MS)

    def choose_edge_id(self, time_ms: int) -> int | str:
        if self.config["edge_id_kind"] == "ordered":
            offset_ms = time_ms - self.config["start_ms"] + 2 * LONG_TTL_MS
            return offset_ms * 4096 + self.generator.randrange(4096)
        number = self.generator.getrandbits(52)
        return f"pay-{number:x}" if self.config["edge_id_kind"] == "string" else number

    def generate_properties(self) -> dict:
        return {
            "amount": int(10_000 * self.generator.random() ** 4) - 20,
            "fee": self.generator.randrange(20),
            "status": self.generator.choice(STATUSES),
            "declined": self.generator.random() < 0.2,
            "score": self.generator.random(),
        }

    def generate_payment(self, merchant: int, time_ms: int) -> dict:
        edge = self.choose_card(), ("Merchant", merchant), self.choose_edge_id(time_ms)
        self.edges.append((*edge, time_ms))
        return upsert_edge("PAID", *edge, at=time_ms, **self.generate_properties())

    def generate_initial_events(self) -> list[dict]:
        degrees = INITIAL_DEGREES | dict.fromkeys(SMALL_MERCHANTS, 40)
        payments = [
            (self.choose_time(self.config["start_ms"], 0), merchant)
            for merchant, degree in degrees.items()
            for _ in range(degree)
        ]
        return [self.generate_payment(merchant, time_ms) for time_ms, merchant in sorted(payments)]

    def remove_random_edge(self) -> tuple:
        """Half of the time, the edge is among the last ones."""
        count = len(self.edges)
        index = self.generator.randrange(self.generator.choice([0, max(0, count - 500)]), count)
        self.edges[index], self.edges[-1] = self.edges[-1], self.edges[index]
        return self.edges.pop()

    def generate_simple_event(self) -> dict:
        """Returns an insert, an overwrite or a delete of a recent edge."""
        draw = self.generator.random()
        if draw < 0.6 or not self.edges:
            return self.generate_payment(
                self.choose_merchant(), self.choose_time(get_time_ms(), 0.9)
            )
        *edge, time_ms = self.remove_random_edge()
        if draw < 0.9:
            return delete_edge("PAID", *edge)
        return upsert_edge("PAID", *edge, at=time_ms, **self.generate_properties())

    def generate_update(self, schema_state: dict) -> dict:
        generator, now_ms = self.generator, get_time_ms()
        *edge, time_ms = self.remove_random_edge()
        values = self.generate_properties()
        if schema_state["has_note"]:
            values["note"] = generator.randrange(50)
        names = generator.sample(list(values), generator.randint(1, 3))
        props = {name: None if generator.random() < 0.1 else values[name] for name in names}
        is_recent = time_ms is None or now_ms - time_ms < SHORT_TTL_MS
        if not is_recent or generator.random() < 0.5:
            event = make_conditional(upsert_edge("PAID", *edge, **props, retries=1))
        else:
            if generator.random() < 0.3:
                time_ms = self.choose_time(now_ms, 0.3)
            elif self.config["has_null_times"] and generator.random() < 0.002:
                time_ms = None
            event = upsert_edge("PAID", *edge, **props, at=time_ms)
        self.edges.append((*edge, time_ms))
        return event

    def generate_main_event(self, schema_state: dict) -> dict:
        generator, draw = self.generator, self.generator.random()
        if draw < 0.45:
            return self.generate_payment(
                self.choose_merchant(), self.choose_time(get_time_ms(), 0.5)
            )
        if draw < 0.82:
            return self.generate_update(schema_state)
        if draw < 0.92:
            return delete_edge("PAID", *self.remove_random_edge()[:3])
        if draw < 0.997:
            return upsert_node(self.choose_card(), risk=generator.choice([None, *range(10)]))
        if draw < 0.99702:
            return delete_node(("Merchant", DELETED_MERCHANT))
        card = "Card", f"{self.stream}:{generator.randrange(CARD_COUNT)}"
        return suppress_node(card) if generator.random() < 0.05 else delete_node(card)

    def generate_delete_burst(self) -> list[dict]:
        """Returns runs of node deletes, some of them repeated, and payments of the same cards."""
        events = []
        for _ in range(3):
            merchants = self.choose_merchant(), self.choose_merchant()
            payments = [self.generate_payment(merchant, get_time_ms()) for merchant in merchants]
            card_ids = [f"absent:{self.generator.randrange(300)}" for _ in range(60)]
            card_ids[self.generator.randrange(60)] = payments[0]["from"]["id"]
            events += [*payments, *(delete_node(("Card", card_id)) for card_id in card_ids)]
            events += self.generator.choice([[], payments])
        return events

    def generate_checkout_events(self) -> list[dict]:
        """The first event is the payment. The `sum` shows a request that was applied twice."""
        payment = self.generate_payment(self.choose_merchant(), get_time_ms())
        volume = upsert_node(("Merchant", payment["to"]["id"]), volume=payment["props"]["amount"])
        further_count = self.generator.choice([0, 0, 1, 5])
        return [payment, volume, *(self.generate_simple_event() for _ in range(further_count))]
