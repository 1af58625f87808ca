"""The Kafka source of `scripts/bench --kafka`."""

import contextlib
import json
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Optional

from .cluster import Cluster, run_command
from .system import PROFILE_SCHEMAS, REPOSITORY_ROOT, BenchmarkError, log_progress

TOPIC = "payments"
# The oracle needs one total order, so all events are in one partition.
TOPIC_STREAM = f"{TOPIC}/0"
LOCAL_BROKERS = "local"
START_TIMEOUT_SECONDS = 60
SOURCE_PATH = f"/v1/sources/{TOPIC}"
MAPPING_PATH = REPOSITORY_ROOT / "bench/payments/mapping.json"
AVRO_SCHEMA_PATH = REPOSITORY_ROOT / "bench/payments/business_message.avsc"


@dataclass
class Brokers:
    addresses: str
    local_cluster: Any = None  # The KafkaCluster, if this benchmark has started it.
    registry: Any = None  # The RegistryServer, if the messages are Avro.
    avro_schema_id: Optional[int] = None

    def get_driver_arguments(self) -> list:
        avro_arguments = ["--avro-schema-id", self.avro_schema_id] if self.registry else []
        return ["--kafka-brokers", self.addresses, *avro_arguments]

    @contextlib.contextmanager
    def kill_registry(self) -> Iterator[None]:
        """Restarts it afterwards."""
        self.registry.kill_process()
        yield
        self.registry.start_process()

    @contextlib.contextmanager
    def kill_partition_leader(self) -> Iterator[None]:
        """Restarts it afterwards, and waits until it is an in-sync replica."""
        kafka = self.local_cluster
        broker_id = kafka.wait_for_partition(TOPIC)["leader_id"]
        kafka.stop_broker(broker_id, signal.SIGKILL)
        yield
        kafka.start_brokers([broker_id])
        kafka.wait_for_partition(TOPIC, in_sync_count=len(kafka.broker_ids))


def install_peer(name: str) -> None:
    command = ["scripts/install-maven-packages", f"tests/peers/{name}/pom.xml", f"build/{name}"]
    run_command(command, cwd=REPOSITORY_ROOT)


@contextlib.contextmanager
def open_brokers(
    brokers: Optional[str], message_format: str, directory: Path
) -> Iterator[Optional[Brokers]]:
    """Yields `brokers`, or for LOCAL_BROKERS a new Kafka cluster with TOPIC."""
    if brokers != LOCAL_BROKERS:
        yield Brokers(brokers) if brokers else None
        return
    # Of the scripts that import this module, only scripts/bench has tests/ in its path.
    from peers.kafka.brokers import KafkaCluster
    from peers.registry.registry_server import RegistryServer

    log_progress("Starting three Kafka brokers")
    install_peer("kafka")
    with KafkaCluster(directory / "kafka") as kafka:
        # Broker 1 is the only controller. As the last replica it never leads, so it is not killed.
        kafka.create_topic(TOPIC, broker_ids=kafka.broker_ids[::-1])
        registry = schema_id = None
        if message_format == "avro":
            log_progress("Starting a schema registry")
            install_peer("registry")
            registry = RegistryServer(kafka)
            schema = json.loads(AVRO_SCHEMA_PATH.read_text())
            schema_id = registry.register_avro_schema(f"{TOPIC}-value", schema)
        yield Brokers(kafka.brokers, kafka, registry, schema_id)


def adapt_mapping_to_checkout(mapping: list[dict]) -> None:
    """Adds pending payments, and makes each change of a payment conditional."""

    def find_entry(message_type: str) -> dict:
        return next(entry for entry in mapping if f"'{message_type}'" in entry["when"])

    properties = find_entry("authorization")["props"]
    del properties["declined"]
    review = find_entry("review")
    review["if_exists"] = find_entry("adjustment")["if_exists"] = True
    status = {"status": properties["status"]}
    mapping += [
        review | {"when": "value.type = 'settlement'", "props": review["props"] | status},
        review | {"when": "value.type = 'status_change'", "props": status},
    ]


def load_mapping(profile: str) -> list[dict]:
    """Returns the mapping without the properties that only another profile has."""
    schema = json.loads(PROFILE_SCHEMAS[profile].read_text())
    mapping = json.loads(MAPPING_PATH.read_text())
    if profile == "checkout":
        adapt_mapping_to_checkout(mapping)
    for entry in mapping:
        element = (
            schema["edges"][entry["type"]] if "type" in entry else schema["nodes"][entry["label"]]
        )
        for name in entry.get("props", {}).keys() - element.get("props", {}).keys():
            del entry["props"][name]
    return mapping


def fetch_source_status(cluster: Cluster) -> dict:
    return json.loads(cluster.send_request(SOURCE_PATH))


def start_source(cluster: Cluster, brokers: Brokers, profile: str) -> None:
    definition: dict = {
        "brokers": brokers.addresses,
        "topic": TOPIC,
        "start": "earliest",
        "node_deletes": "ordered",
        "mapping": load_mapping(profile),
    }
    if brokers.registry:
        definition |= {"value_format": "avro", "schema_registry": {"url": brokers.registry.url}}
    cluster.send_request(SOURCE_PATH, "PUT", json.dumps(definition).encode())
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while (status := fetch_source_status(cluster))["state"] != "running":
        if status["state"] == "halted" or time.monotonic() > deadline:
            raise BenchmarkError(f"source {TOPIC} is {status['state']}: {status['error']}")
        time.sleep(0.1)
