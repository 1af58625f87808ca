"""A backfill of 100 partitions with batches of 100 KB is many times slower than with 0.2.0's limit.

Control: the same messages in 4 partitions. Needs build/kafka.
"""

import contextlib
import time
from pathlib import Path

from client_harness import IS_CONTROL, run_reproduction
from harness.cluster import Cluster
from harness.kafka_source import Source
from peers.kafka.brokers import KafkaCluster

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {}}}, "edges": {}}
MAPPING = [{"op": "upsert_node", "label": "Card", "id": "value.id"}]
PARTITION_COUNT = 4 if IS_CONTROL else 100


def measure_backfill(source: Source, properties: dict[str, str]) -> float:
    start_time = time.monotonic()
    source.put_definition(topic="cards", mapping=MAPPING, properties=properties)
    source.wait_for_status(
        lambda status: status["state"] == "running" and status["lag_offsets"] == 0, "no lag"
    )
    duration_s = time.monotonic() - start_time
    source.delete_definition()
    return duration_s


def reproduce_bug(directory: Path, stack: contextlib.ExitStack) -> tuple[bool, str]:
    kafka = stack.enter_context(KafkaCluster(directory / "kafka", 1))
    cluster = stack.enter_context(Cluster(directory / "graph", partitions=2, replicas=1))
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    kafka.create_topic("cards", PARTITION_COUNT)
    records = [
        {"partition": index % PARTITION_COUNT, "value": {"id": index, "padding": "x" * 100_000}}
        for index in range(300)
    ]
    for _ in range(4):
        kafka.produce_records("cards", records)
    old_limit = {"fetch.message.max.bytes": "1048576"}
    reference_s = measure_backfill(Source(client, "reference", kafka.brokers), old_limit)
    default_s = measure_backfill(Source(client, "default", kafka.brokers), {})
    description = f"{default_s:.1f} s by default, {reference_s:.1f} s with 1 MiB for each partition"
    return default_s > 3 * reference_s, description


run_reproduction(reproduce_bug)
