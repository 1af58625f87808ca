"""Open bugs of Kafka sources. Each test passes once its bug is fixed."""

from cluster.kafka.test_kafka_protocol import broker, cluster, source  # noqa: F401
from cluster.kafka.test_kafka_recovery import START_MS, make_timed_log
from harness.events import upsert_node
from harness.kafka_source import Source
from harness.markers import expect_bug, require_fix
from harness.scripted_broker import PartitionLog, ScriptedBroker


@expect_bug("LOSS-19")
def test_renamed_optional_field_is_noticed(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message({"id": 1, "renamed": 500})
    broker.partitions.append(log)
    entry = {"when": "optional(value.amount) > 100", **upsert_node(("Person", "value.id"))}
    source.put_definition(mapping=[entry])
    status = source.wait_for_status(
        lambda body: body["halt"] or [entry["next_offset"] for entry in body["partitions"]] == [1],
        "halt or end of the topic",
    )
    require_fix(status["state"] == "halted")


@expect_bug("LOSS-94")
def test_start_time_passes_no_removed_message_that_was_out_of_order(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = make_timed_log([START_MS + 5, START_MS - 9, START_MS + 9], 0)
    log.batches[0] = b""
    broker.cleanup_policy = "compact"
    broker.partitions.append(log)
    require_fix(source.send_definition(start={"timestamp": START_MS}).status == 400)
