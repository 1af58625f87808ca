"""The retry of an applied checkout after a change of the schema."""

from harness.checkouts import make_checkout, send_checkout
from harness.events import upsert_node


def make_schema(**properties: str) -> dict:
    return {"nodes": {"Card": {"id": "int", "props": properties}}}


def test_retry_succeeds_after_a_property_was_dropped(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(make_schema(note="string"))
    applied: list[tuple[dict, int]] = []

    def apply_checkout() -> None:
        checkout = make_checkout(upsert_node(("Card", len(applied)), note="x"))
        checkout["request_time"] += 25_000  # It can be repeated for 55 s.
        body = send_checkout(cluster, checkout, 20_000).get_success_body()
        assert body["skipped_count"] == 0
        applied.append((checkout, body["acknowledged_seq"]))

    def verify_retries(other_events_code: str) -> None:
        for checkout, seq in applied:
            body = send_checkout(cluster, checkout, 20_000).get_success_body()
            assert (body["acknowledged_seq"], body["skipped_count"]) == (seq, 1)
            other = {**checkout, "events": [upsert_node(("Card", 9), note="x")]}
            assert send_checkout(cluster, other, 20_000).error_code == other_events_code

    apply_checkout()
    client.send_lossy_schema(make_schema()).get_success_body()
    verify_retries("INVALID_EVENT")
    refused = send_checkout(cluster, make_checkout(upsert_node(("Card", 0), note="x")), 20_000)
    assert refused.error_code == "INVALID_EVENT"

    client.put_schema(make_schema(note="string"))
    apply_checkout()
    verify_retries("SEQUENCE_CONFLICT")

    client.send_lossy_schema(make_schema()).get_success_body()
    client.put_schema(make_schema(note="int"))
    verify_retries("INVALID_EVENT")
