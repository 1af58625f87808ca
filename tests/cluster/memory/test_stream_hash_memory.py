"""The hashes of streams stay within a share of the smallest sequencer's memory."""

import pytest

from harness.client import wait_until
from harness.cluster import is_process_running, select_node
from harness.memory_limits import read_memory_bytes, restart_with_limit, skip_under_sanitizer
from harness.noop_streams import append_noops_until_refused

LIMIT_BYTES = 256 << 20
# Release 0.2.1 has no budget, and accepts this many streams of a million events within LIMIT_BYTES.
FULL_MEMORY_STREAM_COUNT = 32


@pytest.mark.parametrize("exceeds_budget", [False, True])
@pytest.mark.parametrize("has_snapshot", [False, True])
def test_throttled_sequencer_restarts_under_its_limit(
    start_cluster, has_snapshot: bool, exceeds_budget: bool
) -> None:
    # The whole log is in one segment, which a start reads at once.
    settings = {"segment_bytes": 128 << 20, "snapshot_interval_ms": 500}
    settings["retention_ms"] = 1000 if has_snapshot else 3_600_000
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=1, gateways=1)
    sequencer = cluster.get_nodes("sequencer")[0]
    skip_under_sanitizer(sequencer["pid"])
    client = cluster.create_client()

    def restart_sequencer() -> None:
        epoch = client.get_status()["committed_epoch"]
        restart_with_limit(cluster, sequencer["id"], LIMIT_BYTES)

        def has_committed_new_epochs() -> bool:
            assert is_process_running(cluster.get_node(sequencer["id"])["pid"])
            return (client.get_status()["committed_epoch"] or 0) > epoch + 100

        wait_until(has_committed_new_epochs, "epochs after the restart")

    if exceeds_budget:
        assert append_noops_until_refused(client, FULL_MEMORY_STREAM_COUNT) is None
    else:
        restart_sequencer()
        refusal = append_noops_until_refused(client, stream_count=70)
        assert refusal is not None and refusal.error_code == "THROTTLED"
        assert "max_stream_hash_bytes" in refusal.body["error"]["message"]
    for _ in range(2):
        restart_sequencer()


def test_follower_with_less_memory_survives_the_hashes(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=3, gateways=1)
    cluster.wait_until_healthy()
    follower = cluster.get_node(select_node(cluster, "sequencer"))
    skip_under_sanitizer(follower["pid"])
    restart_with_limit(cluster, follower["id"], read_memory_bytes(follower["pid"]) + (48 << 20))
    cluster.wait_until_healthy()
    refusal = append_noops_until_refused(cluster.create_client(), stream_count=30)
    assert refusal is None or refusal.error_code == "THROTTLED"
    assert is_process_running(cluster.get_node(follower["id"])["pid"])
