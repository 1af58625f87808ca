"""The operator's procedures, with the commands that the manual prints."""

import os
import re
import signal
import ssl
import subprocess
import textwrap
import tomllib
from pathlib import Path

from cluster.cli.test_cli_security import Deployment, run_deployment
from harness.checkouts import make_checkout, send_checkout
from harness.client import wait_until
from harness.cluster import REPOSITORY, run_command, wait_until_healthy
from harness.events import upsert_node

NAMES = "IP:127.0.0.1,IP:127.0.0.2,IP:127.0.0.3,DNS:renewed.example"
REVOKE_TOKEN, RENEW_CERTIFICATE, CREATE_AUTHORITY, REMOVE_AUTHORITY = map(
    textwrap.dedent,
    re.findall(r"```sh\n(.*?) *```", (REPOSITORY / "docs/security.md").read_text(), re.DOTALL),
)


def run_shell(command: str, directory: Path, check: bool = True, **variables: str) -> int:
    environment = {**os.environ, **variables}
    return subprocess.run(
        command, shell=True, check=check, cwd=directory, env=environment
    ).returncode


def generate_files(directory: Path) -> Path:
    """Returns the output directory of `config generate`."""
    return Deployment(directory, 20000).config_path.parents[1]


def read_expiry_seconds(certificate_path: Path) -> float:
    command = ["openssl", "x509", "-in", certificate_path, "-noout", "-enddate"]
    output = subprocess.check_output(command, text=True)
    return ssl.cert_time_to_seconds(output.strip().removeprefix("notAfter="))


def assert_certificate_is_renewed(deployment: Deployment) -> None:
    client = deployment.create_client(deployment.read_token("read"))
    client.get_status()
    assert ("DNS", "renewed.example") in client.connection.sock.getpeercert()["subjectAltName"]


def test_authority_outlasts_a_renewal_at_the_end_of_the_certificate(tmp_path: Path) -> None:
    directory = generate_files(tmp_path)
    renewal_time_s = read_expiry_seconds(directory / "nodes/gateway.crt")
    assert read_expiry_seconds(directory / "clients/ca.crt") > renewal_time_s + 3650 * 86_400


def test_generated_shutdown_delay_outlasts_a_bolt_routing_table(tmp_path: Path) -> None:
    config = tomllib.loads((generate_files(tmp_path) / "nodes/cluster.toml").read_text())
    assert config["settings"]["shutdown_delay_ms"] > 10_000


def test_failed_renewal_keeps_the_files(tmp_path: Path) -> None:
    directory = generate_files(tmp_path)
    contents = {path: path.read_bytes() for path in directory.glob("nodes/*")}
    (directory / "ca.key").write_bytes((directory / "nodes/gateway.key").read_bytes())
    assert run_shell(RENEW_CERTIFICATE, directory, check=False, names=NAMES) != 0
    assert {path: path.read_bytes() for path in directory.glob("nodes/*")} == contents


def test_status_names_an_expired_certificate_until_it_is_renewed(tmp_path: Path) -> None:
    with run_deployment(tmp_path) as deployment:
        client = deployment.create_client(deployment.read_token("read"))
        remaining_seconds = wait_until(
            lambda: client.fetch_metric("certificate_remaining_seconds"), "metric"
        )
        assert 3649 < min(remaining_seconds) / 86_400 <= 3650

        directory = tmp_path / "config"
        expire_certificate = "openssl x509 -in gateway.crt -signkey gateway.key -days -1 -out new"
        run_shell(f"{expire_certificate} && mv new gateway.crt", directory / "nodes")
        gateway_id = [node[0] for node in deployment.nodes if "gateway" in node[1]][-1]
        deployment.stop_node(gateway_id)
        deployment.start_node(gateway_id, deployment.config_path)
        wait_until(
            lambda: [problem.split(";")[0] for problem in client.get_status()["problems"]]
            == [f"expired certificate: {gateway_id}"],
            "expired certificate in the status",
        )

        run_shell(RENEW_CERTIFICATE, directory, names=NAMES)
        deployment.stop_node(gateway_id)
        deployment.start_node(gateway_id, deployment.config_path)
        wait_until(lambda: client.get_status()["healthy"], "healthy status")
        deployment.address = next(node[4] for node in deployment.nodes if node[0] == gateway_id)
        assert_certificate_is_renewed(deployment)


def test_authority_changes_with_a_rolling_restart(tmp_path: Path) -> None:
    with run_deployment(tmp_path) as deployment:
        directory = tmp_path / "config"
        old_authority = deployment.ca_path.read_text()
        run_shell(CREATE_AUTHORITY, directory)
        deployment.save_event()
        run_shell(RENEW_CERTIFICATE, directory, names=NAMES)
        deployment.restart_failure_domains()
        run_shell(REMOVE_AUTHORITY, directory)
        assert old_authority not in deployment.ca_path.read_text()
        assert_certificate_is_renewed(deployment)


def test_revocation_removes_each_role_of_a_token(tmp_path: Path) -> None:
    path = generate_files(tmp_path) / "nodes/tokens"
    original_text = path.read_text()
    output = run_command("config", "add-token", "--tokens", path, "--role", "read,ingest").stdout
    assert path.read_text().count("sha256:") == original_text.count("sha256:") + 2
    run_shell(REVOKE_TOKEN, path.parent, old_token=output.strip())
    assert path.read_text() == original_text


def test_host_moves_with_its_ids_and_disks(tmp_path: Path) -> None:
    with run_deployment(tmp_path, "--certificate-host", "127.0.0.4") as deployment:
        deployment.save_event()
        moved_ids = [node[0] for node in deployment.nodes if node[3] == "c"]
        for node_id in moved_ids:
            deployment.stop_node(node_id)
        text = deployment.config_path.read_text()
        deployment.config_path.write_text(text.replace("127.0.0.3:", "127.0.0.4:"))
        for node_id in moved_ids:
            deployment.start_node(node_id, deployment.config_path)

        client = deployment.create_client(deployment.read_token("read"))
        for domain in "ab":
            node_ids = [node[0] for node in deployment.nodes if node[3] == domain]
            for node_id in node_ids:
                deployment.stop_node(node_id)
                deployment.start_node(node_id, deployment.config_path)
            wait_until(
                lambda: {n["state"] for n in client.get_status()["nodes"] if n["id"] in node_ids}
                == {"serving"},
                f"the servers of domain {domain}",
            )
        wait_until_healthy(client)
        deployment.save_event()
        assert "127.0.0.3:" not in str(client.send_request("GET", "/v1/nodes").get_success_body())


def test_checkouts_since_a_backup_are_sent_again_on_a_stream(start_cluster, tmp_path: Path) -> None:
    options = {"partitions": 1, "replicas": 1, "sequencers": 1, "gateways": 1}
    source, target = start_cluster(**options), start_cluster(**options)
    card = {"id": "int", "props": {"total": "int"}, "merge": {"total": "sum"}}
    source.create_client().put_schema({"nodes": {"Card": card}})
    events_by_seq = {}
    for amount in (1, 10, 100, 1000):
        if amount == 100:
            run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
        event = upsert_node(("Card", 1), total=amount)
        reply = send_checkout(source, make_checkout(event), 25_000).get_success_body()
        events_by_seq[reply["acknowledged_seq"]] = event
    source.signal_nodes([node["id"] for node in source.get_nodes()], signal.SIGKILL)

    output = run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup").stdout
    assert "Send the events of each checkout with a higher acknowledged_seq again" in output
    position = int(re.search(r'"epochgraph-requests": (\d+)', output)[1])
    client = target.create_client()
    client.append_events([event for seq, event in events_by_seq.items() if seq > position])
    assert client.fetch_rows("MATCH (c:Card) RETURN c.total") == [[1111]]


def test_forced_import_restores_what_was_deleted_without_a_suppression(
    start_cluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    edges = {"KNOWS": {"endpoints": [["Card", "Card"]]}}
    client.put_schema({"nodes": {"Card": {"id": "int"}}, "edges": edges})
    edge = {"type": "KNOWS", "from": {"label": "Card", "id": 1}, "to": {"label": "Card", "id": 2}}
    erasure = {"op": "delete_node", "label": "Card", "id": 3, "suppress_for": "forever"}
    client.append_events([{"op": "upsert_edge", **edge}, {"op": "delete_edge", **edge}, erasure])
    (tmp_path / "edges.csv").write_text("from,to\n1,2\n1,3\n")
    edge_file = f"KNOWS:Card:Card={tmp_path}/edges.csv"
    run_command("import", "--url", cluster.get_url(), "--force", "--edges", edge_file)
    epoch = client.append_events([{"op": "noop"}])["epoch"]
    assert client.fetch_rows("MATCH ()-[:KNOWS]->(c) RETURN c.id", min_epoch=epoch) == [[2]]
