"""Open bugs of error messages and of the example scorer."""

import os
import socket
import subprocess
import sys

from harness.cluster import REPOSITORY
from harness.markers import BugIsPresent, expect_bug


@expect_bug("PROMISE-146")
def test_example_scorer_leaves_a_silent_gateway_within_seconds() -> None:
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(
        ("127.0.0.1", 0)
    ) as second:
        urls = ",".join(f"http://127.0.0.1:{each.getsockname()[1]}" for each in (first, second))
        command = [sys.executable, "-B", REPOSITORY / "examples/python/score_checkout.py", urls]
        first.settimeout(60)
        second.settimeout(4)
        with subprocess.Popen(
            [*command, "pay-1", "c-1", "d-1"], env={**os.environ, "no_proxy": "*"}
        ) as scorer:
            try:
                with first.accept()[0]:
                    try:
                        second.accept()[0].close()
                    except TimeoutError as error:
                        raise BugIsPresent("no second attempt within 4 s") from error
            finally:
                scorer.kill()


@expect_bug("PROMISE-150")
def test_error_quotes_a_float_as_it_was_written(start_small_cluster) -> None:
    client = start_small_cluster().create_client()
    client.put_schema({"nodes": {"Card": {"id": "int", "props": {"score": "int"}}}})
    event = {"op": "upsert_node", "label": "Card", "id": 1, "props": {"score": 5.0}}
    reply = client.post_events("s", [event], 1)
    assert reply.error_code == "INVALID_EVENT"
    if "5.0" not in reply.body["error"]["message"]:
        raise BugIsPresent(reply.body)
