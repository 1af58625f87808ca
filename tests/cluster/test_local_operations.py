"""Commands and directories of a local cluster beside another cluster, release or stall."""

import os
import shutil
import signal
import tempfile
from pathlib import Path
from typing import Callable

import pytest

from harness.client import wait_until
from harness.cluster import Cluster, run_command

StartCluster = Callable[..., Cluster]


def list_member_ids(cluster: Cluster) -> list[str]:
    reply = cluster.create_client().send_request("GET", "/v1/nodes")
    return [node["id"] for node in reply.get_success_body()["nodes"]]


def test_commands_leave_a_cluster_with_the_same_ports_alone(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, storage_nodes=4)
    member_ids = list_member_ids(cluster)
    other_directory = tmp_path / "other"
    other_directory.mkdir()
    config_text = (cluster.directory / "cluster.toml").read_text()
    (other_directory / "cluster.toml").write_text(config_text.replace('id = "', 'id = "x', 1))

    for arguments, message in [
        (["start"], "Address already in use"),
        (["remove-node", "--node", member_ids[-1]], "no gateway of the cluster"),
        (["add-node"], "no gateway of the cluster"),
    ]:
        result = run_command("cluster", *arguments, "--dir", other_directory, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert list_member_ids(cluster) == member_ids


def test_earlier_releases_refuse_directories_that_they_would_misread(
    start_cluster: StartCluster,
) -> None:
    """Releases 0.1.0 and 0.2.0 accept only version 1 in the file `identity`."""
    cluster = start_cluster(partitions=1)
    paths = [
        Path(n["data_dir"]) / "identity" for n in cluster.get_nodes() if n["roles"] != ["gateway"]
    ]
    wait_until(lambda: all(path.read_text().split()[1] == "3" for path in paths), "version 3")


def test_nodes_are_replaced_while_closing_is_stalled(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    cluster.wait_until_healthy()
    dead_ids = [node["id"] for node in cluster.get_nodes("storage")[:2]]
    cluster.signal_nodes(dead_ids, signal.SIGKILL)
    run_command("cluster", "add-node", "--dir", cluster.directory)
    run_command("cluster", "remove-node", "--dir", cluster.directory, "--node", dead_ids[0])
    cluster.create_client().append_events([{"op": "noop"}])


def test_drain_waits_for_the_vote_to_move(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, sequencers=1)
    run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "sequencer")
    cluster.wait_until_healthy()
    client = cluster.create_client()
    wait_until(
        lambda: run_command("nodes", "drain", "n1", "--url", cluster.get_url(), check=False).stdout,
        "drain",
    )
    cluster.signal_nodes(["n1"], signal.SIGKILL)
    client.append_events([{"op": "noop"}])


def test_failure_domain_follows_the_configuration(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    cluster.stop_nodes()
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace('domain = "n6"', 'domain = "zone-b"'))
    cluster.start_nodes()

    def fetch_domain() -> str:
        nodes = cluster.create_client().send_request("GET", "/v1/nodes").get_success_body()["nodes"]
        return next(node["failure_domain"] for node in nodes if node["id"] == "n6")

    wait_until(lambda: fetch_domain() == "zone-b", "new failure domain", timeout_s=20)


@pytest.mark.parametrize("mount_point", ["storage", "storage/checkpoints"])
def test_new_file_system_counts_as_empty(start_cluster: StartCluster, mount_point: str) -> None:
    cluster = start_cluster(partitions=1)
    node = cluster.get_nodes("storage")[0]
    cluster.signal_nodes([node["id"]], signal.SIGKILL)
    shutil.rmtree(node["data_dir"])
    (Path(node["data_dir"]) / mount_point / "lost+found").mkdir(parents=True)
    cluster.start_node(node["id"])
    wait_until((Path(node["data_dir"]) / "identity").exists, "start of the node")
    wait_until(lambda: " 3\n" in (Path(node["data_dir"]) / "identity").read_text(), "join", 20)
    cluster.wait_until_healthy()


def test_backup_accepts_a_new_file_system(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    (tmp_path / "volume/lost+found").mkdir(parents=True)
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "volume")
    assert (tmp_path / "volume/lost+found").is_dir()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner needs root")
def test_override_by_root_keeps_the_owner(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.stop_nodes()
    service_id = 65534
    # Unlike pytest's directories, this one is accessible to every user.
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(cluster.get_node("n1")["data_dir"], directory, dirs_exist_ok=True)
        for path in (Path(directory), *Path(directory).rglob("*")):
            os.chown(path, service_id, service_id)
        flags = ["--config", cluster.directory / "cluster.toml", "--id", "n1"]
        # LeakSanitizer cannot inspect a process that has changed its user.
        environment = {**os.environ, "ASAN_OPTIONS": "detect_leaks=0", "TSAN_OPTIONS": ""}
        run_command("trust-sequencer", *flags, "--data-dir", directory, env=environment)
        assert {path.stat().st_uid for path in Path(directory).rglob("*")} == {service_id}


def test_refused_override_creates_no_files(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    directory = tmp_path / "empty"
    directory.mkdir()
    flags = ["--config", cluster.directory / "cluster.toml", "--id", "n1"]
    for path in (directory, directory / "missing"):
        result = run_command("trust-sequencer", *flags, "--data-dir", path, check=False)
        assert result.returncode == 1 and "no intact sequencer state" in result.stderr
        assert list(directory.iterdir()) == []


def read_link(path: Path) -> str:
    try:
        return os.readlink(path)
    except FileNotFoundError:
        return ""  # The descriptor was closed meanwhile.


def test_stop_removes_the_restart_records(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    descriptors = Path(f"/proc/{cluster.get_node('n1')['pid']}/fd").iterdir()
    paths = [Path(target) for target in map(read_link, descriptors)]
    records = [path for path in paths if path.parent == Path("/dev/shm")]
    cluster.stop_nodes()
    assert not any(path.exists() for path in records)
