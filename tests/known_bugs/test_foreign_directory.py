"""A directory of another cluster that `backup recover` cannot tell from a newer disk."""

import shutil
from pathlib import Path

import pytest

from cluster.test_backup_recovery import (
    StartCluster,
    create_directory_with_high_epochs,
    create_directory_with_low_epochs,
    run_recovery,
)


@pytest.mark.xfail(strict=True, reason="LOSS-58")
def test_later_cluster_without_a_log_id_is_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    directory = create_directory_with_low_epochs(start_cluster)
    foreign = create_directory_with_high_epochs(start_cluster, tmp_path)
    # As if release 0.2.0 had written them, with one configuration.
    shutil.copy(directory / "identity", foreign)
    for path in (directory, foreign):
        (path / "log-id").unlink()
    assert run_recovery([directory, foreign], tmp_path / "backup", check=False).returncode == 1
