"""`cluster start`, `cluster stop`, `node`, `status` and the configuration file."""

import json
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness.client import Reply, wait_until
from harness.cluster import BINARY, REPOSITORY, is_process_running, reserve_port_range, run_command
from harness.import_tokens import start_cluster_with_tokens


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(partitions=2, storage_nodes=3)


def get_pids(cluster) -> dict[str, int]:
    return {node["id"]: node["pid"] for node in cluster.get_nodes()}


def test_default_cluster_matches_the_interface(start_cluster):
    cluster = start_cluster()
    role_counts = [len(cluster.get_nodes(role)) for role in ("sequencer", "gateway", "storage")]
    assert role_counts == [3, 2, 12]
    nodes = cluster.get_nodes()
    assert sorted(sum((node["partitions"] for node in nodes), [])) == sorted([0, 1, 2, 3] * 3)
    addresses = [node[key] for node in nodes for key in ("address", "http", "bolt") if key in node]
    assert sorted(addresses) == [f"127.0.0.1:{cluster.base_port + index}" for index in range(21)]
    assert all(Path(node["data_dir"]).parent == cluster.directory.resolve() for node in nodes)
    for gateway_index in range(2):
        assert cluster.create_client(gateway_index).fetch_rows("RETURN 1", timeout_ms=1000) == [[1]]


def test_start_replaces_only_dead_nodes_and_spares_a_reused_pid(cluster):
    old_pids = get_pids(cluster)
    cluster.signal_nodes(["n1", "n6"], signal.SIGKILL)
    with subprocess.Popen(
        [sys.executable, "-c", "input()"], stdin=subprocess.PIPE
    ) as unrelated_process:
        path = cluster.directory / "cluster.json"
        path.write_text(
            path.read_text().replace(f':{old_pids["n6"]},', f":{unrelated_process.pid},")
        )
        assert get_pids(cluster)["n6"] == unrelated_process.pid
        run_command("cluster", "stop", "--dir", cluster.directory, "--node", "n6")
        cluster.start_nodes()
        assert unrelated_process.poll() is None
        unrelated_process.communicate(b"\n")
    new_pids = get_pids(cluster)
    assert {name for name in new_pids if new_pids[name] != old_pids[name]} == {"n1", "n6"}
    assert all(map(is_process_running, new_pids.values()))


def test_zombie_is_down_and_a_node_started_by_hand_is_up(cluster):
    cluster.signal_nodes(["n6"], signal.SIGKILL)
    data_directory = cluster.get_node("n6")["data_dir"]
    arguments = ["node", "--config", cluster.directory / "cluster.toml", "--id", "n6"]
    with subprocess.Popen(
        [BINARY, *arguments, "--data-dir", data_directory], stderr=subprocess.PIPE
    ) as child:
        try:
            assert b"starting node n6" in child.stderr.readline()
            cluster.start_node("n6")
            assert get_pids(cluster)["n6"] == child.pid
            duplicate = run_command(*arguments, "--data-dir", data_directory, check=False)
            assert f"in use by process {child.pid}" in duplicate.stderr
        finally:
            os.kill(child.pid, signal.SIGKILL)  # Popen.kill could reap the zombie.
        cluster.start_nodes()
        assert get_pids(cluster)["n6"] != child.pid
        cluster.wait_until_healthy()


def test_stop_ends_paused_nodes_without_cluster_json(cluster):
    pids = get_pids(cluster).values()
    cluster.signal_nodes(["n1", "n7"], signal.SIGSTOP)
    (cluster.directory / "cluster.json").unlink()
    cluster.stop_nodes()
    assert not any(map(is_process_running, pids))
    cluster.start_nodes()
    assert cluster.create_client().fetch_rows("RETURN 1") == [[1]]


def test_start_reports_the_log_of_a_node_that_exits(cluster):
    cluster.stop_nodes()
    identity = (cluster.directory / "n7/identity").read_text()
    (cluster.directory / "n6/identity").write_text(identity)
    result = run_command("cluster", "start", "--dir", cluster.directory, check=False)
    assert result.returncode == 1
    assert "node n6 has exited" in result.stderr and 'belongs to node "n7"' in result.stderr


def test_invalid_options_create_no_cluster(tmp_path):
    base_port, port_lock = reserve_port_range()
    with port_lock, socket.create_server(("127.0.0.1", base_port + 5)):
        for flags, expected_message in [
            ([], f"{base_port + 5}: Address already in use"),
            (["--set", "retention=1"], 'unknown setting "retention"'),
            (["--set", "retention_ms=soon"], "must be a non-negative integer"),
            (["--storage-nodes", "2"], "3 replicas need 3 storage nodes"),
            (["--partitions", "0"], "--partitions"),
            (["--node", "n1"], "not the directory of a cluster"),
        ]:
            arguments = ["--dir", tmp_path, "--base-port", base_port, *flags]
            result = run_command("cluster", "start", *arguments, check=False)
            assert result.returncode != 0 and expected_message in result.stderr
            assert list(tmp_path.iterdir()) == []


def test_one_node_runs_every_role(tmp_path):
    base_port, port_lock = reserve_port_range()
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(
        f"""version = 1
        cluster = {{id = "single", id_hash_key = "{"ab" * 16}", placement = [["all"], ["all"]]}}
        [[nodes]]
        id = "all"
        number = 1
        roles = ["sequencer", "gateway", "storage"]
        address = "localhost:{base_port}"
        http = "localhost:{base_port + 1}"
        """
    )
    flags = ["--config", config_path, "--id", "all", "--data-dir", tmp_path / "data"]
    query = ["query", "--url", f"localhost:{base_port + 1}", "MATCH (n) RETURN count(n)"]
    run_command("init", *flags)
    assert run_command("init", *flags, check=False).returncode == 1
    with port_lock, subprocess.Popen([BINARY, "node", *flags]) as node:
        try:
            wait_until(lambda: run_command(*query, check=False).returncode == 0, "answer")
        finally:
            node.terminate()
    assert node.returncode == 0


def test_trust_sequencer_ends_the_stall_of_a_bare_majority(cluster, tmp_path):
    client = cluster.create_client()
    client.append_events([{"op": "noop"}])
    cluster.signal_nodes(["n1", "n2"], signal.SIGKILL)
    # Under another path, the member finds no restart record, as after a reboot.
    (tmp_path / "rebooted").symlink_to(cluster.get_node("n2")["data_dir"])
    flags = ["--config", cluster.directory / "cluster.toml", "--id", "n2"]
    flags += ["--data-dir", tmp_path / "rebooted"]

    def post_beside_rebooted_member(timeout_ms: int) -> Reply:
        with subprocess.Popen([BINARY, "node", *flags]) as node:
            try:
                return client.post_events("events", [{"op": "noop"}], 2, timeout_ms=timeout_ms)
            finally:
                node.kill()

    assert post_beside_rebooted_member(3000).error_code == "UNAVAILABLE"
    run_command("trust-sequencer", *flags)
    assert post_beside_rebooted_member(30_000).get_success_body()["acknowledged_seq"] == 2


@pytest.mark.parametrize(
    "node_ids, symptom",
    [(["n6", "n7"], "closing is stalled"), (["n1", "n2"], "no sequencer leader")],
    ids=["storage", "sequencers"],
)
def test_status_names_the_cause_first(cluster, node_ids, symptom):
    flags = ["--url", cluster.get_url()]
    wait_until(lambda: run_command("status", *flags).stdout.startswith("Healthy\n"), "health")
    check_command = ["status", "--json", "--check", *flags]
    output = wait_until(
        lambda: (result := run_command(*check_command, check=False)).returncode == 0
        and result.stdout,
        "exit status 0",
    )
    assert json.loads(output)["leader"]
    cluster.signal_nodes(node_ids, signal.SIGKILL)

    # The symptom lasts as long as the fault, so this checks the fault's steady state.
    def has_cause_first_and_symptom() -> bool:
        output = run_command("status", *flags).stdout
        first_line = output.splitlines()[0]
        return symptom in output and all(f"{node_id} down" in first_line for node_id in node_ids)

    wait_until(has_cause_first_and_symptom, f"{node_ids} in the first line during the fault")
    assert run_command(*check_command, check=False).returncode == 1


def test_every_setting_is_documented():
    page = (REPOSITORY / "docs/configuration.md").read_text()
    assert run_command("config", "settings").stdout in page, "run scripts/update-settings-page"


def test_start_does_not_wait_with_a_token_that_may_not_query(
    start_cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    command = [BINARY, "cluster", "start", "--dir", cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "FORBIDDEN" in result.stderr
