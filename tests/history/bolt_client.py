"""Usage: python -m history.bolt_client DIRECTORY. Records one session of the official driver."""

import logging
import random
import sys
import time
from pathlib import Path

import neo4j

from history import workload
from history.recorder import Recorder

LABEL_FIELDS = ("epoch", "epoch_time", "age_ms", "closed", "positions")


def read_blocked_time_ms() -> float:
    """A clock that stands still while this thread runs or waits for a CPU."""
    run_queue_wait_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    return (time.monotonic_ns() - time.thread_time_ns() - run_queue_wait_ns) / 1e6


def run_transaction(session, statements: list[dict], options: dict) -> dict:
    """Returns the fields of a record, in the shape of a reply of POST /v1/queries."""
    results, labels, waits_ms = [], [], []
    metadata, timeout_s = dict(options), None
    if statements[0]["params"]["value"] % 2:  # The timeout has two spellings.
        timeout_s = metadata.pop("timeout_ms") / 1000
    try:
        with session.begin_transaction(metadata, timeout_s) as transaction:
            for statement in statements:
                query = workload.QUERIES[statement["template"]]
                start_ms = read_blocked_time_ms()
                try:
                    result = transaction.run(query, statement["params"])
                finally:
                    waits_ms.append(read_blocked_time_ms() - start_ms)
                results.append({"rows": result.values()})
                labels.append(result.consume().metadata)
        status, reply = 200, {name: labels[0][name] for name in LABEL_FIELDS}
        reply.update(results=results, epoch_time=reply["epoch_time"].to_native().isoformat())
    except neo4j.exceptions.Neo4jError as error:
        code = error.message.partition(":")[0]
        status, reply = -1, {"error": {"code": code, "message": error.message}}
    except neo4j.exceptions.DriverError:
        status, reply = 0, {}
        time.sleep(0.05)
    epochs = [label["epoch"] for label in labels]
    return dict(status=status, reply=reply, statement_epochs=epochs, statement_waits_ms=waits_ms)


def create_driver(config: dict) -> neo4j.Driver:
    options = {}
    if config["ca_path"]:
        options.update(encrypted=True, trusted_certificates=neo4j.TrustCustomCAs(config["ca_path"]))
        options["auth"] = neo4j.bearer_auth(config["tokens"]["read"])
    return neo4j.GraphDatabase.driver("neo4j://" + config["gateways"][0]["bolt"], **options)


def record_transaction(session, recorder: Recorder, generator: random.Random, labels: list) -> None:
    positions = labels[-1]["positions"] if labels else {}
    statements = [workload.generate_statement(generator, positions) for _ in range(3)]
    options = {**workload.generate_options(generator, labels), "include_positions": True}
    record = {"kind": "read", "session": "bolt", "start": time.monotonic()}
    record.update(run_transaction(session, statements, options), end=time.monotonic())
    record["gateway_ids"] = [gateway["id"] for gateway in recorder.load_config()["gateways"]]
    recorder.write_record({**record, "statements": statements, "options": options})
    if record["status"] == 200 and "at_epoch" not in options:
        labels.append({name: record["reply"][name] for name in ("epoch", "positions")})


def record_session(directory: Path) -> None:
    """A change of the configuration replaces the driver, and its bookmarks continue the session."""
    recorder, labels, bookmarks = Recorder(directory), [], None
    generator = random.Random(recorder.load_config()["seed"])
    while not recorder.is_stopped():
        config = recorder.load_config()
        with create_driver(config) as driver, driver.session(bookmarks=bookmarks) as session:
            while not recorder.is_stopped() and recorder.load_config() == config:
                record_transaction(session, recorder, generator, labels)
                time.sleep(config["client_delay_s"] / 10)
            bookmarks = session.last_bookmarks()


if __name__ == "__main__":
    logging.getLogger("neo4j").setLevel(logging.CRITICAL)
    record_session(Path(sys.argv[1]))
