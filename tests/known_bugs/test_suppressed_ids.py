"""A backup alone shows whether an erased id existed."""

from pathlib import Path

from harness.cluster import run_command
from harness.events import delete_node, upsert_node
from harness.markers import BugIsPresent, expect_bug


@expect_bug("R27")
def test_backup_does_not_confirm_an_erased_id(start_small_cluster, tmp_path: Path) -> None:
    source, target = start_small_cluster(), start_small_cluster()
    card = ("Card", "erased")
    source.create_client().put_schema({"nodes": {"Card": {"id": "string"}}})
    source.create_client().append_events([delete_node(card) | {"suppress_for": "forever"}])
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    client.append_events([upsert_node(card), upsert_node(("Card", "other"))], "guesses")
    if client.fetch_rows("MATCH (c:Card) RETURN c.id") == [["other"]]:
        raise BugIsPresent("a cluster without any secret of the source has recognized the id")
