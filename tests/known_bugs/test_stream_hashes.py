"""The throttle protects only a majority of the sequencers from the hashes of streams."""

import pytest

from harness.cluster import is_process_running, select_node
from harness.memory_limits import read_memory_bytes, restart_with_limit, skip_under_sanitizer
from harness.noop_streams import append_noops_until_refused


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="CRASH-65")
def test_follower_with_less_memory_survives_the_hashes(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=3, gateways=1)
    cluster.wait_until_healthy()
    follower = cluster.get_node(select_node(cluster, "sequencer"))
    skip_under_sanitizer(follower["pid"])
    restart_with_limit(cluster, follower["id"], read_memory_bytes(follower["pid"]) + (48 << 20))
    cluster.wait_until_healthy()
    append_noops_until_refused(cluster.create_client(), stream_count=30)
    if not is_process_running(cluster.get_node(follower["id"])["pid"]):
        # The failed allocation can leave a crash report, which would fail the teardown.
        log_path = cluster.directory / "logs" / f"{follower['id']}.log"
        log_text = log_path.read_text()
        log_path.unlink()
        raise BugIsPresent(log_text[-500:])
