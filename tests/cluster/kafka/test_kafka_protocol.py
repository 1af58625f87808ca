"""Kafka sources against a scripted broker, for the cases that no other test broker can produce."""

import contextlib
import time
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.events import upsert_node
from harness.kafka_source import Source, fetch_person_ids
from harness.model import SCHEMA
from harness.namespace_cluster import SUBNET, NamespaceCluster, can_create_namespaces
from harness.scripted_broker import PartitionLog, ScriptedBroker


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(partitions=1, storage_nodes=3)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@pytest.fixture
def broker():
    with ScriptedBroker("orders") as server:
        yield server


@pytest.fixture
def source(cluster, broker):
    return Source(cluster.create_client(), "orders", broker.brokers)


def append_person(log: PartitionLog, person_id: int) -> None:
    log.append_message(upsert_node(("Person", person_id)))


def test_replaced_log_halts_without_topic_id_or_leader_epoch(broker, source):
    logs = [PartitionLog(), PartitionLog()]
    for person_id in range(8):
        append_person(logs[person_id >= 3], person_id)
    broker.partitions.append(logs[0])
    source.put_definition()
    source.wait_for_offsets([3])
    source.delete_definition()
    broker.partitions[0] = logs[1]
    source.put_definition()
    source.wait_for_state("halted", "offset 2 is not the one that the source read")
    assert fetch_person_ids(source.client) == [0, 1, 2]


def test_corrupt_batch_is_never_skipped(broker, source):
    log = PartitionLog()
    for person_id in range(3):
        append_person(log, person_id)
    intact_batch = log.batches[1]
    log.batches[1] = intact_batch.replace(b'"id": 1', b'"id": 9')
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_state("retrying", "CRC")
    source.wait_for_offsets([1])
    assert fetch_person_ids(source.client) == [0]
    with broker.lock:
        log.batches[1] = intact_batch
    source.wait_for_offsets([3])
    source.wait_for_state("running")
    assert fetch_person_ids(source.client) == [0, 1, 2]


def test_consumer_moves_when_its_gateway_cannot_read(broker, source):
    source.put_definition()
    first_node = source.wait_for_state("retrying")["node"]
    source.wait_for_status(lambda status: status["node"] != first_node, "takeover")


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")
def test_cut_off_consumer_is_replaced_and_fenced(tmp_path):
    """The old consumer still reads the broker, and submits its batches after the network heals."""
    with contextlib.ExitStack() as stack:
        cluster = NamespaceCluster(tmp_path, stack)
        broker = stack.enter_context(ScriptedBroker("orders", host=f"{SUBNET}.254"))
        log = PartitionLog()
        broker.partitions.append(log)
        old_source, source = (
            Source(cluster.create_client(index), "orders", broker.brokers) for index in range(2)
        )
        source.client.put_schema(SCHEMA)
        old_source.put_definition()
        old_node = old_source.wait_for_state("running")["node"]
        with cluster.disconnect_nodes([old_node]):
            with broker.lock:
                append_person(log, 1)
            assert source.wait_for_offsets([1])["node"] != old_node
            source.delete_definition()
            # The old consumer's batch for this message has the right previous position.
            with broker.lock:
                append_person(log, 2)
            time.sleep(0.5)
        wait_until(
            lambda: old_source.client.send_request("GET", source.path).status == 404, "reconnection"
        )
        time.sleep(1)
        assert fetch_person_ids(old_source.client) == [1]


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")
def test_batch_of_a_dropped_property_is_encoded_again(tmp_path: Path) -> None:
    """The consumer encodes the message before it learns that "rank" was dropped and added again."""

    def put_properties(properties: dict) -> None:
        schema = {"nodes": {"Store": {"id": "int", "props": properties}}}
        client.send_lossy_schema(schema).get_success_body()

    with contextlib.ExitStack() as stack:
        cluster = NamespaceCluster(
            tmp_path, stack, settings={"source_failover_timeout_ms": 3_600_000}
        )
        broker = stack.enter_context(ScriptedBroker("orders", host=f"{SUBNET}.254"))
        broker.partitions.append(PartitionLog())
        client = cluster.create_client(1)
        source = Source(cluster.create_client(0), "orders", broker.brokers)
        put_properties({"rank": "string"})
        source.put_definition()
        rank = "x" * 20_000
        with cluster.disconnect_nodes([source.wait_for_state("running")["node"]]):
            put_properties({})
            put_properties({"rank": "string"})
            with broker.lock:
                broker.partitions[0].append_message(upsert_node(("Store", 1), rank=rank))
            wait_until(
                lambda: sum(source.client.fetch_metric("ingest_pending_bytes", scope="local"))
                > len(rank),
                "pending batch",
            )
        source.wait_for_offsets([1])
        assert source.client.fetch_rows("MATCH (s:Store) RETURN size(s.rank)") == [[len(rank)]]
