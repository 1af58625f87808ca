"""A source halts at the first message that it cannot apply, and resumes there."""

import re
import signal
from typing import Callable

from cluster.kafka.test_kafka_protocol import broker, cluster, source  # noqa: F401
from harness.client import wait_until
from harness.cluster import Cluster, run_command
from harness.events import upsert_node
from harness.kafka_source import Source, fetch_person_ids, make_people, wait_until_fresh
from harness.model import SCHEMA
from harness.scripted_broker import PartitionLog, ScriptedBroker

STORE_SCHEMA = {**SCHEMA, "nodes": {**SCHEMA["nodes"], "Store": {"id": "int"}}}


def make_log(messages: list) -> PartitionLog:
    log = PartitionLog()
    for message in messages:
        log.append_message(message)
    return log


def test_schema_change_resumes_a_source_whose_gateway_has_crashed(
    broker: ScriptedBroker, cluster: Cluster, source: Source  # noqa: F811
) -> None:
    early_message = [*make_people([2]), upsert_node(("Store", 1))]
    broker.partitions.append(make_log([*make_people([1]), early_message, *make_people([3])]))
    source.put_definition()
    status = source.wait_for_state("halted", "`epochgraph source skip orders 0 1`")
    assert status["halt"] == {"cause": "invalid_message", "partition": 0, "offset": 1}
    assert "Store" in status["error"]
    assert "source skip orders 0 1" in str(source.client.get_status()["problems"])
    metric = wait_until(
        lambda: re.search(
            r"source_halt_info{(.*)} 1", source.client.send_request("GET", "/metrics").body
        ),
        "halt metric",
    )
    assert {'cause="invalid_message"', 'partition="0"', 'offset="1"'} <= set(metric[1].split(","))
    consumer_id = source.wait_for_offsets([1])["node"]
    assert fetch_person_ids(source.client) == [1]

    gateway_ids = [node["id"] for node in cluster.get_nodes("gateway")]
    source.client = cluster.create_client(1 - gateway_ids.index(consumer_id))
    cluster.signal_nodes([consumer_id], signal.SIGKILL)
    source.client.put_schema(STORE_SCHEMA)
    wait_until_fresh(source.client)
    assert fetch_person_ids(source.client) == [1, 2, 3]
    assert source.get_status()["halt"] is None


def test_skip_passes_exactly_one_message(
    broker: ScriptedBroker, cluster: Cluster, source: Source  # noqa: F811
) -> None:
    def skip_message(offset: int) -> str:
        arguments = ["source", "skip", "orders", "0", str(offset), "--url", cluster.get_url()]
        result = run_command(*arguments, check=False)
        return result.stderr if result.returncode else "skipped"

    broker.partitions.append(make_log([b"?", b"?", *make_people([1])]))
    source.put_definition()
    source.wait_for_state("halted", "offset 0 of partition 0")
    assert "but at offset 0 of partition 0" in skip_message(1)
    for _ in range(2):
        assert skip_message(0) == "skipped"
        source.wait_for_state("halted", "offset 1 of partition 0")
    assert skip_message(1) == "skipped"
    source.wait_for_offsets([3])
    assert "is not halted" in skip_message(2)
    assert fetch_person_ids(source.client) == [1]
    assert source.get_quarantine()["messages"] == [
        {"partition": 0, "offset": offset, "code": "INVALID_EVENT"} for offset in (0, 1)
    ]


def test_mapped_backlog_halts_at_its_first_invalid_message(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    """Several threads map a backlog."""
    broker.partitions.append(make_log([*range(1500), "a", *range(1501, 2000)]))
    source.put_definition(mapping=[upsert_node(("Person", 1), score="value")])
    source.wait_for_state("halted", "offset 1500 of partition 0")
    source.wait_for_offsets([1500])
    assert source.client.fetch_rows("MATCH (p:Person) RETURN p.score") == [[1499]]
    source.skip_message(0, 1500)
    source.wait_for_offsets([2000])
    assert source.client.fetch_rows("MATCH (p:Person) RETURN p.score") == [[1999]]


def test_skip_does_not_hide_a_replaced_log(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions.append(make_log([*make_people([1]), b"?"]))
    source.put_definition()
    source.wait_for_state("halted", "offset 1 of partition 0")
    broker.partitions[0] = make_log(make_people([7, 8, 9]))
    # The request fails if the halted source has already noticed the other log.
    source.client.send_request("POST", f"{source.path}/skip", {"partition": 0, "offset": 1})
    source.wait_for_state("halted", "is not the one that the source read")
    source.put_definition()
    source.wait_for_state("halted", "is not the one that the source read")


def test_tombstone_halts_until_it_is_declared(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    broker.partitions.append(make_log(make_people([1])))
    broker.partitions[0].append_record(b"1", None)
    source.put_definition()
    assert source.wait_for_state("halted", '"tombstones": "ignore"')["halt"]["cause"] == "tombstone"
    source.put_definition(tombstones="ignore")
    assert source.wait_for_offsets([2])["quarantined_count"] == 0
    assert fetch_person_ids(source.client) == [1]


def test_skipped_messages_are_counted_beyond_the_size_limit(
    broker: ScriptedBroker, start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    settings = {"max_quarantine_bytes": 1}
    client = start_cluster(partitions=1, replicas=1, settings=settings).create_client()
    orders = Source(client, "orders", broker.brokers)
    [log] = broker.partitions = [PartitionLog()]
    for count in (1, 2):
        with broker.lock:
            log.append_message(b"?")
        orders.put_definition(on_invalid="skip")
        assert orders.wait_for_offsets([count])["quarantined_count"] == count
    assert orders.get_quarantine() == {"count": 2, "messages": [], "next": None}


def test_halted_source_fails_only_the_queries_that_count_it(
    broker: ScriptedBroker, source: Source  # noqa: F811
) -> None:
    def fetch_error(**options: object) -> tuple[str, str]:
        """The timeout exceeds that of the client's socket, so the query must fail at once."""
        reply = client.post_query("RETURN 1", max_staleness_ms=2000, timeout_ms=600_000, **options)
        return reply.error_code, reply.body["error"]["message"]

    client = source.client
    broker.partitions.append(make_log([b"?"]))
    Source(client, "auth", broker.brokers).put_definition(topic="orders", on_invalid="skip")
    source.put_definition()
    source.wait_for_state("halted")
    code, message = fetch_error()
    assert code == "STALE_SNAPSHOT" and "source orders is halted" in message

    def fetch_fresh_body() -> dict | None:
        reply = client.post_query("RETURN 1", max_staleness_ms=2000, fresh_sources=["auth"])
        return reply.body if reply.status == 200 else None

    assert wait_until(fetch_fresh_body, "fresh reply")["fresh_sources"] == ["auth"]
    source.put_definition(counts_toward_age=False)
    source.wait_for_state("halted")
    wait_until_fresh(client)
    assert fetch_error(fresh_sources=["auth", "orders"]) == (code, message)
    for names in ([], ["auth", "unknown"], "auth", [1]):
        assert fetch_error(fresh_sources=names)[0] == "INVALID_REQUEST"
