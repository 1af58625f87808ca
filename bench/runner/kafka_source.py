"""The Kafka source of `scripts/bench --kafka`."""

import contextlib
import json
import time
from pathlib import Path
from typing import Iterator, Optional

from .cluster import Cluster, run_command
from .system import REPOSITORY_ROOT, BenchmarkError, log_progress

TOPIC = "payments"
# The oracle needs one total order, so all events are in one partition.
TOPIC_STREAM = f"{TOPIC}/0"
LOCAL_BROKERS = "local"
START_TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def open_brokers(brokers: Optional[str], directory: Path) -> Iterator[Optional[str]]:
    """Yields `brokers`, or for LOCAL_BROKERS the addresses of a new Kafka cluster with TOPIC."""
    if brokers != LOCAL_BROKERS:
        yield brokers
        return
    # Of the scripts that import this module, only scripts/bench has tests/ in its path.
    from peers.kafka.brokers import KafkaCluster

    log_progress("Starting three Kafka brokers")
    command = ["scripts/install-maven-packages", "tests/peers/kafka/pom.xml", "build/kafka"]
    run_command(command, cwd=REPOSITORY_ROOT)
    with KafkaCluster(directory / "kafka") as kafka:
        kafka.create_topic(TOPIC)
        yield kafka.brokers


def start_source(cluster: Cluster, brokers: str) -> None:
    path = f"/v1/sources/{TOPIC}"
    definition = {"brokers": brokers, "topic": TOPIC, "start": "earliest", "on_invalid": "halt"}
    cluster.send_request(path, "PUT", json.dumps(definition).encode())
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while (status := json.loads(cluster.send_request(path)))["state"] != "running":
        if status["state"] == "halted" or time.monotonic() > deadline:
            raise BenchmarkError(f"source {TOPIC} is {status['state']}: {status['error']}")
        time.sleep(0.1)
