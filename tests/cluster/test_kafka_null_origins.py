"""Missing fields and explicit nulls in the lists that a mapping builds."""

import pytest

from cluster.test_kafka_protocol import broker, cluster, source  # noqa: F401
from harness.events import upsert_node
from harness.kafka_source import Source
from harness.scripted_broker import PartitionLog, ScriptedBroker


def wait_until_settled(source: Source, offsets: list[int]) -> None:  # noqa: F811
    source.wait_for_status(
        lambda status: status["state"] == "halted"
        or [entry["next_offset"] for entry in status["partitions"]] == offsets,
        "halt or end of the topic",
    )


@pytest.mark.parametrize(
    "condition",
    [
        "any(a IN [value.billing, value.shipping] WHERE a IS NOT NULL AND a.country = 'NG')",
        "any(a IN [i IN value.items | {amount: i.amount, note: i.note}] WHERE a.amount > 100)",
    ],
)
def test_explicit_null_is_not_attributed_to_a_missing_field(
    broker: ScriptedBroker, source: Source, condition: str  # noqa: F811
) -> None:
    log = PartitionLog()
    items = [{"amount": 5}, {"amount": None}]
    log.append_message({"id": 1, "billing": {"country": None}, "items": items})
    broker.partitions.append(log)
    source.put_definition(mapping=[{"when": condition, **upsert_node(("Person", "value.id"))}])
    wait_until_settled(source, [1])
    status = source.get_status()
    assert status["state"] != "halted" and status["quarantined_count"] == 0


def test_renamed_field_in_a_nested_list_comprehension_is_reported(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    condition = (
        "size([a IN [i IN value.items | {kind: i.kind, total: i.amount}]"
        " WHERE a.kind = 'card' AND a.total > 100]) > 0"
    )
    log = PartitionLog()
    items = [{"kind": kind, "renamed": 500} for kind in ("card", "fee")]
    log.append_message({"id": 1, "items": items})
    broker.partitions.append(log)
    source.put_definition(mapping=[{"when": condition, **upsert_node(("Person", "value.id"))}])
    wait_until_settled(source, [1])
    status = source.get_status()
    assert status["state"] == "halted" or status["quarantined_count"]
