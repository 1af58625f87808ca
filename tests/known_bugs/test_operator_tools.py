"""Open bugs of error messages."""

from harness.markers import BugIsPresent, expect_bug


@expect_bug("PROMISE-150")
def test_error_quotes_a_float_as_it_was_written(start_small_cluster) -> None:
    client = start_small_cluster().create_client()
    client.put_schema({"nodes": {"Card": {"id": "int", "props": {"score": "int"}}}})
    event = {"op": "upsert_node", "label": "Card", "id": 1, "props": {"score": 5.0}}
    reply = client.post_events("s", [event], 1)
    assert reply.error_code == "INVALID_EVENT"
    if "5.0" not in reply.body["error"]["message"]:
        raise BugIsPresent(reply.body)
