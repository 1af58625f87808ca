"""Ambiguous input that `import` still loads in one of its readings, without an error."""

from pathlib import Path

import pytest

from cluster.test_import_shared_rows import import_files
from harness.import_tokens import SCHEMA, count_edges, import_amounts, start_cluster_with_tokens


@pytest.mark.xfail(strict=True, reason="WRONG-9")
def test_excerpt_without_timestamps_adds_no_edges_with_the_role_ingest(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    import_amounts(cluster, tmp_path / "all.csv", range(100))
    import_amounts(cluster, tmp_path / "excerpt.csv", range(50, 52))
    assert count_edges(cluster) == 100


@pytest.mark.xfail(strict=True, reason="WRONG-46")
def test_short_overlap_in_another_order_is_refused(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    first, second = (["amount"], list(range(200))), (["amount"], list(range(399, 194, -1)))
    assert import_files(cluster, tmp_path, first, second) != ""
