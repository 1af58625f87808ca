"""Events whose seq is far behind their stream's position."""

from harness.client import format_events
from harness.cluster import run_command
from harness.events import upsert_node

NOOP = {"op": "noop"}
BATCH_SIZE = 100_000


def test_old_seq_is_acknowledged_only_after_a_comparison(start_cluster, tmp_path):
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client(socket_timeout_s=120)
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    other = upsert_node(("A", 1))

    def format_noops(first_seq: int, last_seq: int) -> str:
        return "".join(f'{{"seq":{seq},"op":"noop"}}\n' for seq in range(first_seq, last_seq + 1))

    def append_noops(first_seq: int, last_seq: int) -> None:
        for seq in range(first_seq, last_seq, BATCH_SIZE):
            body = format_noops(seq, seq + BATCH_SIZE - 1)
            client.send_request(
                "POST", "/v1/streams/s/events?timeout_ms=100000", body
            ).get_success_body()

    append_noops(1, 1_000_000)
    assert client.post_events("s", [NOOP, other], 2).body["error"]["seq"] == 3
    assert client.post_events("s", [NOOP] * 10, 2).body["skipped_count"] == 10

    append_noops(1_000_001, 1_200_000)
    reply = client.post_events("s", [other] * 998, 2)
    assert reply.status == 409 and reply.body["error"]["uncompared_count"] == 998
    assert client.post_events("s", [other] * 1000, 2).body["error"]["seq"] == 1000
    assert client.post_events("s", [NOOP] * 1000, 2).body["skipped_count"] == 1000
    error = client.post_events("s", [NOOP, other] + [NOOP] * 998, 1001).body["error"]
    assert (error["seq"], error["last_seq"]) == (1001, 2000)
    assert client.post_events("s", [NOOP] * 3000, 500).body["skipped_count"] == 3000

    # `ingest` passes such events only on its way to one that is compared.
    path = tmp_path / "events.jsonl"
    arguments = ["ingest", "--url", cluster.get_url(), "--stream", "s", path]
    path.write_text(format_events([other] * 10, 2))
    assert run_command(*arguments, check=False).returncode == 1
    path.write_text(format_noops(2, 1000).replace("\n", " " * 10_000 + "\n"))
    assert '"skipped_count":999' in run_command(*arguments).stdout
    path.write_text(format_noops(2, 1500))
    assert '"skipped_count":1499' in run_command(*arguments).stdout
    assert client.fetch_rows("MATCH (a:A) RETURN count(a)") == [[0]]


def test_restore_fits_the_hashes_into_a_small_request_limit(start_cluster, tmp_path):
    options = {"partitions": 1, "replicas": 1, "sequencers": 1}
    source = start_cluster(**options)
    client = source.create_client(socket_timeout_s=120)
    client.append_events([NOOP], "other")
    for first_seq in range(1, 3 * BATCH_SIZE, BATCH_SIZE):
        reply = client.post_events("s", [NOOP] * BATCH_SIZE, first_seq, timeout_ms=100_000)
        reply.get_success_body()
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")

    target = start_cluster(settings={"max_request_bytes": 1 << 20}, **options)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    assert client.get_stream("other")["acknowledged_seq"] == 1
    assert client.post_events("s", [NOOP], 2 * BATCH_SIZE + 1).body["skipped_count"] == 1
