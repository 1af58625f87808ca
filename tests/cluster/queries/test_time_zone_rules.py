"""A query uses its gateway's time zone rules, whichever rules the storage nodes have."""

import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import BINARY, Cluster
from harness.events import upsert_edge, upsert_node

ZONE_DIRECTORY = Path("/usr/share/zoneinfo")
UNSHARE = ["unshare", "--map-root-user", "--mount"]
SCHEMA = {
    "nodes": {"A": {"id": "int", "props": {"at": "timestamp", "zone": "string"}}},
    "edges": {"E": {"endpoints": [["A", "A"]]}},
}
NODE_COUNT = 40


def restart_with_zones(cluster: Cluster, node_id: str, zones: dict[str, str], root: Path) -> None:
    """The node sees only the names in `zones`, each with the rules of the zone that it maps to."""
    directory = root / f"zones-{node_id}"
    for name, source in zones.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(ZONE_DIRECTORY / source, directory / name)
    cluster.signal_nodes([node_id], signal.SIGKILL)
    script = f'mount --bind "$0" {ZONE_DIRECTORY} && exec "$@"'
    start = [BINARY, "cluster", "start", "--dir", cluster.directory, "--node", node_id]
    subprocess.run([*UNSHARE, "sh", "-c", script, directory, *start], check=True, timeout=300)


def skip_without_mount_namespaces(directory: Path) -> None:
    probe = [*UNSHARE, "mount", "--bind", directory, ZONE_DIRECTORY]
    if subprocess.run(probe, capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are not available")


def test_query_uses_only_the_rules_of_its_gateway(start_cluster, tmp_path: Path) -> None:
    skip_without_mount_namespaces(tmp_path)
    cluster = start_cluster(partitions=4, replicas=1, storage_nodes=2, sequencers=1, gateways=1)
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    storage_id = next(n["id"] for n in cluster.get_nodes("storage") if n["id"] != gateway_id)
    zones = {"Europe/Paris": "Asia/Tokyo", "Asia/Tokyo": "Asia/Tokyo", "New/Zone": "Asia/Tokyo"}
    restart_with_zones(cluster, storage_id, zones, tmp_path)
    cluster.wait_until_healthy()
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    names = ["Europe/Paris", "America/New_York"]
    client.append_events(
        [
            upsert_node(("A", index), at="2026-01-15T12:00:00Z", zone=names[index % 2])
            for index in range(NODE_COUNT)
        ]
        + [upsert_edge("E", ("A", 0), ("A", index)) for index in range(NODE_COUNT)]
    )

    # Later executions omit the text, and may forward hops between the storage nodes.
    for pattern in ["(a:A)", "(:A {id: 0})-[:E]->(a:A)"] * 4:
        local_time = "datetime({datetime: a.at, timezone: coalesce($zone, a.zone)})"
        query = f"MATCH {pattern} RETURN {local_time}.hour AS hour, count(*) ORDER BY hour"
        for zone, hour in {"Europe/Paris": 13, "Asia/Tokyo": 21, "America/New_York": 7}.items():
            assert client.fetch_rows(query, {"zone": zone}) == [[hour, NODE_COUNT]]
        expected_rows = [[7, NODE_COUNT // 2], [13, NODE_COUNT // 2]]
        assert client.fetch_rows(query, {"zone": None}) == expected_rows
        for zone in ["New/Zone", "No/Zone"]:
            assert client.post_query(query, {"zone": zone}).error_code == "EVALUATION_ERROR"

        # The constant has a zone that one storage node lacks. Daylight saving time starts in March.
        query = (
            f"MATCH {pattern} WHERE (datetime('2026-01-15T12:00[America/New_York]')"
            " + duration({months: 6 + a.id * 0})).offset = '-04:00' RETURN count(*)"
        )
        assert client.fetch_rows(query) == [[NODE_COUNT]]

    for index in range(NODE_COUNT):
        query = f"MATCH (a:A {{id: $id}}) WHERE {local_time}.hour = 21 RETURN count(*)"
        reply = client.post_query(query, {"id": index, "zone": "New/Zone"})
        assert reply.error_code == "EVALUATION_ERROR"


def test_stored_aggregates_use_only_the_rules_of_the_gateway(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    skip_without_mount_namespaces(tmp_path)
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)
    gateway_id = cluster.get_nodes("gateway")[1]["id"]
    restart_with_zones(cluster, gateway_id, {"Europe/Paris": "Asia/Tokyo"}, tmp_path)
    cluster.start_nodes()
    clients = [cluster.create_client(index) for index in range(2)]
    edge_type = {"endpoints": [["A", "A"]], "props": {"at": "timestamp"}}
    clients[0].put_schema({**SCHEMA, "edges": {"E": edge_type}})
    # 13:00 in Paris for three quarters of the edges, and in Tokyo for the rest.
    times = ["2026-01-15T04:00:00Z"] + 3 * ["2026-01-15T12:00:00Z"]
    edges = [upsert_edge("E", ("A", 0), ("A", i), at=times[i % 4]) for i in range(20_000)]
    for first_index in range(0, len(edges), 2000):
        epoch = clients[0].append_events(edges[first_index : first_index + 2000])["epoch"]

    for aggregate in ["count(DISTINCT a)", "count(*)"]:
        query = (
            "MATCH (:A {id: 0})-[e:E]->(a:A)"
            " WHERE datetime({datetime: e.at, timezone: 'Europe/Paris'}).hour = 13"
            f" RETURN {aggregate}"
        )
        for gateway_index in [0, 0, 0, 1, 0]:
            rows = clients[gateway_index].fetch_rows(query, min_epoch=epoch, timeout_ms=50_000)
            assert rows == [[5000 if gateway_index == 1 else 15_000]], query
