"""Three kinds of load at a set rate, each beside bounded queries on every gateway.

All update a fixed set of edges, so that the capacity does not change during a run.
"""

import contextlib
import itertools
import json
import math
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator, Optional

from harness.checkouts import make_checkout
from harness.client import CONNECTION_ERRORS, Client
from harness.cluster import Cluster
from harness.events import upsert_edge
from harness.kafka_source import Source
from history.recorder import Recorder
from history.timing import FRESHNESS_MS
from peers.kafka.brokers import KafkaCluster

CARD_COUNT, MERCHANT_COUNT = 10_000, 1000
SCHEMA = {
    "nodes": {"Card": {"id": "int"}, "Merchant": {"id": "int"}},
    "edges": {
        "PAID": {"endpoints": [["Card", "Merchant"]], "id": "int", "props": {"amount": "int"}}
    },
}
EDGES_PER_PAIR = 10
BOUNDED_OPTIONS = {"max_staleness_ms": FRESHNESS_MS, "timeout_ms": 1000}
PROBE_QUERY = "MATCH (m:Merchant) RETURN count(m)"
PROBE_INTERVAL_S = 0.1


def generate_batches(batch_event_count: int) -> Iterator[list[dict]]:
    """Pays with each card once. Each payment stands for EDGES_PER_PAIR events.

    Senders take the batches in turn, because a second update of an edge in one epoch is cheaper.
    """
    batch_size = batch_event_count // EDGES_PER_PAIR
    cards = random.sample(range(CARD_COUNT), CARD_COUNT)
    for start in range(0, CARD_COUNT, batch_size):
        yield [
            {"card": card, "merchant": card % MERCHANT_COUNT, "amount": random.randrange(10_000)}
            for card in cards[start : start + batch_size]
        ]


def convert_to_events(payments: list[dict]) -> list[dict]:
    return [
        upsert_edge(
            "PAID", ("Card", row["card"]), ("Merchant", row["merchant"]), edge, amount=row["amount"]
        )
        for row in payments
        for edge in range(EDGES_PER_PAIR)
    ]


class Load:
    """Each of `sender_count` threads sends its share of the batches. Rates are in events/s."""

    sender_count: int
    batch_event_count: int
    streams: list[str]
    events_per_position = 1
    # Whether batches that missed their time are sent later, at full speed.
    sends_late_batches = True

    def __init__(self, cluster: Cluster, recorder: Recorder, kafka: Optional[KafkaCluster]):
        self.cluster, self.recorder, self.kafka = cluster, recorder, kafka
        self.gateway_count = len(cluster.get_nodes("gateway"))
        self.stop_event = threading.Event()
        self.reads: list[dict] = []
        self.visible_event_count = 0
        self.set_rate(math.inf)

    def set_rate(self, event_rate: float) -> None:
        """Also drops the batches that are late."""
        self.interval_s = self.sender_count * self.batch_event_count / event_rate
        now = time.monotonic()
        self.due_times = [
            now + self.interval_s * index / self.sender_count for index in range(self.sender_count)
        ]

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        with ThreadPoolExecutor(self.sender_count + self.gateway_count) as pool:
            futures = [pool.submit(self.run_sender, index) for index in range(self.sender_count)]
            futures += [pool.submit(self.run_probe, index) for index in range(self.gateway_count)]
            for future in futures:
                future.add_done_callback(lambda _: self.stop_event.set())
            try:
                yield
            finally:
                self.stop_event.set()
                for future in futures:
                    future.result()

    def run_sender(self, index: int) -> None:
        client = self.cluster.create_client(index % self.gateway_count, 15)
        while not self.stop_event.wait(self.due_times[index] - time.monotonic()):
            self.send_batch(client, index)
            self.due_times[index] += self.interval_s
            if not self.sends_late_batches:
                self.due_times[index] = max(self.due_times[index], time.monotonic() - 1)

    def run_probe(self, gateway_index: int) -> None:
        client = self.cluster.create_client(gateway_index, 15)
        request = {"queries": [{"query": PROBE_QUERY}], "include_positions": True}
        while not self.stop_event.wait(PROBE_INTERVAL_S):
            self.send_read(client, json.dumps(request | BOUNDED_OPTIONS))

    def send_read(self, client: Client, body: str) -> None:
        read = {"kind": "read", "start": time.monotonic(), "status": 0, "error": "no reply"}
        with contextlib.suppress(*CONNECTION_ERRORS):
            reply = client.send_request("POST", "/v1/queries", body)
            errors = [part["error"] for part in reply.body.get("results", []) if "error" in part]
            if error := reply.body.get("error", errors and errors[0]):
                read.update(error=error["code"], message=error["message"])
            else:
                read.update(status=reply.status, error=None, age_ms=reply.body["age_ms"])
            if not error and reply.body["closed"] and "positions" in reply.body:
                read["event_count"] = self.count_events(reply.body["positions"])
        read["end"] = time.monotonic()
        self.reads.append(read)
        self.recorder.write_record(read)

    def count_events(self, positions: dict) -> int:
        return self.events_per_position * sum(positions.get(name, 0) for name in self.streams)

    def fetch_visible_event_count(self) -> int:
        reply = self.cluster.create_client().post_query("RETURN 1", include_positions=True)
        return self.count_events(reply.get_success_body()["positions"])

    def fetch_pending_event_count(self) -> int:
        """Returns the events that a bounded query waits for: 0 if no leader can tell them."""
        client = self.cluster.create_client()
        paths = [f"/v1/streams/{name}?timeout_ms=100" for name in self.streams]
        bodies = [client.send_request("GET", path).body for path in paths]
        return sum(body.get("accepted_seq", 0) - body.get("acknowledged_seq", 0) for body in bodies)

    def compute_drain_rate(self, capacity: float, event_rate: float) -> float:
        """The cluster can throttle new events until it has applied the accepted ones."""
        return capacity

    def send_batch(self, client: Client, index: int) -> None:
        raise NotImplementedError


class StreamLoad(Load):
    sender_count, batch_event_count = 8, 2500
    streams = [f"stream{index}" for index in range(sender_count)]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.next_seqs = [1] * self.sender_count
        batches = [
            "".join(f'{{"seq":%d,{json.dumps(event)[1:]}\n' for event in events)
            for events in map(convert_to_events, generate_batches(self.batch_event_count))
        ]
        self.templates = itertools.cycle(batches)

    def send_batch(self, client: Client, index: int) -> None:
        first_seq = self.next_seqs[index]
        self.next_seqs[index] += self.batch_event_count
        body = next(self.templates) % tuple(range(first_seq, self.next_seqs[index]))
        path = f"/v1/streams/{self.streams[index]}/events?wait=accepted&timeout_ms=2000"
        while not self.stop_event.is_set():
            with contextlib.suppress(*CONNECTION_ERRORS):
                reply = client.send_request("POST", path, body)
                if reply.status == 202:
                    return
                assert reply.body["error"]["retryable"], reply.body
            time.sleep(0.05)


class CheckoutLoad(Load):
    """Each checkout is a bounded query too. One that fails is not repeated."""

    sender_count, batch_event_count = 64, 500
    streams = ["epochgraph-requests"]
    sends_late_batches = False
    QUERY = "MATCH (:Card {id: $id})-[:PAID]->(m:Merchant)<-[p:PAID]-() RETURN sum(p.amount)"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        batches = [
            (events[0]["from"]["id"], json.dumps(events))
            for events in map(convert_to_events, generate_batches(self.batch_event_count))
        ]
        self.batches = itertools.cycle(batches)

    def send_batch(self, client: Client, index: int) -> None:
        card, events_text = next(self.batches)
        request = make_checkout({}) | BOUNDED_OPTIONS
        request["queries"] = [{"query": self.QUERY, "params": {"id": card}}]
        self.send_read(client, json.dumps(request).replace("[{}]", events_text))


class KafkaLoad(Load):
    """One partition. The mapping makes EDGES_PER_PAIR events of each message."""

    sender_count, batch_event_count = 1, 1000
    streams = ["payments/0"]
    events_per_position = EDGES_PER_PAIR
    # The lead of the producer while it saturates the cluster.
    MAX_LEAD_EVENT_COUNT = 100_000

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.produced_event_count = 0
        batches = [
            "".join(json.dumps(row) + "\n" for row in payments)
            for payments in generate_batches(self.batch_event_count)
        ]
        self.batches = itertools.cycle(batches)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        self.kafka.create_topic("payments")
        edge = {"op": "upsert_edge", "type": "PAID", "props": {"amount": "value.amount"}}
        edge["from"] = {"label": "Card", "id": "value.card"}
        edge["to"] = {"label": "Merchant", "id": "value.merchant"}
        source = Source(self.cluster.create_client(), "payments", self.kafka.brokers)
        source.put_definition(mapping=[edge | {"id": str(n)} for n in range(EDGES_PER_PAIR)])
        command = [
            "kcat",
            "-P",
            "-E",
            "-q",
            "-b",
            self.kafka.brokers,
            "-t",
            "payments",
            "-z",
            "lz4",
        ]
        command += ["-X", "queue.buffering.max.messages=0", "-X", "reconnect.backoff.max.ms=200"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as self.producer:
            with super().run_clients():
                yield

    def send_batch(self, client: Client, index: int) -> None:
        lead_count = self.produced_event_count - self.visible_event_count
        if not self.interval_s and lead_count > self.MAX_LEAD_EVENT_COUNT:
            time.sleep(PROBE_INTERVAL_S)
            self.visible_event_count = self.fetch_visible_event_count()
            return
        print(next(self.batches), end="", file=self.producer.stdin, flush=True)
        self.produced_event_count += self.batch_event_count

    def fetch_pending_event_count(self) -> int:
        visible_count = max(read.get("event_count", 0) for read in self.reads)
        return self.produced_event_count - visible_count

    def compute_drain_rate(self, capacity: float, event_rate: float) -> float:
        """The topic keeps growing, and a bounded query waits for its new messages too."""
        return capacity - event_rate


LOAD_TYPES = {"streams": StreamLoad, "checkouts": CheckoutLoad, "kafka": KafkaLoad}
