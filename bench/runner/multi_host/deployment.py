"""The hosts of a run and their roles, as the bundle directory describes them."""

import dataclasses
import os
import ssl
import tomllib
import urllib.request
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class Node:
    node_id: str
    number: int
    host: str
    url: str | None  # None for a sequencer.


class Deployment:
    """Each host runs one node or one driver. The first driver is the producer of the events."""

    def __init__(self, bundle_directory: Path) -> None:
        self.directory = bundle_directory.resolve()
        self.config_path = self.directory / "graph/nodes/cluster.toml"
        self.ca_path = self.directory / "graph/clients/ca.crt"
        self.token = (self.directory / "graph/clients/admin.token").read_text().strip()
        config = tomllib.loads(self.config_path.read_text())
        self.nodes = [
            Node(
                entry["id"],
                entry["number"],
                entry["address"].rpartition(":")[0],
                "https://" + entry["http"] if "http" in entry else None,
            )
            for entry in config["nodes"]
        ]
        self.placement: list[list[str]] = config["cluster"]["placement"]
        self.servers = [node for node in self.nodes if node.url]
        self.server_hosts = [node.host for node in self.servers]
        self.sequencer_hosts = [node.host for node in self.nodes if not node.url]
        self.driver_hosts = (self.directory / "drivers.txt").read_text().split()
        self.producer_host, *self.follower_hosts = self.driver_hosts
        self.loader_hosts = [*self.server_hosts, self.producer_host]

    def find_node(self, host: str) -> Node | None:
        return next((node for node in self.nodes if node.host == host), None)

    def get_client_arguments(self, hosts: list[str] | None = None) -> list[str]:
        urls = [str(node.url) for node in self.servers if not hosts or node.host in hosts]
        return ["--ca-file", str(self.ca_path), "--url", *urls]

    def get_environment(self, experiment_path: Path | None) -> dict[str, str]:
        environment = os.environ | {
            "LD_LIBRARY_PATH": str(self.directory / "lib"),
            "EPOCHGRAPH_TOKEN": self.token,
        }
        if experiment_path:
            environment["EXPERIMENT_FILE"] = str(experiment_path)
        return environment

    def send_request(self, path: str, method: str = "GET", body: bytes | None = None) -> str:
        """Returns the reply of the first server, which no fault affects. Raises OSError."""
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca_path)),
        )
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"{self.servers[0].url}{path}", body, headers)
        request.method = method
        with opener.open(request, timeout=10) as response:
            return response.read().decode()
