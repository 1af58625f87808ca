"""A one-topic Kafka broker for what neither Apache Kafka nor the mock cluster offers: corrupt
batches, a protocol without topic ids and leader epochs, outdated metadata, chosen timestamps, and
any address. It serves consumers only.
"""

import contextlib
import io
import socketserver
import struct
import threading
import time
from dataclasses import dataclass, field

from harness.kafka_mock import encode_message

FETCH, LIST_OFFSETS, METADATA, API_VERSIONS, DESCRIBE_CONFIGS = 1, 2, 3, 18, 32
# librdkafka enables features by the ranges that a broker advertises, Produce (0) included, and
# sends the highest version of each request. Only that version is implemented.
MAX_VERSIONS = {0: 3, FETCH: 4, LIST_OFFSETS: 2, METADATA: 2, 11: 0, API_VERSIONS: 0}
OFFSET_OUT_OF_RANGE, UNKNOWN_TOPIC, UNSUPPORTED_VERSION = 1, 3, 35
LOG_APPEND_TIME, TRANSACTIONAL, CONTROL = 8, 16, 32
ATTRIBUTES_INDEX = 22  # Of the byte with these flags in a record batch.
TIMESTAMP_INDEX = 27  # Of the first timestamp in a record batch.
PRODUCER_ID = 7


def pack_fields(layout: str, *values) -> bytes:
    return struct.pack(">" + layout, *values)


def pack_string(text: str) -> bytes:
    return pack_fields("h", len(text)) + text.encode()


def pack_array(elements: list[bytes]) -> bytes:
    return pack_fields("i", len(elements)) + b"".join(elements)


def pack_varint(number: int) -> bytes:
    number, output = (number << 1) ^ (number >> 63), b""
    while number >= 128:
        number, output = number >> 7, output + bytes([number & 127 | 128])
    return output + bytes([number])


def read_fields(stream, layout: str) -> tuple:
    return struct.unpack(">" + layout, stream.read(struct.calcsize(">" + layout)))


def read_string(stream) -> str:
    return stream.read(max(0, *read_fields(stream, "h"))).decode()


def read_partition_requests(stream, layout: str) -> list[tuple]:
    read_fields(stream, "i")  # The topic count, which is 1.
    read_string(stream)
    return [read_fields(stream, layout) for _ in range(*read_fields(stream, "i"))]


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc ^ 0xFFFFFFFF


@dataclass
class PartitionLog:
    batches: list[bytes] = field(default_factory=list)  # One record each; empty if compacted.
    aborted_offsets: list[int] = field(default_factory=list)  # The first of each transaction.
    stable_offset: int | None = None  # The first offset of an open transaction.
    max_result_bytes: int | None = None  # A longer fetch result ends with a partial batch.

    def append_record(
        self,
        key: bytes | None,
        value: bytes | None,
        attributes: int = 0,
        timestamp_ms: int = 0,
        producer_id: int = PRODUCER_ID,
    ) -> None:
        record = bytes(3) + (pack_varint(-1) if key is None else pack_varint(len(key)) + key)
        record += (pack_varint(-1) if value is None else pack_varint(len(value)) + value) + bytes(1)
        producer_id = producer_id if attributes & TRANSACTIONAL else -1
        times = (timestamp_ms, timestamp_ms)
        body = pack_fields("hiqqqhii", attributes, 0, *times, producer_id, 0, 0, 1)
        body += pack_varint(len(record)) + record
        header = pack_fields("qiibI", len(self.batches), len(body) + 9, 0, 2, compute_crc32c(body))
        self.batches.append(header + body)

    def append_message(self, message, timestamp_ms: int = 0) -> None:
        self.append_record(None, encode_message(message), timestamp_ms=timestamp_ms)

    def append_transaction(self, messages: list, is_committed: bool = True) -> None:
        if not is_committed:
            self.aborted_offsets.append(len(self.batches))
        self.append_transactional_messages(messages)
        self.append_marker(is_committed)

    def append_transactional_messages(self, messages: list, producer_id: int = PRODUCER_ID) -> None:
        for message in messages:
            value = encode_message(message)
            self.append_record(None, value, TRANSACTIONAL, producer_id=producer_id)

    def append_marker(self, is_committed: bool, producer_id: int = PRODUCER_ID) -> None:
        """Does not add to `aborted_offsets`."""
        key = pack_fields("hh", 0, is_committed)
        self.append_record(key, bytes(6), TRANSACTIONAL | CONTROL, producer_id=producer_id)

    def list_aborted_offsets(self, fetch_offset: int) -> list[int]:
        """Of the transactions whose marker is not below `fetch_offset`."""

        def is_marker(batch: bytes) -> bool:
            return bool(batch and batch[ATTRIBUTES_INDEX] & CONTROL)

        return [
            offset
            for offset in self.aborted_offsets
            if not any(map(is_marker, self.batches[offset:fetch_offset]))
        ]

    def get_end_offset(self, is_read_committed: bool) -> int:
        if is_read_committed and self.stable_offset is not None:
            return self.stable_offset
        return len(self.batches)

    def find_offset_at(self, timestamp_ms: int) -> int:
        """Of the first record at or after `timestamp_ms`, or -1."""
        for offset, batch in enumerate(self.batches):
            if batch and struct.unpack_from(">q", batch, TIMESTAMP_INDEX)[0] >= timestamp_ms:
                return offset
        return -1

    def pack_fetch_result(self, fetch_offset: int, is_read_committed: bool) -> bytes:
        end_offset = len(self.batches)
        stable_offset = end_offset if self.stable_offset is None else self.stable_offset
        limit = stable_offset if is_read_committed else end_offset
        records = b"".join(self.batches[fetch_offset:limit])[: self.max_result_bytes]
        error = OFFSET_OUT_OF_RANGE * (fetch_offset > end_offset)
        offsets = self.list_aborted_offsets(fetch_offset) if is_read_committed else []
        aborted = pack_array([pack_fields("qq", PRODUCER_ID, offset) for offset in offsets])
        header = pack_fields("hqq", error, end_offset, stable_offset)
        return header + aborted + pack_fields("i", len(records)) + records


class BrokerConnection(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        generation = self.server.connection_generation
        with contextlib.suppress(OSError, struct.error):
            while not self.server.is_stopped:
                request = io.BytesIO(self.rfile.read(*read_fields(self.rfile, "i")))
                api_key, version, correlation_id = read_fields(request, "hhi")
                read_string(request)
                time.sleep(0.02 * (api_key == FETCH))
                with self.server.lock:
                    if generation != self.server.connection_generation:
                        return
                    body = self.build_response(api_key, version, request)
                self.wfile.write(pack_fields("ii", len(body) + 4, correlation_id) + body)

    def build_response(self, api_key: int, version: int, request) -> bytes:
        if api_key == API_VERSIONS:
            versions = MAX_VERSIONS | ({DESCRIBE_CONFIGS: 0} if self.server.cleanup_policy else {})
            ranges = [pack_fields("hhh", key, 0, limit) for key, limit in versions.items()]
            if version > 0:
                return pack_fields("h", UNSUPPORTED_VERSION) + pack_array([])
            return pack_fields("h", 0) + pack_array(ranges)
        if api_key == METADATA:
            return self.build_metadata()
        if api_key == DESCRIBE_CONFIGS:
            return self.build_topic_settings()
        logs = self.server.partitions
        if api_key == FETCH:
            is_read_committed = read_fields(request, "iiiib")[-1]
            requests = read_partition_requests(request, "iqi")
            self.server.requested_sizes.update(size for _, _, size in requests)
            if not is_read_committed:
                self.server.uncommitted_fetch_sizes.add(len(requests))
            results = [
                pack_fields("i", index) + logs[index].pack_fetch_result(offset, is_read_committed)
                for index, offset, _ in requests
            ]
        else:
            is_read_committed = read_fields(request, "ib")[-1]
            end_offsets = self.server.reported_end_offsets or [
                log.get_end_offset(is_read_committed) for log in logs
            ]

            def find_offset(index: int, timestamp: int) -> int:
                if timestamp >= 0:
                    return logs[index].find_offset_at(timestamp)
                return end_offsets[index] * (timestamp == -1)

            results = [
                pack_fields("ihqq", index, 0, -1, find_offset(index, timestamp))
                for index, timestamp in read_partition_requests(request, "iq")
            ]
        return bytes(4) + pack_array([pack_string(self.server.topic) + pack_array(results)])

    def build_topic_settings(self) -> bytes:
        settings = {"cleanup.policy": self.server.cleanup_policy, **self.server.election_settings}
        settings["delete.retention.ms"] = str(self.server.tombstone_retention_ms)
        entries = [
            pack_string(name) + pack_string(value) + bytes(3) for name, value in settings.items()
        ]
        topic = pack_fields("hhb", 0, -1, 2) + pack_string(self.server.topic) + pack_array(entries)
        return bytes(4) + pack_array([topic])

    def build_metadata(self) -> bytes:
        replicas = self.server.replicas
        brokers = [
            pack_fields("i", replica.broker_id)
            + pack_string(replica.server_address[0])
            + pack_fields("ih", replica.server_address[1], -1)
            for replica in replicas
            if not self.server.is_fenced
        ]
        leader_id = -1 if self.server.is_fenced else replicas[0].broker_id
        replica_ids = pack_array([pack_fields("i", replica.broker_id) for replica in replicas])
        in_sync_ids = pack_array(
            [
                pack_fields("i", replica.broker_id)
                for replica in replicas[: self.server.in_sync_count]
            ]
        )
        partitions = [
            pack_fields("hii", 0, index, leader_id) + replica_ids + in_sync_ids
            for index in range(len(self.server.partitions))
        ]
        topic = pack_fields("h", 0 if partitions else UNKNOWN_TOPIC) + pack_string(
            self.server.topic
        )
        topic += bytes(1) + pack_array(partitions)
        return (
            pack_array(brokers)
            + pack_string("scripted")
            + pack_fields("i", 1)
            + pack_array([topic])
        )


class ScriptedBroker(socketserver.ThreadingTCPServer):
    """A context manager. Hold `lock` to change `partitions` while a consumer runs."""

    daemon_threads = True

    def __init__(self, topic: str, host: str = "127.0.0.1", broker_id: int = 1):
        super().__init__((host, 0), BrokerConnection)
        self.topic = topic
        self.broker_id = broker_id
        # The replicas of every partition as this broker reports them, the leader first.
        self.replicas = [self]
        self.in_sync_count: int | None = None  # A prefix of `replicas`; all by default.
        self.election_settings = {"min.insync.replicas": "1"}
        self.reported_end_offsets: list[int] = []  # If set, the reply to ListOffsets.
        self.partitions: list[PartitionLog] = []
        self.cleanup_policy = ""  # While it is empty, the broker has no topic settings.
        self.tombstone_retention_ms = 86_400_000
        self.is_fenced = False  # The metadata then lists no broker.
        self.connection_generation = 0  # An increment closes the connections.
        self.requested_sizes: set[int] = set()  # The partitions' limits in fetch requests.
        self.uncommitted_fetch_sizes: set[int] = set()  # In partitions.
        self.lock = threading.Lock()
        self.is_stopped = False
        self.brokers = "{}:{}".format(*self.server_address)
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *_) -> None:
        self.is_stopped = True
        self.shutdown()
        self.server_close()
