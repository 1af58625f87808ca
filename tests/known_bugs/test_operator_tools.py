"""Open bugs of certificates, of error messages and of the example scorer."""

import os
import socket
import ssl
import subprocess
import sys
from pathlib import Path

from harness.client import Client, wait_until
from harness.cluster import REPOSITORY, run_command
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import restart_with_prefix


def run_openssl(*arguments: object) -> str:
    command = ["openssl", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def generate_deployment(directory: Path) -> Path:
    """Returns the directory of the nodes' files."""
    (directory / "hosts").write_text("127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n")
    run_command("config", "generate", "--hosts", directory / "hosts", "--out", directory / "config")
    return directory / "config/nodes"


@expect_bug("PROMISE-146")
def test_example_scorer_leaves_a_silent_gateway_within_seconds() -> None:
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(
        ("127.0.0.1", 0)
    ) as second:
        urls = ",".join(f"http://127.0.0.1:{each.getsockname()[1]}" for each in (first, second))
        command = [sys.executable, "-B", REPOSITORY / "examples/python/score_checkout.py", urls]
        first.settimeout(60)
        second.settimeout(4)
        with subprocess.Popen(
            [*command, "pay-1", "c-1", "d-1"], env={**os.environ, "no_proxy": "*"}
        ) as scorer:
            try:
                with first.accept()[0]:
                    try:
                        second.accept()[0].close()
                    except TimeoutError as error:
                        raise BugIsPresent("no second attempt within 4 s") from error
            finally:
                scorer.kill()


@expect_bug("PROMISE-148")
def test_status_names_an_expired_certificate(start_small_cluster, tmp_path: Path) -> None:
    cluster = start_small_cluster()
    node_directory = generate_deployment(tmp_path)
    key_path, expired_path = node_directory / "gateway.key", tmp_path / "expired.crt"
    run_openssl(
        "x509",
        "-in",
        node_directory / "gateway.crt",
        "-signkey",
        key_path,
        "-days",
        -1,
        "-out",
        expired_path,
    )
    config_path = cluster.directory / "cluster.toml"
    security = f'[security]\ncertificate_file = "{expired_path}"\nprivate_key_file = "{key_path}"\n'
    config_path.write_text(config_path.read_text().replace("[security]\n", security))
    gateway = cluster.get_nodes("gateway")[0]
    restart_with_prefix(cluster, gateway["id"], [])
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    client = Client(gateway["http"], tls_context=context)

    def fetch_settled_status() -> dict | None:
        status = client.get_status()
        return status if status["healthy"] or "certificate" in str(status["problems"]) else None

    if wait_until(fetch_settled_status, "status")["healthy"]:
        raise BugIsPresent("the status is healthy")


@expect_bug("PROMISE-149")
def test_authority_outlasts_the_certificate_that_it_would_renew(tmp_path: Path) -> None:
    node_directory = generate_deployment(tmp_path)
    authority_expiry_s, gateway_expiry_s = (
        ssl.cert_time_to_seconds(
            run_openssl("x509", "-in", path, "-noout", "-enddate").strip().removeprefix("notAfter=")
        )
        for path in (node_directory.parent / "clients/ca.crt", node_directory / "gateway.crt")
    )
    if authority_expiry_s < gateway_expiry_s + 86_400:
        raise BugIsPresent("both expire on the same day")


@expect_bug("PROMISE-150")
def test_error_quotes_a_float_as_it_was_written(start_small_cluster) -> None:
    client = start_small_cluster().create_client()
    client.put_schema({"nodes": {"Card": {"id": "int", "props": {"score": "int"}}}})
    event = {"op": "upsert_node", "label": "Card", "id": 1, "props": {"score": 5.0}}
    reply = client.post_events("s", [event], 1)
    assert reply.error_code == "INVALID_EVENT"
    if "5.0" not in reply.body["error"]["message"]:
        raise BugIsPresent(reply.body)
