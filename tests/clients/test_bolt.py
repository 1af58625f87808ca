"""Bolt, through the official Neo4j drivers. scripts/install-clients installs them."""

import contextlib
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import REPOSITORY
from harness.events import upsert_edge, upsert_node
from harness.kafka_source import Source
from harness.namespace_cluster import NamespaceCluster, can_create_namespaces
from harness.payments import SCHEMA
from harness.scripted_broker import PartitionLog, ScriptedBroker

DIRECTORY = Path(__file__).parent
PYTHON = REPOSITORY / "build/python-driver/bin/python"
PYTHON_DRIVER = pytest.param(
    "python", marks=pytest.mark.skipif(not PYTHON.exists(), reason="no Python driver installed")
)
JAVASCRIPT_DRIVERS = ["neo4j-driver", "neo4j-driver-5", "neo4j-driver-4"]


def make_command(driver: str, url: str, *arguments: str) -> list:
    if driver == "python":
        return [PYTHON, DIRECTORY / "driver_checks.py", url, *arguments]
    return ["node", DIRECTORY / "driver_checks.js", driver, url, *arguments]


def run_check(*arguments: str, **options) -> subprocess.CompletedProcess:
    command = make_command(*arguments)
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **options)


@pytest.fixture(scope="module")
def address(start_module_cluster):
    cluster = start_module_cluster(partitions=2, storage_nodes=3)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        [
            upsert_node(("Account", 17), country="NL"),
            upsert_edge("USED", ("Account", 17), ("Device", "d"), at="2027-01-06T09:30:00.120Z"),
            upsert_edge("USED", ("Card", "c"), ("Device", "d")),
        ]
    )
    return cluster.get_nodes("gateway")[0]["bolt"]


@pytest.mark.parametrize("scheme", ["bolt", "neo4j"])
@pytest.mark.parametrize("check", ["values", "temporal", "transaction", "errors"])
@pytest.mark.parametrize("driver", [*JAVASCRIPT_DRIVERS, PYTHON_DRIVER])
def test_driver(address, driver, check, scheme):
    result = run_check(driver, f"{scheme}://{address}", check)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("driver", JAVASCRIPT_DRIVERS)
def test_results_are_fetched_in_batches(address, driver):
    result = run_check(driver, f"bolt://{address}", "streaming")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("driver", [PYTHON_DRIVER])
def test_fresh_sources_hold_for_a_whole_transaction(start_cluster, driver: str) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    with ScriptedBroker("auth") as broker:
        broker.partitions.append(PartitionLog())
        broker.partitions[0].append_message(b"?")
        Source(cluster.create_client(), "side", broker.brokers).put_definition(topic="auth")
        source = Source(cluster.create_client(), "auth", broker.brokers)
        source.put_definition(on_invalid="skip")
        source.wait_for_status(lambda status: status["lag_ms"] is not None, "known lag")
        url = "bolt://" + cluster.get_nodes("gateway")[0]["bolt"]
        result = run_check(driver, url, "fresh_sources")
    assert result.returncode == 0, result.stderr


def test_long_query_and_idle_transaction_outlast_the_receive_timeout(address):
    with ThreadPoolExecutor() as executor:
        for result in executor.map(
            lambda driver: run_check(driver, f"bolt://{address}", "keep_alive"), JAVASCRIPT_DRIVERS
        ):
            assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("driver", ["neo4j-driver", PYTHON_DRIVER])
def test_session_survives_failed_gateways(start_cluster, driver, fault):
    cluster = start_cluster(partitions=1)
    gateways = cluster.get_nodes("gateway")
    command = make_command(driver, f"neo4j://{gateways[0]['bolt']}", "failover")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:
        epochs = [int(process.stdout.readline())]

        def read_past_current_epoch():
            client = cluster.create_client(1 - index)
            current_epoch = wait_until(lambda: client.get_status()["closed_epoch"], "status")
            while epochs[-1] <= current_epoch + 3:
                epochs.append(int(process.stdout.readline()))

        for index, gateway in enumerate(gateways):
            cluster.signal_nodes([gateway["id"]], fault)
            read_past_current_epoch()
            if fault == signal.SIGSTOP:
                cluster.signal_nodes([gateway["id"]], signal.SIGCONT)
            cluster.start_node(gateway["id"])
        process.communicate()
    assert process.returncode == 0 and epochs == sorted(epochs)


HANDSHAKE = bytes.fromhex("6060b017 00000405") + bytes(12)


@pytest.mark.parametrize(
    "sent, expected",
    [
        (b"GET / HTTP/1.1\r\n\r\n", b""),
        (bytes.fromhex("6060b017 00000003") + bytes(12), bytes(4)),
        (HANDSHAKE + bytes.fromhex("0005 b31080a0a0 0000"), b"UNAUTHENTICATED"),
        (HANDSHAKE + bytes.fromhex("0003 b101ff 0000"), b"INVALID_REQUEST"),
        (HANDSHAKE + (b"\xff\xff" + bytes(0xFFFF)) * 2, b"LIMIT_EXCEEDED"),
    ],
    ids=["http", "old_version", "query_before_hello", "malformed", "oversized"],
)
def test_invalid_input_closes_connection(address, sent, expected):
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        connection.sendall(sent)
        assert expected in connection.makefile("rb").read()


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")
def test_tls_and_tokens(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = NamespaceCluster(tmp_path, stack)
        host, http_port = cluster.get_nodes("gateway")[0]["http"].split(":")
        credentials = tmp_path / "config/clients"
        environment = {**os.environ, "NODE_EXTRA_CA_CERTS": str(credentials / "ca.crt")}

        def connect_with(token: str) -> subprocess.CompletedProcess:
            url = f"neo4j+s://{host}:{int(http_port) + 1}"
            return run_check("neo4j-driver", url, "connect", token, env=environment)

        assert connect_with((credentials / "read.token").read_text().strip()).stderr == ""
        assert (
            "FORBIDDEN" in connect_with((credentials / "ingest.token").read_text().strip()).stderr
        )
        assert "UNAUTHENTICATED" in connect_with("wrong").stderr
