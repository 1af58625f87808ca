"""Open bugs of Kafka sources. Each test passes once its bug is fixed."""

import time

from cluster.kafka.test_kafka_protocol import broker, cluster, source  # noqa: F401
from cluster.kafka.test_kafka_recovery import HOUR_MS, START_MS, make_timed_log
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


@expect_bug("LOSS-464")
def test_tombstone_that_expired_under_an_unseen_retention_halts_the_source(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    start_ms = int(time.time() * 1000) - 2 * HOUR_MS
    definition = {"allow_compaction": [], "start": {"timestamp": start_ms}}
    broker.cleanup_policy = "compact"
    broker.tombstone_retention_ms = 24 * HOUR_MS
    log = make_timed_log([start_ms] * 3, 0)
    log.stable_offset = 2
    broker.partitions.append(log)
    source.put_definition(**definition)
    source.wait_for_offsets([2])
    source.delete_definition()

    # A retention of one hour has removed the tombstone at offset 2, and was raised again.
    broker.partitions[0] = make_timed_log([start_ms, start_ms, None, start_ms], 0)
    source.put_definition(**definition)
    status = source.wait_for_status(
        lambda body: body["halt"] or [entry["next_offset"] for entry in body["partitions"]] == [4],
        "halt or end of the topic",
    )
    require_fix(status["state"] == "halted")
