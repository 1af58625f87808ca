"""A source derives no order across partitions, and claims freshness only with proof."""

import time

import pytest

from cluster.kafka.test_kafka import kafka, start_source_cluster  # noqa: F401
from cluster.kafka.test_kafka_protocol import append_person, broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.events import delete_node, upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, wait_until_fresh
from harness.scripted_broker import PartitionLog, ScriptedBroker


@pytest.mark.parametrize("is_successor_reachable", [True, False])
def test_deposed_leader_does_not_prove_freshness(
    broker: ScriptedBroker, source: Source, is_successor_reachable: bool  # noqa: F811
) -> None:
    with ScriptedBroker("orders", broker_id=2) as successor:
        for replica in (broker, successor):
            replica.replicas = [broker, successor]
            replica.partitions.append(PartitionLog())
            append_person(replica.partitions[0], 1)
        source.put_definition()
        wait_until_fresh(source.client)
        with successor.lock:
            successor.replicas = [successor]
            successor.is_stopped = not is_successor_reachable
            append_person(successor.partitions[0], 2)
        produce_time = time.monotonic()

        def has_message_or_reports_age() -> bool:
            elapsed_ms = 1000 * (time.monotonic() - produce_time)
            body = source.client.post_query("MATCH (p:Person) RETURN count(p)").get_success_body()
            has_message = body["rows"] == [[2]]
            assert has_message or elapsed_ms < 1000 or body["age_ms"] > elapsed_ms - 1000
            return has_message or elapsed_ms > 3000

        wait_until(has_message_or_reports_age, "message or growing age")


@pytest.mark.parametrize("min_in_sync_count, is_unclean", [("2", "false"), ("1", "true")])
def test_sole_in_sync_replica_is_read_but_proves_no_freshness(
    broker: ScriptedBroker, source: Source, min_in_sync_count: str, is_unclean: str  # noqa: F811
) -> None:
    broker.cleanup_policy, broker.in_sync_count = "delete", 1
    broker.election_settings = {
        "min.insync.replicas": min_in_sync_count,
        "unclean.leader.election.enable": is_unclean,
    }
    broker.partitions.append(PartitionLog())
    append_person(broker.partitions[0], 1)
    with ScriptedBroker("orders", broker_id=2) as follower:
        follower.is_stopped, follower.partitions = True, broker.partitions
        broker.replicas = follower.replicas = [broker, follower]
        source.put_definition()
        source.wait_for_offsets([1])
        assert source.wait_for_state("retrying", "broker 2, a replica")["lag_ms"] is None
        follower.is_stopped = False
        wait_until_fresh(source.client)


def test_end_offset_below_the_position_proves_no_freshness(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions.append(PartitionLog())
    append_person(broker.partitions[0], 1)
    source.put_definition()
    source.wait_for_offsets([1])
    broker.reported_end_offsets = [0]
    source.wait_for_state("retrying", "below its saved offset 1")
    wait_until(lambda: source.client.post_query("RETURN 1").body.get("age_ms", 0) > 2000, "lag")


@pytest.mark.parametrize("on_invalid", ["halt", "skip"])
def test_undeclared_node_delete_halts_once_the_topic_has_gained_a_partition(
    broker: ScriptedBroker, source: Source, on_invalid: str  # noqa: F811
) -> None:
    [log] = broker.partitions = [PartitionLog()]
    log.append_message([upsert_node(("Person", 1)), upsert_node(("Person", 2))])
    log.append_message(delete_node(("Person", 1)))
    source.put_definition(on_invalid=on_invalid)
    source.wait_for_offsets([2])
    with broker.lock:
        broker.partitions.append(PartitionLog())
        log.append_message(delete_node(("Person", 2)))
    status = source.wait_for_state("halted", "node_deletes")
    assert status["halt"] == {"cause": "undeclared_node_delete", "partition": 0, "offset": 2}
    assert fetch_person_ids(source.client) == [2]
    source.put_definition(node_deletes="ordered")
    with broker.lock:
        append_person(log, 1)
    source.wait_for_offsets([4, 0])
    assert fetch_person_ids(source.client) == [1]


def test_open_transaction_does_not_stop_other_partitions(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions += [PartitionLog(stable_offset=0), PartitionLog()]
    broker.partitions[0].append_transaction([1])
    broker.partitions[1].append_message(2)
    source.put_definition(mapping=[upsert_node(("Person", "value"))])
    assert source.wait_for_offsets([0, 1])["lag_ms"] is None
    broker.partitions[0].stable_offset = None
    source.wait_for_offsets([2, 1])
    assert fetch_person_ids(source.client) == [1, 2]


@pytest.mark.parametrize("is_consumer_replaced", [False, True])
def test_leaderless_partition_does_not_stop_other_partitions(
    kafka: MockKafka, start_source_cluster, is_consumer_replaced: bool  # noqa: F811
) -> None:
    _, orders = start_source_cluster(2)
    mapping = [upsert_node(("Person", "value"))]
    kafka.produce_messages("orders", 0, [1])
    orders.put_definition(mapping=mapping)
    orders.wait_for_offsets([1, 0])
    kafka.set_leader("orders", 0, -1)
    orders.wait_for_state("retrying", "partition 0 has no leader")
    if is_consumer_replaced:
        orders.put_definition(mapping=mapping)
    kafka.produce_messages("orders", 1, [2])
    orders.wait_for_offsets([1, 1])
    reply = orders.client.post_query("RETURN 1", max_staleness_ms=0, timeout_ms=500)
    assert reply.error_code == "STALE_SNAPSHOT"
    kafka.set_leader("orders", 0, 1)
    kafka.produce_messages("orders", 0, [3])
    orders.wait_for_offsets([2, 1])
    wait_until_fresh(orders.client)
    assert fetch_person_ids(orders.client) == [1, 2, 3]


def test_leaderless_partition_resolves_earliest_later(
    kafka: MockKafka, start_source_cluster  # noqa: F811
) -> None:
    _, orders = start_source_cluster(2)
    # The mock's retention deletes the first of these messages.
    kafka.produce_messages("orders", 0, [upsert_node(("Person", 1), name="x" * 100_000)] * 100)
    kafka.produce_messages("orders", 1, [upsert_node(("Person", 2)), delete_node(("Person", 3))])
    kafka.set_leader("orders", 0, -1)
    orders.put_definition(node_deletes="ordered")
    assert orders.wait_for_offsets([0, 2])["lag_ms"] is None
    kafka.set_leader("orders", 0, 1)
    orders.wait_for_offsets([100, 2])
    assert fetch_person_ids(orders.client) == [1, 2]


def test_start_offset_above_an_open_transaction_outlives_its_definition(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    [log] = broker.partitions = [PartitionLog(stable_offset=0)]
    log.append_transaction([upsert_node(("Person", 1))])
    log.append_message(upsert_node(("Person", 2)))
    log.append_message(upsert_node(("Person", 3)))
    source.put_definition(start={"0": 3})
    source.put_definition(start="earliest")
    log.stable_offset = None
    source.wait_for_offsets([4])
    assert fetch_person_ids(source.client) == [3]
