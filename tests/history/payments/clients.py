"""Usage: python3 -m history.payments.clients DIRECTORY FUNCTION NAME. Runs one recorded client."""

import itertools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Optional

from harness.client import format_events
from history.clients import INGEST_TIMEOUT_MS, PIPELINE_DEPTH, RecordedClient, build_read
from history.payments import queries, workload
from history.payments.workload import MAIN_STREAM, REQUEST_STREAM, EventGenerator

SCHEMA_CHANGE_INTERVAL_S = 8
DUMP_INTERVAL_S = 10
HUB_READ_DURATION_S = 4
QUERY_SET_SIZE = 6
# Extends the time for retries from 30 s to 55 s.
REQUEST_TIME_LEAD_MS = 25_000


def build_statements_read(statements: list[dict], options: dict) -> tuple:
    """The checker decides whether a query may be invalid at its epoch."""
    record, *request = build_read(statements, {**options, "include_positions": True})
    statements = [{"template": item["template"], "params": item["params"]} for item in statements]
    return {**record, "statements": statements, "defect": "undeclared"}, *request


def build_dump_read(options: dict) -> tuple:
    statements = [queries.build_statement(template, {}) for template in queries.DUMP_QUERIES]
    return build_statements_read(statements, {"timeout_ms": 30_000, **options})


def build_checkout(body: dict, timeout_ms: int, defect: Optional[str] = None) -> tuple:
    """Each result's `name` is its template."""
    options = {"timeout_ms": timeout_ms, "include_positions": True}
    record = {"kind": "read", "options": options, "timeout_ms": timeout_ms, "defect": defect}
    record.update(request_id=body["request_id"], params=body["params"], statements=None)
    record["is_query_set"] = "query_set" in body
    return record, "POST", "/v1/queries", json.dumps({**body, **options})


class PaymentsClient(RecordedClient):
    def choose_named_queries(self) -> list[dict]:
        templates = [queries.choose_template(self.generator) for _ in range(QUERY_SET_SIZE)]
        return [
            {"name": template, "query": queries.QUERIES[template][0]}
            for template in dict.fromkeys(["volume", "payment_from_hub", *templates])
            if not template.startswith("notes")
        ]

    def put_definition(self, path: str, body: dict) -> int:
        """Retries until it can return the acknowledgement's epoch."""
        identity = {}
        while True:
            record = self.send_command(path, body, identity)
            assert record["status"] not in (400, 404, 409), record
            if record["status"] == 200:
                return record["reply"]["epoch"]

    def change_definitions(self, state: dict) -> None:
        step = {"kind": "schema_step", "start": time.monotonic(), "state": state}
        step.update(position=len(self.events), time_ms=workload.get_time_ms())
        schema = workload.build_schema(state, self.config["edge_id_kind"])
        step["epoch"] = self.put_definition("/v1/schema?allow_data_loss=true", schema)
        self.recorder.write_record(step)
        named_queries = self.choose_named_queries()
        record = {"kind": "query_set", "names": [query["name"] for query in named_queries]}
        self.recorder.write_record({**record, "start": time.monotonic()})
        self.put_definition("/v1/query-sets/checkout", {"queries": named_queries})
        (self.recorder.directory / "has_query_set").touch()

    def send_until_acknowledged(self, first: int) -> None:
        last = len(self.events)
        record = {"kind": "ingest", "stream": MAIN_STREAM, "first": first, "last": last}
        record.update(wait="acknowledged", defect=None, timeout_ms=INGEST_TIMEOUT_MS)
        path = f"/v1/streams/{MAIN_STREAM}/events?timeout_ms={INGEST_TIMEOUT_MS}"
        if self.generator.random() < 0.1:
            record["is_backfill"], path = True, path + "&priority=backfill"
        request = record, "POST", path, format_events(self.events[first - 1 :], first)
        while (status := self.choose_connection().send_request(*request)["status"]) != 200:
            assert status != 400, f"events {first} to {last} are invalid"
            time.sleep(self.config["client_delay_s"])

    def run_producer(self) -> None:
        """Changes the schema between two requests, so that each change has a position."""
        source = EventGenerator(self.config, MAIN_STREAM)
        source.generate_initial_events()
        state, change_time, min_first = workload.INITIAL_SCHEMA_STATE, 0, 1
        while not self.recorder.is_stopped():
            start = time.monotonic()
            if start > change_time:
                state = workload.choose_next_schema_state(self.generator, state)
                self.change_definitions(state)
                change_time = time.monotonic() + SCHEMA_CHANGE_INTERVAL_S
                min_first = len(self.events) + 1
            size = self.generator.choice([1, 10, 50, 100, self.config["bulk_request_size"]])
            # An event from before the last change may name a dropped property.
            first = max(min_first, len(self.events) + 1 - self.generator.choice([0, 0, 0, 20]))
            self.append_events([source.generate_main_event(state) for _ in range(size)])
            if self.generator.random() < 0.02:
                self.append_events(source.generate_delete_burst())
            self.send_until_acknowledged(first)
            time.sleep(max(0, start + size / self.config["events_per_second"] - time.monotonic()))

    def send_checkout(self, body: dict, pool: ThreadPoolExecutor) -> None:
        """Retries until a 200. Some attempts race on two gateways, or time out while in the log."""
        start, replies = time.monotonic(), []
        while not replies:
            timeouts_ms = self.generator.choices([3, 10, 500, 1000], [1, 1, 4, 4], k=2)
            attempts = [
                pool.submit(self.choose_connection(index).send_request, *build_checkout(body, ms))
                for index, ms in enumerate(timeouts_ms[: self.generator.choice([1, 1, 2])])
            ]
            records = [attempt.result() for attempt in attempts]
            assert all(record["status"] != 400 for record in records), records
            replies = [record["reply"] for record in records if record["status"] == 200]
            time.sleep(0 if replies else self.config["client_delay_s"])
        record = {"kind": "log", "stream": REQUEST_STREAM, "entries": [], "body": body}
        record.update(last=replies[0]["acknowledged_seq"], start=start, end=time.monotonic())
        self.recorder.write_record(record)

    def run_checkouts(self) -> None:
        source = EventGenerator(self.config, self.name)
        while not (self.recorder.directory / "has_query_set").exists():
            if self.recorder.is_stopped():
                return
            time.sleep(0.1)
        with ThreadPoolExecutor(2) as pool:
            for number in itertools.takewhile(
                lambda _: not self.recorder.is_stopped(), itertools.count()
            ):
                events = source.generate_checkout_events()
                body = {"events": events, "request_id": f"{self.name}-{number}"}
                body["request_time"] = workload.get_time_ms() + REQUEST_TIME_LEAD_MS
                body["params"] = queries.build_params(self.generator, events[0])
                if self.generator.random() < 0.7:
                    body["query_set"] = "checkout"
                else:
                    body["queries"] = self.choose_named_queries()
                self.send_checkout(body, pool)
                if self.generator.random() < 0.05:
                    request = build_checkout({**body, "events": events[:1]}, 500, "conflict")
                    self.choose_connection().send_request(*request)
                time.sleep(10 * self.config["client_delay_s"])

    def choose_options(self, labels: list[tuple[float, int]]) -> dict:
        """`labels` has the time and the epoch of each earlier reply."""
        options, draw = {
            "timeout_ms": self.generator.choice([100, 500, 2000])
        }, self.generator.random()
        if labels and draw < 0.35:
            min_time = time.monotonic() - self.generator.choice([0.3, 1, 2, 3, 9])
            options["at_epoch"] = next((e for t, e in labels[-500:] if t > min_time), labels[-1][1])
        elif draw < 0.6:
            options["max_staleness_ms"] = self.generator.choice([0, 2000, 2000])
        elif labels and draw < 0.7:
            options["min_epoch"] = labels[-1][1]
        return options

    def run_reader(self) -> None:
        payments = EventGenerator(self.config, MAIN_STREAM).generate_initial_events()[::20]
        labels, dump_time = [], time.monotonic() + self.generator.uniform(0, DUMP_INTERVAL_S)
        while not self.recorder.is_stopped():
            params = queries.build_params(self.generator, self.generator.choice(payments))
            if self.generator.random() < 0.7:
                params["merchant"] = queries.choose_merchant(self.generator)
            prefix = "PROFILE " * (self.generator.random() < 0.2)
            statements = [
                queries.build_statement(queries.choose_template(self.generator), params, prefix)
                for _ in range(self.generator.randint(2, 5))
            ]
            options = self.choose_options(labels)
            request = build_statements_read(statements, options)
            if time.monotonic() > dump_time:
                request = build_dump_read({**options, "timeout_ms": 3000})
                dump_time = time.monotonic() + DUMP_INTERVAL_S
            record = self.choose_connection().send_request(*request)
            if record["status"] == 200 and "at_epoch" not in options:
                labels.append((record["end"], record["reply"]["epoch"]))
            time.sleep(3 * self.config["client_delay_s"])

    def run_hub_readers(self) -> None:
        """Reads one hub on several connections at once, mostly at the last second's epochs.

        The repetition of a statement at an epoch costs the checker nothing.
        """
        epochs, payments = [], EventGenerator(self.config, self.name)

        def choose_statements() -> list[dict]:
            merchant = self.generator.choice([1, 2, 2, 3, 6, 7])
            payment = payments.generate_payment(merchant, workload.get_time_ms())
            params = queries.build_params(self.generator, payment)
            templates = [queries.choose_template(self.generator) for _ in range(3)]
            return [queries.build_statement(template, params) for template in templates]

        def send_reads(index: int, statements: list[dict], deadline: float) -> None:
            while time.monotonic() < deadline and not self.recorder.is_stopped():
                options = {"timeout_ms": 500}
                if index > 0 and epochs:
                    options["at_epoch"] = self.generator.choice(epochs[-3 * index**2 :])
                request = build_statements_read(2 * statements, options)
                record = self.choose_connection(index).send_request(*request)
                if record["status"] == 200 and index == 0:
                    epochs.append(record["reply"]["epoch"])
                time.sleep(self.config["client_delay_s"] * (1 if index else 4))

        with ThreadPoolExecutor(PIPELINE_DEPTH) as pool:
            while not self.recorder.is_stopped():
                arguments = choose_statements(), time.monotonic() + HUB_READ_DURATION_S
                calls = [pool.submit(send_reads, n, *arguments) for n in range(PIPELINE_DEPTH)]
                for call in calls:
                    call.result()


if __name__ == "__main__":
    getattr(PaymentsClient(Path(sys.argv[1]), sys.argv[3]), sys.argv[2])()
