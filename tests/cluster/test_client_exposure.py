"""Web pages cannot use a cluster without tokens, and the tools send no token in clear text."""

import os
import socket
import subprocess
from typing import Optional

import pytest

from harness.client import Client, format_events
from harness.cluster import BINARY, run_command
from harness.events import delete_node, upsert_node

TOKEN = "token-that-must-stay-secret"


@pytest.fixture(scope="module")
def client(start_module_cluster) -> Client:
    client = start_module_cluster(partitions=1, replicas=1).create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    client.append_events([upsert_node(("A", 1))])
    return client


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "http://other.example"},
        {"Origin": "null"},
        {"Origin": "http://localhost:1", "Host": "localhost:2"},
        {"Origin": "https://localhost", "Host": "localhost", "Sec-Fetch-Site": "cross-site"},
        {"Host": "other.example"},
        {"Host": "intranet", "User-Agent": "Mozilla/5.0"},
        {"Host": "localhost.other.example:7474"},
        {"Host": "127.0.0.1.other.example", "X-Forwarded-Host": "localhost"},
        {"Host": "other.example", "Origin": "http://other.example"},
    ],
)
def test_foreign_pages_are_refused(client: Client, headers: dict) -> None:
    for method, path, body in [
        ("POST", "/v1/streams/page/events", format_events([delete_node(("A", 1))], 1)),
        ("POST", "/v1/query", {"query": "MATCH (a:A) RETURN a"}),
        ("GET", "/v1/schema", None),
    ]:
        reply = client.send_request(method, path, body, {"Content-Type": "text/plain", **headers})
        assert reply.error_code == "FORBIDDEN"
    assert client.fetch_rows("MATCH (a:A) RETURN a.id", max_staleness_ms=0) == [[1]]


@pytest.mark.parametrize(
    "headers",
    [
        {"Host": "LOCALHOST:9000", "Origin": "http://localhost:9000"},
        {"Host": "[::1]:7474", "Origin": "http://[::1]:7474"},
        {"Host": "192.0.2.7"},
        {"Host": "x"},
        {"Host": "graph.localhost"},
        {"Origin": "https://graph.example", "Sec-Fetch-Site": "same-origin"},
        {"Origin": "http://graph.example", "X-Forwarded-Host": "graph.example"},
    ],
)
def test_tunnels_and_proxies_are_accepted(client: Client, headers: dict) -> None:
    assert client.send_request("POST", "/v1/query", {"query": "RETURN 1"}, headers).status == 200


def test_health_check_may_have_any_host(client: Client) -> None:
    assert client.send_request("GET", "/readyz", None, {"Host": "balancer"}).status in (200, 503)


@pytest.fixture(scope="module")
def ca_path(tmp_path_factory) -> str:
    directory = tmp_path_factory.mktemp("authority")
    (directory / "hosts").write_text("127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n")
    run_command(
        *["config", "generate", "--hosts", directory / "hosts", "--out", directory / "out"],
        *["--partitions", 1],
    )
    return str(directory / "out/clients/ca.crt")


@pytest.mark.parametrize(
    "scheme, has_ca_file, is_tls",
    [("", True, True), ("", False, True), ("https://", True, True), ("http://", False, False)],
)
def test_only_an_http_url_sends_clear_text(
    ca_path: str, scheme: str, has_ca_file: bool, is_tls: bool
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        arguments = [BINARY, "status", "--url", f"{scheme}127.0.0.1:{server.getsockname()[1]}"]
        arguments += ["--ca-file", ca_path] * has_ca_file
        with subprocess.Popen(arguments, env={**os.environ, "EPOCHGRAPH_TOKEN": TOKEN}):
            with server.accept()[0] as connection:
                first_bytes = connection.recv(65536)
    assert first_bytes.startswith(b"\x16\x03") == is_tls
    assert (TOKEN.encode() in first_bytes) != is_tls


@pytest.mark.parametrize("second_scheme", [None, "https"])
def test_contradictory_options_are_refused(
    client: Client, ca_path: str, second_scheme: Optional[str]
) -> None:
    arguments = ["--url", f"https://{client.address}"] if second_scheme else ["--ca-file", ca_path]
    result = run_command(
        *["status", "--url", f"http://{client.address}", *arguments],
        env={**os.environ, "EPOCHGRAPH_TOKEN": TOKEN},
        check=False,
    )
    assert result.returncode == 1 and "clear text" in result.stderr
