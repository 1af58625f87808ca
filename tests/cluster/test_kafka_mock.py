"""The mock Kafka cluster is not changed by a client that retries a former owner of its ports."""

import subprocess

from harness.kafka_mock import MockKafka


def test_metadata_request_does_not_precede_the_first_topic() -> None:
    with MockKafka() as kafka:
        subprocess.run(kafka.build_kcat_command("orders", "-L", "-m", 1), capture_output=True)
        kafka.create_topic("orders", 7)
        kafka.produce_messages("orders", 6, [1])
        assert kafka.fetch_messages("orders", 6) == [1]
