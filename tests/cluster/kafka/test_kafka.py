"""Kafka sources against librdkafka's mock cluster, fed by kcat."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import CONNECTION_ERRORS, Client, wait_until
from harness.cluster import is_process_running, run_command
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.model import SCHEMA, EventGenerator, Graph
from harness.random_queries import list_dump_queries


@pytest.fixture
def kafka():
    with MockKafka() as mock:
        yield mock


@pytest.fixture
def start_source_cluster(kafka, start_cluster):
    """Returns a cluster with the model's schema, and the undefined source of a new topic."""

    def start(partition_count: int = 1, **options):
        cluster = start_cluster(partitions=2, storage_nodes=3, **options)
        cluster.create_client().put_schema(SCHEMA)
        kafka.create_topic("orders", partition_count)
        return cluster, Source(cluster.create_client(), "orders", kafka.brokers)

    return start


def fetch_age_ms(client) -> int:
    return client.post_query("RETURN 1").get_success_body()["age_ms"]


def test_start_modes_replacement_and_deletion(kafka, start_source_cluster):
    cluster, source = start_source_cluster(2)
    client = source.client
    kafka.produce_messages("orders", 0, make_people([0, 1, 2]))
    kafka.produce_messages("orders", 1, [make_people([10, 11]), []], "-z", "lz4")

    latest = Source(client, "latest", kafka.brokers)
    latest.put_definition(topic="orders", start="latest")
    kafka.produce_messages("orders", 0, make_people([3]))
    latest.put_definition(topic="orders", start="latest")
    latest.wait_for_offsets([4, 2])
    assert fetch_person_ids(client) == [3]

    explicit = Source(client, "explicit", kafka.brokers)
    reply = explicit.send_definition(topic="orders", start={"0": 2})
    assert "has 2 partitions" in reply.body["error"]["message"]
    explicit.put_definition(topic="orders", start={"0": 2, "1": 2})
    explicit.wait_for_offsets([4, 2])
    assert fetch_person_ids(client) == [2, 3]

    source.put_definition()
    source.wait_for_offsets([4, 2])
    assert fetch_person_ids(client) == [0, 1, 2, 3, 10, 11]
    positions = client.post_query("RETURN 1", include_positions=True).body["positions"]
    assert (positions["orders/0"], positions["orders/1"]) == (4, 2)
    assert (
        "belongs to source"
        in client.post_events("orders%2F0", make_people([9]), 5).body["error"]["message"]
    )

    for deleted in (latest, explicit, source):
        cluster.create_client(1).send_request("DELETE", deleted.path).get_success_body()
    assert client.send_request("GET", source.path).error_code == "NOT_FOUND"
    assert client.send_request("DELETE", source.path).error_code == "NOT_FOUND"
    kafka.produce_messages("orders", 0, make_people([4]))
    client.append_events([{"op": "delete_node", "label": "Person", "id": 0}])
    time.sleep(0.5)
    assert fetch_person_ids(client) == [1, 2, 3, 10, 11]

    assert "belong to topic" in source.send_definition(topic="other").body["error"]["message"]
    source.put_definition()
    source.wait_for_offsets([5, 2])
    assert fetch_person_ids(client) == [1, 2, 3, 4, 10, 11]


def test_list_of_skipped_messages_survives_restart(kafka, start_source_cluster, tmp_path):
    cluster, source = start_source_cluster()
    partly_valid = [*make_people([7]), upsert_node(("Unknown", 1))]
    invalid = [b"{broken", partly_valid, b"\xff\xfe", {"seq": 1, "op": "noop"}]
    kafka.produce_messages("orders", 0, [*make_people([1]), *invalid, *make_people([2])])
    path = tmp_path / "source.json"
    definition = {"brokers": kafka.brokers, "topic": "orders", "start": "earliest"}
    path.write_text(json.dumps({**definition, "on_invalid": "skip"}))
    run_command("source", "put", "orders", path, "--url", cluster.get_url())
    source.wait_for_offsets([6])
    cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
    cluster.start_nodes()

    assert source.wait_for_state("running")["quarantined_count"] == 4
    assert fetch_person_ids(source.client) == [1, 2]
    output = run_command("source", "quarantine", "orders", "--url", cluster.get_url(1)).stdout
    entries = [json.loads(line) for line in output.splitlines()]
    assert entries == [
        {"partition": 0, "offset": offset, "code": "INVALID_EVENT"} for offset in range(1, 5)
    ]
    first_page = source.get_quarantine("?limit=3")
    last_page = source.get_quarantine(f"?after={first_page['next']}")
    assert first_page["messages"] + last_page["messages"] == entries and last_page["next"] is None
    wait_until(
        lambda: source.client.fetch_metric("source_quarantined_messages", scope="local") == [4],
        "metric of 4 quarantined messages",
    )

    run_command("source", "quarantine", "orders", "--clear", "--url", cluster.get_url())
    kafka.produce_messages("orders", 0, [b"?", *make_people([3])])
    source.wait_for_offsets([8])
    assert [entry["offset"] for entry in source.get_quarantine()["messages"]] == [6]
    assert fetch_person_ids(source.client) == [1, 2, 3]
    listing = json.loads(run_command("source", "show", "--url", cluster.get_url()).stdout)
    assert [entry["name"] for entry in listing["sources"]] == ["orders"]
    run_command("source", "delete", "orders", "--url", cluster.get_url())
    assert source.get_quarantine()["count"] == 1


def test_halts_at_invalid_message_until_resumed(kafka, start_source_cluster):
    _, source = start_source_cluster()
    messages = [*make_people([1]), upsert_node(("Store", 1)), b"?", *make_people([2])]
    kafka.produce_messages("orders", 0, messages)
    source.put_definition(on_invalid="halt")
    source.wait_for_state("halted", "offset 1 of partition 0")
    source.wait_for_offsets([1])
    assert fetch_person_ids(source.client) == [1]
    assert any("orders is halted" in text for text in source.client.get_status()["problems"])

    source.client.put_schema({**SCHEMA, "nodes": {**SCHEMA["nodes"], "Store": {"id": "int"}}})
    source.wait_for_state("halted", "offset 2 of partition 0")
    source.put_definition(on_invalid="halt", start={"0": 3})
    source.wait_for_offsets([4])
    assert fetch_person_ids(source.client) == [1, 2]
    assert source.get_quarantine()["count"] == 0


@pytest.mark.parametrize("partition_count, message_count", [(1, 500), (4, 5)])
def test_halts_if_every_message_is_invalid(
    kafka, start_source_cluster, partition_count, message_count
):
    _, source = start_source_cluster(partition_count)
    for partition in range(partition_count):
        ids = range(partition * message_count, (partition + 1) * message_count)
        kafka.produce_messages("orders", partition, [upsert_node(("Store", id)) for id in ids])
    source.put_definition()
    status = source.wait_for_state("halted", "is invalid")
    assert "Store" in status["error"] and status["quarantined_count"] == 0
    reply = source.client.post_query("RETURN 1", max_staleness_ms=600_000, timeout_ms=1000)
    assert reply.error_code == "STALE_SNAPSHOT"

    source.client.put_schema({**SCHEMA, "nodes": {**SCHEMA["nodes"], "Store": {"id": "int"}}})
    source.wait_for_offsets([message_count] * partition_count)
    wait_until_fresh(source.client)
    expected_count = partition_count * message_count
    assert source.client.fetch_rows("MATCH (s:Store) RETURN count(s)") == [[expected_count]]


def test_quarantine_is_a_problem_until_cleared_and_omits_tombstones(kafka, start_source_cluster):
    _, source = start_source_cluster()

    def has_quarantine_problem() -> bool:
        return any("quarantined" in text for text in source.client.get_status()["problems"])

    kafka.produce_messages("orders", 0, [b"key:"] * 200 + [b"key:?"], "-Z", "-K", ":")
    source.put_definition(on_invalid="skip", tombstones="ignore")
    assert source.wait_for_offsets([201])["quarantined_count"] == 1
    wait_until_fresh(source.client)
    wait_until(
        lambda: sum(source.client.fetch_metric("source_tombstones_total")) == 200, "tombstone count"
    )
    assert has_quarantine_problem()
    source.client.send_request("DELETE", f"{source.path}/quarantine").get_success_body()
    assert not has_quarantine_problem()


def test_halts_at_deleted_or_future_offset(kafka, start_source_cluster):
    _, source = start_source_cluster()
    kafka.produce_messages("orders", 0, make_people([1]))
    source.put_definition()
    source.wait_for_offsets([1])
    source.delete_definition()
    kafka.produce_messages("orders", 0, [upsert_node(("Person", 2), name="x" * 100_000)] * 100)
    source.put_definition()
    source.wait_for_state("halted", "the broker has deleted offset 1 of partition 0")
    assert fetch_person_ids(source.client) == [1]

    future = Source(source.client, "future", kafka.brokers)
    future.put_definition(topic="orders", start={"0": 5000})
    future.wait_for_state("halted", "ends at offset 101")
    earliest = Source(source.client, "earliest", kafka.brokers)
    earliest.put_definition(topic="orders")
    earliest.wait_for_offsets([101])

    kafka.produce_messages("orders", 0, [[]] * 5000)
    future.put_definition(topic="orders", start={"0": 5000})
    future.wait_for_state("halted", "does not lead to offset 5000")
    future.put_definition(topic="orders", start={"0": 5001})
    future.wait_for_offsets([5101])


def test_restore_prints_a_definition_that_resumes_the_source(
    kafka, start_source_cluster, start_cluster, tmp_path
):
    cluster, source = start_source_cluster(2)
    kafka.produce_messages("orders", 1, make_people([0]))
    source.put_definition(
        start="latest", on_invalid="halt", properties={"ssl.key.password": "secret-1"}
    )
    kafka.produce_messages("orders", 0, make_people([1]))
    source.wait_for_offsets([1, 1])
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    cluster.stop_nodes()
    assert b"secret-1" not in (tmp_path / "backup/manifest").read_bytes()
    kafka.produce_messages("orders", 0, make_people([2]))

    target = start_cluster(partitions=1, replicas=1)
    output = run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup").stdout
    name, definition = output.splitlines()[-1].split(maxsplit=1)
    put_command = ["source", "put", name, "-", "--url", target.get_url()]
    assert "needs its real value" in run_command(*put_command, input=definition, check=False).stderr
    run_command(*put_command, input=definition.replace("<redacted>", "secret-1"))
    restored = Source(target.create_client(), "orders", kafka.brokers)
    assert restored.wait_for_offsets([2, 1])["on_invalid"] == "halt"
    assert fetch_person_ids(restored.client) == [1, 2]


def test_schema_change_races_message(kafka, start_source_cluster):
    """The consumer resumes with both the new schema and its message unread."""
    cluster, source = start_source_cluster(settings={"source_failover_timeout_ms": 60_000})
    source.put_definition()
    consumer_id = source.wait_for_state("running")["node"]
    other_client, nodes = cluster.create_client(1), dict(SCHEMA["nodes"])
    for index in range(10):
        cluster.signal_nodes([consumer_id], signal.SIGSTOP)
        nodes[f"Label{index}"] = {"id": "int"}
        other_client.put_schema({**SCHEMA, "nodes": nodes})
        kafka.produce_messages("orders", 0, [upsert_node((f"Label{index}", 1))])
        cluster.signal_nodes([consumer_id], signal.SIGCONT)
        assert source.wait_for_offsets([index + 1])["quarantined_count"] == 0


def test_stopping_gateway_hands_over_its_source(kafka, start_source_cluster):
    """No failover timeout elapses, and no shutdown delay covers the handover."""
    settings = {"source_failover_timeout_ms": 3_600_000, "shutdown_timeout_ms": 3_600_000}
    cluster, source = start_source_cluster(settings={**settings, "shutdown_delay_ms": 0})
    source.put_definition()
    gateways = cluster.get_nodes("gateway")
    for index, gateway in enumerate(gateways):
        assert source.wait_for_state("running")["node"] == gateway["id"]
        cluster.signal_nodes([gateway["id"]], signal.SIGTERM)
        wait_until(lambda: not is_process_running(gateway["pid"]), "exit")
        source.client = cluster.create_client(1 - index)
        kafka.produce_messages("orders", 0, make_people([index]))
        assert source.wait_for_offsets([index + 1])["node"] == gateways[1 - index]["id"]
        cluster.start_nodes()
    assert fetch_person_ids(source.client) == [0, 1]


def test_outage_counts_toward_age_on_every_gateway(kafka, start_source_cluster):
    cluster, source = start_source_cluster(3)
    clients = [source.client, cluster.create_client(1)]
    source.put_definition()
    for client in clients:
        wait_until_fresh(client)
    kafka.stop_brokers([2])
    outage_time = time.monotonic()
    source.wait_for_state("retrying")
    time.sleep(max(0, outage_time + 2.5 - time.monotonic()))
    for client in clients:
        assert (time.monotonic() - outage_time) * 1000 <= fetch_age_ms(client) < 600_000
        assert client.get_status()["age_ms"] > 2000
        reply = client.post_query("RETURN 1", max_staleness_ms=2000, timeout_ms=300)
        assert reply.error_code == "STALE_SNAPSHOT"
        assert "source orders" in reply.body["error"]["message"]
        wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")

    source.put_definition(counts_toward_age=False)
    wait_until_fresh(clients[1])
    source.put_definition()
    assert fetch_age_ms(clients[0]) > 2000
    kafka.start_brokers([2])
    for client in clients:
        wait_until_fresh(client)

    kafka.stop_brokers(kafka.broker_ids)
    late = Source(clients[0], "late", kafka.brokers)
    assert late.send_definition(topic="orders", start="latest").error_code == "UNAVAILABLE"
    assert clients[0].send_request("GET", late.path).error_code == "NOT_FOUND"


def test_backpressure_while_sequencers_are_paused(kafka, start_source_cluster):
    cluster, source = start_source_cluster(settings={"max_source_pending_bytes": 20_000})
    source.put_definition()
    consumer = Client(cluster.get_node(source.wait_for_state("running")["node"])["http"])

    def fetch_pending_bytes() -> float:
        return max(consumer.fetch_metric("ingest_pending_bytes", scope="local"), default=0)

    paused_ids = [node["id"] for node in cluster.get_nodes("sequencer")]
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)
    kafka.produce_messages("orders", 0, make_people(range(60_000)))
    wait_until(fetch_pending_bytes, "pending batch")
    time.sleep(1)
    # The records of all messages take more than 400,000 bytes; one batch may exceed the limit.
    assert wait_until(fetch_pending_bytes, "pending batch") < 100_000
    cluster.signal_nodes(paused_ids, signal.SIGCONT)
    source.wait_for_offsets([60_000])
    assert source.client.fetch_rows("MATCH (p:Person) RETURN count(p)") == [[60_000]]


class CheckedTopic:
    """Loads three partitions, and records snapshots of the graph with their positions and age.

    Partition 0 has random events of the model. Each message of the others sets the score of two
    nodes to its number. So a repeated, lost, reordered or split message changes some snapshot.
    """

    PARTITION_COUNT = 3
    COUNTER_QUERY = (
        "UNWIND ['1a', '1b', '2a', '2b'] AS id OPTIONAL MATCH (i:Item {id: id}) RETURN id, i.score"
    )

    def __init__(self, kafka, cluster):
        self.kafka, self.cluster = kafka, cluster
        self.generator = EventGenerator(seed=7, has_expiry=False)
        self.queries = list_dump_queries(self.generator)
        self.stop_event = threading.Event()
        self.acknowledgements = [[] for _ in range(self.PARTITION_COUNT)]  # (time, message count)
        self.snapshots = []

    def draw_message(self, partition: int, number: int):
        if partition == 0:
            return [self.generator.draw_event() for _ in range(number % 3)]
        if number % 50 == 0:
            return "invalid"
        return [upsert_node(("Item", f"{partition}{suffix}"), score=number) for suffix in "ab"]

    def run_producer(self, partition: int) -> None:
        count = 0
        while not self.stop_event.wait(0.05) and count < 16_000:
            messages = [self.draw_message(partition, count + index) for index in range(20)]
            self.kafka.produce_messages("orders", partition, messages)
            count += len(messages)
            self.acknowledgements[partition].append((time.monotonic(), count))

    def record_snapshot(self, client) -> None:
        queries = [{"query": query.text, "params": query.params} for query in self.queries]
        request = {"queries": [{"query": self.COUNTER_QUERY}, *queries], "include_positions": True}
        send_time = time.monotonic()
        reply = client.send_request("POST", "/v1/queries", request)
        if reply.status == 200:
            self.snapshots.append((send_time, reply.body))

    def run_observer(self, gateway_index: int) -> None:
        client = self.cluster.create_client(gateway_index, socket_timeout_s=1)
        while not self.stop_event.wait(0.1):
            try:
                self.record_snapshot(client)
            except CONNECTION_ERRORS:
                pass

    def check_snapshots(self, logs: list[list]) -> None:
        """`logs` is what the topic holds, which includes any duplicate from a producer's retry."""
        graphs, offsets = [Graph() for _ in logs], [0] * len(logs)
        for send_time, body in sorted(self.snapshots, key=lambda snapshot: snapshot[1]["epoch"]):
            for partition, log in enumerate(logs):
                position = body["positions"].get(f"orders/{partition}", 0)
                assert position >= offsets[partition]
                for message in log[offsets[partition] : position]:  # noqa: E203
                    for event in message if message != "invalid" else []:
                        graphs[partition].apply_event(event)
                offsets[partition] = position
                fresh_time = send_time - body["age_ms"] / 1000
                assert all(
                    count <= position
                    for acknowledged_time, count in self.acknowledgements[partition]
                    if acknowledged_time < fresh_time
                )
            counter_result, *results = body["results"]
            counters = {**graphs[1].nodes, **graphs[2].nodes}
            scores = {row[0]: row[1] for row in counter_result["rows"] if row[1] is not None}
            assert scores == {node[1]: props["score"] for node, props in counters.items()}
            graph = Graph({**graphs[0].nodes, **counters}, graphs[0].edges)
            for query, result in zip(self.queries, results, strict=True):
                query.check_rows(result["rows"], graph)


def test_graph_equals_model_under_faults(kafka, start_source_cluster):
    cluster, source = start_source_cluster(CheckedTopic.PARTITION_COUNT)
    gateway_ids = [node["id"] for node in cluster.get_nodes("gateway")]
    topic = CheckedTopic(kafka, cluster)
    source.put_definition(on_invalid="skip", node_deletes="ordered")

    def wait_for_progress() -> dict:
        def count_offsets(status: dict) -> list[int]:
            return [entry["next_offset"] for entry in status["partitions"]]

        before = count_offsets(source.wait_for_state("running"))
        return source.wait_for_status(
            lambda status: all(new > old + 40 for new, old in zip(count_offsets(status), before)),
            "progress",
        )

    def interrupt_consumer(signal_number: int) -> str:
        consumer_id = wait_for_progress()["node"]
        source.client = cluster.create_client(1 - gateway_ids.index(consumer_id))
        cluster.signal_nodes([consumer_id], signal_number)
        source.wait_for_status(lambda status: status["node"] != consumer_id, "takeover")
        assert wait_for_progress()["node"] != consumer_id
        return consumer_id

    with ThreadPoolExecutor(8) as pool:
        tasks = [pool.submit(topic.run_producer, index) for index in range(topic.PARTITION_COUNT)]
        tasks += [pool.submit(topic.run_observer, index) for index in range(2)]
        try:
            cluster.start_node(interrupt_consumer(signal.SIGKILL))
            leader_id = cluster.get_leader_id()
            cluster.signal_nodes([leader_id], signal.SIGKILL)
            wait_for_progress()
            cluster.start_node(leader_id)
            kafka.stop_brokers([1])
            time.sleep(0.5)
            kafka.set_leader("orders", 0, 2)
            wait_for_progress()
            kafka.start_brokers([1])
            cluster.signal_nodes([interrupt_consumer(signal.SIGSTOP)], signal.SIGCONT)
            wait_for_progress()
            wait_until(lambda: len(topic.snapshots) >= 20, "20 snapshots")
            wait_until(
                lambda: sum(body["age_ms"] < 2000 for _, body in topic.snapshots) > 5,
                "6 fresh snapshots",
            )
        finally:
            topic.stop_event.set()
        for task in tasks:
            task.result()

    logs = [kafka.fetch_messages("orders", index) for index in range(topic.PARTITION_COUNT)]
    source.wait_for_offsets([len(log) for log in logs])
    snapshot_count = len(topic.snapshots)
    topic.record_snapshot(source.client)
    assert len(topic.snapshots) == snapshot_count + 1
    topic.check_snapshots(logs)
    quarantined = source.get_quarantine("?limit=10000")["messages"]
    assert [(entry["partition"], entry["offset"]) for entry in quarantined] == [
        (partition, offset)
        for partition, log in enumerate(logs)
        for offset, message in enumerate(log)
        if message == "invalid"
    ]
