"""Usage: produce_events.py FILE STREAM http://HOST:PORT...

Sends a file of events without seq, one per line. It can be killed and started again at any time,
and keeps no state: an event's seq is its line number, and the cluster knows the last one.
"""

import itertools
import json
import sys
import time
from collections import deque
from typing import Iterator, Optional

from http_json import RequestError, send_request

BATCH_SIZE = 100
# A stream without a sum can still compare old events in whole blocks of 1,000.
REPLAY_BATCH_SIZE = 1000
SUM_MODULUS = 2**52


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


def verify_replay(gateways: deque[str], path: str, events: Iterator[str]) -> int:
    """Exits unless `events`, from seq 1 on, are those that the stream has. Returns their count."""
    event_count = prefix_sum = 0
    is_verified = True
    while batch := list(itertools.islice(events, REPLAY_BATCH_SIZE)):
        event_count += len(batch)
        try:
            reply = send_with_retries(gateways, path, "\n".join(batch))
        except RequestError as error:
            if "request_sum" not in error.fields:
                raise
            reply, is_verified = error.fields, False  # Too old to be compared.
        prefix_sum = (prefix_sum + reply.get("request_sum", 0)) % SUM_MODULUS
        if "stream_sum" in reply:
            is_verified = reply["stream_sum"] == prefix_sum
    if not is_verified:
        sys.exit("SEQUENCE_CONFLICT: the stream cannot verify that it has the file's first events")
    return event_count


def produce_events(file_path: str, stream: str, urls: list[str]) -> None:
    gateways = deque(urls)
    path = f"/v1/streams/{stream}/events"
    accepted_seq = send_with_retries(gateways, f"/v1/streams/{stream}")["accepted_seq"]
    with open(file_path, encoding="utf-8-sig") as file:
        events = (json.dumps({"seq": seq, **json.loads(line)}) for seq, line in enumerate(file, 1))
        if verify_replay(gateways, path, itertools.islice(events, accepted_seq)) < accepted_seq:
            sys.exit(f"SEQUENCE_CONFLICT: the stream has more events than {file_path}")
        if accepted_seq > 0:
            print(f"saved up to {accepted_seq}", flush=True)
        # Each batch is sent as soon as it is read, since the file may be a pipe.
        while batch := list(itertools.islice(events, BATCH_SIZE)):
            reply = send_with_retries(gateways, path, "\n".join(batch))
            print(f"saved up to {reply['acknowledged_seq']}", flush=True)


if __name__ == "__main__":
    produce_events(sys.argv[1], sys.argv[2], sys.argv[3:])
