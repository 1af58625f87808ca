"""A cluster of an earlier release reaches the cluster version of a new one."""

import pytest

from cluster.test_release_fixtures import ARCHIVES, release, stored_cluster  # noqa: F401
from harness.client import wait_until
from harness.cluster import Cluster


@pytest.mark.parametrize("release", ARCHIVES[:-1], ids=lambda path: path.name, indirect=True)
def test_cluster_version_is_raised(stored_cluster: Cluster, start_cluster) -> None:  # noqa: F811
    new_cluster = start_cluster(partitions=1, replicas=1)
    expected_version = new_cluster.create_client().get_status()["cluster_version"]
    assert expected_version > 1
    client = stored_cluster.create_client()
    wait_until(lambda: client.get_status()["closed_epoch"], "closed epoch")
    wait_until(lambda: client.get_status()["cluster_version"] == expected_version, "raise")
    logs = "".join(path.read_text() for path in stored_cluster.directory.glob("logs/*.log"))
    assert "raising the cluster version" in logs
