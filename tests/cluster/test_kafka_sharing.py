"""A topic's partitions are shared among the gateways. Uses librdkafka's mock cluster."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.test_kafka import fetch_age_ms, kafka  # noqa: F401
from harness.client import CONNECTION_ERRORS, wait_until
from harness.cluster import is_process_running
from harness.events import delete_node, upsert_node
from harness.kafka_source import Source, wait_until_fresh

PARTITION_COUNT = 4
GATEWAY_COUNT = 3
SCHEMA = {"nodes": {"Counter": {"id": "int", "props": {"total": "int"}, "merge": {"total": "sum"}}}}
MAPPING = [upsert_node(("Counter", "value.counter"), total="value.amount")]
NO_FAILOVER = {"source_failover_timeout_ms": 3_600_000}


@pytest.fixture
def start_shared_source(kafka, start_cluster):  # noqa: F811
    def start(settings=None, **fields):
        cluster = start_cluster(settings, partitions=2, replicas=1, gateways=GATEWAY_COUNT)
        source = Source(cluster.create_client(), "orders", kafka.brokers)
        source.client.put_schema(SCHEMA)
        kafka.create_topic("orders", PARTITION_COUNT)
        source.put_definition(mapping=MAPPING, **fields)
        source.wait_for_consumers(list_gateway_ids(cluster))
        return cluster, source

    return start


def list_gateway_ids(cluster) -> list[str]:
    return [node["id"] for node in cluster.get_nodes("gateway")]


class CounterTopic:
    """Partition P adds distinct amounts to counter P, so a total identifies a position."""

    def __init__(self, mock, cluster):
        self.kafka, self.cluster = mock, cluster
        self.stop_event = threading.Event()
        self.acknowledgements = []  # (time, partition, message count)
        self.snapshots = []

    def run_producer(self) -> None:
        count = 0
        while not self.stop_event.wait(0.05):
            for partition in range(PARTITION_COUNT):
                messages = [{"counter": partition, "amount": count + step} for step in range(1, 6)]
                self.kafka.produce_messages("orders", partition, messages)
                self.acknowledgements.append((time.monotonic(), partition, count + 5))
            count += 5

    def record_snapshot(self, client) -> bool:
        send_time = time.monotonic()
        reply = client.post_query("MATCH (c:Counter) RETURN c.id, c.total", include_positions=True)
        if reply.status == 200:
            self.snapshots.append((send_time, reply.body))
        return reply.status == 200

    def run_observer(self, gateway_index: int) -> None:
        client = self.cluster.create_client(gateway_index, socket_timeout_s=1)
        while not self.stop_event.wait(0.05):
            try:
                self.record_snapshot(client)
            except CONNECTION_ERRORS:
                pass

    def check_snapshots(self, logs: list[list]) -> None:
        for send_time, body in self.snapshots:
            positions = [body["positions"].get(f"orders/{index}", 0) for index in range(len(logs))]
            assert dict(body["rows"]) == {
                partition: sum(message["amount"] for message in logs[partition][:position])
                for partition, position in enumerate(positions)
                if position > 0
            }
            fresh_time = send_time - body["age_ms"] / 1000
            for acknowledged_time, partition, count in self.acknowledgements:
                assert acknowledged_time >= fresh_time or count <= positions[partition]


def test_sums_and_age_are_exact_through_rebalances(kafka, start_shared_source):  # noqa: F811
    cluster, source = start_shared_source()
    gateway_ids = list_gateway_ids(cluster)
    topic = CounterTopic(kafka, cluster)
    source.client = cluster.create_client(2)
    with ThreadPoolExecutor(1 + GATEWAY_COUNT) as pool:
        tasks = [pool.submit(topic.run_producer)]
        tasks += [pool.submit(topic.run_observer, index) for index in range(GATEWAY_COUNT)]
        try:
            cluster.signal_nodes(gateway_ids[:1], signal.SIGKILL)
            source.wait_for_consumers(gateway_ids[1:])
            cluster.signal_nodes(gateway_ids[1:2], signal.SIGSTOP)
            source.wait_for_consumers(gateway_ids[2:])
            wait_until_fresh(source.client)
            cluster.signal_nodes(gateway_ids[1:2], signal.SIGCONT)
            cluster.start_node(gateway_ids[0])
            source.wait_for_consumers(gateway_ids)
            restarted_client = cluster.create_client(0)
            wait_until(
                lambda: sum(restarted_client.fetch_metric("source_events_total", scope="local")),
                "events from the restarted gateway",
            )
        finally:
            topic.stop_event.set()
        for task in tasks:
            task.result()
    logs = [kafka.fetch_messages("orders", index) for index in range(PARTITION_COUNT)]
    source.wait_for_offsets([len(log) for log in logs])
    assert topic.record_snapshot(source.client)
    topic.check_snapshots(logs)


def test_paused_consumer_counts_toward_age_until_the_source_is_deleted(start_shared_source):
    cluster, source = start_shared_source(NO_FAILOVER)
    wait_until_fresh(source.client)
    cluster.signal_nodes(list_gateway_ids(cluster)[2:], signal.SIGSTOP)
    time.sleep(1.2)
    assert 1200 <= fetch_age_ms(source.client) < 600_000
    reply = source.client.post_query("RETURN 1", max_staleness_ms=1000, timeout_ms=300)
    assert "source orders " in reply.body["error"]["message"]
    source.delete_definition()
    wait_until_fresh(source.client)
    cluster.signal_nodes(list_gateway_ids(cluster)[2:], signal.SIGCONT)


def test_stopping_gateway_hands_over_its_partitions(start_shared_source):
    cluster, source = start_shared_source({**NO_FAILOVER, "shutdown_delay_ms": 0})
    *remaining, stopped = cluster.get_nodes("gateway")
    cluster.signal_nodes([stopped["id"]], signal.SIGTERM)
    wait_until(lambda: not is_process_running(stopped["pid"]), "exit")
    source.wait_for_consumers([node["id"] for node in remaining])


def test_one_consumer_halts_all_partitions(kafka, start_shared_source):  # noqa: F811
    cluster, source = start_shared_source(on_invalid="halt")
    kafka.produce_messages("orders", 2, [{"amount": 1}])
    source.wait_for_state("halted", "offset 0 of partition 2")
    kafka.produce_messages("orders", 0, [{"counter": 0, "amount": 1}])
    time.sleep(0.5)
    source.wait_for_offsets([0, 0, 0, 0])
    source.put_definition(mapping=MAPPING, start={"0": 0, "1": 0, "2": 1, "3": 0})
    source.wait_for_offsets([1, 0, 1, 0])
    source.wait_for_consumers(list_gateway_ids(cluster))


@pytest.mark.parametrize("valid_count, invalid_counts", [(0, [1, 1, 1]), (1, [4, 5, 1])])
def test_invalid_messages_count_across_consumers(
    kafka, start_shared_source, valid_count, invalid_counts  # noqa: F811
):
    _, source = start_shared_source(NO_FAILOVER)
    offsets = [0, 0, 0, valid_count]
    kafka.produce_messages("orders", 3, [{"counter": 0, "amount": 1}] * valid_count)
    source.wait_for_offsets(offsets)
    for partition, invalid_count in enumerate(invalid_counts):
        # The watermark advances in the heartbeats, each of which counts the committed messages.
        start_time = time.monotonic()
        wait_until(
            lambda: fetch_age_ms(source.client) < (time.monotonic() - start_time) * 1000,
            "heartbeat",
        )
        assert source.get_status()["state"] == "running"
        kafka.produce_messages("orders", partition, [{"amount": 1}] * invalid_count)
        offsets[partition] = invalid_count
        source.wait_for_offsets(offsets)
    status = source.wait_for_state("halted", f"(at least {sum(invalid_counts)})")
    assert "the id is null" in status["error"]
    assert status["quarantined_count"] == sum(invalid_counts)


def test_node_deletes_are_shared_only_with_suppression(start_shared_source):
    cluster, source = start_shared_source(NO_FAILOVER)
    gateway_ids = list_gateway_ids(cluster)
    delete = {"when": "value IS NULL", **delete_node(("Counter", "toInteger(key)"))}
    source.put_definition(mapping=[*MAPPING, delete])
    source.wait_for_state("running")
    time.sleep(1)
    assert {entry["node"] for entry in source.get_status()["partitions"]} == {gateway_ids[0]}
    source.put_definition(mapping=[*MAPPING, {**delete, "suppress_for": "P30D"}])
    source.wait_for_consumers(gateway_ids)
