"""Positions that neither a sequencer nor a replica's WAL has after `backup recover`."""

from pathlib import Path

import pytest

from cluster.test_backup_recovery import (
    SINGLE_LAYOUT,
    StartCluster,
    kill_nodes,
    list_directories,
    restore_backup,
    run_recovery,
)
from cluster.test_kafka import kafka  # noqa: F401
from harness.client import wait_until
from harness.events import delete_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people
from harness.model import SCHEMA


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="LOSS-29")
def test_kafka_message_is_not_applied_again(
    start_cluster: StartCluster, kafka: MockKafka, tmp_path: Path  # noqa: F811
) -> None:
    cluster = start_cluster(**SINGLE_LAYOUT)
    source = Source(cluster.create_client(), "orders", kafka.brokers)
    source.client.put_schema(SCHEMA)
    kafka.create_topic("orders", 1)
    kafka.produce_messages("orders", 0, make_people([1]))
    source.put_definition()
    source.wait_for_offsets([1])
    source.client.append_events([delete_node(("Person", 1))])
    kill_nodes(cluster)
    kafka.produce_messages("orders", 0, make_people([2]))
    run_recovery(list_directories(cluster, "storage"), tmp_path / "backup")
    source.client = restore_backup(start_cluster, tmp_path / "backup")
    source.put_definition()
    wait_until(lambda: 2 in fetch_person_ids(source.client), "the second message")
    if fetch_person_ids(source.client) != [2]:
        pytest.fail("the repeated message restored a node that another stream had deleted")
