"""Open bugs of streams and recoveries."""

from pathlib import Path

from cluster.backup.test_backup_recovery import SINGLE_LAYOUT, StartCluster, run_recovery
from cluster.backup.test_recovery_proofs import copy_stopped_directories
from harness.kafka_source import make_people
from harness.markers import expect_bug, require_fix
from harness.model import SCHEMA

NOOP = {"op": "noop"}


@expect_bug("CRASH-31")
def test_stream_limit_leaves_a_way_to_add_streams(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1, settings={"max_stream_count": 1})
    client = cluster.create_client()
    client.append_events([NOOP], "finished")
    client.send_request("DELETE", "/v1/streams/finished")
    reply = client.post_events("new", [NOOP], 1)
    assert reply.status == 200 or "max_stream_count" in reply.body["error"]["message"]
    require_fix(reply.status == 200)


@expect_bug("R1")
def test_old_disks_are_refused_without_a_stated_position(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(**SINGLE_LAYOUT)
    cluster.create_client().put_schema(SCHEMA)
    old_directories = copy_stopped_directories(cluster, tmp_path / "old")
    cluster.create_client().append_events(make_people([1]))
    require_fix(run_recovery(old_directories, tmp_path / "backup", check=False).returncode == 1)
