"""Usage: produce_events.py FILE STREAM http://HOST:PORT...

Sends a file of events without seq, one per line. It can be killed and started again at any time,
and keeps no state: an event's seq is its line number, and the cluster knows the last one.
"""

import hashlib
import itertools
import json
import sys
import time
from collections import deque
from typing import Iterator, Optional

from http_json import RequestError, send_request

BATCH_SIZE = 100
# The cluster compares at least this many of a stream's latest events with their replays. Earlier
# lines are compared by the digest of each full segment, which is saved in the name of a stream.
SEGMENT_SIZE = 100_000


def send_with_retries(gateways: deque[str], path: str, body: Optional[str] = None) -> dict:
    """Sending the same events again is always safe, also to another gateway."""
    while True:
        try:
            return send_request(gateways[0] + path, body)
        except RequestError as error:
            if not error.is_retryable:
                raise
            print(f"retrying: {error}", file=sys.stderr)
            gateways.rotate(-1)
            time.sleep(0.2)


def compute_digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]


def find_saved_digest(gateways: deque[str], prefix: str) -> Optional[str]:
    streams = send_with_retries(gateways, f"/v1/streams?after={prefix}")["streams"]
    name = streams[0]["name"] if streams else ""
    return name[len(prefix) :] if name.startswith(prefix) else None


def send_events(gateways: deque[str], stream: str, events: Iterator[str]) -> list[str]:
    """Sends each batch as soon as it is read, since the file may be a pipe. Returns the events."""
    sent_events: list[str] = []
    while batch := list(itertools.islice(events, BATCH_SIZE)):
        sent_events += batch
        try:
            reply = send_with_retries(gateways, f"/v1/streams/{stream}/events", "\n".join(batch))
            print(f"saved up to {reply['acknowledged_seq']}", flush=True)
        except RequestError as error:
            # Old events that another program sent have no digest, and only some have a hash.
            # Without later events in the stream, no further batch would be compared.
            if "uncompared_count" not in error.fields or error.fields.get("later_event_count") == 0:
                raise
    return sent_events


def produce_events(file_path: str, stream: str, urls: list[str]) -> None:
    gateways = deque(urls)
    saved_seq = send_with_retries(gateways, f"/v1/streams/{stream}")["acknowledged_seq"]
    last_seq = 0
    unsaved_names = []
    with open(file_path, encoding="utf-8-sig") as file:
        events = (json.dumps({"seq": seq, **json.loads(line)}) for seq, line in enumerate(file, 1))
        is_full = True
        while is_full:
            prefix = f"digest-{compute_digest(stream)}-{last_seq + SEGMENT_SIZE}-"
            is_saved = saved_seq >= last_seq + SEGMENT_SIZE
            saved_digest = find_saved_digest(gateways, prefix) if is_saved else None
            unread = itertools.islice(events, SEGMENT_SIZE)
            # Without a digest, saved events are sent again: a different one is a SEQUENCE_CONFLICT.
            segment = list(unread) if saved_digest else send_events(gateways, stream, unread)
            last_seq += len(segment)
            digest = compute_digest("\n".join(segment))
            is_full = len(segment) == SEGMENT_SIZE
            if saved_digest is None:
                unsaved_names += [prefix + digest] if is_full else []
            elif not is_full:
                break
            elif saved_digest != digest:
                lines = f"lines {last_seq - SEGMENT_SIZE + 1} to {last_seq}"
                sys.exit(f"SEQUENCE_CONFLICT: {lines} of {file_path} differ from the saved events")
            # Until all saved events are compared, the file may still prove to be a different one.
            while unsaved_names and last_seq >= saved_seq:
                path = f"/v1/streams/{unsaved_names.pop()}/events"
                send_with_retries(gateways, path, '{"seq": 1, "op": "noop"}')
    if last_seq < saved_seq:
        sys.exit(f"SEQUENCE_CONFLICT: {file_path} has fewer than the stream's {saved_seq} events")


if __name__ == "__main__":
    produce_events(sys.argv[1], sys.argv[2], sys.argv[3:])
