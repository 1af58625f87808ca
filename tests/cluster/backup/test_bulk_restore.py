"""`restore` as a bulk load, and backups and restores by several shards."""

import shutil
import signal
from pathlib import Path

import pytest

from cluster.backup.test_backup import COUNT_QUERY, HUB, load_star_graph, parse_positions
from harness.client import Client
from harness.cluster import run_command
from harness.commands import add_shard_options, kill_command_at_request, run_commands, start_command
from harness.events import delete_node, upsert_edge, upsert_node
from harness.holding_proxy import HoldingProxy

LAYOUT = {"partitions": 2, "replicas": 1, "sequencers": 1, "gateways": 1}


def read_manifest_version(directory: Path) -> int:
    return (directory / "manifest").read_bytes()[8]


def get_failure(*arguments) -> str:
    result = run_command(*arguments, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


@pytest.fixture(scope="module")
def star_backup(start_module_cluster, tmp_path_factory) -> Path:
    cluster = start_module_cluster(**LAYOUT)
    load_star_graph(cluster.create_client(), 100)
    directory = tmp_path_factory.mktemp("backup")
    run_command("backup", "--url", cluster.get_url(), "--to", directory)
    cluster.stop_nodes()
    return directory


def test_backup_without_new_features_keeps_the_first_manifest_version(star_backup: Path) -> None:
    assert read_manifest_version(star_backup) == 1


def test_shards_back_up_and_restore_without_a_common_directory(start_cluster, tmp_path) -> None:
    source = start_cluster(**LAYOUT | {"partitions": 3}, settings={"retention_ms": 600_000})
    client, url = source.create_client(), ["--url", source.get_url()]
    expected_rows = load_star_graph(client, 300)
    first, second = directories = [tmp_path / "first", tmp_path / "second"]
    epoch = int(run_command("backup", "prepare", "--to", first, *url).stdout)
    later_epoch = client.append_events([delete_node(HUB)])["epoch"]
    shards = add_shard_options([["backup", "--to", directory] for directory in directories])
    assert "snapshot" in get_failure(*shards[0], *url, "--epoch", later_epoch)
    run_commands(shards, *url, "--epoch", epoch)
    assert "already contains shard 0" in get_failure(*shards[0], *url, "--epoch", epoch)
    assert "no shard-00001" in get_failure("backup", "verify", first)
    later_shard = add_shard_options([[], ["backup", "--to", tmp_path / "later"]])[1]
    run_command(*later_shard, *url, "--epoch", later_epoch)
    shutil.copytree(tmp_path / "later", first, dirs_exist_ok=True)
    assert "is not shard 1" in get_failure("backup", "verify", first)
    shutil.copytree(second, first, dirs_exist_ok=True)
    assert "301 nodes, 300 edges" in run_command("backup", "verify", first).stdout

    shutil.copytree(first, second, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.edges"))
    (first / "partition-00001.edges").unlink()
    target = start_cluster(**LAYOUT)
    url = ["--url", target.get_url()]
    shards = add_shard_options([["restore", "--from", directory] for directory in directories])
    assert "waiting for shard 0 to begin" in get_failure(*shards[1], *url, "--wait-seconds", 0)
    for _ in range(2):
        for result in run_commands(shards, *url):
            assert parse_positions(result.stdout) == {"events": 300}
        assert target.create_client().fetch_rows(COUNT_QUERY) == expected_rows
    target.create_client().append_events([delete_node(HUB)])
    assert "has since advanced" in get_failure(*shards[1], *url)


def test_shard_locks_only_its_partitions(start_cluster, tmp_path) -> None:
    cluster = start_cluster(**LAYOUT | {"partitions": 3}, settings={"retention_ms": 600_000})
    client, url = cluster.create_client(), ["--url", cluster.get_url()]
    load_star_graph(client, 10)
    epoch = int(run_command("backup", "prepare", "--to", tmp_path / "snapshot", *url).stdout)
    backup = ["backup", "--to", tmp_path / "backup"]
    shards = add_shard_options([[*backup, "--epoch", epoch]] * 2)
    with HoldingProxy(client.address, "/v1/backup/export", 0) as proxy:
        held_shard = start_command(*shards[0], "--url", proxy.url)
        proxy.wait_for_held_reply()
        for command in (backup, shards[0], add_shard_options([[*backup, "--epoch", epoch]] * 3)[2]):
            assert "another backup is being written" in get_failure(*command, *url)
        run_command(*shards[1], *url)
        proxy.drop_held_replies()
        assert held_shard.wait(120) == 0
    shutil.copytree(tmp_path / "snapshot", tmp_path / "backup", dirs_exist_ok=True)
    assert "11 nodes, 10 edges" in run_command("backup", "verify", tmp_path / "backup").stdout


def test_aborted_restore_leaves_no_data_and_can_be_repeated(start_cluster, star_backup) -> None:
    target = start_cluster(**LAYOUT)
    client, url = target.create_client(), ["--url", target.get_url()]
    arguments = ["restore", "--from", star_backup]
    kill_command_at_request(client.address, "/v1/restore/load/runs", 1, *arguments)
    assert "restore" in get_failure("import", "--abort", *url)
    run_command("restore", "--abort", *url)
    assert client.fetch_rows("MATCH (n) RETURN count(n)") == [[0]]
    run_command(*arguments, *url)
    get_failure("restore", "--abort", *url)
    assert client.fetch_rows(COUNT_QUERY) == [[100, 4950]]


def test_killed_restore_admits_no_event_before_its_suppressions(start_cluster, tmp_path) -> None:
    source = start_cluster(**LAYOUT)
    nodes = [(label, convert(n)) for label, convert in (("A", int), ("B", str)) for n in range(400)]
    source.create_client().put_schema({"nodes": {"A": {"id": "int"}, "B": {"id": "string"}}})
    durations = ["P1D", "forever"]
    deletes = [delete_node(n) | {"suppress_for": durations[int(n[1]) % 2]} for n in nodes]
    source.create_client().append_events([upsert_node(("A", -1)), *deletes])
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    assert read_manifest_version(tmp_path / "backup") == 3
    source.stop_nodes()

    target = start_cluster(**LAYOUT | {"partitions": 3})
    client, arguments = target.create_client(), ["restore", "--from", tmp_path / "backup"]
    upserts = [upsert_node(node) for node in [*nodes, ("A", -2)]]
    for route in ("load/commit", "records", "positions"):
        kill_command_at_request(client.address, f"/v1/restore/{route}", 0, *arguments)
        assert client.post_events("producer", upserts, 1).error_code == "UNAVAILABLE"
    assert " 1 nodes" in run_command(*arguments, "--url", target.get_url()).stdout
    client.append_events(upserts)
    assert client.fetch_rows("MATCH (n) RETURN n.id ORDER BY n.id") == [[-2], [-1]]


def test_restore_keeps_merge_state_and_dropped_definitions(start_cluster, tmp_path) -> None:
    properties = {"total": "int", "version": "int", "email": "string"}
    rules = {"total": "sum", "email": {"latest_by": "version"}}
    label, link = {"id": "int", "props": properties, "merge": rules}, {"endpoints": [["A", "A"]]}
    source, node = start_cluster(**LAYOUT), ("A", 1)
    client = source.create_client()
    first_label = label | {"props": {"old": "int"} | properties}
    client.put_schema({"nodes": {"A": first_label}, "edges": {"OLD": link, "KEPT": link}})
    events = [
        upsert_node(node, old=7, total=5, version=10, email="a"),
        upsert_node(node, version=30),
    ]
    events += [upsert_edge(name, node, node) for name in ("OLD", "KEPT")]
    client.append_events(events)
    schema = {"nodes": {"A": label}, "edges": {"KEPT": link}}
    client.send_lossy_schema(schema).get_success_body()
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    assert read_manifest_version(tmp_path / "backup") == 3
    source.stop_nodes()

    target = start_cluster(**LAYOUT)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    assert client.post_events("events", events, 1).get_success_body()["skipped_count"] == 4
    query = "MATCH (a:A)-[r]->() RETURN a.total, a.version, a.email, type(r)"
    client.append_events([upsert_node(node, total=1, version=9, email="older")])
    assert client.fetch_rows(query) == [[6, 30, "a", "KEPT"]]
    client.append_events([upsert_node(node, version=20, email="newer")])
    assert client.fetch_rows(query) == [[6, 30, "newer", "KEPT"]]


@pytest.mark.parametrize("other_labels", [["B", "A"], ["B"], ["C", "D", "B", "A"]], ids="".join)
def test_restore_replaces_the_schema_of_an_empty_cluster(
    start_cluster, tmp_path, other_labels: list[str]
) -> None:
    def make_schema(labels: list[str]) -> dict:
        """Every label has two indexes, whose types and order depend on the label."""
        nodes, edges = {}, {}
        for label in labels:
            properties = (
                {"n": "int", "s": "string"} if label == "A" else {"s": "string", "n": "int"}
            )
            id_type = "int" if label == "A" else "string"
            nodes[label] = {"id": id_type, "props": properties, "index": ["n", "s"]}
            edges[f"TO_{label}"] = {"endpoints": [["B", label]], "props": properties}
        return {"nodes": nodes, "edges": edges}

    source = start_cluster(**LAYOUT)
    client = source.create_client()
    client.put_schema(make_schema(["A", "B"]))
    events = [upsert_node(("A", 1), n=2, s="a"), upsert_node(("B", "x"), n=3, s="b")]
    events.append(upsert_edge("TO_A", ("B", "x"), ("A", 1), n=4, s="e"))
    client.append_events(events)
    expected_schema = client.send_request("GET", "/v1/schema").body
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    source.stop_nodes()

    target = start_cluster(**LAYOUT, storage_nodes=1)
    client, url = target.create_client(), ["--url", target.get_url()]
    client.put_schema(make_schema(other_labels))
    own_schema = client.send_request("GET", "/v1/schema").body
    index_query = "MATCH (b:B) WHERE b.n > 0 RETURN b.id, b.s"
    assert client.fetch_rows(index_query) == []
    arguments = ["restore", "--from", tmp_path / "backup"]
    kill_command_at_request(client.address, "/v1/restore/load/shares", 0, *arguments)
    run_command("restore", "--abort", *url)
    assert client.send_request("GET", "/v1/schema").body == own_schema

    assert "replaces" in run_command(*arguments, *url).stderr
    query = "MATCH (b:B {id: 'x'})-[e:TO_A]->(a:A) RETURN a.n, a.s, b.n, b.s, e.n, e.s"
    for value in (2, 3):
        assert client.send_request("GET", "/v1/schema").body == expected_schema
        assert client.fetch_rows(index_query) == [["x", "b"]]
        assert client.fetch_rows(query) == [[value, "a", 3, "b", 4, "e"]]
        assert client.post_events("events", events, 1).get_success_body()["skipped_count"] == 3
        client.append_events([upsert_node(("A", 1), n=3)])
        if value == 2:
            target.signal_nodes([node["id"] for node in target.get_nodes()], signal.SIGKILL)
            target.start_nodes()
            client = target.create_client()


def test_restore_keeps_the_query_sets_of_its_target_valid(start_cluster, tmp_path: Path) -> None:
    def put_query_set(client: Client, name: str, property_name: str) -> None:
        query_set = {"queries": [{"query": f"MATCH (c:Card) RETURN c.{property_name}"}]}
        client.send_request("PUT", f"/v1/query-sets/{name}", query_set).get_success_body()

    origin, target = start_cluster(**LAYOUT), start_cluster(**LAYOUT)
    for cluster, name in ((origin, "risk"), (target, "tier")):
        client = cluster.create_client()
        client.put_schema({"nodes": {"Card": {"id": "int", "props": {name: "int"}}}})
        put_query_set(client, "replaced", name)
    put_query_set(client, "kept", "tier")
    run_command("backup", "--url", origin.get_url(), "--to", tmp_path / "backup")
    restore = "restore", "--url", target.get_url(), "--from", tmp_path / "backup"
    assert 'query set "kept"' in get_failure(*restore)
    put_query_set(client, "kept", "id")
    run_command(*restore)
    for name in ("kept", "replaced"):
        reply = client.send_request("POST", "/v1/queries", {"query_set": name}).get_success_body()
        assert reply["results"][0]["rows"] == []
