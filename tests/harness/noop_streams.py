"""Streams of noops, which fill the sequencers' windows of hashes and add nothing to the graph."""

from typing import Optional

from harness.client import Client, Reply

BATCH_EVENT_COUNT = 50_000
# Holds the latest 100,000 hashes of one stream and a few of others, so no window grows beyond that.
SMALL_WINDOW_SETTINGS = {"max_stream_hash_bytes": 430_000}


def format_noops(first_seq: int, last_seq: int) -> str:
    return "".join(f'{{"seq":{seq},"op":"noop"}}\n' for seq in range(first_seq, last_seq + 1))


def append_noops_until_refused(client: Client, stream_count: int) -> Optional[Reply]:
    """Sends a million noops to each of the streams s0, s1... Returns the first refusal."""
    bodies = [
        format_noops(first, first + BATCH_EVENT_COUNT - 1)
        for first in range(1, 1_000_000, BATCH_EVENT_COUNT)
    ]
    for stream_index in range(stream_count):
        for body in bodies:
            reply = client.send_request(
                "POST", f"/v1/streams/s{stream_index}/events?timeout_ms=10000", body
            )
            if reply.status != 200:
                return reply
    return None
