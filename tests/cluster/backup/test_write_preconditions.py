"""Writes that a restore or a stream's owner rules out, also through a gateway that has no view."""

import contextlib
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.client import CONNECTION_ERRORS, Client, Reply, format_events, wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.events import delete_node, upsert_node
from harness.holding_proxy import HoldingProxy
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source

ACCOUNT_COUNT = 100
TOTALS_QUERY = "MATCH (a:Account) RETURN count(a), sum(a.balance), sum(a.risk)"
BACKUP_EVENTS = [
    *(upsert_node(("Account", index), balance=1000, risk=1) for index in range(ACCOUNT_COUNT + 1)),
    delete_node(("Account", ACCOUNT_COUNT)),
]


def make_schema(*property_names: str) -> dict:
    return {"nodes": {"Account": {"id": "int", "props": dict.fromkeys(property_names, "int")}}}


@pytest.fixture(scope="module")
def backup_directory(start_module_cluster, tmp_path_factory) -> Path:
    cluster = start_module_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(make_schema("risk", "balance"))
    client.append_events(BACKUP_EVENTS, "accounts")
    directory = tmp_path_factory.mktemp("backup")
    run_command("backup", "--url", cluster.get_url(), "--to", directory)
    cluster.stop_nodes()
    return directory


def interrupt_restore(cluster: Cluster, directory: Path, target: str, passed_count: int) -> None:
    with HoldingProxy(cluster.create_client().address, target, passed_count) as proxy:
        restore = subprocess.Popen([BINARY, "restore", "--from", directory, "--url", proxy.url])
        proxy.wait_for_held_reply()
        restore.kill()
        restore.wait()


def post_to_starting_gateway(cluster: Cluster, stream: str, events: list[dict]) -> Reply:
    """The request arrives before the gateway's first contact with a sequencer."""
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    sequencer_ids = [node["id"] for node in cluster.get_nodes("sequencer")]
    cluster.signal_nodes([gateway_id], signal.SIGKILL)
    cluster.signal_nodes(sequencer_ids, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(cluster.start_node, gateway_id)
        try:
            client, observer = cluster.create_client(), cluster.create_client()
            wait_until(lambda: observer.send_request("GET", "/readyz"), "the gateway's port")
            path = f"/v1/streams/{stream}/events?timeout_ms=50000"
            client.connection.request("POST", path, format_events(events, 1))
            wait_until(
                lambda: any(observer.fetch_metric("ingest_pending_bytes", "local")),
                "the arrival of the request",
            )
        finally:
            cluster.signal_nodes(sequencer_ids, signal.SIGCONT)
        start.result()
    response = client.connection.getresponse()
    return Reply(response.status, response.headers, response.read().decode())


@contextlib.contextmanager
def run_producer(address: str, stream: str, events: list[dict]) -> Iterator[threading.Event]:
    """Repeats one request until its acknowledgement, which sets the yielded event."""
    is_acknowledged, is_stopping = threading.Event(), threading.Event()

    def send_until_acknowledged() -> None:
        client = Client(address)
        while not is_acknowledged.is_set() and not is_stopping.wait(0.005):
            with contextlib.suppress(*CONNECTION_ERRORS):
                if client.post_events(stream, events, 1).status == 200:
                    is_acknowledged.set()

    thread = threading.Thread(target=send_until_acknowledged)
    thread.start()
    try:
        yield is_acknowledged
    finally:
        is_stopping.set()
        thread.join()


def test_restore_with_restarts_and_live_producers_loses_nothing(start_cluster, backup_directory):
    cluster = start_cluster(partitions=2, replicas=1)
    interrupt_restore(cluster, backup_directory, "/v1/restore/positions", 0)
    updates = [upsert_node(("Account", index), risk=7) for index in range(ACCOUNT_COUNT)]
    reply = post_to_starting_gateway(cluster, "flags", updates)
    assert reply.status == 503 and "restore" in reply.body
    reply = cluster.create_client().send_request("GET", "/v1/streams/accounts")
    assert reply.error_code == "UNAVAILABLE"

    address = cluster.create_client().address
    with (
        run_producer(address, "flags", updates) as has_update,
        run_producer(address, "accounts", BACKUP_EVENTS[:-1]) as has_replay,
    ):
        for target, passed_count in [("/v1/restore/load/runs", 0), ("/v1/restore/positions", 0)]:
            cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
            cluster.start_nodes()
            interrupt_restore(cluster, backup_directory, target, passed_count)
        assert not has_update.is_set() and not has_replay.is_set()
        run_command("restore", "--url", cluster.get_url(), "--from", backup_directory)
        wait_until(lambda: has_update.is_set() and has_replay.is_set(), "acknowledgements")
    rows = cluster.create_client().fetch_rows(TOTALS_QUERY, max_staleness_ms=0, timeout_ms=30_000)
    assert rows == [[ACCOUNT_COUNT, 1000 * ACCOUNT_COUNT, 7 * ACCOUNT_COUNT]]


def test_schema_cannot_change_during_a_restore(start_cluster, backup_directory):
    cluster = start_cluster(partitions=1, replicas=1)
    interrupt_restore(cluster, backup_directory, "/v1/restore", 1)
    reply = post_to_starting_gateway(cluster, "flags", [upsert_node(("Account", 1), risk=7)])
    assert reply.status == 503 and "restore" in reply.body
    client = cluster.create_client()
    reordered_schema = make_schema("balance", "risk")
    assert client.send_request("PUT", "/v1/schema", reordered_schema).error_code == "UNAVAILABLE"
    run_command("restore", "--url", cluster.get_url(), "--from", backup_directory)
    client.put_schema(reordered_schema)
    assert client.fetch_rows(TOTALS_QUERY) == [[ACCOUNT_COUNT, 1000 * ACCOUNT_COUNT, ACCOUNT_COUNT]]


def test_http_events_never_move_the_offset_of_a_source(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(make_schema("risk"))
    events = [upsert_node(("Account", index)) for index in range(5)]
    with MockKafka(1) as kafka:
        kafka.create_topic("cards", 1)
        client.append_events(events, "taken%2F0")
        definition = {"brokers": kafka.brokers, "topic": "cards", "start": "earliest"}
        reply = client.send_request("PUT", "/v1/sources/taken", definition)
        assert reply.error_code == "INVALID_REQUEST" and "HTTP event" in str(reply.body)

        Source(client, "cards", kafka.brokers).put_definition()
        reply = post_to_starting_gateway(cluster, "cards%2F0", events)
        assert reply.status == 400 and "belongs to source" in reply.body

        client = cluster.create_client()
        client.send_request("DELETE", "/v1/sources/cards").get_success_body()
        assert client.post_events("cards%2F0", events, 1).error_code == "INVALID_REQUEST"
        assert client.get_stream("cards%2F0")["accepted_seq"] == 0
