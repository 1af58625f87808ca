"""A source of release 0.2.1 loses nothing where that release guessed."""

from pathlib import Path
from typing import Callable

from harness.client import wait_until
from harness.cluster import BINARY, Cluster
from harness.events import delete_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people
from harness.model import SCHEMA
from upgrade.test_upgrade import (  # noqa: F401
    RELEASE_BINARY,
    get_cluster_version,
    restart_node,
    select_binary,
)


def test_source_halts_until_its_node_deletes_are_declared(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    def restart_roles(binary: Path, *roles: str) -> None:
        select_binary(binary)
        for node in [node for role in roles for node in cluster.get_nodes(role)]:
            restart_node(cluster, node["id"])
        source.client = cluster.create_client()

    cluster = start_cluster(partitions=1, storage_nodes=3)
    with MockKafka() as kafka:
        kafka.create_topic("orders", 2)
        source = Source(cluster.create_client(), "orders", kafka.brokers)
        source.client.put_schema(SCHEMA)
        kafka.produce_messages("orders", 0, [b"old", *make_people([1, 2])])
        source.put_definition()
        source.wait_for_offsets([3, 0])

        restart_roles(BINARY, "gateway")
        assert "will halt at a node delete" in str(source.client.get_status()["problems"])
        kafka.produce_messages("orders", 0, [b"new"])
        source.wait_for_state("halted", "offset 3 of partition 0")
        source.skip_message(0, 3)

        restart_roles(RELEASE_BINARY, "gateway")
        kafka.produce_messages("orders", 0, make_people([3]))
        assert source.wait_for_offsets([5, 0])["quarantined_count"] == 2

        restart_roles(BINARY, "gateway")
        kafka.produce_messages("orders", 1, [delete_node(("Person", 1))])
        source.wait_for_state("halted", "node_deletes")
        assert "cluster version 4" in str(source.send_definition(node_deletes="final").body)
        kafka.produce_messages("orders", 0, make_people([1, 4]))

        restart_roles(BINARY, "sequencer", "storage")
        wait_until(lambda: get_cluster_version(cluster) >= 4, "raised version")
        source.put_definition(node_deletes="final")
        source.wait_for_offsets([7, 1])
        assert fetch_person_ids(source.client) == [2, 3, 4]
        assert [entry.get("value") for entry in source.get_quarantine()["messages"]] == [
            "old",
            None,
        ]
        assert "node delete" not in str(source.client.get_status()["problems"])
