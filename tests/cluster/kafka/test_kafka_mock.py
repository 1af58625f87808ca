"""The harness's mock of Kafka."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.kafka_mock import MockKafka


def test_broker_stops_while_other_threads_start_processes() -> None:
    with MockKafka(2) as kafka, ThreadPoolExecutor(6) as pool:
        kafka.create_topic("orders", 1)
        deadline = time.monotonic() + 3

        def start_processes() -> None:
            while time.monotonic() < deadline:
                kafka.run_kcat(["true"])

        tasks = [pool.submit(start_processes) for _ in range(6)]
        while time.monotonic() < deadline:
            kafka.stop_brokers([2])
            kafka.start_brokers([2])
        for task in tasks:
            task.result()
        kafka.produce_messages("orders", 0, [1])
        assert kafka.fetch_messages("orders", 0) == [1]
