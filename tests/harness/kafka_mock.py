"""librdkafka's mock cluster, run inside the test process, and kcat as its producer."""

import ctypes
import json
import subprocess
import threading
from ctypes import c_char_p, c_int, c_size_t, c_void_p
from typing import Iterable

LIBRARY = ctypes.CDLL("librdkafka.so.1")
for function_name, result_type, argument_types in [
    ("conf_new", c_void_p, []),
    ("conf_set", c_int, [c_void_p, c_char_p, c_char_p, c_char_p, c_size_t]),
    ("new", c_void_p, [c_int, c_void_p, c_char_p, c_size_t]),
    ("destroy", None, [c_void_p]),
    ("mock_cluster_new", c_void_p, [c_void_p, c_int]),
    ("mock_cluster_destroy", None, [c_void_p]),
    ("mock_cluster_bootstraps", c_char_p, [c_void_p]),
    ("mock_topic_create", c_int, [c_void_p, c_char_p, c_int, c_int]),
    ("mock_partition_set_leader", c_int, [c_void_p, c_char_p, c_int, c_int]),
    ("mock_broker_set_down", c_int, [c_void_p, c_int]),
    ("mock_broker_set_rtt", c_int, [c_void_p, c_int, c_int]),
    ("mock_broker_set_up", c_int, [c_void_p, c_int]),
]:
    function = getattr(LIBRARY, "rd_kafka_" + function_name)
    function.restype, function.argtypes = result_type, argument_types


def encode_message(message) -> bytes:
    return message if isinstance(message, bytes) else json.dumps(message).encode()


class MockKafka:
    """A context manager. Broker ids start at 1. A partition retains only about 5 MB.

    The brokers listen only once a topic exists: a metadata request creates the topic that it names,
    and another test's gateway may still retry a former owner of these ephemeral ports.
    """

    def __init__(self, broker_count: int = 3):
        self.broker_ids = range(1, broker_count + 1)
        config = LIBRARY.rd_kafka_conf_new()
        LIBRARY.rd_kafka_conf_set(config, b"log_level", b"0", None, 0)
        self.handle = LIBRARY.rd_kafka_new(0, config, None, 0)
        self.cluster = LIBRARY.rd_kafka_mock_cluster_new(self.handle, broker_count)
        self.brokers = LIBRARY.rd_kafka_mock_cluster_bootstraps(self.cluster).decode()
        self.has_topic = False
        # Stopping a broker binds its port again, and librdkafka aborts if a child process, between
        # fork and exec, still holds the old listener.
        self.spawn_lock = threading.Lock()
        self.stop_brokers(self.broker_ids)

    def __enter__(self) -> "MockKafka":
        return self

    def __exit__(self, *_) -> None:
        LIBRARY.rd_kafka_mock_cluster_destroy(self.cluster)
        LIBRARY.rd_kafka_destroy(self.handle)

    def create_topic(self, topic: str, partition_count: int) -> None:
        replica_count = len(self.broker_ids)
        assert not LIBRARY.rd_kafka_mock_topic_create(
            self.cluster, topic.encode(), partition_count, replica_count
        )
        for partition in range(partition_count):
            self.set_leader(topic, partition, self.broker_ids[partition % replica_count])
        if not self.has_topic:
            self.has_topic = True
            self.start_brokers(self.broker_ids)

    def set_leader(self, topic: str, partition: int, broker_id: int) -> None:
        assert not LIBRARY.rd_kafka_mock_partition_set_leader(
            self.cluster, topic.encode(), partition, broker_id
        )

    def set_round_trip_ms(self, broker_id: int, round_trip_ms: int) -> None:
        assert not LIBRARY.rd_kafka_mock_broker_set_rtt(self.cluster, broker_id, round_trip_ms)

    def stop_brokers(self, broker_ids: Iterable[int]) -> None:
        for broker_id in broker_ids:
            with self.spawn_lock:
                assert not LIBRARY.rd_kafka_mock_broker_set_down(self.cluster, broker_id)

    def start_brokers(self, broker_ids: Iterable[int]) -> None:
        for broker_id in broker_ids:
            assert not LIBRARY.rd_kafka_mock_broker_set_up(self.cluster, broker_id)

    def build_kcat_command(self, topic: str, *arguments) -> list[str]:
        return ["kcat", "-q", "-b", self.brokers, "-t", topic, *map(str, arguments)]

    def run_kcat(self, command: list[str], input_bytes: bytes = b"") -> bytes:
        """Returns the standard output. Thread-safe."""
        with self.spawn_lock:
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with process:
            try:
                output, _ = process.communicate(input_bytes, timeout=120)
            finally:
                process.kill()
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)
        return output

    def produce_messages(self, topic: str, partition: int, messages: Iterable, *arguments) -> None:
        """A message is JSON data, or bytes without a newline."""
        lines = b"".join(encode_message(message) + b"\n" for message in messages)
        command = self.build_kcat_command(topic, "-P", "-E", "-p", partition, *arguments)
        self.run_kcat(command, lines)

    def fetch_messages(self, topic: str, partition: int) -> list:
        command = self.build_kcat_command(topic, "-C", "-p", partition, "-o", 0, "-e")
        output = self.run_kcat(command)
        return [json.loads(line) for line in output.splitlines()]
