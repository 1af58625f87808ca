"""The changelog's upgrade step that needs the authorizer of a real broker."""

import signal
from pathlib import Path
from typing import Callable, Iterator

from harness.cluster import Cluster
from harness.kafka_source import Source, make_people, wait_until_fresh
from peers.kafka.brokers import KafkaCluster
from upgrade.steps import Upgrade, run_upgrade

TOPIC = "people"


def test_grant_of_describe_configs(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    def step_grant(upgrade: Upgrade) -> Iterator[None]:
        kafka = upgrade.resources.enter_context(KafkaCluster(tmp_path / "kafka"))
        kafka.create_topic(TOPIC, config={"min.insync.replicas": 2})
        kafka.run_command("allow_operation", topic=TOPIC, operation="READ")
        upgrade.extend_schema(Person={"id": "int"})
        source = Source(upgrade.client, TOPIC, kafka.sasl_ssl_brokers)
        source.put_definition(properties=kafka.make_credentials())
        kafka.stop_broker(3, signal.SIGTERM)
        kafka.produce_messages(TOPIC, 0, make_people([1]))
        source.wait_for_offsets([1])
        wait_until_fresh(source.client)
        yield
        source.client = upgrade.client
        source.wait_for_state("retrying", "grant DescribeConfigs")
        kafka.produce_messages(TOPIC, 0, make_people([2]))
        source.wait_for_offsets([2])
        assert source.client.post_query("RETURN 1", max_staleness_ms=100).status != 200
        kafka.run_command("allow_operation", topic=TOPIC, operation="DESCRIBE_CONFIGS")
        source.wait_for_state("running")
        wait_until_fresh(source.client)

    run_upgrade(start_cluster, [step_grant])
