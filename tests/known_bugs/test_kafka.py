"""Open bugs of Kafka sources. Each test passes once its bug is fixed."""

import pytest

from cluster.test_kafka_null_origins import wait_until_settled
from cluster.test_kafka_protocol import broker, cluster, source  # noqa: F401
from harness.events import upsert_node
from harness.kafka_source import Source, fetch_person_ids
from harness.scripted_broker import PartitionLog, ScriptedBroker


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-49")
def test_renamed_field_of_one_entry_skips_no_event(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    log = PartitionLog()
    log.append_message({"id": 1, "renamed": True})
    broker.partitions.append(log)
    flagged = {"when": "value.flag", **upsert_node(("Person", "-value.id"))}
    source.put_definition(mapping=[upsert_node(("Person", "value.id")), flagged])
    wait_until_settled(source, [1])
    assert fetch_person_ids(source.client) != [1]


@pytest.mark.parametrize(
    "condition",
    [
        pytest.param(
            "value.amount IS NOT NULL AND value.amount > 100",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-19"),
        ),
    ],
)
def test_renamed_field_is_noticed(
    broker: ScriptedBroker, source: Source, condition: str  # noqa: F811
) -> None:
    log = PartitionLog()
    items = [{"kind": kind, "renamed": 500} for kind in ("card", "fee")]
    log.append_message({"id": 1, "renamed": 500, "items": items})
    broker.partitions.append(log)
    source.put_definition(mapping=[{"when": condition, **upsert_node(("Person", "value.id"))}])
    wait_until_settled(source, [1])
    status = source.get_status()
    assert status["state"] == "halted" or status["quarantined_count"] or status["anomalies"]
