"""Usage: produce_events.py FILE STREAM http://HOST:PORT...

Sends a file of events without seq, one per line. It can be killed and started again at any time,
and keeps no state: an event's seq is its line number, and the cluster knows the last one.
"""

import itertools
import json
import sys
import time
from typing import Iterator, Optional

from http_json import RequestError, send_request

BATCH_SIZE = 100
# The cluster compares this many of a stream's latest events with their replays.
REPLAYED_EVENT_COUNT = 100_000


def send_with_retries(gateways: Iterator[str], path: str, body: Optional[str] = None) -> dict:
    """Sending the same events again is always safe, also to another gateway."""
    while True:
        try:
            return send_request(next(gateways) + path, body)
        except RequestError as error:
            if not error.is_retryable:
                raise
            print(f"retrying: {error}", file=sys.stderr)
            time.sleep(0.2)


def produce_events(file_path: str, stream: str, urls: list[str]) -> None:
    gateways = itertools.cycle(urls)
    saved_seq = send_with_retries(gateways, f"/v1/streams/{stream}")["acknowledged_seq"]
    last_seq = 0
    with open(file_path, encoding="utf-8-sig") as file:
        # Saved events are sent again, so that a different file is a SEQUENCE_CONFLICT.
        lines = itertools.islice(enumerate(file, 1), max(0, saved_seq - REPLAYED_EVENT_COUNT), None)
        while batch := list(itertools.islice(lines, BATCH_SIZE)):
            body = "\n".join(json.dumps({"seq": seq, **json.loads(line)}) for seq, line in batch)
            reply = send_with_retries(gateways, f"/v1/streams/{stream}/events", body)
            print(f"saved up to {reply['acknowledged_seq']}", flush=True)
            last_seq = batch[-1][0]
    if last_seq < saved_seq:
        sys.exit(f"SEQUENCE_CONFLICT: {file_path} has fewer than the stream's {saved_seq} events")


if __name__ == "__main__":
    produce_events(sys.argv[1], sys.argv[2], sys.argv[3:])
