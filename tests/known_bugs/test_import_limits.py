"""Ambiguous input that `import` still loads in one of its readings, without an error."""

from pathlib import Path

import pytest

from harness.import_tokens import count_edges, import_amounts, start_cluster_with_tokens


@pytest.mark.xfail(strict=True, reason="WRONG-9")
def test_excerpt_without_timestamps_adds_no_edges_with_the_role_ingest(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    import_amounts(cluster, tmp_path / "all.csv", range(100))
    import_amounts(cluster, tmp_path / "excerpt.csv", range(50, 52))
    assert count_edges(cluster) == 100
