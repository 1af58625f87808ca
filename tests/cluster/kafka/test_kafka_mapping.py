"""Sources with a mapping, against librdkafka's mock cluster."""

import json
import signal
import time

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import wait_until
from harness.cluster import run_command
from harness.events import delete_node, upsert_node
from harness.kafka_examples import (
    EXAMPLE_DIRECTORY,
    EXAMPLE_NAMES,
    assert_example_is_applied,
    load_example,
)
from harness.kafka_source import Source, wait_until_fresh

CARD_MAPPING = [
    {"when": "value IS NOT NULL AND value.type = 'issued'", **upsert_node(("Card", "value.token"))},
    {"when": "value IS NULL", **delete_node(("Card", "key"))},
]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(partitions=2, storage_nodes=3)
    cluster.create_client().put_schema(load_example("debezium").schema)
    return cluster


@pytest.fixture
def source(kafka, cluster) -> Source:  # noqa: F811
    kafka.create_topic("orders", 1)
    return Source(cluster.create_client(), "orders", kafka.brokers)


@pytest.fixture
def produce_records(kafka):  # noqa: F811
    def encode_record(record: dict) -> bytes:
        value = "" if record["value"] is None else json.dumps(record["value"])
        return f"{record.get('key') or ''}\t{value}".encode(errors="surrogateescape")

    # With -Z, kcat sends an empty key or value as null.
    return lambda records: kafka.produce_messages(
        "orders", 0, map(encode_record, records), "-K", "\t", "-Z"
    )


def test_examples_and_message_timestamp(source, produce_records):
    start_ms, offset = int(time.time() * 1000), 0
    for name in EXAMPLE_NAMES:
        example = load_example(name)
        source.put_definition(mapping=example.mapping)
        produce_records(example.records)
        offset += len(example.records)
        status = source.wait_for_offsets([offset])
        assert (status["mapping"], status["quarantined_count"]) == (example.mapping, 0)
        assert_example_is_applied(source.client, name)
    [[used_ms]] = source.client.fetch_rows("MATCH ()-[u:USED]->() RETURN u.at.epochMillis")
    assert start_ms <= used_ms <= time.time() * 1000


def test_mapping_survives_failover_and_restore(
    cluster, source, produce_records, start_cluster, tmp_path
):
    example = load_example("debezium")
    source.put_definition(mapping=example.mapping)
    produce_records(example.records[:1])
    cluster.signal_nodes([source.wait_for_offsets([1])["node"]], signal.SIGKILL)
    source.client = cluster.create_client(1)
    produce_records(example.records[1:2])
    source.wait_for_offsets([2])
    assert source.client.fetch_rows("MATCH (a:Account) RETURN count(a)") == [[2]]
    run_command("backup", "--url", cluster.get_url(1), "--to", tmp_path / "backup")
    cluster.stop_nodes()

    target = start_cluster(partitions=1, replicas=1)
    output = run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup").stdout
    definition = output.splitlines()[-1].split(maxsplit=1)[1]
    run_command("source", "put", "orders", "-", "--url", target.get_url(), input=definition)
    # Without the delete record, the tombstone alone removes the account.
    produce_records([example.records[2], example.records[4]])
    source.client = target.create_client()
    source.wait_for_offsets([4])
    assert_example_is_applied(source.client, "debezium")


def test_invalid_message_is_skipped_whole(source, produce_records):
    merchant = {"when": "has(value.merchant)", **upsert_node(("Merchant", "value.merchant"))}
    produce_records(
        [
            {"key": "a", "value": {"type": "issued", "token": "a", "merchant": "x"}},
            {"key": "\udcff", "value": None},
            {"value": {"type": "issued", "token": "007"}},
            {"value": {"type": "issued", "token": "7"}},
            {"key": "007", "value": None},
        ]
    )
    source.put_definition(mapping=[*CARD_MAPPING, merchant])
    for offset, cause in enumerate(['mapping[2]: "id" of "Merchant"', "the key is not UTF-8"]):
        source.wait_for_state("halted", cause)
        source.skip_message(0, offset)
    source.wait_for_offsets([5])
    assert source.client.fetch_rows("MATCH (n) RETURN n.id") == [["7"]]


def test_unmatched_messages_do_not_hide_a_wrong_mapping(source, produce_records):
    values = [
        {"type": kind, "card": str(index)} for index in range(12) for kind in ("issued", "viewed")
    ]
    produce_records([{"value": value} for value in values])
    source.put_definition(mapping=CARD_MAPPING)
    status = source.wait_for_state("halted", "the field value.token is absent")
    assert status["quarantined_count"] == 0
    source.put_definition(mapping=[{**CARD_MAPPING[0], "id": "value.card"}])
    source.wait_for_offsets([24])
    assert source.client.fetch_rows("MATCH (c:Card) RETURN count(c)") == [[12]]


def test_renamed_field_of_one_entry_halts_the_source(source: Source, produce_records) -> None:
    produce_records([{"value": {"id": 1, "flag": True}}, {"value": {"id": 2, "renamed": True}}])
    account, merchant = (upsert_node((label, "value.id")) for label in ("Account", "Merchant"))
    source.put_definition(mapping=[account, {"when": "value.flag", **merchant}])
    assert source.wait_for_state("halted", "value.flag is absent")["halt"]["offset"] == 1
    source.put_definition(mapping=[account, {"when": "value.renamed", **merchant}])
    assert "mapping_needs_review" not in source.wait_for_offsets([2])
    assert source.client.fetch_rows("MATCH (n) RETURN count(n)") == [[4]]


def test_each_entry_has_a_match_counter(source: Source, produce_records) -> None:
    conditions = ["true", "has(value.a)", "has(value.b)"]
    source.put_definition(mapping=[{"when": text, "op": "noop"} for text in conditions])
    produce_records([{"value": value} for value in ({"a": 1}, {}, {"a": None})])

    def fetch_counts() -> list[float]:
        samples = source.client.fetch_metric("source_mapping_matches_total")
        return [sum(samples[index :: len(conditions)]) for index in range(len(conditions))]

    wait_until(lambda: fetch_counts() == [3, 2, 0], "match counts")


def test_declared_formats_reach_the_source_and_the_preview(
    cluster, source: Source, produce_records, tmp_path
) -> None:
    prefix = "\0\0\0\0\7"
    definition = {
        "key_format": "json",
        "mapping": [
            {"when": "value IS NOT NULL", **upsert_node(("Account", "key"))},
            {"when": "value IS NULL", **delete_node(("Account", "key"))},
        ],
    }
    tombstone = {"key": prefix + "17", "value": None}
    produce_records([{"key": "17", "value": {}}, {"key": prefix + "18", "value": {}}, tombstone])
    source.put_definition(**definition)
    assert source.wait_for_offsets([3])["key_format"] == "json"
    assert source.client.fetch_rows("MATCH (n) RETURN n.id") == [[18]]
    assert source.send_definition(key_format="xml").error_code == "INVALID_REQUEST"
    path = tmp_path / "source.json"
    path.write_text(json.dumps(definition))
    for arguments in (["orders", "-"], ["other", "-", "--definition", path]):
        command = ["source", "preview", *arguments, "--url", cluster.get_url()]
        output = run_command(*command, input=json.dumps(tombstone)).stdout
        assert json.loads(output)["events"] == [delete_node(("Account", 17))]


def test_datetime_of_a_map_is_never_the_message_time(source: Source, produce_records) -> None:
    values = [{"timezone": "UTC"}, {}, "2020-01-06T09:30:00Z"]
    records = [{"value": {"id": index, "at": at}} for index, at in enumerate(values)]
    produce_records(records[:2])
    entry = upsert_node(("Account", "value.id"), flagged_at="datetime(value.at)")
    source.put_definition(mapping=[entry], on_invalid="skip")
    status = source.wait_for_offsets([2])
    assert status["quarantined_count"] == 2
    produce_records(records[2:])
    source.wait_for_offsets([3])
    wait_until_fresh(source.client)
    assert source.client.fetch_rows("MATCH (a:Account) RETURN a.id, a.flagged_at.year") == [
        [2, 2020]
    ]


def test_put_refuses_an_invalid_mapping(source):
    reply = source.send_definition(mapping=[*CARD_MAPPING, upsert_node(("Card", "valeu.token"))])
    assert reply.error_code == "INVALID_REQUEST"
    assert reply.body["error"]["message"].startswith('mapping[2].id ("valeu.token"): ')
    assert source.client.send_request("GET", source.path).error_code == "NOT_FOUND"


def test_preview_stores_nothing(cluster, source):
    command = ["source", "preview", "orders", "--url", cluster.get_url()]
    path = EXAMPLE_DIRECTORY / "debezium.json"
    output = run_command(*command, path.with_suffix(".jsonl"), "--definition", path).stdout
    results = [json.loads(line) for line in output.splitlines()]
    assert [len(result["events"]) for result in results] == [2, 2, 3, 1, 1]
    assert results[-1] == {"events": [delete_node(("Account", 2))], "error": None}
    assert source.client.send_request("GET", source.path).error_code == "NOT_FOUND"

    source.put_definition(mapping=CARD_MAPPING)
    lines = '{"value": {"type": "issued", "token": "a"}}\n\n{"value": {"type": "issued"}}\n'
    result = run_command(*command, "-", input=lines, check=False)
    assert result.returncode != 0 and "1 of 2 messages are invalid" in result.stderr
    assert "value.token is absent" in result.stdout.splitlines()[1]
    assert "line 2 of -" in run_command(*command, "-", input="{}\n{", check=False).stderr
    assert source.client.fetch_rows("MATCH (n) RETURN count(n)") == [[0]]
