"""A Kafka source's memory stays within its gateway's limits."""

import gzip

import pytest

from harness.kafka_mock import MockKafka
from harness.kafka_source import Source
from harness.memory_limits import (
    compute_limit_bytes,
    read_memory_bytes,
    set_memory_limit,
    skip_under_sanitizer,
)
from harness.scripted_broker import (
    PRODUCER_ID,
    TRANSACTIONAL,
    PartitionLog,
    ScriptedBroker,
    compute_crc32c,
    pack_fields,
    pack_varint,
)

GZIP_ATTRIBUTE = 1
BATCH_COUNT = 800
PADDING = b" " * (512 << 10)
FETCH_KIBIBYTES = [16, 32, 64, 128, 256, 512, 1024]


def make_compressed_log(key: bytes, value: bytes, is_transactional: bool = False) -> PartitionLog:
    record = bytes(3) + pack_varint(len(key)) + key + pack_varint(len(value)) + value + bytes(1)
    attributes = GZIP_ATTRIBUTE | TRANSACTIONAL * is_transactional
    producer_id = PRODUCER_ID if is_transactional else -1
    body = pack_fields("hiqqqhii", attributes, 0, 0, 0, producer_id, 0, 0, 1)
    body += gzip.compress(pack_varint(len(record)) + record)
    tail = pack_fields("iibI", len(body) + 9, 0, 2, compute_crc32c(body)) + body
    return PartitionLog([pack_fields("q", offset) + tail for offset in range(BATCH_COUNT)])


@pytest.mark.parametrize(
    "key, value", [(b"k", b"[]" + PADDING), (PADDING, b"[]")], ids=["value", "key"]
)
def test_fetch_is_decompressed_only_up_to_the_queue_limit(
    start_cluster, key: bytes, value: bytes
) -> None:
    """One fetch of 0.5 MiB holds 400 MiB."""
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    pid = cluster.get_nodes("gateway")[0]["pid"]
    skip_under_sanitizer(pid)
    start_bytes = read_memory_bytes(pid, "VmHWM")
    with ScriptedBroker("orders") as broker:
        broker.partitions.append(make_compressed_log(key, value))
        source = Source(cluster.create_client(), "orders", broker.brokers)
        source.put_definition(properties={"queued.max.messages.kbytes": "8192"})
        source.wait_for_offsets([BATCH_COUNT])
    assert read_memory_bytes(pid, "VmHWM") - start_bytes < 200 << 20


def test_transactional_backlog_stays_within_the_queue_limits(start_cluster) -> None:
    """A second client reads all partitions again for their commit markers (CRASH-466)."""
    partition_count, transaction_count, transaction_size = 64, 8, 16
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    pid = cluster.get_nodes("gateway")[0]["pid"]
    skip_under_sanitizer(pid)
    start_bytes = read_memory_bytes(pid, "VmHWM")
    batches = make_compressed_log(b"k", b"[]" + b" " * (16 << 10), is_transactional=True).batches
    log = PartitionLog()
    for _ in range(transaction_count):
        log.batches += batches[len(log.batches) :][:transaction_size]
        log.append_transaction([])
    with ScriptedBroker("orders") as broker:
        broker.partitions += [log] * partition_count
        source = Source(cluster.create_client(), "orders", broker.brokers)
        source.put_definition(properties={"queued.max.messages.kbytes": "8192"})
        source.wait_for_offsets([len(log.batches)] * partition_count)
    assert read_memory_bytes(pid, "VmHWM") - start_bytes < 140 << 20


def test_fetch_size_follows_the_decompressed_part(start_cluster) -> None:
    """Each fetch of the full 1 MiB would transfer the discarded batches again (CRASH-430)."""
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    large_batches = make_compressed_log(b"k", b"[]" + PADDING).batches[:8]
    small_batches = make_compressed_log(b"k", b"[]").batches[8:16]
    with ScriptedBroker("orders") as broker:
        log = PartitionLog(large_batches)
        broker.partitions.append(log)
        source = Source(cluster.create_client(), "orders", broker.brokers)
        source.put_definition(properties={"queued.max.messages.kbytes": "1024"})
        source.wait_for_offsets([len(log.batches)])
        for batch in small_batches:
            with broker.lock:
                log.batches.append(batch)
            source.wait_for_offsets([len(log.batches)])
        with broker.lock:
            assert broker.requested_sizes == {kibibytes << 10 for kibibytes in FETCH_KIBIBYTES}


def test_threads_of_a_source_fit_a_small_data_limit(start_cluster) -> None:
    """With stacks of 8 MiB, the clients of five brokers exceed the limit (CRASH-433)."""
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    pid = cluster.get_nodes("gateway")[0]["pid"]
    skip_under_sanitizer(pid)
    set_memory_limit(pid, compute_limit_bytes(pid, 100 << 20))
    start_bytes = read_memory_bytes(pid)
    with MockKafka(broker_count=5) as kafka:
        kafka.create_topic("orders", 5)
        for partition in range(5):
            kafka.produce_messages("orders", partition, [b"[]" + PADDING] * 2)
        source = Source(cluster.create_client(), "orders", kafka.brokers)
        source.put_definition()
        source.wait_for_offsets([2] * 5)
        assert read_memory_bytes(pid) - start_bytes < 64 << 20
