"""TLS, tokens and the cluster secret of a local cluster, managed as docs/security.md describes."""

import hashlib
import os
import secrets
import ssl
from pathlib import Path

from harness.client import Client
from harness.cluster import Cluster, is_process_running, run_command

ROLES = ["read", "ingest", "admin"]
SECURITY_FILES = {
    "cluster_secret_file": "cluster.secret",
    "token_file": "tokens",
    "certificate_file": "gateway.crt",
    "private_key_file": "gateway.key",
}


def replace_file(path: Path, text: str) -> None:
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


class SecurableCluster(Cluster):
    """Has no credentials until enable_security is called."""

    ca_path = None
    tokens = {}
    host_list = "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n"

    def enable_security(self) -> None:
        """Takes effect when the nodes start."""
        self.generate_credentials()
        keys = [f'{key} = "credentials/nodes/{name}"\n' for key, name in SECURITY_FILES.items()]
        config_path, header = self.directory / "cluster.toml", "[security]\n"
        config_path.write_text(config_path.read_text().replace(header, header + "".join(keys)))

    def generate_credentials(self, *flags) -> None:
        """Runs `config generate` for `host_list`, with further `flags`."""
        directory, hosts_path = self.directory / "credentials", self.directory / "hosts"
        hosts_path.write_text(self.host_list)
        run_command("config", "generate", "--hosts", hosts_path, "--out", directory, *flags)
        self.ca_path = directory / "clients/ca.crt"
        self.token_path = directory / "nodes/tokens"
        self.secret_path = directory / "nodes/cluster.secret"
        self.tokens = {
            role: (directory / f"clients/{role}.token").read_text().strip() for role in ROLES
        }
        self.past_secrets = [*self.tokens.values(), self.secret_path.read_text().strip()]
        # The subcommands that manage the cluster are its clients too.
        os.environ["EPOCHGRAPH_TOKEN"] = self.tokens["admin"]
        os.environ["EPOCHGRAPH_CA_FILE"] = str(self.ca_path)

    def create_client(self, gateway_index: int = 0, socket_timeout_s: float = 60) -> Client:
        """`gateway_index` counts the running gateways first."""
        gateways = self.get_nodes("gateway")
        gateways.sort(key=lambda node: not is_process_running(node["pid"]))
        address = gateways[gateway_index]["http"]
        context = self.ca_path and ssl.create_default_context(cafile=self.ca_path)
        return Client(address, socket_timeout_s, self.tokens.get("admin"), context)

    def add_token(self, role: str) -> str:
        result = run_command("config", "add-token", "--tokens", self.token_path, "--role", role)
        self.past_secrets.append(result.stdout.strip())
        return result.stdout.strip()

    def revoke_token(self, token: str) -> None:
        digest = hashlib.sha256(token.encode()).hexdigest()
        lines = self.token_path.read_text().splitlines(keepends=True)
        replace_file(self.token_path, "".join(line for line in lines if digest not in line))

    def plan_secret_rotation(self) -> list[str]:
        """Returns the contents of the secret's file for each of the three passes."""
        old_secret, new_secret = self.secret_path.read_text().strip(), secrets.token_hex(32)
        self.past_secrets.append(new_secret)
        return [f"{old_secret}\n{new_secret}\n", f"{new_secret}\n{old_secret}\n", new_secret]

    def assert_no_secret_in_logs(self) -> None:
        for path in self.directory.glob("logs/*.log"):
            text = path.read_text(errors="replace")
            assert not any(secret in text for secret in self.past_secrets), f"{path} has a secret"
