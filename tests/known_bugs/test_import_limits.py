"""Ambiguous input that `import` still loads in one of its readings, without an error."""

from pathlib import Path

import pytest

from harness.cluster import run_command


def import_names(start_cluster, path: Path, text: str, *options: str) -> list[list[str]]:
    """Returns the stored names, of which there are none if `import` refuses the file."""
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"Card": {"id": "string", "props": {"name": "string"}}}})
    path.write_text(text)
    arguments = ["--url", cluster.get_url(), *options, "--nodes", f"Card={path}"]
    run_command("import", *arguments, check=False)
    return client.fetch_rows("MATCH (c:Card) RETURN c.name ORDER BY c.id", max_staleness_ms=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-21")
def test_stray_quotes_that_form_a_valid_cell_absorb_no_row(start_cluster, tmp_path: Path) -> None:
    names = import_names(start_cluster, tmp_path / "cards.csv", 'id,name\na,"Big Al\nb, 15"\n')
    assert len(names) in (0, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-46")
def test_quoted_text_of_an_r_export_is_kept(start_cluster, tmp_path: Path) -> None:
    text = '"id","name"\n"a","NA"\n'
    assert import_names(start_cluster, tmp_path / "cards.csv", text, "--null", "NA") != [[None]]
