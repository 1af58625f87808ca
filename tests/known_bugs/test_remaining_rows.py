"""Open bugs of the clocks, the query interface and stored secrets."""

from pathlib import Path

import pytest

from cluster.test_clock import SCHEMA, YEAR_S, get_time_ms
from cluster.test_release_fixtures import ARCHIVES, release, stored_cluster  # noqa: F401
from harness.cluster import Cluster, run_command
from harness.events import upsert_edge
from harness.markers import expect_bug, require_fix
from history.clocks import NodeClocks


@expect_bug("LOSS-41")
def test_edge_survives_wrong_clocks_of_a_new_cluster(tmp_path: Path) -> None:
    clocks = NodeClocks(tmp_path / "clocks")
    clocks.set_offset("host", YEAR_S)
    cluster = Cluster(tmp_path / "cluster", partitions=1, replicas=1)
    arguments = ["cluster", "start", "--dir", cluster.directory, *cluster.flags]
    run_command(*arguments, env=clocks.build_environment("host"))
    cluster.flags = []
    with cluster:
        client = cluster.create_client()
        client.put_schema(SCHEMA)
        reply = client.post_events("s", [upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms())], 1)
        clocks.set_offset("host", 0)
        require_fix(
            reply.status != 200 or client.fetch_rows("MATCH ()-[r]->() RETURN count(r)") == [[1]]
        )


@expect_bug("CRASH-32")
def test_copies_of_a_shared_list_are_counted_once(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1).create_client()
    query = "WITH range(1, 100000) AS xs UNWIND range(1, 2000) AS i RETURN size(collect(xs))"
    reply = client.post_query(query, timeout_ms=30_000)
    require_fix(reply.body.get("error", {}).get("code") != "LIMIT_EXCEEDED")
    assert reply.get_success_body()["rows"] == [[2000]]


@expect_bug("SEC-6")
@pytest.mark.parametrize("release", ARCHIVES[:1], ids=lambda path: path.name, indirect=True)
def test_upgrade_erases_a_plain_password(stored_cluster: Cluster) -> None:  # noqa: F811
    stored_cluster.wait_until_healthy()
    stored_cluster.stop_nodes()
    paths = [path for path in stored_cluster.directory.glob("*/sequencer/**/*") if path.is_file()]
    require_fix(not [path for path in paths if b"fixture-password" in path.read_bytes()])
