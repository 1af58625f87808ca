"""No PUT makes a source skip messages, or look fresh, unless it gives offsets."""

import os
import resource
import time

import pytest

from cluster.kafka.test_kafka import kafka, start_source_cluster  # noqa: F401
from harness.client import Reply
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.scripted_broker import ScriptedBroker


@pytest.fixture
def source(start_source_cluster) -> Source:  # noqa: F811
    return start_source_cluster()[1]


@pytest.mark.parametrize("read_count", [0, 2])
def test_latest_is_resolved_once(
    kafka: MockKafka, source: Source, read_count: int  # noqa: F811
) -> None:
    source.put_definition(start="latest")
    kafka.produce_messages("orders", 0, make_people(range(read_count)))
    source.wait_for_offsets([read_count])
    source.delete_definition()
    kafka.produce_messages("orders", 0, make_people(range(read_count, 5)))
    source.put_definition(start="latest")
    source.wait_for_offsets([5])
    assert fetch_person_ids(source.client) == list(range(5))


def test_unread_partition_keeps_its_start_offset(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    _, source = start_source_cluster(2)
    kafka.produce_messages("orders", 0, [b"?"])
    kafka.produce_messages("orders", 1, make_people(range(3)))
    source.put_definition(start={"0": 0, "1": 2}, on_invalid="halt")
    source.wait_for_state("halted")
    source.delete_definition()
    source.put_definition(start={"0": 1, "1": 0})
    source.wait_for_offsets([1, 3])
    assert fetch_person_ids(source.client) == [2]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_corrected_brokers_resolve_latest(
    kafka: MockKafka, source: Source, is_deleted: bool  # noqa: F811
) -> None:
    kafka.produce_messages("orders", 0, make_people([1]))
    with ScriptedBroker("orders") as wrong_broker:
        source.put_definition(brokers=wrong_broker.brokers, start="latest")
    if is_deleted:
        source.delete_definition()
    source.put_definition(start="latest")
    kafka.produce_messages("orders", 0, make_people([2]))
    source.wait_for_offsets([2])
    assert fetch_person_ids(source.client) == [2]


def test_other_brokers_reset_the_watermark(source: Source) -> None:
    source.put_definition()
    wait_until_fresh(source.client)
    with MockKafka(1) as other:
        other.create_topic("orders", 1)
        other.produce_messages("orders", 0, [b"?"])
        epoch = source.put_definition(brokers=other.brokers, start={"0": 0}, on_invalid="halt")
        source.wait_for_state("halted", "is invalid")
        assert source.client.post_query("RETURN 1", min_epoch=epoch).body["age_ms"] == 10**12


def test_topic_change_never_inherits_an_offset(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    """Long epochs leave the first offset uncommitted while the second PUT is checked."""
    _, first_source = start_source_cluster(settings={"min_epoch_interval_ms": 100})
    kafka.create_topic("wrong", 1)
    kafka.produce_messages("wrong", 0, [[]] * 3)
    kafka.produce_messages("orders", 0, range(5))
    for attempt in range(10):
        source = Source(first_source.client, f"source{attempt}", kafka.brokers)
        source.put_definition(topic="wrong", start="latest")
        time.sleep(0.03 * attempt)
        mapping = [{"op": "upsert_node", "label": "Person", "id": f"value + {10 * attempt}"}]
        reply = source.send_definition(topic="orders", mapping=mapping)
        if reply.status == 200:
            source.wait_for_offsets([5])
            assert {10 * attempt + id for id in range(5)} <= set(fetch_person_ids(source.client))
        else:
            assert "belong to topic" in reply.body["error"]["message"]
        source.delete_definition()


def test_late_copy_of_a_command_has_no_effect(
    kafka: MockKafka, source: Source  # noqa: F811
) -> None:
    def send_delete(path: str, command_id: int, epoch: int) -> Reply:
        query_string = f"?command_id={command_id}&command_epoch={epoch}"
        return source.client.send_request("DELETE", path + query_string)

    epoch = source.put_definition()
    for _ in range(2):
        send_delete(source.path, 1, epoch).get_success_body()
    new_epoch = source.put_definition(on_invalid="skip")
    send_delete(source.path, 1, epoch).get_success_body()
    assert "another command" in send_delete(source.path, 3, epoch).body["error"]["message"]
    assert source.client.send_request("GET", source.path).body["on_invalid"] == "skip"

    send_delete(f"{source.path}/quarantine", 2, new_epoch).get_success_body()
    kafka.produce_messages("orders", 0, [b"?", []])
    source.wait_for_offsets([2])
    send_delete(f"{source.path}/quarantine", 2, new_epoch).get_success_body()
    assert source.get_quarantine()["count"] == 1


def test_sources_leave_file_descriptors_free(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    cluster, first_source = start_source_cluster(3)
    gateways = cluster.get_nodes("gateway")
    for gateway in gateways:
        resource.prlimit(gateway["pid"], resource.RLIMIT_NOFILE, (512, 512))
    sources = [Source(first_source.client, f"source{index}", kafka.brokers) for index in range(16)]
    for source in sources:
        source.put_definition(topic="orders")
    sources[0].wait_for_state("running")
    sources[-1].wait_for_state("retrying", "ulimit -n")
    for gateway in gateways:
        assert len(os.listdir(f"/proc/{gateway['pid']}/fd")) < 384
    for source in sources[:-1]:
        source.delete_definition()
    sources[-1].wait_for_state("running")
