"""Open bugs of streams and restores."""

import pytest
from harness.cluster import run_command

NOOP = {"op": "noop"}


@pytest.mark.xfail(strict=True, reason="CRASH-31")
def test_stream_limit_leaves_a_way_to_add_streams(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1, settings={"max_stream_count": 1})
    client = cluster.create_client()
    client.append_events([NOOP], "finished")
    client.send_request("DELETE", "/v1/streams/finished")
    assert client.post_events("new", [NOOP], 1).status == 200


@pytest.mark.xfail(strict=True, reason="PROMISE-7")
def test_restore_accepts_the_same_schema_in_another_order(start_cluster, tmp_path):
    source, target = (start_cluster(partitions=1, replicas=1) for _ in range(2))
    source.create_client().put_schema({"nodes": {"A": {"id": "int"}, "B": {"id": "int"}}})
    target.create_client().put_schema({"nodes": {"B": {"id": "int"}, "A": {"id": "int"}}})
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
