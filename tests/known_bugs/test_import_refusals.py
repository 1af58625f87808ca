"""Valid corrections that `import` refuses without --force."""

from pathlib import Path

import pytest

from cluster.test_import_history import SCHEMA, fetch_amounts, run_import, write_edges
from harness.cluster import run_command


class RefusedImportError(Exception):
    """A correction that moves no row was refused."""


@pytest.mark.xfail(strict=True, raises=RefusedImportError, reason="PROMISE-123")
def test_obsolete_version_does_not_block_a_correction(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    path = tmp_path / "a.csv"
    arguments = [*write_edges(path, [10, 20, 30, 40, 50, 30]), "--first-row-number", 1]
    run_import(cluster, *arguments)
    write_edges(path, [10, 20, 30, 40, 50, 60])
    run_import(cluster, *arguments, "--force")
    write_edges(path, [10, 20, 30, 41, 50, 60])
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    if "other positions" in result.stderr:
        raise RefusedImportError(result.stderr)
    assert fetch_amounts(cluster) == [10, 20, 30, 41, 50, 60]
