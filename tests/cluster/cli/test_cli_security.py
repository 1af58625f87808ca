"""A deployment from `config generate`: TLS, tokens and the cluster secret.

The hosts are loopback addresses. Credentials that are configured are enforced there too.
"""

import contextlib
import shutil
import ssl
import subprocess

import pytest

from harness.client import CONNECTION_ERRORS, Client, wait_until
from harness.cluster import (
    BINARY,
    assert_no_crash_in_logs,
    reserve_port_range,
    run_command,
    wait_until_healthy,
)

SCHEMA = {"nodes": {"Card": {"id": "string"}}}
NOOP_EVENT = '{"seq": 1, "op": "noop"}'


class Deployment:
    def __init__(self, directory, base_port: int, *flags):
        self.directory = directory
        self.processes = {}
        self.event_count = 0
        self.config_path = directory / "config/nodes/cluster.toml"
        self.ca_path = directory / "config/clients/ca.crt"
        (directory / "hosts").write_text("127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n")
        run_command(
            *["config", "generate", "--hosts", directory / "hosts", "--out", directory / "config"],
            *["--partitions", 2, "--storage-nodes", 3, "--base-port", base_port, *flags],
        )
        listing = run_command("config", "nodes", "--config", self.config_path).stdout
        self.nodes = [line.split("\t") for line in listing.splitlines()]
        self.address = next(node[4] for node in self.nodes if "gateway" in node[1])

    def start_nodes(self) -> None:
        for node_id, roles, *_ in self.nodes:
            if roles == "sequencer":
                run_command("init", *self.get_node_flags(node_id, self.config_path))
            self.start_node(node_id, self.config_path)
        wait_until_healthy(self.create_client(self.read_token("read")))

    def get_node_flags(self, node_id: str, config_path) -> list:
        return ["--config", config_path, "--id", node_id, "--data-dir", self.directory / node_id]

    def start_node(self, node_id: str, config_path) -> None:
        with open(self.directory / f"{node_id}.log", "a") as log:
            arguments = [BINARY, "node", *self.get_node_flags(node_id, config_path)]
            self.processes[node_id] = subprocess.Popen(arguments, stderr=log)

    def stop_node(self, node_id: str) -> None:
        process = self.processes.pop(node_id)
        process.kill()
        process.wait()

    def read_token(self, role: str) -> str:
        return (self.directory / f"config/clients/{role}.token").read_text().strip()

    def read_logs(self) -> str:
        return "".join(path.read_text() for path in self.directory.glob("*.log"))

    def create_client(self, token: str) -> Client:
        context = None
        if self.ca_path.exists():
            context = ssl.create_default_context(cafile=self.ca_path)
            context.verify_flags |= ssl.VERIFY_X509_STRICT
        return Client(self.address, token=token, tls_context=context)

    def save_event(self) -> None:
        """Waits until one more event is acknowledged, which needs every partition."""
        self.event_count += 1
        client = self.create_client(self.read_token("ingest"))
        wait_until(
            lambda: client.post_events("s", [{"op": "noop"}], self.event_count).status == 200,
            f"acknowledgement of event {self.event_count}",
        )

    def restart_failure_domains(self) -> None:
        """After each domain's restart, waits until its nodes are connected to the others."""
        for domain in sorted({node[3] for node in self.nodes}):
            for node_id in [node[0] for node in self.nodes if node[3] == domain]:
                self.stop_node(node_id)
                self.start_node(node_id, self.config_path)
            self.save_event()
            wait_until_healthy(self.create_client(self.read_token("read")))


@contextlib.contextmanager
def run_deployment(directory, *flags):
    base_port, port_lock = reserve_port_range()
    with port_lock:
        deployment = Deployment(directory, base_port, *flags)
        try:
            deployment.start_nodes()
            yield deployment
        finally:
            for node_id in list(deployment.processes):
                deployment.stop_node(node_id)
            assert_no_crash_in_logs(directory)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with run_deployment(tmp_path_factory.mktemp("deployment")) as deployment:
        yield deployment


@pytest.mark.parametrize(
    "role, expected_statuses",
    [
        ("", [401, 401, 401, 401, 200]),
        ("read", [403, 403, 200, 200, 200]),
        ("ingest", [403, 200, 403, 200, 200]),
        ("admin", [200, 200, 200, 200, 200]),
    ],
)
def test_each_role_has_its_operations(deployment, role, expected_statuses):
    client = deployment.create_client(role and deployment.read_token(role))
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "readiness")
    replies = [
        client.send_request("PUT", "/v1/schema", SCHEMA),
        client.send_request("POST", "/v1/streams/s/events", NOOP_EVENT),
        client.post_query("RETURN 1"),
        client.send_request("GET", "/metrics"),
        client.send_request("GET", "/readyz"),
    ]
    assert [reply.status for reply in replies] == expected_statuses


def test_clients_need_tls_the_authority_and_a_token(deployment):
    with pytest.raises(CONNECTION_ERRORS):
        Client(deployment.address).get_status()
    url = ["--url", f"https://{deployment.address}"]
    authority = ["--ca-file", deployment.ca_path]
    token = ["--token-file", deployment.directory / "config/clients/read.token"]
    assert "verification failed" in run_command("schema", *url, *token, check=False).stderr
    assert "UNAUTHENTICATED" in run_command("schema", *url, *authority, check=False).stderr
    run_command("query", *url, *authority, *token, "RETURN 1")


def test_tokens_rotate_on_open_connections(deployment):
    path = deployment.config_path.with_name("tokens")
    original_text = path.read_text()
    token = run_command("config", "add-token", "--tokens", path, "--role", "read").stdout.strip()
    client = deployment.create_client(token)
    wait_until(lambda: client.post_query("RETURN 1").status == 200, "acceptance of the new token")
    with open(path, "a") as file:
        file.write("mistyped line\n")
    wait_until(lambda: "ignoring invalid lines" in deployment.read_logs(), "error in the log")
    assert client.post_query("RETURN 1").status == 200
    # An empty file, as in the middle of a write, would revoke the other tests' tokens too.
    path.with_suffix(".new").write_text(original_text)
    path.with_suffix(".new").replace(path)
    wait_until(lambda: client.post_query("RETURN 1").status == 401, "revocation")


def test_secrets_are_private_and_never_overwritten_or_logged(deployment):
    directory = deployment.directory / "config"
    for path in [*directory.glob("*/*.token"), directory / "nodes/cluster.secret"]:
        assert path.stat().st_mode & 0o077 == 0
        public_text = deployment.read_logs() + (directory / "nodes/tokens").read_text()
        assert path.read_text().strip() not in public_text
    arguments = ["--hosts", deployment.directory / "hosts", "--out", directory]
    assert "not empty" in run_command("config", "generate", *arguments, check=False).stderr


@pytest.mark.parametrize(
    "flags, expected_cause",
    [([], "TLS handshake failed"), (["--allow-plain-text"], "different cluster secret")],
)
def test_node_with_another_secret_is_refused(tmp_path, flags, expected_cause):
    with run_deployment(tmp_path, *flags) as deployment:
        shutil.copytree(deployment.config_path.parent, tmp_path / "other")
        (tmp_path / "other/cluster.secret").write_text("x" * 64)
        deployment.stop_node("n6")
        deployment.start_node("n6", tmp_path / "other/cluster.toml")
        wait_until(lambda: expected_cause in (tmp_path / "n6.log").read_text(), "refusal")
        client = deployment.create_client(deployment.read_token("read"))
        wait_until(
            lambda: [n["id"] for n in client.get_status()["nodes"] if n["state"] == "down"]
            == ["n6"],
            "exclusion of n6",
        )


@pytest.mark.parametrize("flags", [[], ["--allow-plain-text"]], ids=["tls", "plain_text"])
def test_cluster_secret_rotates_with_rolling_restarts(tmp_path, flags):
    with run_deployment(tmp_path, *flags) as deployment:
        shutil.copytree(deployment.config_path.parent, tmp_path / "old")
        path = deployment.config_path.with_name("cluster.secret")
        old_secret, new_secret = path.read_text().strip(), "n" * 64
        for secrets in ([old_secret, new_secret], [new_secret, old_secret], [new_secret]):
            path.write_text("\r\n".join(secrets))
            deployment.restart_failure_domains()
        assert "different cluster secret" not in deployment.read_logs()

        deployment.stop_node("n6")
        (tmp_path / "n6.log").unlink()
        deployment.start_node("n6", tmp_path / "old/cluster.toml")
        cause = "different cluster secret" if flags else "TLS handshake failed"
        wait_until(lambda: cause in (tmp_path / "n6.log").read_text(), "refusal of the old secret")


def test_only_an_admin_reads_the_value_of_a_refused_event(deployment):
    card_number = 4111111111111111
    admin, reader = (deployment.create_client(deployment.read_token(r)) for r in ("admin", "read"))
    admin.put_schema(SCHEMA)
    admin.post_events("refused", [{"op": "noop"}], 1).get_success_body()
    event = {"op": "upsert_node", "label": "Card", "id": card_number}
    error_code = admin.post_events("refused", [event], 2).error_code
    assert str(card_number) in str(admin.get_status())
    status_text = str(reader.get_status())
    assert error_code in status_text and str(card_number) not in status_text
