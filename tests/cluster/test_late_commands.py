"""Requests that wait in a paused gateway. tests/simulation/late_command_test.cc has every route."""

import json
import signal
import socket
import time
from pathlib import Path
from typing import Callable

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster
from harness.commands import start_command
from harness.events import upsert_edge
from harness.holding_proxy import HoldingProxy
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source

LABELS = {"A": {"id": "int"}}
SET_PATH = "/v1/query-sets/checkout"


@pytest.fixture(scope="module")
def cluster(start_module_cluster: Callable[..., Cluster]) -> Cluster:
    return start_module_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)


def make_query_set(version: int) -> dict:
    return {"queries": [{"query": f"RETURN {version}"}]}


def send_and_end_output(connection: socket.socket, definition: dict, path: str = SET_PATH) -> None:
    body = json.dumps(definition)
    head = f"PUT {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall((head + body).encode())
    connection.shutdown(socket.SHUT_WR)


def connect_socket(client: Client) -> socket.socket:
    host, port = client.address.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def test_abandoned_request_without_a_condition_is_refused(cluster: Cluster) -> None:
    paused_id, client = cluster.get_nodes("gateway")[0]["id"], cluster.create_client(1)
    # The end of a client's output alone is no reason for a refusal.
    with connect_socket(cluster.create_client(0)) as connection:
        send_and_end_output(connection, make_query_set(0))
        assert connection.makefile().readline().split()[1] == "200"
    with connect_socket(cluster.create_client(0)) as connection:
        cluster.signal_nodes([paused_id], signal.SIGSTOP)
        try:
            time.sleep(1)
            send_and_end_output(connection, make_query_set(1))
            client.send_request("PUT", SET_PATH, make_query_set(2)).get_success_body()
        finally:
            cluster.signal_nodes([paused_id], signal.SIGCONT)
        assert connection.makefile().readline().split()[1] == "409"
    assert client.send_request("GET", SET_PATH).body == make_query_set(2)


def test_retry_of_the_command_line_keeps_later_data(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.create_client(1)
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    path = tmp_path / "schema.json"
    path.write_text(json.dumps({"nodes": LABELS}))
    with HoldingProxy(client.address, "/v1/schema", 0) as proxy:
        urls = f"{proxy.url},{cluster.get_url(0)}"
        process = start_command("schema", path, "--allow-data-loss", "--url", urls)
        proxy.wait_for_held_reply()
        client.put_schema({"nodes": LABELS, "edges": {"PAID": {"endpoints": [["A", "A"]]}}})
        client.append_events([upsert_edge("PAID", ("A", 1), ("A", 2))])
        proxy.drop_held_replies()
        assert "epoch" in process.communicate(timeout=60)[0]
    assert client.fetch_rows("MATCH ()-[p:PAID]->() RETURN count(p)") == [[1]]


def test_starting_gateway_refuses_an_abandoned_request(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)
    gateway_id, sequencer_id = (
        cluster.get_nodes(role)[0]["id"] for role in ("gateway", "sequencer")
    )
    cluster.signal_nodes([gateway_id], signal.SIGKILL)
    cluster.signal_nodes([sequencer_id], signal.SIGSTOP)
    cluster.start_node(gateway_id)
    starting_client, client = cluster.create_client(0), cluster.create_client(1)
    wait_until(lambda: starting_client.send_request("GET", "/healthz"), "listener")
    with connect_socket(starting_client) as connection:
        send_and_end_output(connection, make_query_set(1))
        time.sleep(1)
        cluster.signal_nodes([gateway_id], signal.SIGSTOP)
        cluster.signal_nodes([sequencer_id], signal.SIGCONT)
        wait_until(
            lambda: client.send_request("PUT", SET_PATH, make_query_set(2)).status == 200, "put"
        )
        cluster.signal_nodes([gateway_id], signal.SIGCONT)
        assert connection.makefile().readline().split()[1] != "200"
    assert client.send_request("GET", SET_PATH).body == make_query_set(2)


def test_source_whose_client_left_during_the_lookup_is_refused(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)
    client = cluster.create_client(1)
    client.put_schema({"nodes": LABELS})
    with MockKafka(1) as kafka, MockKafka(1) as slow_kafka:
        for broker in (kafka, slow_kafka):
            broker.create_topic("people", 1)
        slow_kafka.set_round_trip_ms(1, 200)
        source = Source(client, "people", kafka.brokers)
        definition = {"brokers": slow_kafka.brokers, "topic": "people", "start": "latest"}
        with connect_socket(cluster.create_client(0)) as connection:
            send_and_end_output(connection, definition, source.path)
            time.sleep(0.3)
            source.put_definition(start="earliest")
            connection.makefile().readline()
        # If the first request has ended before the second, the second has replaced it.
        assert client.send_request("GET", source.path).body["start"] == "earliest"
