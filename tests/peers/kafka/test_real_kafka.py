"""Kafka sources against Apache Kafka. The tests are in one file, so that they share the brokers."""

import itertools
import json
import re
import signal
import subprocess
import time
from typing import Iterator

import pytest

from harness.client import wait_until
from harness.cluster import REPOSITORY, Cluster, run_command
from harness.events import delete_node, upsert_edge, upsert_node
from harness.kafka_examples import EXAMPLE_NAMES, assert_example_is_applied, load_example
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.model import SCHEMA
from peers.kafka.brokers import KafkaCluster

COMPACTION_CONFIG = {"cleanup.policy": "compact", "segment.ms": 50, "min.cleanable.dirty.ratio": 0}


@pytest.fixture(scope="module")
def shared_kafka(tmp_path_factory) -> Iterator[KafkaCluster]:
    with KafkaCluster(tmp_path_factory.mktemp("kafka")) as kafka:
        yield kafka


@pytest.fixture
def kafka(shared_kafka) -> KafkaCluster:
    shared_kafka.start_brokers(shared_kafka.broker_ids)
    return shared_kafka


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=2, replicas=1, settings={"log_level": "debug"})
    cluster.create_client().put_schema(SCHEMA)
    return cluster


@pytest.fixture
def topic(request) -> str:
    return re.sub(r"[\W_]+", "-", request.node.name)


@pytest.fixture
def source(kafka, cluster, topic) -> Source:
    return Source(cluster.create_client(), topic, kafka.brokers)


def list_offsets(kafka: KafkaCluster, topic: str, partition: int = 0) -> list[int]:
    command = f"kcat -q -C -e -b {kafka.brokers} -t {topic} -p {partition} -f %o\\n".split()
    return [int(line) for line in subprocess.check_output(command, timeout=60).split()]


def wait_for_sample_since(source: Source, start_time: float) -> None:
    def has_newer_watermark() -> bool:
        elapsed_ms = 1000 * (time.monotonic() - start_time)
        lag_ms = source.get_status()["lag_ms"]
        return lag_ms is not None and lag_ms < elapsed_ms

    wait_until(has_newer_watermark, "proven end offsets")


def assert_halt_persists(source: Source, cause: str) -> None:
    source.wait_for_state("halted", cause)
    for is_deleted in (False, True):
        if is_deleted:
            source.delete_definition()
        source.put_definition()
        status = source.wait_for_status(
            lambda status: status["state"] in ("running", "halted"), "end of the start"
        )
        assert status["state"] == "halted" and cause in status["error"]
    reply = source.client.post_query("RETURN 1", max_staleness_ms=600_000, timeout_ms=1000)
    assert reply.error_code == "STALE_SNAPSHOT"


def test_sasl_over_tls_keeps_secrets(kafka, cluster, source, topic):
    kafka.create_topic(topic)
    kafka.run_command("allow_operation", topic=topic, operation="READ")
    source.brokers = kafka.sasl_ssl_brokers
    properties = kafka.make_credentials()
    del properties["ssl.ca.location"]
    source.put_definition(properties=properties)
    outputs = [source.wait_for_state("retrying", "certificate")]
    source.put_definition(properties={**kafka.make_credentials(), "sasl.password": "secret-2"})
    outputs.append(source.wait_for_state("retrying", "invalid credentials"))
    for index, mechanism in enumerate(["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"]):
        source.put_definition(properties=kafka.make_credentials(mechanism))
        kafka.produce_messages(topic, 0, make_people([index]))
        outputs.append(source.wait_for_offsets([index + 1]))
    assert outputs[-1]["properties"]["sasl.password"] == "<redacted>"

    cluster.signal_nodes([outputs[-1]["node"]], signal.SIGKILL)
    source.client = cluster.create_client(1)
    kafka.produce_messages(topic, 0, make_people([3]))
    source.wait_for_offsets([4])
    for name, value in [("ssl.key.pem", "secret-3"), ("socket.timeout.ms", "soon")]:
        reply = source.send_definition(properties={**properties, name: value})
        assert reply.error_code == "INVALID_REQUEST"
        outputs.append(reply.body)
    for path in ["/v1/sources", "/v1/status", "/metrics"]:
        outputs.append(source.client.send_request("GET", path).body)
    assert "secret-" not in json.dumps(outputs)
    cluster.stop_nodes()
    stored = b"".join(path.read_bytes() for path in cluster.directory.rglob("*") if path.is_file())
    assert stored.count(b"sasl.password") > 0 and stored.count(b"secret-") == 0


def test_compression_codecs(kafka, source, topic):
    kafka.create_topic(topic)
    for index, codec in enumerate(["gzip", "snappy", "lz4", "zstd"]):
        kafka.produce_messages(topic, 0, make_people([index] * 50), {"compression.type": codec})
    source.put_definition()
    source.wait_for_offsets([200])
    assert fetch_person_ids(source.client) == [0, 1, 2, 3]


def test_fetch_that_exceeds_the_queue_limit_loses_no_transaction(kafka, source, topic):
    """The client discards the end of each response, also within a transaction."""
    kafka.create_topic(topic)
    expected_ids = []
    for index, codec in enumerate(["gzip", "snappy", "lz4", "zstd"]):
        producer = {"transactional.id": f"{topic}-{codec}", "compression.type": codec}
        for number, outcome in enumerate(["commit", "abort", "commit"], 3 * index):
            person_ids = range(20 * number, 20 * number + 20)
            records = [{"key": "k" * 200_000, "value": each} for each in make_people(person_ids)]
            kafka.run_command("begin_transaction", config=producer)
            kafka.produce_records(topic, records, producer)
            kafka.run_command(f"{outcome}_transaction", config=producer)
            expected_ids += person_ids if outcome == "commit" else []
    source.put_definition(properties={"queued.max.messages.kbytes": "1024"})
    source.wait_for_offsets([12 * 21])
    wait_until_fresh(source.client)
    assert fetch_person_ids(source.client) == expected_ids


def test_preferred_follower_becomes_the_leader(kafka, cluster, source, topic):
    """PROMISE-610. It is a race, so the test has many partitions and repeats the reassignments."""
    partition_count = 16
    kafka.create_topic(topic, partition_count, broker_ids=[1])
    source.put_definition(properties={"client.rack": "rack3"})
    producer = {"transactional.id": topic}
    for index, broker_ids in enumerate([[1, 2], [1, 3], [3, 2]] * 4):
        kafka.run_command(
            "reassign_partitions",
            topic=topic,
            partition_count=partition_count,
            broker_ids=broker_ids,
        )
        for partition in range(partition_count):
            kafka.wait_for_partition(topic, partition, leader_id=broker_ids[0], in_sync_count=2)
        message = make_people([index])[0]
        records = [{"partition": each, "value": message} for each in range(partition_count)]
        kafka.run_command("begin_transaction", config=producer)
        kafka.produce_records(topic, records, producer)
        kafka.run_command("commit_transaction", config=producer)
        source.wait_for_offsets([2 * (index + 1)] * partition_count)
    logs = "".join(path.read_text() for path in cluster.directory.rglob("*.log"))
    assert "consuming topic" in logs
    assert "has delivered nothing" not in logs and "transaction markers" not in logs


def test_transactions(kafka, source, topic):
    kafka.create_topic(topic, 2)
    producer = {"transactional.id": topic}
    for person_id, outcome in [(1, "commit"), (90, "abort")]:
        kafka.run_command("begin_transaction", config=producer)
        for partition in (0, 1):
            kafka.produce_messages(topic, partition, make_people([person_id + partition]), producer)
        kafka.run_command(f"{outcome}_transaction", config=producer)
    source.put_definition()
    source.wait_for_offsets([4, 4])
    source.put_definition()
    source.wait_for_state("running")
    wait_until_fresh(source.client)
    assert fetch_person_ids(source.client) == [1, 2]

    kafka.run_command("begin_transaction", config=producer)
    kafka.produce_messages(topic, 0, make_people([92]), producer)
    kafka.produce_messages(topic, 0, make_people([3]))
    source.wait_for_status(
        lambda status: status["lag_offsets"] == 2 and status["lag_ms"] > 1500, "lag"
    )
    assert source.client.post_query("RETURN 1").body["age_ms"] > 1500
    assert fetch_person_ids(source.client) == [1, 2]
    kafka.run_command("abort_transaction", config=producer)
    source.wait_for_offsets([7, 4])
    assert fetch_person_ids(source.client) == [1, 2, 3]

    source.client.append_events([delete_node(("Person", person_id)) for person_id in (1, 2, 3)])
    assert fetch_person_ids(source.client) == []
    restricted = Source(source.client, "restricted", kafka.sasl_ssl_brokers)
    kafka.run_command("allow_operation", topic=topic, operation="READ")
    restricted.put_definition(topic=topic, properties=kafka.make_credentials())
    restricted.wait_for_offsets([7, 4])
    assert fetch_person_ids(source.client) == [1, 2, 3]


def test_source_needs_describe_configs_while_a_replica_is_down(
    kafka: KafkaCluster, source: Source, topic: str
) -> None:
    kafka.create_topic(topic, config={"min.insync.replicas": 2})
    kafka.run_command("allow_operation", topic=topic, operation="READ")
    kafka.stop_broker(3, signal.SIGTERM)
    source.put_definition(brokers=kafka.sasl_ssl_brokers, properties=kafka.make_credentials())
    source.wait_for_state("retrying", "grant DescribeConfigs")
    kafka.produce_messages(topic, 0, make_people([1]))
    source.wait_for_offsets([1])
    assert source.client.post_query("RETURN 1", max_staleness_ms=100).status != 200
    kafka.run_command("allow_operation", topic=topic, operation="DESCRIBE_CONFIGS")
    source.wait_for_state("running")
    wait_until_fresh(source.client)


def test_compaction_of_unread_messages_halts(kafka, source, topic):
    kafka.create_topic(topic, config=COMPACTION_CONFIG)
    source.put_definition(tombstones="ignore")
    updates = [upsert_node(("Person", 1), name="Ada"), upsert_node(("Person", 1), score=7)]
    keyed_values = [("1", updates[0]), ("1", updates[1]), ("2", None)]
    for key, value in keyed_values:
        source.wait_for_offsets(kafka.produce_records(topic, [{"key": key, "value": value}]))

    def roll_segment_until_compacted() -> bool:
        source.wait_for_offsets(kafka.produce_records(topic, [{"key": "roll", "value": []}]))
        return 0 not in list_offsets(kafka, topic)

    wait_until(roll_segment_until_compacted, "compaction")
    source.put_definition(tombstones="ignore")
    assert source.wait_for_state("running")["quarantined_count"] == 0
    assert source.client.fetch_rows("MATCH (p:Person) RETURN p.name, p.score") == [["Ada", 7]]

    backfill = Source(source.client, "backfill", kafka.brokers)
    backfill.put_definition(topic=topic)
    status = backfill.wait_for_state("halted", "cleanup.policy is compact")
    assert status["partitions"][0]["next_offset"] == 0
    backfill.put_definition(topic=topic, allow_compaction=["score"], tombstones="ignore")
    backfill.wait_for_offsets([list_offsets(kafka, topic)[-1] + 1])


def test_final_node_deletes_hold_across_partitions(kafka, source, topic):
    def make_edge_record(index: int) -> dict:
        edge = upsert_edge("KNOWS", ("Person", index), ("Person", -1))
        return {"key": f"edge-{index}", "value": edge}

    def make_delete_record(index: int) -> dict:
        return {"key": f"node-{index}", "value": delete_node(("Person", index))}

    kafka.create_topic(topic, 6)
    records = [*map(make_edge_record, range(1000)), *map(make_delete_record, range(100, 1000))]
    for index in range(1000, 1200):
        records += [make_edge_record(index), make_delete_record(index)]
    kafka.produce_records(topic, records)
    end_offsets = kafka.produce_records(topic, map(make_edge_record, range(200)))
    source.put_definition()
    source.wait_for_state("halted", "node_deletes")
    source.put_definition(node_deletes="final")
    source.wait_for_offsets(end_offsets)
    assert fetch_person_ids(source.client) == list(range(-1, 100))
    assert source.client.fetch_rows("MATCH ()-[r]->() RETURN count(r)") == [[100]]


@pytest.mark.parametrize("name", EXAMPLE_NAMES)
def test_example_mapping(kafka, start_cluster, topic, name):
    example = load_example(name)
    source = Source(start_cluster(partitions=2, replicas=1).create_client(), topic, kafka.brokers)
    source.client.put_schema(example.schema)
    kafka.create_topic(topic)
    end_offsets = kafka.produce_records(topic, example.records)
    source.put_definition(mapping=example.mapping)
    assert source.wait_for_offsets(end_offsets)["quarantined_count"] == 0
    assert_example_is_applied(source.client, name)


def test_final_mapped_tombstones_hold_across_partitions(kafka, source, topic):
    kafka.create_topic(topic, 6)
    records = []
    for index in range(2000):
        records.append({"key": f"edge-{index}", "value": {"person": index}})
        if index >= 100:
            records.append({"key": str(index), "value": None})
    end_offsets = kafka.produce_records(topic, records)
    edge = upsert_edge("KNOWS", ("Person", "value.person"), ("Person", -1))
    delete = delete_node(("Person", "toInteger(key)"))
    source.put_definition(
        mapping=[{"when": "value IS NOT NULL", **edge}, {"when": "value IS NULL", **delete}],
        node_deletes="final",
    )
    assert source.wait_for_offsets(end_offsets)["quarantined_count"] == 0
    assert fetch_person_ids(source.client) == list(range(-1, 100))


def test_retention_passes_a_partition_at_offset_zero(kafka, source, topic):
    kafka.create_topic(topic, config={"retention.ms": 1})
    source.put_definition()
    source.wait_for_state("running")
    source.delete_definition()
    kafka.produce_messages(topic, 0, make_people(range(5)))
    wait_until(lambda: not list_offsets(kafka, topic), "deletion by retention")
    source.put_definition()
    assert_halt_persists(source, "has deleted offset 0 of partition 0")

    source.put_definition(start={"0": 5})
    source.wait_for_state("running")


def test_deletion_of_saved_messages_is_harmless(kafka, source, topic):
    kafka.create_topic(topic)
    kafka.produce_messages(topic, 0, make_people(range(4)))
    for end_offset in (2, 4):
        kafka.run_command("delete_records", topic=topic, partition=0, end_offset=end_offset)
        source.put_definition()
        source.wait_for_offsets([4])
    kafka.produce_messages(topic, 0, make_people([4]))
    source.wait_for_offsets([5])
    assert fetch_person_ids(source.client) == [2, 3, 4]


def test_topic_and_partitions_appear_later(kafka, source, topic):
    source.put_definition(start="latest")
    source.wait_for_state("retrying", "does not exist")
    kafka.create_topic(topic)
    for partition in range(3):
        if partition > 0:
            kafka.run_command("add_partitions", topic=topic, total_count=partition + 1)
        kafka.produce_messages(topic, partition, make_people([partition]))
        source.wait_for_offsets([1] * (partition + 1))
    wait_until_fresh(source.client)
    assert fetch_person_ids(source.client) == [0, 1, 2]


def test_topic_is_recreated_under_a_paused_consumer(kafka, cluster, source, topic):
    kafka.create_topic(topic)
    kafka.produce_messages(topic, 0, make_people(range(100)))
    source.put_definition()
    assert source.wait_for_offsets([100])["topic_id"] == kafka.wait_for_partition(topic)["topic_id"]
    gateway_ids = [node["id"] for node in cluster.get_nodes("gateway")]
    cluster.signal_nodes(gateway_ids, signal.SIGSTOP)
    kafka.run_command("delete_topic", topic=topic)
    kafka.create_topic(topic)
    kafka.produce_messages(topic, 0, make_people(range(1000, 1130)))
    cluster.signal_nodes(gateway_ids, signal.SIGCONT)
    assert_halt_persists(source, "was re-created")
    assert fetch_person_ids(source.client) == list(range(100))


def test_other_cluster_halts_also_after_a_restore(
    kafka, cluster, source, topic, start_cluster, tmp_path
):
    kafka.create_topic(topic)
    kafka.produce_messages(topic, 0, make_people(range(100)))
    source.put_definition()
    assert source.wait_for_offsets([100])["cluster_id"] == kafka.cluster_id
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    with KafkaCluster(tmp_path / "other", broker_count=1) as other:
        other.create_topic(topic)
        other.produce_messages(topic, 0, make_people(range(1000, 1130)))
        misdirected = Source(source.client, topic, other.brokers)
        misdirected.put_definition()
        assert_halt_persists(misdirected, f'belong to the Kafka cluster "{other.cluster_id}"')

        target = start_cluster(partitions=1, replicas=1)
        output = run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
        definition = json.loads(output.stdout.splitlines()[-1].split(maxsplit=1)[1])
        restored = Source(target.create_client(), topic, other.brokers)
        restored.put_definition(**{**definition, "brokers": other.brokers})
        restored.wait_for_state("halted", other.cluster_id)
    kafka.produce_messages(topic, 0, make_people([100]))
    source.put_definition()
    source.wait_for_offsets([101])
    assert fetch_person_ids(source.client) == list(range(101))


def test_unclean_election_halts(kafka, cluster, source, topic, start_cluster, tmp_path):
    """One source runs throughout. Another returns once the log has grown past its position."""
    kafka.create_topic(topic, config={"unclean.leader.election.enable": True}, broker_ids=[2, 3])
    kafka.produce_messages(topic, 0, make_people(range(10)))
    kafka.stop_broker(3)
    kafka.wait_for_partition(topic, in_sync_count=1)
    kafka.produce_messages(topic, 0, make_people(range(10, 100)))
    live = Source(source.client, "live", kafka.brokers)
    for reader in (source, live):
        reader.put_definition(topic=topic)
        reader.wait_for_offsets([100])
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    source.delete_definition()
    kafka.stop_broker(2)
    kafka.start_brokers([3])
    kafka.wait_for_partition(topic, leader_id=3)
    kafka.produce_messages(topic, 0, make_people(range(1000, 1120)))

    live.wait_for_state("halted", "truncated")
    live.delete_definition()
    source.put_definition()
    assert_halt_persists(source, "truncated")
    assert fetch_person_ids(source.client) == list(range(100))

    target = start_cluster(partitions=1, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    restored = Source(target.create_client(), topic, kafka.brokers)
    restored.put_definition()
    restored.wait_for_state("halted", "truncated")


def test_broker_restarts_lose_nothing(kafka, source, topic):
    kafka.create_topic(topic, 3)
    person_ids = itertools.count()

    def produce_people() -> list[int]:
        people = make_people(itertools.islice(person_ids, 300))
        records = [{"partition": person["id"] % 3, "value": person} for person in people]
        return kafka.produce_records(topic, records)

    source.put_definition()
    for broker_id, signal_number in [(2, signal.SIGTERM), (3, signal.SIGKILL)]:
        kafka.wait_for_partition(topic, in_sync_count=3)
        produce_people()
        kafka.stop_broker(broker_id, signal_number)
        source.wait_for_offsets(produce_people())
        wait_for_sample_since(source, time.monotonic())
        kafka.start_brokers([broker_id])
    source.wait_for_offsets(produce_people())
    wait_until_fresh(source.client)
    assert fetch_person_ids(source.client) == list(range(1500))


def test_checkout_scoring_from_a_topic(kafka, tmp_path):
    kafka.create_topic("payments")
    arguments = "--scale 0.001 --seconds 3 --partitions 2 --storage-nodes 3 --query-rate 200"
    arguments += f" --event-rate 2000 --kafka {kafka.brokers} --json {tmp_path}/report.json"
    driver_arguments = "--driver-args=--sample-interval 1 --timeout-ms 10000"
    subprocess.run([REPOSITORY / "scripts/bench", *arguments.split(), driver_arguments], check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["checked_answers"] >= 300 and report["wrong_answers"] == 0
    assert len(list_offsets(kafka, "payments")) == report["final_seq"] > 10_000
