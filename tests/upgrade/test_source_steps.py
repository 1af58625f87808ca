"""The changelog's upgrade steps for Kafka sources. steps.py describes the form."""

import json
from functools import partial
from http.server import HTTPServer
from typing import Callable, Iterator

from cluster.kafka.test_kafka_protocol import append_person
from cluster.kafka.test_kafka_recovery import EXPIRY_CAUSE, START_MS, make_timed_log
from cluster.kafka.test_kafka_registry import PASSWORD, encode_message, registry  # noqa: F401
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, wait_until_fresh
from harness.scripted_broker import PartitionLog, ScriptedBroker
from upgrade.steps import SMALL_LAYOUT, Upgrade, list_steps, run_upgrade


def run_renamed_field_step(upgrade: Upgrade, server: HTTPServer) -> Iterator[None]:
    def put_mapping(expression: str) -> Source:
        source = Source(upgrade.client, "renamed", kafka.brokers)
        url = f"http://127.0.0.1:{server.server_port}"
        source.put_definition(
            mapping=[upsert_node(("Renamed", expression))],
            value_format="avro",
            schema_registry={"url": url, "username": "scorer", "password": PASSWORD},
        )
        return source

    for version, field in enumerate([{"name": "old"}, {"name": "new", "aliases": ["old"]}], 1):
        record = {"type": "record", "name": "R", "fields": [field | {"type": "long"}]}
        body, path = {"schema": json.dumps(record)}, f"/schemas/ids/{version}"
        server.responses[path] = server.responses[
            f"/subjects/s/versions/{version}?deleted=true"
        ] = body
        server.responses[f"{path}/versions"] = [{"subject": "s", "version": version}]
    upgrade.extend_schema(Renamed={"id": "int"})
    kafka = upgrade.resources.enter_context(MockKafka(1))
    kafka.create_topic("renamed", 1)
    kafka.produce_messages("renamed", 0, [encode_message(1, 1)])
    put_mapping("coalesce(optional(value.old), 0)").wait_for_offsets([1])
    yield
    kafka.produce_messages("renamed", 0, [encode_message(2, 2)])
    Source(upgrade.client, "renamed", kafka.brokers).wait_for_state("halted", '"old"')
    put_mapping("coalesce(optional(value.old), optional(value.new))").wait_for_offsets([2])
    assert upgrade.client.fetch_rows("MATCH (r:Renamed) RETURN r.id ORDER BY r.id") == [[1], [2]]


def step_outdated_command(upgrade: Upgrade) -> Iterator[None]:
    kafka = upgrade.resources.enter_context(MockKafka(1))
    kafka.create_topic("commanded", 1)
    source = Source(upgrade.client, "commanded", kafka.brokers)
    epoch = source.put_definition()
    source.put_definition(on_invalid="skip")
    path = f"{source.path}?command_id=1&command_epoch={epoch}"
    assert upgrade.client.send_request("DELETE", path).status == 400
    yield
    assert upgrade.client.send_request("DELETE", path).error_code == "SEQUENCE_CONFLICT"


def start_compacted_topic(upgrade: Upgrade, name: str, log: PartitionLog) -> ScriptedBroker:
    upgrade.extend_schema(Person={"id": "int"})
    broker = upgrade.resources.enter_context(ScriptedBroker(name))
    broker.cleanup_policy = "compact"
    broker.partitions.append(log)
    return broker


def step_compacted_offset(upgrade: Upgrade) -> Iterator[None]:
    logs = {name: PartitionLog() for name in ("current", "behind")}
    brokers = {name: start_compacted_topic(upgrade, name, log) for name, log in logs.items()}

    def get_source(name: str) -> Source:
        return Source(upgrade.client, name, brokers[name].brokers)

    for name, log in logs.items():
        append_person(log, 1)
        get_source(name).put_definition(allow_compaction=[])
        get_source(name).wait_for_offsets([1])
    wait_until_fresh(upgrade.client)
    get_source("behind").delete_definition()
    yield
    wait_until_fresh(upgrade.client)
    for name, log in logs.items():
        with brokers[name].lock:
            log.batches.append(b"")
            append_person(log, 2)
    get_source("current").wait_for_offsets([3])
    source = get_source("behind")
    source.put_definition(allow_compaction=[])
    source.wait_for_state("halted", EXPIRY_CAUSE)
    source.put_definition(allow_compaction=[], start={"0": 2})
    source.wait_for_offsets([3])


def step_start_time_in_a_compacted_part(upgrade: Upgrade) -> Iterator[None]:
    log = make_timed_log([START_MS - 9, None, START_MS + 9], 0)
    brokers = start_compacted_topic(upgrade, "timed", log).brokers
    fields = {"topic": "timed", "start": {"timestamp": START_MS}}
    Source(upgrade.client, "old", brokers).put_definition(**fields)
    yield
    source = Source(upgrade.client, "new", brokers)
    assert "no record at offset 1" in str(source.send_definition(**fields).body)
    source.put_definition(**fields | {"start": {"0": 2}})
    source.wait_for_offsets([3])


def test_source_steps(
    start_cluster: Callable[..., Cluster], registry: HTTPServer  # noqa: F811
) -> None:
    steps = [partial(run_renamed_field_step, server=registry), *list_steps(globals())]
    run_upgrade(start_cluster, steps, **SMALL_LAYOUT)
