"""Open bugs of streams and restores."""

import pytest
from harness.cluster import run_command
from harness.events import upsert_node

NOOP = {"op": "noop"}


@pytest.mark.xfail(strict=True, reason="CRASH-31")
def test_stream_limit_leaves_a_way_to_add_streams(start_cluster):
    cluster = start_cluster(partitions=1, replicas=1, settings={"max_stream_count": 1})
    client = cluster.create_client()
    client.append_events([NOOP], "finished")
    client.send_request("DELETE", "/v1/streams/finished")
    assert client.post_events("new", [NOOP], 1).status == 200


@pytest.mark.xfail(strict=True, reason="LOSS-24")
def test_old_event_that_differs_between_samples_is_refused(start_cluster):
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    for first_seq in range(1, 1_200_000, 100_000):
        client.post_events("s", [NOOP] * 100_000, first_seq, timeout_ms=50_000).get_success_body()
    assert client.post_events("s", [upsert_node(("A", 1)), NOOP], 999).status == 409


@pytest.mark.xfail(strict=True, reason="PROMISE-7")
def test_restore_accepts_the_same_schema_in_another_order(start_cluster, tmp_path):
    source, target = (start_cluster(partitions=1, replicas=1) for _ in range(2))
    source.create_client().put_schema({"nodes": {"A": {"id": "int"}, "B": {"id": "int"}}})
    target.create_client().put_schema({"nodes": {"B": {"id": "int"}, "A": {"id": "int"}}})
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
