"""Usage: python3 -m history.clients DIRECTORY FUNCTION NAME. Runs one recorded HTTP client."""

import itertools
import json
import random
import sys
import secrets
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Optional

from harness.client import format_events
from harness.events import upsert_node
from history import schema_changes, workload
from history.recorder import Connection, Recorder

PIPELINE_DEPTH = 4
INGEST_TIMEOUT_MS = 1000
# Any range of this many different events conflicts, however old it is.
FINGERPRINT_INTERVAL = 1000
OVERLOAD_DURATION_S = 8
OVERLOAD_CONNECTION_COUNT = 24


class RecordedClient:
    def __init__(self, directory: Path, name: str):
        self.name, self.recorder = name, Recorder(directory)
        self.config = self.recorder.load_config()
        self.generator = random.Random(f"{self.config['seed']} {name}")
        self.connection_sets = [{} for _ in range(PIPELINE_DEPTH)]
        self.events = []
        self.command_start = 0.0  # When the current command requested its command_epoch.

    def choose_connection(self, set_index: int = 0) -> Connection:
        gateway = self.generator.choice(self.recorder.load_config()["gateways"])
        connections = self.connection_sets[set_index]
        return connections.setdefault(gateway["id"], Connection(self.recorder, gateway))

    def send_command(self, path: str, body: dict, identity: dict) -> dict:
        """Sends one copy of a PUT. `identity` starts empty, and is shared by all its copies."""
        connection = self.choose_connection()
        record = connection.send_request({"kind": "epoch"}, "GET", "/v1/epoch")
        if record["status"] == 200:
            if not identity:
                self.command_start = record["start"]
            identity.setdefault("command_epoch", record["reply"]["epoch"])
            identity.setdefault("command_id", secrets.randbits(63) + 1)
            path += ("&" if "?" in path else "?") + urllib.parse.urlencode(identity)
        elif record["status"] != 404:  # A gateway of release 0.3.0 or earlier lacks the route.
            return record
        record = {"kind": "schema"} | ({"command_start": self.command_start} if identity else {})
        record = connection.send_request(record, "PUT", path, json.dumps(body))
        if workload.RESTORE_CONFLICT_TEXT in record["reply"].get("error", {}).get("message", ""):
            identity.clear()  # The command is refused for good, so the next copy is a new one.
        return record

    def choose_refused_token(self, wrong_role: str) -> dict:
        """Returns the fields of a record whose request must fail for its token."""
        config = self.recorder.load_config()
        tokens = {"unauthenticated": [None, "x" * 40, *config["revoked_tokens"]]}
        tokens["forbidden"] = [config["tokens"][wrong_role]]
        defect = self.generator.choice(list(tokens))
        return {"defect": defect, "token": self.generator.choice(tokens[defect])}

    def append_events(self, events: list[dict]) -> None:
        entries = [[event] for event in events]
        record = {"kind": "log", "stream": self.name, "entries": entries}
        self.recorder.write_record({**record, "start": time.monotonic()})
        self.events += events

    def post_events(self, set_index: int, first: int, last: int, wait: str, defect=None) -> dict:
        """`defect` is "conflict", "invalid" or "token" for a request that must be refused."""
        if self.name == "bulk" and defect:
            body = format_events((last - first + 1) * [{"op": "noop"}], first)
        elif self.name == "bulk":
            body = workload.format_bulk_events(first, last)
        else:
            events = self.events[first - 1 : last]
            if defect:
                label = "Undeclared" if defect == "invalid" else "Item"
                events[-1] = {"op": "upsert_node", "label": label, "id": "x", "props": {"mark": 1}}
            body = format_events(events, first)
        record = {"kind": "ingest", "stream": self.name, "first": first, "last": last}
        record.update(wait=wait, defect=defect, timeout_ms=INGEST_TIMEOUT_MS)
        if defect == "token":
            record.update(self.choose_refused_token("read"))
        path = f"/v1/streams/{self.name}/events?wait={wait}&timeout_ms={INGEST_TIMEOUT_MS}"
        return self.choose_connection(set_index).send_request(record, "POST", path, body)

    def run_producer(self) -> None:
        """Sends consecutive requests at once, in random order, and replays with new boundaries."""
        is_bulk = self.name == "bulk"
        accepted_seq = 0
        with ThreadPoolExecutor(PIPELINE_DEPTH) as pool:
            while not self.recorder.is_stopped():
                max_size = self.recorder.load_config()["bulk_request_size"] if is_bulk else 12
                is_replay = self.generator.random() < 0.2
                first = max(1, accepted_seq + 1 - is_replay * self.generator.randrange(40))
                wait = "accepted" if self.name in ("bulk", "a") else "acknowledged"
                requests = []
                for set_index in range(PIPELINE_DEPTH):
                    last = first + self.generator.randrange(max_size)
                    requests.append((set_index, first, last, wait))
                    first = last + 1
                if not is_bulk:
                    positions = range(len(self.events) + 1, first)
                    self.append_events(
                        [workload.generate_event(self.generator, self.name, n) for n in positions]
                    )
                    if self.generator.random() < 0.05:
                        self.post_events(0, requests[0][1], first - 1, wait, "invalid")
                    if self.config["tokens"] and self.generator.random() < 0.05:
                        self.post_events(0, requests[0][1], first - 1, wait, "token")
                    if accepted_seq and self.generator.random() < 0.05:
                        seq = self.generator.choice([1, max(1, accepted_seq - 300), accepted_seq])
                        self.post_events(0, seq, seq, wait, "conflict")
                elif accepted_seq >= FINGERPRINT_INTERVAL and self.generator.random() < 0.05:
                    seq = self.generator.randint(FINGERPRINT_INTERVAL, accepted_seq)
                    self.post_events(0, seq - FINGERPRINT_INTERVAL + 1, seq, wait, "conflict")
                self.generator.shuffle(requests)
                records = list(pool.map(lambda request: self.post_events(*request), requests))
                if self.generator.random() < 0.1:
                    record = {"kind": "position", "stream": self.name, "timeout_ms": 500}
                    path = f"/v1/streams/{self.name}?timeout_ms=500"
                    records.append(self.choose_connection().send_request(record, "GET", path))
                for reply in (record["reply"] for record in records):
                    seq = reply.get("accepted_seq", reply.get("acknowledged_seq", 0))
                    accepted_seq = max(accepted_seq, seq)
                time.sleep(self.config["client_delay_s"])

    def complete_step(self, fields: dict, send_request) -> Optional[int]:
        """Retries until it returns the acknowledgement's epoch, or None at the end of the run."""
        step = {"kind": "schema_step", "start": time.monotonic(), "epoch": None, **fields}
        while not step["epoch"] and not self.recorder.is_stopped():
            step["epoch"] = send_request()["reply"].get("epoch")
        self.recorder.write_record(step)
        return step["epoch"]

    def run_schema_reader(self) -> None:
        epochs = []
        while not self.recorder.is_stopped():
            options = {"timeout_ms": 500}
            if epochs and self.generator.random() < 0.4:
                options["at_epoch"] = self.generator.choice(epochs[-100:])
            record, *request = build_read(schema_changes.STATEMENTS, options)
            record.update(kind="schema_read", statements=None, defect="undeclared")
            reply = self.choose_connection().send_request(record, *request)["reply"]
            if "epoch" in reply and "at_epoch" not in options:
                epochs.append(reply["epoch"])
            time.sleep(2 * self.config["client_delay_s"])

    def run_schema_changes(self) -> None:
        """Uses each schema version on a random gateway as soon as it is acknowledged.

        Each version adds a label, so a delayed request for an earlier version is refused.
        """
        steps = schema_changes.StepGenerator(self.generator)
        for version in itertools.count(1):
            schema, identity = workload.build_schema(version), {}
            self.complete_step(
                steps.change_schema(schema),
                lambda: self.send_command("/v1/schema?allow_data_loss=true", schema, identity),
            )
            label, first = f"Added{version}", len(self.events) + 1
            events = [steps.generate_event() for _ in range(40)]
            self.append_events([upsert_node((label, 1), rank=version), *events])
            epoch = self.complete_step(
                {"events": events},
                lambda: self.post_events(0, first, len(self.events), "acknowledged"),
            )
            if not epoch:
                return
            options = {"min_epoch": epoch, "timeout_ms": 500}
            statement = {"template": "added_label", "params": {"value": version}}
            statement["query"] = f"MATCH (a:{label}) RETURN a.rank"
            request = build_read([statement], {**options, "include_positions": True})
            self.choose_connection().send_request(*request)
            time.sleep(1)
            if self.recorder.is_stopped():
                return

    def run_reader(self) -> None:
        labels = []
        while not self.recorder.is_stopped():
            positions = labels[-1]["positions"] if labels else {}
            requests = [
                build_read(
                    [
                        workload.generate_statement(self.generator, positions)
                        for _ in range(self.generator.choice([1, 1, 1, 4]))
                    ],
                    workload.generate_options(self.generator, labels),
                )
                for _ in range(self.generator.choice([1, 1, 1, 5]))
            ]
            if self.config["tokens"] and self.generator.random() < 0.02:
                self.generator.choice(requests)[0].update(self.choose_refused_token("ingest"))
            connection = self.choose_connection()
            for record in connection.send_pipeline(requests):
                reply = record["reply"]
                if "positions" in reply and "at_epoch" not in record["options"]:
                    labels.append({"epoch": reply["epoch"], "positions": reply["positions"]})
                elif "epoch" in reply and "positions" not in reply:
                    options = {"at_epoch": reply["epoch"], "include_positions": True}
                    statement = {"template": "constant", "params": {}}
                    request = build_read([statement], {**options, "timeout_ms": 200})
                    connection.send_request(*request)
            time.sleep(self.config["client_delay_s"] / 10)

    def run_overload(self) -> None:
        """Keeps more expensive queries in flight than the cluster can answer in their timeouts."""
        deadline = time.monotonic() + OVERLOAD_DURATION_S

        def send_batches(gateway: dict) -> None:
            connection = Connection(self.recorder, gateway)
            while time.monotonic() < deadline:
                template = self.generator.choice(["long_expression", "bulk_in", "bulk_top"])
                statements = 50 * [{"template": template, "params": {}}]
                options = workload.generate_options(self.generator, [])
                connection.send_request(*build_read(statements, options))

        gateways = self.generator.choices(self.config["gateways"], k=OVERLOAD_CONNECTION_COUNT)
        with ThreadPoolExecutor(len(gateways)) as pool:
            list(pool.map(send_batches, gateways))


def build_read(statements: list[dict], options: dict) -> tuple:
    """Returns the arguments of Connection.send_request."""
    queries = [
        {"query": item.get("query") or workload.QUERIES[item["template"]], "params": item["params"]}
        for item in statements
    ]
    record = {"kind": "read", "statements": statements, "options": options}
    record["timeout_ms"] = options["timeout_ms"]
    if len(queries) == 1:
        return record, "POST", "/v1/query", json.dumps({**queries[0], **options})
    return record, "POST", "/v1/queries", json.dumps({"queries": queries, **options})


if __name__ == "__main__":
    getattr(RecordedClient(Path(sys.argv[1]), sys.argv[3]), sys.argv[2])()
