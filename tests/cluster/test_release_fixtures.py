"""The data directories and backups of every release open whole with the current binary."""

import json
import re
import shutil
import signal
import tarfile
import time
from pathlib import Path
from typing import Any, Iterator
from urllib.parse import quote

import pytest

from harness.client import Client, wait_until
from harness.cluster import REPOSITORY, Cluster, run_command
from harness.events import delete_node, format_node, upsert_edge, upsert_node
from harness.model import Graph, format_timestamp, parse_timestamp

ARCHIVES = sorted((REPOSITORY / "tests/fixtures").glob("release-*.tar.xz"))
ARCHIVES_BEFORE_VERSION_4 = ARCHIVES[:3]
TIMEOUT_MS = 60_000


def sort_values(values: Any) -> list[str]:
    return sorted(json.dumps(value, sort_keys=True) for value in values)


def drop_null_props(element: dict) -> dict:
    props = {name: value for name, value in element["props"].items() if value is not None}
    return {"id": None, **element, "props": props}


def format_props(props: dict, declaration: dict) -> dict:
    return {
        name: format_timestamp(value) if declaration["props"][name] == "timestamp" else value
        for name, value in props.items()
    }


class Release:
    """An extracted archive, and the state that its history and later writes must produce."""

    def __init__(self, archive_path: Path, directory: Path):
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
        self.directory = directory
        self.precedes_version_4 = archive_path in ARCHIVES_BEFORE_VERSION_4
        self.history = json.loads((directory / "history.json").read_text())
        self.schema = self.history["schema"]
        self.graph = Graph()
        self.streams: dict[str, list[dict]] = {}
        for batch in self.history["batches"]:
            self.record_events(batch["stream"], batch["events"])
        self.offsets = {}
        for index, messages in enumerate(self.history["source"]["partitions"]):
            for message in messages:
                self.offsets[f"orders/{index}"] = len(messages)
                for event in message if isinstance(message, list) else [message]:
                    if event["op"] != "unknown":
                        self.graph.apply_event(event)

    def record_events(self, stream: str, events: list[dict]) -> None:
        self.streams.setdefault(stream, []).extend(events)
        for event in events:
            self.graph.apply_event(event)

    def list_nodes(self, label: str) -> list[dict]:
        return [
            {**format_node(node), "props": format_props(props, self.schema["nodes"][label])}
            for node, props in self.graph.nodes.items()
            if node[0] == label
        ]

    def list_edges(self, read_time: int) -> list[dict]:
        return [
            {
                "type": edge_type,
                "from": format_node(source),
                "to": format_node(target),
                "id": edge_id,
                "props": format_props(props, self.schema["edges"][edge_type]),
            }
            for (edge_type, source, target, edge_id), props in self.graph.edges.items()
            if "at" not in props or read_time < props["at"] + self.history["ttl_ms"]
        ]

    def assert_state(self, client: Client) -> None:
        def fetch_elements(query: str) -> tuple[list[str], dict]:
            reply = client.post_query(query, timeout_ms=TIMEOUT_MS, include_positions=True)
            body = reply.get_success_body()
            return sort_values(drop_null_props(row[0]) for row in body["rows"]), body

        for label, declaration in self.schema["nodes"].items():
            nodes = self.list_nodes(label)
            assert fetch_elements(f"MATCH (a:{label}) RETURN a")[0] == sort_values(nodes)
            for name in declaration.get("index", []):
                for value in {node["props"].get(name) for node in nodes} - {None}:
                    literal = json.dumps(value)
                    if declaration["props"][name] == "timestamp":
                        literal = f"datetime({literal})"
                    query = f"MATCH (a:{label}) WHERE a.{name} = {literal} RETURN a"
                    expected = [node for node in nodes if node["props"].get(name) == value]
                    assert fetch_elements(query)[0] == sort_values(expected)
        # Collecting the nodes first makes each pattern read the adjacency lists of its direction.
        for pattern in ("(a)-[r]->()", "(a)<-[r]-()"):
            edges, body = fetch_elements(
                f"MATCH (a) WITH collect(a) AS nodes UNWIND nodes AS a MATCH {pattern} RETURN r"
            )
            # Edges expire by the time that the query reads at.
            read_time = parse_timestamp(body.get("unconfirmed_time", body["epoch_time"]))
            assert edges == sort_values(self.list_edges(read_time))
        positions = {stream: len(events) for stream, events in self.streams.items()}
        assert body["positions"] == {**positions, **self.offsets}

        schema = client.send_request("GET", "/v1/schema").get_success_body()
        for kind, declarations in self.schema.items():
            assert list(schema[kind]) == list(declarations)
            for name, declaration in declarations.items():
                assert {k: value for k, value in schema[kind][name].items() if value} == declaration

    def assert_replays_are_compared(self, client: Client) -> None:
        for stream, events in self.streams.items():
            body = client.post_events(quote(stream), events, 1).get_success_body()
            assert body["acknowledged_seq"] == len(events)
            for seq in (1, len(events) // 2, len(events)):
                reply = client.post_events(quote(stream), [upsert_node(("Shop", 999))], seq)
                assert reply.error_code == "SEQUENCE_CONFLICT"

    def append_events(self, client: Client) -> None:
        stored_edges = sorted((key for key in self.graph.edges if key[0] == "PAID"), key=repr)
        # An upsert may not name the empty id, which these releases accepted.
        stored_edges = [key for key in stored_edges if ("Card", "") not in key]
        events = [
            *(upsert_edge(*key, at=None, n=77) for key in stored_edges[::7]),
            *(upsert_node(("Account", index), n=77) for index in range(0, 38, 3)),
            delete_node(("Card", "c1")),
            upsert_edge("PAID", ("Card", "c1"), ("Shop", 1), 5, at=None, n=1),
            upsert_edge("OWNS", ("Account", 2000), ("Card", "new"), "z", text="new"),
        ]
        client.append_events(events, "payments")
        self.record_events("payments", events)

    def assert_cluster_is_usable(self, cluster: Cluster) -> None:
        client = cluster.create_client()
        self.assert_state(client)
        self.assert_replays_are_compared(client)
        self.append_events(client)
        self.assert_state(client)
        cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
        cluster.start_nodes()
        cluster.wait_until_healthy()
        client = cluster.create_client()
        self.assert_replays_are_compared(client)
        self.assert_state(client)


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def release(request, tmp_path: Path) -> Release:
    return Release(request.param, tmp_path)


def prepare_stored_cluster(release: Release) -> Cluster:
    cluster = Cluster(release.directory / "cluster")
    cluster.flags = []
    port_offset = cluster.base_port - release.history["base_port"]
    for path in (cluster.directory / "cluster.json", cluster.directory / "cluster.toml"):
        text = re.sub(
            r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + port_offset), path.read_text()
        )
        path.write_text(text.replace("DIRECTORY", str(cluster.directory)))
    return cluster


@pytest.fixture
def stored_cluster(release: Release) -> Iterator[Cluster]:
    with prepare_stored_cluster(release) as cluster:
        yield cluster


def assert_source_is_intact(client: Client, release: Release) -> None:
    source = client.send_request("GET", "/v1/sources/orders").get_success_body()
    assert source["brokers"] == release.history["source"]["brokers"]
    assert (source["topic"], source["start"]) == ("orders", "earliest")
    assert source["properties"]["client.id"] == "fixture"
    assert source["properties"]["sasl.password"] == "<redacted>"
    quarantine = client.send_request("GET", "/v1/sources/orders/quarantine").get_success_body()
    messages = [(m["partition"], m["offset"], m.get("value")) for m in quarantine["messages"]]
    assert messages == [(0, 1, '{"op": "unknown"}' if release.precedes_version_4 else None)]
    # The broker is absent, so the source must keep the data from looking fresh.
    reply = client.post_query("RETURN 1", max_staleness_ms=2000, timeout_ms=1000)
    assert reply.error_code in ("STALE_SNAPSHOT", "UNAVAILABLE")


def test_data_directories_open_whole(release: Release, stored_cluster: Cluster) -> None:
    stored_cluster.wait_until_healthy()
    client = stored_cluster.create_client()
    wait_until(lambda: 1 in client.fetch_metric("sequencer_split_hubs"), "split hub")

    # A node that discarded its files and copied a peer's state would also answer correctly.
    node_count = len(stored_cluster.get_nodes("storage"))
    for name in ("storage_corrupt_files_total", "storage_replica_copies_total"):
        counts = wait_until(
            lambda: len(values := client.fetch_metric(name)) == node_count and values, name
        )
        assert counts == [0] * node_count, name

    assert_source_is_intact(client, release)
    release.assert_cluster_is_usable(stored_cluster)
    assert_source_is_intact(stored_cluster.create_client(), release)


@pytest.mark.parametrize(
    "release", ARCHIVES_BEFORE_VERSION_4, ids=lambda path: path.name, indirect=True
)
def test_stored_cluster_reaches_version_3_without_one_node(release: Release) -> None:
    """Releases before 0.2.1 would misread the new WAL, and refuse version 3 in `identity`."""
    cluster = prepare_stored_cluster(release)
    absent_id = cluster.get_nodes("storage")[-1]["id"]
    started_nodes = [node for node in cluster.get_nodes() if node["id"] != absent_id]
    # A node that is short of disk space has no ballast, and neither has one of 0.1.0.
    for path in cluster.directory.glob("*/*/ballast"):
        path.unlink()

    def is_ready() -> bool:
        try:
            return cluster.create_client().send_request("GET", "/readyz").status == 200
        except OSError:
            return False

    def has_expected_versions() -> bool:
        paths = [
            Path(n["data_dir"]) / "identity" for n in started_nodes if n["roles"] != ["gateway"]
        ]
        return {path.read_text().split()[1] for path in paths} == {"3"}

    try:
        for node in started_nodes:
            cluster.start_node(node["id"])
        wait_until(is_ready, "readiness")
        client = cluster.create_client()
        release.append_events(client)
        release.assert_state(client)
        assert client.get_status()["cluster_version"] == 3
        wait_until(has_expected_versions, "directories of version 3")
        cluster.start_node(absent_id)
        cluster.wait_until_healthy()
        wait_until(lambda: client.get_status()["cluster_version"] > 3, "newest cluster version")
        release.assert_state(client)
    finally:
        cluster.stop_nodes()
        cluster.port_lock.close()


def test_backup_restores_whole(release: Release, start_cluster) -> None:
    backup_directory = release.directory / "backup"
    assert "intact" in run_command("backup", "verify", backup_directory).stdout
    cluster = start_cluster(partitions=2, replicas=1)
    output = run_command("restore", "--url", cluster.get_url(), "--from", backup_directory).stdout
    assert release.history["source"]["brokers"] in output
    source = cluster.create_client().send_request("GET", "/v1/sources/orders").get_success_body()
    assert source["state"] == "halted"
    release.assert_cluster_is_usable(cluster)


@pytest.mark.parametrize("release", ARCHIVES[:1], ids=lambda path: path.name, indirect=True)
def test_restore_that_the_first_release_began_stays_incomplete(release: Release) -> None:
    """In the archive, `restore` of 0.1.0 was killed after two requests of that release's backup."""
    shutil.rmtree(release.directory / "cluster")
    with tarfile.open(REPOSITORY / "tests/fixtures/interrupted-restore-0.1.0.tar.xz") as archive:
        archive.extractall(release.directory)
    with prepare_stored_cluster(release) as cluster:
        cluster.wait_until_healthy()
        client = cluster.create_client()
        labels = {**release.schema["nodes"], "New": {"id": "int"}}
        for reply in (
            client.post_query("MATCH (a) RETURN count(a)"),
            client.post_events("new", [{"op": "noop"}], 1),
            client.send_request("PUT", "/v1/schema", {**release.schema, "nodes": labels}),
        ):
            assert "is incomplete" in reply.body["error"]["message"]
        # 0.1.0 had raised the epoch only to its clock in microseconds.
        min_first_epoch = time.time_ns() // 1000 + 2**44
        run_command("restore", "--url", cluster.get_url(), "--from", release.directory / "backup")
        client.send_request("DELETE", "/v1/sources/orders")
        release.assert_state(client)
        # Later backups record all epochs below the restore's first one as lost.
        assert client.append_events([{"op": "noop"}], "new")["epoch"] > min_first_epoch
