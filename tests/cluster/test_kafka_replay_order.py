"""A source replays a quarantined message only if its effect in the merged order is known."""

import time

import pytest

from cluster.test_kafka_order import STORE_SCHEMA
from cluster.test_kafka_protocol import broker, cluster, source  # noqa: F401
from cluster.test_kafka_replay import wait_for_replay
from harness.client import wait_until
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_source import Source, fetch_person_ids
from harness.model import SCHEMA
from harness.scripted_broker import PartitionLog, ScriptedBroker

UNDECLARED_EVENT = upsert_node(("Store", 1))


def assert_replay_is_refused(source: Source) -> None:  # noqa: F811
    status = source.wait_for_state("retrying", "cannot be applied in its order")
    assert (status["lag_ms"], status["quarantined_count"]) == (None, 1)


def test_invalid_upsert_precedes_a_delete_with_its_timestamp(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message(delete_node(("Person", 2)), 100_000)
    second.append_message(delete_node(("Person", 1)), 100_000)
    edge = upsert_edge("KNOWS", ("Person", 2), ("Person", 3))
    second.append_message([edge, UNDECLARED_EVENT], 100_000)
    source.put_definition()
    source.wait_for_offsets([1, 2])
    source.client.put_schema(STORE_SCHEMA)
    wait_for_replay(source)
    assert fetch_person_ids(source.client) == [3]


@pytest.mark.parametrize("is_delete_invalid", [False, True])
def test_message_behind_a_later_one_of_another_partition_is_not_replayed(
    broker: ScriptedBroker, source: Source, is_delete_invalid: bool  # noqa: F811
) -> None:
    valid_event, invalid_event = delete_node(("Person", 1)), upsert_node(("Person", 1))
    if is_delete_invalid:
        valid_event, invalid_event = invalid_event, valid_event
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message(valid_event, 200_000)
    source.put_definition()
    source.wait_for_offsets([1, 0])
    with broker.lock:
        second.append_message([invalid_event, UNDECLARED_EVENT], 100_000)
    source.wait_for_offsets([1, 1])
    source.client.put_schema(STORE_SCHEMA)
    assert_replay_is_refused(source)
    assert fetch_person_ids(source.client) == ([1] if is_delete_invalid else [])


def test_edge_does_not_pass_an_invalid_delete_at_a_full_quarantine(
    broker: ScriptedBroker, start_cluster  # noqa: F811
) -> None:
    settings = {"max_quarantine_bytes": 1 << 20}
    client = start_cluster(settings, partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    orders = Source(client, "orders", broker.brokers)
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    second.append_message(upsert_node(("Person", 1)), 100_000)
    second.append_message(b"x" * 1_040_000, 100_000)
    orders.put_definition()
    orders.wait_for_offsets([0, 2])
    orders.delete_definition()
    with broker.lock:
        padding = upsert_node(("Store", 1), name="y" * 20_000)
        second.append_message([delete_node(("Person", 1)), padding], 200_000)
        second.append_message(upsert_node(("Person", 9)), 200_000)
        first.append_message(upsert_edge("KNOWS", ("Person", 1), ("Person", 2)), 300_000)
    orders.put_definition()
    orders.wait_for_state("retrying", "quarantine is full")
    client.send_request("DELETE", orders.path + "/quarantine").get_success_body()
    orders.wait_for_offsets([1, 4])
    store = {"id": "int", "props": {"name": "string"}}
    client.put_schema({**SCHEMA, "nodes": {**SCHEMA["nodes"], "Store": store}})
    assert_replay_is_refused(orders)
    assert client.fetch_rows("MATCH (a)-[:KNOWS]->(b) RETURN a.id, b.id") == [[1, 2]]


@pytest.mark.parametrize("later_count", [0, 1])
@pytest.mark.parametrize("is_partial", [False, True])
def test_partial_upsert_of_an_edge_with_a_ttl_is_not_replayed(
    broker: ScriptedBroker, source: Source, is_partial: bool, later_count: int  # noqa: F811
) -> None:
    paid = {
        "endpoints": [["Person", "Person"]],
        "props": {"at": "timestamp", "amount": "int"},
        "ttl": {"property": "at", "duration": "PT1H"},
    }
    edges = {**SCHEMA["edges"], "PAID": paid}
    source.client.put_schema({**SCHEMA, "edges": edges})
    properties = {"at": int(time.time() * 1000)} | ({} if is_partial else {"amount": 5})
    edge = upsert_edge("PAID", ("Person", 1), ("Person", 2), **properties)
    log = PartitionLog()
    for message in [[edge, UNDECLARED_EVENT]] + [edge] * later_count:
        log.append_message(message)
    broker.partitions.append(log)
    source.put_definition()
    source.wait_for_offsets([1 + later_count])
    source.client.put_schema({**STORE_SCHEMA, "edges": edges})
    if is_partial:
        assert_replay_is_refused(source)
    else:
        wait_for_replay(source)
        assert source.client.fetch_rows("MATCH ()-[p:PAID]->() RETURN p.amount") == [[5]]


@pytest.mark.parametrize("is_first_invalid", [False, True])
@pytest.mark.parametrize("is_delete_first", [False, True])
def test_invalid_message_is_not_replayed_against_the_timestamp_of_a_conflicting_one(
    broker: ScriptedBroker,  # noqa: F811
    source: Source,  # noqa: F811
    is_delete_first: bool,
    is_first_invalid: bool,  # noqa: F811
) -> None:
    """The second message is always invalid; a valid first one is read by an earlier consumer."""
    events = [upsert_node(("Person", 1)), delete_node(("Person", 1))]
    first_event, second_event = reversed(events) if is_delete_first else events
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message([first_event] + [UNDECLARED_EVENT] * is_first_invalid, 200_000)
    source.put_definition()
    source.wait_for_offsets([1, 0])
    if not is_first_invalid:
        source.delete_definition()
        source.put_definition()
    with broker.lock:
        second.append_message([second_event, UNDECLARED_EVENT], 100_000)
    source.wait_for_offsets([1, 1])
    source.client.put_schema(STORE_SCHEMA)
    assert_replay_is_refused(source)
    assert fetch_person_ids(source.client) == ([] if is_delete_first else [1])


def test_invalid_upsert_before_a_delete_with_an_earlier_timestamp_is_not_replayed(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message([upsert_node(("Person", 1)), UNDECLARED_EVENT], 200_000)
    source.put_definition()
    source.wait_for_offsets([1, 0])
    with broker.lock:
        second.append_message(delete_node(("Person", 1)), 100_000)
    source.wait_for_offsets([1, 1])
    source.client.put_schema(STORE_SCHEMA)
    assert_replay_is_refused(source)


@pytest.mark.parametrize(
    "upsert",
    [upsert_node(("Person", 1)), upsert_edge("KNOWS", ("Person", 2), ("Person", 1))],
    ids=["node", "edge"],
)
def test_invalid_delete_before_an_upsert_with_its_timestamp_is_not_replayed(
    broker: ScriptedBroker, source: Source, upsert: dict  # noqa: F811
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message([delete_node(("Person", 1)), UNDECLARED_EVENT], 100_000)
    second.append_message(delete_node(("Person", 1)), 100_000)
    second.append_message(upsert, 100_000)
    source.put_definition()
    source.wait_for_offsets([1, 2])
    source.client.put_schema(STORE_SCHEMA)
    assert_replay_is_refused(source)


def test_message_that_is_newer_than_a_restart_is_replayed(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message(delete_node(("Person", 1)), 100_000)
    source.put_definition()
    source.wait_for_offsets([1, 0])
    source.delete_definition()
    source.put_definition()
    with broker.lock:
        timestamp_ms = int(time.time() + 3600) * 1000
        second.append_message([upsert_node(("Person", 1)), UNDECLARED_EVENT], timestamp_ms)
    source.wait_for_offsets([1, 1])
    source.client.put_schema(STORE_SCHEMA)
    wait_for_replay(source)
    assert fetch_person_ids(source.client) == [1]


@pytest.mark.parametrize(
    ("invalid_partition", "invalid_timestamp_ms"),
    [(0, 100_005), (0, 100_000), (0, 99_995), (1, 100_005)],
)
def test_dropped_upsert_does_not_overwrite_an_invalid_one(
    broker: ScriptedBroker,  # noqa: F811
    source: Source,  # noqa: F811
    invalid_partition: int,
    invalid_timestamp_ms: int,
) -> None:
    first, second = broker.partitions = [PartitionLog(), PartitionLog()]
    first.append_message(delete_node(("Person", 1)), 100_000)
    broker.partitions[invalid_partition].append_message(
        [upsert_node(("Person", 1)), UNDECLARED_EVENT], invalid_timestamp_ms
    )
    # The first message delays the second, which is then dropped for the delete's timestamp.
    second.append_message(upsert_node(("Person", 2)), 100_010)
    second.append_message(upsert_node(("Person", 1)), 100_000)
    source.put_definition()
    source.wait_for_offsets([len(first.batches), len(second.batches)])
    wait_until(lambda: fetch_person_ids(source.client) == [2], "only the second node")
    source.client.put_schema(STORE_SCHEMA)
    assert_replay_is_refused(source)


def test_message_that_precedes_the_growth_from_one_partition_is_not_replayed(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    first, second = PartitionLog(), PartitionLog()
    first.append_message(delete_node(("Person", 1)), 200_000)
    second.append_message([upsert_node(("Person", 1)), UNDECLARED_EVENT], 100_000)
    broker.partitions = [first]
    source.put_definition()
    source.wait_for_offsets([1])
    with broker.lock:
        broker.partitions.append(second)
    source.wait_for_offsets([1, 1])
    source.client.put_schema(STORE_SCHEMA)
    assert_replay_is_refused(source)
