"""The changelog's upgrade steps for operators. steps.py describes the form; here each step has a
cluster of its own."""

import signal
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from cluster.test_clock import HOUR_S, reboot_sequencers
from harness.client import wait_until
from harness.cluster import BINARY, Cluster, is_process_running, run_command
from harness.events import upsert_edge, upsert_node
from harness.memory_limits import compute_limit_bytes, set_memory_limit
from harness.noop_streams import format_noops
from upgrade.steps import Step, Upgrade, run_upgrade
from upgrade.test_upgrade import RELEASE_BINARY, restart_node, select_binary  # noqa: F401

SCHEMA = {"nodes": {"A": {"id": "int"}}}
SMALL_LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1, "storage_nodes": 1}
COUNT_QUERY = "MATCH (a:A) RETURN count(a)"


def store_node(upgrade: Upgrade) -> None:
    upgrade.extend_schema(**SCHEMA["nodes"])
    upgrade.client.append_events([upsert_node(("A", 1))])


def step_online_import(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(**SCHEMA["nodes"])
    yield
    path = upgrade.write_file("nodes.csv", "id\n" + "1\n" * 1_000_000)
    upgrade.run_command("import", "--online", "--nodes", f"A={path}")
    assert upgrade.client.get_status()["load"] is None
    assert upgrade.client.fetch_rows(COUNT_QUERY) == [[1]]


def step_charged_edge_upserts(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(**SCHEMA["nodes"], E={"endpoints": [["A", "A"]], "props": {"n": "int"}})
    events = [upsert_edge("E", ("A", 1), ("A", index), n=1) for index in range(100_000)]
    yield
    (node,) = upgrade.cluster.get_nodes("storage")
    set_memory_limit(node["pid"], compute_limit_bytes(node["pid"], 64 << 20))
    client = upgrade.client

    def is_request_refused() -> bool:
        first_seq = client.get_stream("events")["accepted_seq"] + 1
        reply = client.post_events("events", events, first_seq, timeout_ms=1000)
        return reply.status == 429 and "charged_bytes" in reply.body["error"]

    wait_until(is_request_refused, "refusal of the large request")
    client.append_events(events[:1000])


def step_stream_hash_limit(upgrade: Upgrade) -> Iterator[None]:
    def post_noops(stream: str, timeout_ms: int) -> int:
        path = f"/v1/streams/{stream}/events?timeout_ms={timeout_ms}"
        return upgrade.client.send_request("POST", path, format_noops(1, 100_000)).status

    assert [post_noops(stream, 30_000) for stream in "ab"] == [200, 200]
    yield
    # The default limit takes 10,000 such streams.
    upgrade.add_setting("max_stream_hash_bytes = 850000", "sequencer")
    wait_until(lambda: post_noops("c", 1000) == 429, "throttled stream")
    upgrade.replace_in_config("850000", "8500000")
    restart_node(upgrade.cluster, upgrade.cluster.get_leader_id())
    assert post_noops("c", 30_000) == 200


def step_stopped_partition(upgrade: Upgrade) -> Iterator[None]:
    store_node(upgrade)
    yield
    upgrade.cluster.signal_nodes([upgrade.cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    # The client's socket timeout is 60 s.
    assert upgrade.client.post_query(COUNT_QUERY, timeout_ms=60_000).error_code == "UNAVAILABLE"
    upgrade.cluster.start_nodes()
    assert upgrade.client.fetch_rows(COUNT_QUERY) == [[1]]


def step_unconfirmed_time(upgrade: Upgrade) -> Iterator[None]:
    yield
    reboot_sequencers(upgrade.cluster, upgrade.cluster.directory.parent, HOUR_S)
    client = upgrade.client
    wait_until(lambda: "unconfirmed_time" in client.post_query("RETURN datetime()").body, "label")


def step_rebuild_without_a_spare(upgrade: Upgrade) -> Iterator[None]:
    store_node(upgrade)
    yield
    upgrade.add_setting("rebuild_delay_ms = 1000", "sequencer")
    node_id = upgrade.cluster.get_nodes("storage")[0]["id"]

    def is_hosting() -> bool:
        partitions = upgrade.client.get_status()["partitions"]
        return any(
            replica["node"] == node_id for each in partitions for replica in each["replicas"]
        )

    assert is_hosting()
    upgrade.cluster.signal_nodes([node_id], signal.SIGKILL)
    wait_until(lambda: not is_hosting(), "rebuild")
    upgrade.cluster.start_nodes()
    wait_until(is_hosting, "return of a replica")
    assert upgrade.client.fetch_rows(COUNT_QUERY) == [[1]]


def step_sixth_sequencer(upgrade: Upgrade) -> Iterator[None]:
    for node, domain in zip(upgrade.cluster.get_nodes("sequencer"), "aabbc"):
        upgrade.replace_in_config(
            f'failure_domain = "{node["id"]}"', f'failure_domain = "{domain}"'
        )
    store_node(upgrade)
    yield
    cluster = upgrade.cluster
    run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "sequencer")
    node_ids = [node["id"] for node in cluster.get_nodes("sequencer")]
    upgrade.replace_in_config(f'failure_domain = "{node_ids[-1]}"', 'failure_domain = "c"')
    for node_id in node_ids:
        restart_node(cluster, node_id)
    upgrade.client.append_events([upsert_node(("A", 2))])
    cluster.signal_nodes(node_ids, signal.SIGKILL)
    # As after a reboot, a sequencer in another directory has no note in /dev/shm.
    moved_directory = cluster.directory.parent / "moved"
    moved_directory.symlink_to(cluster.directory)
    for node in cluster.get_nodes("sequencer")[1:]:
        data_directory = moved_directory / Path(node["data_dir"]).relative_to(cluster.directory)
        flags = ["--config", cluster.directory / "cluster.toml", "--data-dir", data_directory]
        process = subprocess.Popen([BINARY, "node", "--id", node["id"], *flags])
        upgrade.resources.enter_context(process)
        upgrade.resources.callback(process.kill)
    events = [upsert_node(("A", 3))]
    wait_until(lambda: upgrade.client.post_events("events", events, 3).status == 200, "write")
    assert upgrade.client.fetch_rows(COUNT_QUERY) == [[3]]


@pytest.mark.parametrize(
    "step, layout",
    [
        (step_online_import, SMALL_LAYOUT),
        (step_charged_edge_upserts, SMALL_LAYOUT),
        (step_stream_hash_limit, SMALL_LAYOUT),
        (step_stopped_partition, SMALL_LAYOUT),
        (step_unconfirmed_time, SMALL_LAYOUT | {"sequencers": 3}),
        (step_rebuild_without_a_spare, {"partitions": 4, "storage_nodes": 4}),
        (step_sixth_sequencer, SMALL_LAYOUT | {"sequencers": 5}),
    ],
)
def test_operator_step(start_cluster: Callable[..., Cluster], step: Step, layout: dict) -> None:
    run_upgrade(start_cluster, [step], **layout)


def test_refused_and_deprecated_settings(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    settings = {"polling_min_reads_per_second": 1, "retention_ms": 1000, "erasure_delay_ms": 5000}
    cluster = start_cluster(settings, **SMALL_LAYOUT)
    select_binary(BINARY)
    config_path = cluster.directory / "cluster.toml"
    result = run_command("config", "nodes", "--config", config_path, check=False)
    assert result.returncode == 1 and "polling_min_reads_per_second" in result.stderr
    Upgrade(cluster).replace_in_config("polling_min_reads_per_second = 1\n", "")
    node_id = cluster.get_leader_id()
    restart_node(cluster, node_id)
    assert "erasure_delay_ms" in (cluster.directory / f"logs/{node_id}.log").read_text()


def test_gateway_below_its_minimum_memory(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    def restart_gateway(binary: Path) -> None:
        if is_process_running(cluster.get_node(node_id)["pid"]):
            cluster.signal_nodes([node_id], signal.SIGKILL)
        command = [binary, "cluster", "start", "--dir", cluster.directory, "--node", node_id]
        subprocess.run(["prlimit", f"--data={220 << 20}:", *command], capture_output=True)

    cluster = start_cluster({"worker_threads": 0}, **SMALL_LAYOUT)
    node_id = cluster.get_nodes("gateway")[0]["id"]
    restart_gateway(RELEASE_BINARY)
    cluster.wait_until_healthy()
    restart_gateway(BINARY)
    log_path = cluster.directory / f"logs/{node_id}.log"
    wait_until(lambda: "needs at least 224 MiB" in log_path.read_text(), "refusal")
    wait_until(lambda: not is_process_running(cluster.get_node(node_id)["pid"]), "exit")
    Upgrade(cluster).replace_in_config("[settings]\n", "[settings]\nmax_request_bytes = 8388608\n")
    restart_gateway(BINARY)
    cluster.wait_until_healthy()


def test_old_import_needs_force_after_a_rollback(
    select_binary: Callable[[Path], None], start_cluster: Callable[..., Cluster]  # noqa: F811
) -> None:
    upgrade = Upgrade(start_cluster(**SMALL_LAYOUT))
    upgrade.extend_schema(**SCHEMA["nodes"])
    for binary, node_id in ((BINARY, 1), (RELEASE_BINARY, 2)):
        select_binary(binary)
        restart_node(upgrade.cluster, upgrade.cluster.get_nodes("gateway")[0]["id"])
        path = upgrade.write_file("nodes.csv", f"id\n{node_id}\n")
        arguments = ["import", "--nodes", f"A={path}"]
        if binary == RELEASE_BINARY:
            upgrade.assert_command_fails("--force", *arguments)
            arguments.append("--force")
        upgrade.run_command(*arguments)
    assert upgrade.client.fetch_rows(COUNT_QUERY) == [[2]]


def test_recovery_and_restore_of_the_release(
    select_binary: Callable[[Path], None],  # noqa: F811
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
) -> None:
    source = Upgrade(start_cluster(partitions=1, sequencers=1))
    store_node(source)
    source.run_command("backup", "--to", "backup")
    source.cluster.stop_nodes()
    old_target = Upgrade(start_cluster(**SMALL_LAYOUT))

    select_binary(BINARY)
    missing_node, *storage_nodes = source.cluster.get_nodes("storage")
    directories = [
        node["data_dir"] for node in storage_nodes + source.cluster.get_nodes("sequencer")
    ]
    arguments = ["backup", "recover", *directories, "--to", tmp_path / "recovered"]
    assert "--missing" in run_command(*arguments, check=False).stderr
    run_command(*arguments, "--missing", missing_node["id"])
    target = Upgrade(start_cluster(**SMALL_LAYOUT))
    target.extend_schema(Replaced={"id": "int"})
    target.run_command("restore", "--from", "recovered")
    target.run_command("backup", "confirm", "--positions-complete")
    assert target.client.fetch_rows(COUNT_QUERY) == [[1]]
    assert "Replaced" not in str(target.client.send_request("GET", "/v1/schema").body)

    old_target.assert_command_fails("version", "restore", "--from", "backup")
    select_binary(RELEASE_BINARY)
    old_target.run_command("restore", "--from", "backup")
    assert old_target.client.fetch_rows(COUNT_QUERY) == [[1]]
