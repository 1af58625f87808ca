"""`export`, and `import --from`. tests/peers/warehouse reads the files with other programs."""

import json
import signal
import subprocess
from pathlib import Path

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster, run_command
from harness.commands import kill_command_at_request, start_command
from harness.events import delete_node, upsert_edge, upsert_node
from harness.holding_proxy import HoldingProxy
from harness.warehouse_graph import create_graph, fetch_graph

SMALL_LAYOUT = {"replicas": 1, "sequencers": 1, "gateways": 1, "storage_nodes": 1}


@pytest.fixture(scope="module")
def origin(start_module_cluster) -> Cluster:
    cluster = start_module_cluster(partitions=3, **SMALL_LAYOUT)
    create_graph(cluster.create_client())
    return cluster


@pytest.fixture
def target(start_cluster) -> Cluster:
    return start_cluster(partitions=2, **SMALL_LAYOUT)


def run_client(cluster: Cluster, *arguments, check: bool = True) -> subprocess.CompletedProcess:
    return run_command(*arguments, "--url", cluster.get_url(), check=check)


def get_failure(cluster: Cluster, *arguments) -> str:
    result = run_client(cluster, *arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def fetch_schema(client: Client) -> dict:
    return client.send_request("GET", "/v1/schema").get_success_body()


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_import_of_an_export_has_the_graph_of_its_epoch(origin, target, tmp_path, file_format):
    client, directory = origin.create_client(), tmp_path / "out"
    client.append_events([upsert_node(("Account", 1000))])
    with HoldingProxy(origin.get_url().removeprefix("http://"), "/v1/backup/export") as proxy:
        arguments = ["--to", directory, "--format", file_format, "--threads", 1, "--url", proxy.url]
        with start_command("export", *arguments) as process:
            proxy.wait_for_held_reply()
            expected_graph = fetch_graph(client)
            position = client.get_stream("events")["acknowledged_seq"]
            client.append_events([delete_node(("Account", 1000)), delete_node(("Account", 40))])
            proxy.drop_held_replies()
            assert process.wait() == 0
    assert sorted(path.name for path in directory.iterdir()) == ["edges", "manifest.json", "nodes"]
    manifest = json.loads((directory / "manifest.json").read_text())
    assert manifest["positions"] == {"events": position}
    assert manifest["schema"] == fetch_schema(client)

    run_client(target, "import", "--from", directory, "--dry-run")
    assert fetch_schema(target.create_client())["nodes"] == {}
    for _ in range(2):
        run_client(target, "import", "--from", directory)
        assert fetch_graph(target.create_client()) == expected_graph
    assert fetch_schema(target.create_client()) == manifest["schema"]
    assert "already contains an export" in get_failure(origin, "export", "--to", directory)


def write_manifest_of_version_1(directory: Path, manifest: dict) -> None:
    for entry in [manifest, *manifest["files"]]:
        del entry["checksum"]
    (directory / "manifest.json").write_text(json.dumps({**manifest, "format_version": 1}))


def test_import_keeps_stored_values_and_backslashes(start_cluster, tmp_path: Path):
    cluster = start_cluster(partitions=1, **SMALL_LAYOUT)
    client = cluster.create_client()
    edge_type = {"endpoints": [["A", "A"]], "props": {"memo": "string", "end": "timestamp"}}
    edge_type["ttl"] = {"property": "end", "duration": "P30D"}
    client.put_schema({"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}})

    def make_event(operation: str, target_id: int, **properties: str | None) -> dict:
        endpoints = {"from": {"label": "A", "id": 0}, "to": {"label": "A", "id": target_id}}
        return {"op": operation, "type": "E", **endpoints, "props": properties}

    memos = ['quoted\\",' + "x" * (1 << 20), "\\\\server\\share"]
    client.append_events(
        [make_event("upsert_edge", index, memo=memo, end=None) for index, memo in enumerate(memos)]
    )
    run_client(cluster, "export", "--to", tmp_path / "out", "--format", "csv")
    manifest = json.loads((tmp_path / "out/manifest.json").read_text())
    write_manifest_of_version_1(tmp_path / "out", manifest)
    end = "9000-01-01T00:00:00.000Z"
    client.append_events(
        [make_event("upsert_edge", 0, memo="new", end=end), make_event("delete_edge", 1)]
    )
    run_client(cluster, "import", "--from", tmp_path / "out", "--force")
    query = "MATCH ()-[e:E]->(a) RETURN e.memo, e.end ORDER BY a.id"
    assert client.fetch_rows(query, max_staleness_ms=0) == [[memos[0], end], [memos[1], None]]


def test_unfinished_or_damaged_export_is_refused(origin, target, tmp_path: Path):
    address = origin.get_url().removeprefix("http://")
    kill_command_at_request(address, "/v1/backup/export", 4, "export", "--to", tmp_path / "killed")
    assert list(tmp_path.glob("killed/edges/*/*/*/*.parquet"))
    assert "unfinished" in get_failure(target, "import", "--from", tmp_path / "killed")
    assert "choose an empty" in get_failure(origin, "export", "--to", tmp_path / "killed")

    directory = tmp_path / "out"
    run_client(origin, "export", "--to", directory, "--format", "csv")
    path = max(directory.glob("edges/PAID/*/*/*.csv"), key=lambda each: each.stat().st_size)
    *lines, last_line = path.read_bytes().splitlines(keepends=True)
    path.write_bytes(b"".join(lines) + b"\n" * len(last_line))
    assert f"{path} is damaged" in get_failure(target, "import", "--from", directory)
    manifest_path = directory / "manifest.json"
    manifest = json.loads(manifest_path.read_text())
    manifest_path.write_text(json.dumps(manifest, indent=2))
    assert f"{path} is damaged" in get_failure(target, "import", "--from", directory)
    manifest_path.write_text(json.dumps(manifest).replace('"amount"', '"amounu"'))
    assert "does not match its checksum" in get_failure(target, "import", "--from", directory)
    write_manifest_of_version_1(directory, manifest)
    assert "rows, but its manifest lists" in get_failure(target, "import", "--from", directory)
    path.write_bytes(b"".join(lines))
    assert "bytes, but the manifest lists" in get_failure(target, "import", "--from", directory)
    path.unlink()
    assert str(path) in get_failure(target, "import", "--from", directory)
    assert "--from excludes --null" in get_failure(target, "import", "--from", "a", "--null", "NA")
    assert fetch_schema(target.create_client())["nodes"] == {}


def test_export_starts_over_without_the_files_of_its_lost_epoch(start_cluster, tmp_path: Path):
    cluster = start_cluster({"retention_ms": 3000}, partitions=2, **SMALL_LAYOUT)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Old": {"id": "int"}, "New": {"id": "int"}}})
    old_nodes = [("Old", index) for index in range(20)]
    client.append_events(map(upsert_node, old_nodes))
    with HoldingProxy(cluster.get_url().removeprefix("http://"), "/v1/backup/export") as proxy:
        arguments = ["--to", tmp_path / "out", "--threads", 1, "--url", proxy.url]
        with start_command("export", *arguments) as process:
            proxy.wait_for_held_reply()
            assert list(tmp_path.glob("out/nodes/Old/*.parquet"))
            # A paused command does not renew its lease.
            process.send_signal(signal.SIGSTOP)
            try:
                events = [*map(delete_node, old_nodes), upsert_node(("New", 1))]
                epoch = client.append_events(events)["epoch"]
                cluster.stop_nodes()
                cluster.start_nodes()
                client = cluster.create_client()
                wait_until(
                    lambda: client.post_query("RETURN 1", at_epoch=epoch).status == 410,
                    "expired epoch",
                )
            finally:
                process.send_signal(signal.SIGCONT)
            proxy.drop_held_replies()
            assert process.wait() == 0
    assert [path.parent.name for path in tmp_path.glob("out/nodes/*/*")] == ["New"]
    assert json.loads((tmp_path / "out/manifest.json").read_text())["epoch"] > epoch


def test_element_of_several_entries_is_one_row(start_cluster, target, tmp_path: Path):
    """Also: dropped definitions are absent, and an empty graph has only a manifest."""
    origin = start_cluster(partitions=1, **SMALL_LAYOUT)
    client = origin.create_client()
    label = {"id": "string", "props": {"old": "int", "a": "string", "b": "string"}}
    client.put_schema({"nodes": {"A": label}, "edges": {"OLD": {"endpoints": [["A", "A"]]}}})
    run_client(origin, "export", "--to", tmp_path / "empty")
    assert (
        "0 rows" in run_client(target, "import", "--from", tmp_path / "empty", "--dry-run").stdout
    )
    endpoint = {"label": "A", "id": "x"}
    client.append_events(
        [
            upsert_node(("A", "x"), old=1, a="a" * 5_000_000, b="b" * 5_000_000),
            {"op": "upsert_edge", "type": "OLD", "from": endpoint, "to": endpoint},
        ]
    )
    del label["props"]["old"]
    client.send_lossy_schema({"nodes": {"A": label}}).get_success_body()
    assert "Exported 1 rows" in run_client(origin, "export", "--to", tmp_path / "out").stdout
    run_client(target, "import", "--from", tmp_path / "out")
    assert fetch_graph(target.create_client()) == fetch_graph(client)


@pytest.mark.parametrize("node_count", [1, 1_000_000], ids=["log", "bulk"])
def test_import_gives_an_unset_ttl_property_no_version(
    start_cluster, target, tmp_path: Path, node_count: int
) -> None:
    edge_type = {
        "endpoints": [["A", "A"]],
        "props": {"end": "timestamp", "revision": "int"},
        "merge": {"end": {"latest_by": "revision"}},
        "ttl": {"property": "end", "duration": "P30D"},
    }
    schema = {"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}}
    source, directory = start_cluster(partitions=1, **SMALL_LAYOUT), tmp_path / "out"
    source.create_client().put_schema(schema)
    edge = ("E", ("A", 1), ("A", 2))
    source.create_client().append_events([upsert_edge(*edge, end=None, revision=5)])
    edge_without_order = ("E", ("A", 3), ("A", 4))
    source.create_client().append_events([upsert_edge(*edge_without_order) | {"keep_ttl": True}])
    # A million nodes make the export large enough for a bulk load.
    (tmp_path / "a.csv").write_text("id\n" + "".join(f"{index}\n" for index in range(node_count)))
    run_client(source, "import", "--force", "--nodes", f"A={tmp_path}/a.csv")
    run_client(source, "export", "--to", directory)
    run_client(target, "import", "--from", directory)
    end, client = "9000-01-01T00:00:00.000Z", target.create_client()
    client.append_events([upsert_edge(*edge, end=end, revision=4)])
    assert client.fetch_rows("MATCH (:A {id: 1})-[e:E]->() RETURN e.end") == [[end]]
    query = "MATCH (:A {id: 3})-[e:E]->() RETURN e.end, e.revision"
    assert client.fetch_rows(query) == [[None, None]]
    client.append_events([upsert_edge(*edge_without_order, end=end, revision=-(2**63))])
    assert client.fetch_rows(query) == [[end, -(2**63)]]
