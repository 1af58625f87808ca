"""A producer and readers that run during faults, with every reply checked against the model."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Optional

from harness.client import CONNECTION_ERRORS, Client, Reply, wait_until
from harness.cluster import is_process_stopped
from harness.model import SCHEMA, EventGenerator, Graph
from harness.random_queries import draw_pattern_query, list_dump_queries

STREAM = "load"
SOCKET_TIMEOUT_S = 2
# A paused gateway cannot reply. It still receives the request, and executes it when it resumes.
PAUSED_GATEWAY_TIMEOUT_S = 0.05


def get_body_unless_retryable(reply: Reply) -> Optional[dict]:
    if reply.status >= 400 and reply.body["error"]["retryable"]:
        return None
    return reply.get_success_body()


class CheckedLoad:
    """A context manager. On exit it waits for all events, and reads the graph from both ends."""

    def __init__(self, cluster, seed: int = 1):
        """`cluster` has the get_nodes and create_client of harness.cluster.Cluster."""
        self.cluster = cluster
        self.seed = seed
        self.events: list[dict] = []
        self.graphs = [Graph()]  # Indexed by position.
        self.acknowledgement = {"acknowledged_seq": 0, "epoch": 0}
        self.answer_count = 0
        self.is_stopping = threading.Event()
        self.executor = ThreadPoolExecutor(3)

    def __enter__(self) -> "CheckedLoad":
        self.cluster.create_client().put_schema(SCHEMA)
        self.futures = [self.executor.submit(self.run_producer)]
        self.futures += [self.executor.submit(self.run_reader, index) for index in (1, 2)]
        self.wait_for_progress()
        return self

    def __exit__(self, exception_type, *_) -> None:
        try:
            if exception_type is None:
                self.wait_for_progress()
        finally:
            self.is_stopping.set()
            self.executor.shutdown()
        for future in self.futures:
            future.result()
        if exception_type is None:
            self.verify_final_graph()

    def wait_for_progress(self) -> None:
        """Waits until new events are acknowledged and new answers are checked."""
        expected_seq, expected_count = len(self.events) + 100, self.answer_count + 20

        def has_progressed() -> bool:
            for future in self.futures:
                if future.done():
                    future.result()
            has_events = self.acknowledgement["acknowledged_seq"] >= expected_seq
            return has_events and self.answer_count >= expected_count

        wait_until(has_progressed, "progress of the load")

    def create_clients(self, timeout_s: float = SOCKET_TIMEOUT_S) -> list[Client]:
        gateway_count = len(self.cluster.get_nodes("gateway"))
        return [self.cluster.create_client(index, timeout_s) for index in range(gateway_count)]

    def choose_client(self, clients: list[Client], rng: random.Random) -> Client:
        index = rng.randrange(len(clients))
        pid = self.cluster.get_nodes("gateway")[index].get("pid")
        is_paused = pid is not None and is_process_stopped(pid)
        timeout_s = PAUSED_GATEWAY_TIMEOUT_S if is_paused else SOCKET_TIMEOUT_S
        clients[index].set_socket_timeout(timeout_s)
        return clients[index]

    def run_producer(self) -> None:
        generator = EventGenerator(self.seed, has_expiry=False)
        rng = random.Random(self.seed)
        clients = self.create_clients()
        while not self.is_stopping.wait(0.002):
            acknowledged_seq = self.acknowledgement["acknowledged_seq"]
            while len(self.events) < acknowledged_seq + 30:
                event, graph = generator.draw_event(), self.graphs[-1].copy_at(0)
                graph.apply_event(event)
                self.graphs.append(graph)
                self.events.append(event)
            # Each attempt has new boundaries and repeats acknowledged events.
            start = max(0, acknowledged_seq - rng.randrange(20))
            batch = self.events[start : acknowledged_seq + rng.randint(1, 30)]
            client = self.choose_client(clients, rng)
            try:
                reply = client.post_events(STREAM, batch, start + 1, timeout_ms=1000)
            except CONNECTION_ERRORS:
                continue
            assert reply.error_code != "SEQUENCE_GAP", f"acknowledged events are lost: {reply.body}"
            if body := get_body_unless_retryable(reply):
                assert body["acknowledged_seq"] >= start + len(batch)
                self.acknowledgement = body

    def run_reader(self, index: int) -> None:
        generator = EventGenerator(self.seed + index)
        rng = generator.random
        clients = self.create_clients()
        last_epoch = last_position = 0
        while not self.is_stopping.wait(0.005):
            query = rng.choice([draw_pattern_query(generator), *list_dump_queries(generator)])
            options = rng.choice([{}, {"max_staleness_ms": 2000}])
            acknowledgement = self.acknowledgement
            try:
                reply = self.choose_client(clients, rng).post_query(
                    query.text,
                    query.params,
                    timeout_ms=500,
                    min_epoch=last_epoch,
                    include_positions=True,
                    **options,
                )
            except CONNECTION_ERRORS:
                continue
            if not (body := get_body_unless_retryable(reply)):
                continue
            position = body["positions"].get(STREAM, 0)
            assert body["epoch"] >= last_epoch and position >= last_position
            if body["epoch"] >= acknowledgement["epoch"]:
                assert position >= acknowledgement["acknowledged_seq"]
            assert body["age_ms"] <= options.get("max_staleness_ms", body["age_ms"])
            query.check_rows(body["rows"], self.graphs[position])
            last_epoch, last_position = body["epoch"], position
            self.answer_count += 1

    def verify_final_graph(self) -> None:
        clients = self.create_clients(60)
        assert (
            clients[0].get_stream(STREAM)["accepted_seq"]
            >= self.acknowledgement["acknowledged_seq"]
        )
        reply = clients[-1].post_events(STREAM, self.events, 1, timeout_ms=30_000)
        epoch = reply.get_success_body()["epoch"]
        for client in clients:
            for query in list_dump_queries(EventGenerator(self.seed)):
                rows = client.fetch_rows(query.text, query.params, min_epoch=epoch)
                query.check_rows(rows, self.graphs[-1])
