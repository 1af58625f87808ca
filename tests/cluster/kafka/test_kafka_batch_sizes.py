"""A source adapts the sizes of its fetches and of its batches."""

import resource

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from cluster.kafka.test_kafka_protocol import broker, cluster, source  # noqa: F401
from cluster.memory.test_resource_limits import get_storage_node, read_memory_bytes
from harness.client import wait_until
from harness.events import upsert_edge
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from harness.scripted_broker import PartitionLog, ScriptedBroker


@pytest.mark.parametrize("message_bytes", [15_000, 100_000], ids=["full", "oversized"])
def test_fetch_grows_to_the_size_of_the_batches(
    broker: ScriptedBroker, source: Source, message_bytes: int  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message(b"[]".ljust(message_bytes))
    broker.partitions += [log] * 160
    source.put_definition()
    source.wait_for_offsets([1] * 160)
    wait_until(lambda: len(broker.requested_sizes) > 1, "second fetch size")
    assert min(broker.requested_sizes) < 100_000 < max(broker.requested_sizes) < 300_000


def test_batch_that_exceeds_the_remaining_memory_is_divided(
    kafka: MockKafka, start_cluster  # noqa: F811
) -> None:
    """An edge is charged for every property of its type."""
    small_cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    orders = Source(small_cluster.create_client(), "orders", kafka.brokers)
    edge_type = {"endpoints": [["A", "A"]], "props": {f"p{index}": "int" for index in range(1000)}}
    orders.client.put_schema({"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}})
    pid = get_storage_node(small_cluster)["pid"]
    limit_bytes = (read_memory_bytes(pid, "VmData") + (150 << 20)) * 3 // 2
    resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    kafka.create_topic("orders", 1)
    kafka.produce_messages("orders", 0, range(500))
    mapping = [upsert_edge("E", ("A", "value"), ("A", index)) for index in range(40)]
    orders.put_definition(mapping=mapping)
    orders.wait_for_offsets([500])
    assert orders.client.fetch_rows("MATCH ()-[e:E]->() RETURN count(e)") == [[20_000]]
