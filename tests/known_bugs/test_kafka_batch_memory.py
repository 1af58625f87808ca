"""A gateway decompresses each batch of a Kafka topic whole."""

import gzip
from collections.abc import Callable

from cluster.memory.test_kafka_memory import GZIP_ATTRIBUTE, PADDING
from harness.cluster import Cluster
from harness.kafka_source import Source
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import read_memory_bytes, skip_under_sanitizer
from harness.scripted_broker import (
    PartitionLog,
    ScriptedBroker,
    compute_crc32c,
    pack_fields,
    pack_varint,
)

RECORD_COUNT = 600


def make_compressed_batch() -> bytes:
    """RECORD_COUNT messages without events, which decompress from 0.3 MiB to 300 MiB."""
    value = b"[]" + PADDING
    tail = pack_varint(-1) + pack_varint(len(value)) + value + bytes(1)
    records = (bytes(2) + pack_varint(offset) + tail for offset in range(RECORD_COUNT))
    body = pack_fields("hiqqqhii", GZIP_ATTRIBUTE, RECORD_COUNT - 1, 0, 0, -1, 0, 0, RECORD_COUNT)
    body += gzip.compress(b"".join(pack_varint(len(record)) + record for record in records))
    return pack_fields("qiibI", 0, len(body) + 9, 0, 2, compute_crc32c(body)) + body


@expect_bug("R23")
def test_batch_is_decompressed_only_up_to_the_queue_limit(
    start_small_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_small_cluster()
    pid = cluster.get_nodes("gateway")[0]["pid"]
    skip_under_sanitizer(pid)
    start_bytes = read_memory_bytes(pid, "VmHWM")
    with ScriptedBroker("orders") as broker:
        # The list has one element for each offset.
        broker.partitions.append(
            PartitionLog([b""] * (RECORD_COUNT - 1) + [make_compressed_batch()])
        )
        source = Source(cluster.create_client(), "orders", broker.brokers)
        source.put_definition(properties={"queued.max.messages.kbytes": "8192"})
        source.wait_for_offsets([RECORD_COUNT])
    growth_bytes = read_memory_bytes(pid, "VmHWM") - start_bytes
    if growth_bytes > 200 << 20:
        raise BugIsPresent(f"the peak grew by {growth_bytes >> 20} MiB with a queue of 8 MiB")
