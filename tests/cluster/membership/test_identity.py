"""Old disks, duplicate processes and survivors of an earlier cluster lose no acknowledged event."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest

from harness.client import Client, wait_until
from harness.cluster import BINARY, Cluster, is_process_running, reserve_port_range, run_command
from harness.host_rollback import grow_and_roll_back, start_rolled_back_host

StartCluster = Callable[..., Cluster]
SCHEMA = {"nodes": {"A": {"id": "int"}}}


def make_events(*node_ids: int) -> list[dict]:
    return [{"op": "upsert_node", "label": "A", "id": node_id} for node_id in node_ids]


def fetch_ids(cluster: Cluster) -> list[int]:
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.append_events([{"op": "noop"}], stream="barrier")
    return [row[0] for row in client.fetch_rows("MATCH (a:A) RETURN a.id ORDER BY a.id")]


def assert_no_quorum(client: Client) -> None:
    response = client.send_request(
        "POST", "/v1/streams/probe/events?wait=accepted&timeout_ms=3000", b'{"seq":1,"op":"noop"}'
    )
    assert response.status >= 500, response.body


def list_ids(cluster: Cluster, role: str) -> list[str]:
    return [node["id"] for node in cluster.get_nodes(role)]


def get_directory(cluster: Cluster, node_id: str) -> Path:
    return Path(cluster.get_node(node_id)["data_dir"])


def erase_nodes(cluster: Cluster, node_ids: list[str]) -> None:
    cluster.signal_nodes(node_ids, signal.SIGKILL)
    for node_id in node_ids:
        shutil.rmtree(get_directory(cluster, node_id))


def list_node_flags(cluster: Cluster, node_id: str) -> list:
    config_path, directory = cluster.directory / "cluster.toml", get_directory(cluster, node_id)
    return ["--config", config_path, "--id", node_id, "--data-dir", directory]


def create_log(cluster: Cluster, sequencer_ids: list[str], other_ids: list[str]) -> None:
    for node_id in sequencer_ids:
        run_command("init", *list_node_flags(cluster, node_id))
    for node_id in sequencer_ids + other_ids:
        cluster.start_node(node_id)


def wait_for_gateway(cluster: Cluster) -> Client:
    def is_ready() -> bool:
        try:
            return cluster.create_client().send_request("GET", "/readyz").status == 200
        except OSError:
            return False

    wait_until(is_ready, "readiness")
    return cluster.create_client()


def assert_start_is_refused(cluster: Cluster, node_id: str) -> None:
    command = [BINARY, "node", *list_node_flags(cluster, node_id)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode == 1
    assert "the cluster was created again" in result.stdout + result.stderr


def test_host_with_two_sequencers_loses_its_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, sequencers=5)
    host_a, host_b, host_c = ["n1", "n2"], ["n3", "n4"], ["n5"]
    cluster.stop_nodes()
    config_path = cluster.directory / "cluster.toml"
    text = config_path.read_text().replace('domain = "n2"', 'domain = "n1"')
    config_path.write_text(text.replace('domain = "n4"', 'domain = "n3"'))
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)

    cluster.signal_nodes(host_b, signal.SIGKILL)
    client.append_events(make_events(1))
    cluster.signal_nodes(host_c, signal.SIGSTOP)
    erase_nodes(cluster, host_a)
    try:
        for node_id in host_a + host_b:
            cluster.start_node(node_id)
        assert_no_quorum(client)
    finally:
        cluster.signal_nodes(host_c, signal.SIGCONT)
    assert fetch_ids(cluster) == [1]


def test_disk_from_before_the_group_grew(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    cluster.signal_nodes(["n1"], signal.SIGKILL)
    shutil.copytree(get_directory(cluster, "n1"), tmp_path / "old-n1")
    cluster.start_nodes()
    for _ in range(2):
        run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "sequencer")
    cluster.wait_until_healthy()
    client = cluster.create_client()

    def are_added_members_voters() -> bool:
        cluster.signal_nodes(["n1"], signal.SIGSTOP)
        path = "/v1/streams/growth/events?timeout_ms=2000"
        response = client.send_request("POST", path, b'{"seq":1,"op":"noop"}')
        cluster.signal_nodes(["n1"], signal.SIGCONT)
        cluster.wait_until_healthy()
        return response.status == 200

    wait_until(are_added_members_voters, "commit without n1")
    client.append_events(make_events(1))

    cluster.signal_nodes(list_ids(cluster, "sequencer"), signal.SIGKILL)
    shutil.rmtree(get_directory(cluster, "n1"))
    shutil.copytree(tmp_path / "old-n1", get_directory(cluster, "n1"))
    cluster.start_node("n1")
    assert_no_quorum(client)
    cluster.start_nodes()
    assert fetch_ids(cluster) == [1]


def test_rolled_back_configuration_yields_to_running_members(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    grow_and_roll_back(cluster, tmp_path)
    member = cluster.get_nodes("sequencer")[1]
    member_log = cluster.directory / "logs" / f"{member['id']}.log"
    log_length = len(member_log.read_text())
    cluster.start_node(member["id"])
    member_pid = cluster.get_node(member["id"])["pid"]
    wait_until(
        lambda: "no connection to server 1 " in member_log.read_text()[log_length:],
        "attempt to reach n1",
    )
    try:
        start_rolled_back_host(cluster, tmp_path)
        wait_until(cluster.create_client().get_status, "gateway")
        assert_no_quorum(cluster.create_client())
    finally:
        # `cluster stop` no longer knows this member.
        os.kill(member_pid, signal.SIGKILL)


def test_replaced_process_gives_no_quorum(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    leader_id = cluster.get_leader_id()
    replaced_id, third_id = (name for name in list_ids(cluster, "sequencer") if name != leader_id)

    port, port_lock = reserve_port_range()
    config_text = re.sub(
        rf'(?s)(id = "{replaced_id}".*?address = "127.0.0.1:)\d+',
        rf"\g<1>{port}",
        (cluster.directory / "cluster.toml").read_text(),
        count=1,
    )
    (tmp_path / "new-host.toml").write_text(config_text)
    flags = ["--config", tmp_path / "new-host.toml", "--data-dir", tmp_path / "new-host"]
    log_path = tmp_path / "new-host.log"
    time.sleep(1.1)  # A peer's new connection replaces only one that is older than 1 s.
    cluster.signal_nodes([replaced_id], signal.SIGSTOP)
    with port_lock, log_path.open("w") as log_file:
        replacement = subprocess.Popen(
            [BINARY, "node", "--id", replaced_id, *flags], stdout=log_file, stderr=log_file
        )
        try:
            wait_until(lambda: "rejoined" in log_path.read_text(), "rejoin of the replacement")
            # These two are a quorum, so the other two must not be one.
            cluster.signal_nodes([third_id], signal.SIGSTOP)
        finally:
            replacement.kill()
            replacement.wait()
            cluster.signal_nodes([replaced_id], signal.SIGCONT)
    try:
        assert_no_quorum(client)
    finally:
        cluster.signal_nodes([third_id], signal.SIGCONT)
    cluster.wait_until_healthy()
    client.append_events(make_events(1))
    assert fetch_ids(cluster) == [1]


def remove_log_id(directory: Path) -> None:
    """Removes both copies, as if a release before cluster version 3 had written `directory`."""
    (directory / "log-id").unlink(missing_ok=True)
    (directory / "identity").write_text((directory / "identity").read_text().split("log-id ")[0])


def test_nodes_without_the_file_log_id_keep_their_data(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    cluster.create_client().append_events(make_events(1))
    cluster.stop_nodes()
    node_ids = list_ids(cluster, "storage") + list_ids(cluster, "sequencer")
    paths = [get_directory(cluster, node_id) / "log-id" for node_id in node_ids]
    expected_contents = [path.read_bytes() for path in paths]
    for path in paths:
        path.unlink()
    cluster.start_nodes()
    assert fetch_ids(cluster) == [1]
    assert [path.read_bytes() for path in paths] == expected_contents


@pytest.mark.parametrize("has_log_id", [True, False])
def test_disks_of_an_earlier_cluster_are_refused(
    start_cluster: StartCluster, has_log_id: bool
) -> None:
    """A directory without a log id is that of a release before cluster version 3."""
    cluster = start_cluster(partitions=1, sequencers=5, gateways=1)
    cluster.create_client().put_schema(SCHEMA)
    cluster.create_client().append_events(make_events(1))
    cluster.stop_nodes()
    cluster.start_nodes()  # The old log gets a higher term than the new one.
    cluster.stop_nodes()
    *sequencer_ids, old_sequencer_id = list_ids(cluster, "sequencer")
    old_storage_id, *storage_ids = list_ids(cluster, "storage")
    other_ids = storage_ids + list_ids(cluster, "gateway")
    for node_id in sequencer_ids + other_ids:
        shutil.rmtree(get_directory(cluster, node_id))
    if not has_log_id:
        for node_id in (old_sequencer_id, old_storage_id):
            remove_log_id(get_directory(cluster, node_id))

    create_log(cluster, sequencer_ids, other_ids)
    client = wait_for_gateway(cluster)
    client.put_schema(SCHEMA)
    client.append_events(make_events(2))
    for node_id in (old_sequencer_id, old_storage_id):
        assert_start_is_refused(cluster, node_id)
        shutil.rmtree(get_directory(cluster, node_id))
    cluster.start_nodes()
    assert fetch_ids(cluster) == [2]


def test_processes_that_outlive_their_cluster_stop(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1, sequencers=5, gateways=2)
    cluster.create_client().put_schema(SCHEMA)
    cluster.create_client().append_events(make_events(1))
    survivors = [cluster.get_nodes(role)[-1] for role in ("sequencer", "storage", "gateway")]
    sequencer_ids = list_ids(cluster, "sequencer")[:-1]
    other_ids = list_ids(cluster, "storage")[:-1] + list_ids(cluster, "gateway")[:-1]
    erase_nodes(cluster, sequencer_ids + other_ids)

    create_log(cluster, sequencer_ids, other_ids)
    wait_until(lambda: not any(is_process_running(node["pid"]) for node in survivors), "exits")
    for node in survivors[:2]:
        shutil.rmtree(node["data_dir"])
    cluster.start_nodes()  # The gateway keeps its directory.
    client = cluster.create_client(gateway_index=1)
    client.put_schema(SCHEMA)
    client.append_events(make_events(2))
    assert fetch_ids(cluster) == [2]


@pytest.mark.skipif(
    " /dev/shm tmpfs rw" not in Path("/proc/mounts").read_text(), reason="needs /dev/shm"
)
def test_restart_with_a_current_disk_keeps_a_bare_majority(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cluster.signal_nodes(["n1"], signal.SIGKILL)
    for node_id in (1, 2):
        client.append_events(make_events(node_id))
        cluster.signal_nodes(["n2"], signal.SIGKILL)
        shutil.copytree(get_directory(cluster, "n2"), tmp_path / f"copy-{node_id}")
        cluster.start_node("n2")
    client.append_events(make_events(3))

    erase_nodes(cluster, ["n2"])
    shutil.copytree(tmp_path / "copy-2", get_directory(cluster, "n2"))
    cluster.start_node("n2")
    assert_no_quorum(client)
    cluster.start_nodes()
    assert fetch_ids(cluster) == [1, 2, 3]


def test_second_restart_without_a_commit_keeps_a_bare_majority(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cluster.signal_nodes(["n3"], signal.SIGKILL)
    client.append_events(make_events(1))
    cluster.signal_nodes(["n1", "n2"], signal.SIGKILL)
    cluster.start_node("n1")
    assert_no_quorum(client)
    cluster.signal_nodes(["n1"], signal.SIGKILL)
    cluster.start_node("n1")
    cluster.start_node("n2")
    client.post_events("events", make_events(2), 2, timeout_ms=30_000).get_success_body()
    cluster.start_nodes()
    assert fetch_ids(cluster) == [1, 2]


def test_one_host_is_a_quorum_only_with_the_override(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=1)
    cluster.stop_nodes()
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace('domain = "n2"', 'domain = "n1"'))
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.create_client()
    cluster.signal_nodes(["n3"], signal.SIGKILL)
    assert_no_quorum(client)

    cluster.signal_nodes(["n1", "n2"], signal.SIGKILL)
    for node_id in ("n1", "n2"):
        run_command("trust-sequencer", *list_node_flags(cluster, node_id))
        cluster.start_node(node_id)
    client.post_events("events", [{"op": "noop"}], 1, timeout_ms=30_000).get_success_body()
