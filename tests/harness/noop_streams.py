"""Fills the sequencers' memory with the hashes of streams, and adds nothing to the graph."""

from typing import Optional

from harness.client import Client, Reply

BATCH_EVENT_COUNT = 50_000


def append_noops_until_refused(client: Client, stream_count: int) -> Optional[Reply]:
    """Sends a million noops, whose hashes take 4 MB, to each stream. Returns the first refusal."""
    bodies = [
        "".join(f'{{"seq":{seq},"op":"noop"}}\n' for seq in range(first, first + BATCH_EVENT_COUNT))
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
