"""Release 0.3.0 does not save when a source caught up, which decides about compacted offsets."""

import time
from typing import Callable

import pytest

from cluster.kafka.test_kafka_protocol import broker  # noqa: F401
from cluster.kafka.test_kafka_recovery import EXPIRY_CAUSE, HOUR_MS, START_MS, make_timed_log
from harness.cluster import BINARY, Cluster
from harness.kafka_source import Source, fetch_person_ids, wait_until_fresh
from harness.model import SCHEMA
from harness.scripted_broker import ScriptedBroker
from upgrade.steps import SMALL_LAYOUT
from upgrade.test_upgrade import RELEASE_BINARY, restart_node, select_binary  # noqa: F401

RETENTION_MS = 2000


@pytest.fixture
def cluster(
    select_binary, start_cluster: Callable[..., Cluster], broker: ScriptedBroker  # noqa: F811
) -> Cluster:
    broker.cleanup_policy = "compact"
    broker.tombstone_retention_ms = HOUR_MS
    broker.partitions.append(make_timed_log([START_MS], 0))
    cluster = start_cluster({"retention_ms": RETENTION_MS}, gateways=1, **SMALL_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def create_source(cluster: Cluster, broker: ScriptedBroker) -> Source:  # noqa: F811
    return Source(cluster.create_client(), broker.topic, broker.brokers)


def assert_passes_compacted_offset(cluster: Cluster, broker: ScriptedBroker) -> None:  # noqa: F811
    status = create_source(cluster, broker).wait_for_status(
        lambda status: status["state"] == "halted" or status["partitions"][0]["next_offset"] == 3,
        "a halt or the end offset",
    )
    assert status["state"] != "halted", status["error"]
    assert fetch_person_ids(cluster.create_client()) == [0, 2]


@pytest.mark.parametrize("outage", ["short", "beyond_horizon", "beyond_tombstone_retention"])
def test_source_keeps_its_caught_up_time_across_a_restart(
    cluster: Cluster, broker: ScriptedBroker, select_binary, outage: str  # noqa: F811
) -> None:
    source = create_source(cluster, broker)
    source.put_definition(allow_compaction=[])
    source.wait_for_offsets([1])
    wait_until_fresh(source.client)
    cluster.stop_nodes()
    broker.partitions[0] = make_timed_log([START_MS, None, START_MS], 0)
    if outage != "short":
        time.sleep(2 * RETENTION_MS / 1000)
    if outage == "beyond_tombstone_retention":
        broker.tombstone_retention_ms = 2 * RETENTION_MS
    select_binary(BINARY)
    cluster.start_nodes()
    if outage == "beyond_tombstone_retention":
        create_source(cluster, broker).wait_for_state("halted", EXPIRY_CAUSE)
        assert fetch_person_ids(cluster.create_client()) == [0]
    else:
        assert_passes_compacted_offset(cluster, broker)


def test_start_offset_without_a_position_has_no_caught_up_time(
    cluster: Cluster, broker: ScriptedBroker, select_binary  # noqa: F811
) -> None:
    broker.partitions[0] = make_timed_log([START_MS, None, START_MS], 0)
    source = create_source(cluster, broker)
    source.put_definition(start={"0": 1})
    source.wait_for_state("halted", "has no record")
    cluster.stop_nodes()
    select_binary(BINARY)
    cluster.start_nodes()
    source = create_source(cluster, broker)
    source.put_definition(allow_compaction=[], start={"0": 1})
    source.wait_for_state("halted", EXPIRY_CAUSE)
    assert fetch_person_ids(source.client) == []

    source.put_definition(allow_compaction=[], start={"0": 1})
    source.wait_for_offsets([3])
    assert fetch_person_ids(source.client) == [2]


def test_catch_up_after_a_rollback_replaces_the_saved_time(
    cluster: Cluster, broker: ScriptedBroker, select_binary  # noqa: F811
) -> None:
    """The new gateway saves a start two hours ago. An open transaction prevents its catch-up."""
    start_ms = int(time.time() * 1000) - 2 * HOUR_MS
    [gateway] = cluster.get_nodes("gateway")
    broker.partitions[0] = make_timed_log([start_ms, start_ms], 0)
    broker.partitions[0].stable_offset = 1
    select_binary(BINARY)
    restart_node(cluster, gateway["id"])
    source = create_source(cluster, broker)
    source.put_definition(allow_compaction=[], start={"timestamp": start_ms})
    source.wait_for_offsets([1])

    select_binary(RELEASE_BINARY)
    restart_node(cluster, gateway["id"])
    broker.partitions[0] = make_timed_log([start_ms], 0)
    wait_until_fresh(cluster.create_client())
    cluster.stop_nodes()
    broker.partitions[0] = make_timed_log([start_ms, None, start_ms], 0)
    select_binary(BINARY)
    cluster.start_nodes()
    assert_passes_compacted_offset(cluster, broker)
