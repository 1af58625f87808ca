"""What systemd and a container runtime expect of `epochgraph node`."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY, REPOSITORY, is_process_running, run_command

UNIT = (REPOSITORY / "packaging/epochgraph@.service").read_text()


def test_sigterm_has_a_handler_before_the_configuration_is_read(tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "cluster.toml")
    command = [BINARY, "node", "--config", tmp_path / "cluster.toml", "--id", "n1"]
    with subprocess.Popen([*command, "--data-dir", tmp_path / "data"]) as process:
        # This returns once the node has opened the other end.
        with open(tmp_path / "cluster.toml", "w"):
            process.terminate()
        assert process.wait(60) == 0


def test_sighup_is_ignored(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    nodes = cluster.get_nodes()
    for node in nodes:
        os.kill(node["pid"], signal.SIGHUP)
    cluster.create_client().put_schema({"nodes": {"Card": {"id": "int"}}})
    assert all(is_process_running(node["pid"]) for node in nodes)


@pytest.mark.parametrize("fault", ["removed", "diverged", "port in use"])
def test_only_a_permanent_failure_prevents_the_restart(start_cluster, fault: str) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1, storage_nodes=2)
    node = next(node for node in cluster.get_nodes("storage") if not node["partitions"])
    data_directory = cluster.directory / "other-disk"
    config_path = cluster.directory / "other.toml"
    text = (cluster.directory / "cluster.toml").read_text()
    if fault == "removed":
        text = text.replace(f'id = "{node["id"]}"\n', f'id = "{node["id"]}"\nremoved = true\n')
    if fault == "diverged":
        cluster.signal_nodes([node["id"]], signal.SIGKILL)
        data_directory = Path(node["data_dir"])
        (data_directory / "storage").mkdir(exist_ok=True)
        (data_directory / "storage/diverged").write_text("")
    config_path.write_text(text)
    flags = ["--config", config_path, "--id", node["id"], "--data-dir", data_directory]
    result = run_command("node", *flags, check=False)
    prevented_status = int(re.search(r"^RestartPreventExitStatus=(\d+)$", UNIT, re.MULTILINE)[1])
    assert result.returncode == (1 if fault == "port in use" else prevented_status), result.stderr
    assert fault.removeprefix("port ") in result.stderr
