"""The configuration that `config generate` writes for three hosts, run as a local cluster."""

import itertools
import re
import tomllib

from harness.cluster import run_command
from history.credentials import SECURITY_FILES, SecurableCluster


class GeneratedCluster(SecurableCluster):
    """Keeps the roles, failure domains, placement and credentials. Only the addresses change."""

    def __enter__(self) -> "GeneratedCluster":
        self.directory.mkdir(parents=True)
        self.generate_credentials("--set", "shutdown_delay_ms=1000", *self.flags)
        text = (self.directory / "credentials/nodes/cluster.toml").read_text()
        ports = itertools.count(self.base_port)
        text = re.sub(r"127\.0\.0\.\d:\d+", lambda _: f"127.0.0.1:{next(ports)}", text)
        for name in SECURITY_FILES.values():
            text = text.replace(f'"{name}"', f'"credentials/nodes/{name}"')
        config_path = self.directory / "cluster.toml"
        config_path.write_text(text)
        for node in tomllib.loads(text)["nodes"]:
            if "sequencer" in node["roles"]:
                flags = ["--id", node["id"], "--data-dir", self.directory / node["id"]]
                run_command("init", "--config", config_path, *flags)
            self.start_node(node["id"])
        return self


class ThreeSiteCluster(GeneratedCluster):
    """Two hosts at each site, each with a sequencer."""

    host_list = "".join(f"127.0.0.{index + 1} site={site}\n" for index, site in enumerate("aabbcc"))
