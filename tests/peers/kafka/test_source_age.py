"""A source's age rests on the end offsets that Kafka reports to consumers."""

import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.kafka_source import Source, make_people, wait_until_fresh
from harness.markers import BugIsPresent, expect_bug
from harness.model import SCHEMA
from peers.kafka.brokers import KafkaCluster

MAX_STALENESS_MS = 2000


@expect_bug("R8")
def test_age_covers_a_message_that_only_the_leader_has_acknowledged(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    layout = {"partitions": 1, "replicas": 1, "storage_nodes": 1, "sequencers": 1, "gateways": 1}
    client = start_cluster(**layout).create_client()
    client.put_schema(SCHEMA)
    producer_config = {"acks": "1", "enable.idempotence": "false"}
    with KafkaCluster(tmp_path / "kafka") as kafka:
        kafka.create_topic("orders", config={"min.insync.replicas": 2})
        kafka.produce_messages("orders", 0, make_people([1]), producer_config)
        source = Source(client, "orders", kafka.get_address(1))
        source.put_definition()
        source.wait_for_offsets([1])
        wait_until_fresh(client)
        # The end offset stands still until the controller fences this follower, after 9 s.
        kafka.stop_broker(3, signal.SIGKILL)
        kafka.produce_messages("orders", 0, make_people([2]), producer_config)
        time.sleep(MAX_STALENESS_MS / 1000 + 0.5)
        reply = client.post_query(
            "MATCH (p:Person) RETURN count(p)", max_staleness_ms=MAX_STALENESS_MS, timeout_ms=5000
        )
    if reply.error_code != "STALE_SNAPSHOT" and reply.get_success_body()["rows"] == [[1]]:
        raise BugIsPresent(f"an older message is missing at an age_ms of {reply.body['age_ms']}")
