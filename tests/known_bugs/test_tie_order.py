"""The order of tied nodes with string ids follows the cluster's `id_hash_key`."""

from pathlib import Path

from harness.cluster import run_command
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug

QUERY = "MATCH (c:Card) WITH c ORDER BY c.tier LIMIT 10 RETURN c.id"


@expect_bug("PROMISE-7")
def test_restored_cluster_orders_ties_like_its_origin(start_small_cluster, tmp_path: Path) -> None:
    source, target = start_small_cluster(), start_small_cluster()
    client = source.create_client()
    client.put_schema({"nodes": {"Card": {"id": "string", "props": {"tier": "int"}}}})
    client.append_events(upsert_node(("Card", f"c-{index}"), tier=1) for index in range(100))
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    expected_rows, rows = client.fetch_rows(QUERY), target.create_client().fetch_rows(QUERY)
    assert len(expected_rows) == len(rows) == 10
    if rows != expected_rows:
        raise BugIsPresent(f"{rows} instead of {expected_rows}")
