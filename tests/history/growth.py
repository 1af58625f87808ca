"""A recorded client that grows the graph to a resource limit, and deletes what it has added."""

import time

from harness.client import format_events, wait_until
from harness.events import delete_node, upsert_node
from history.recorder import Connection, Recorder

UPSERT_STREAM, DELETE_STREAM = "padding_upserts", "padding_deletes"
NODES_PER_REQUEST = 200
TEXT_BYTES = 10_000
MAX_ADDED_BYTES = 1 << 30
TIMEOUT_MS = 2000


def is_throttled_for(record: dict, resource_name: str) -> bool:
    return (
        record["status"] == 429 and f"low on {resource_name}" in record["reply"]["error"]["message"]
    )


class GrowthClient:
    """No query of the workload reads its nodes."""

    def __init__(self, recorder: Recorder):
        self.recorder = recorder
        self.positions = {UPSERT_STREAM: 0, DELETE_STREAM: 0}

    def post_next_request(self, stream: str) -> dict:
        """Event `seq` of either stream names the node with the id `seq`."""
        seqs = range(self.positions[stream] + 1, self.positions[stream] + 1 + NODES_PER_REQUEST)
        if stream == UPSERT_STREAM:
            events = [upsert_node(("Padding", seq), text="x" * TEXT_BYTES) for seq in seqs]
        else:
            events = [delete_node(("Padding", seq)) for seq in seqs]
        record = {"kind": "ingest", "stream": stream, "first": seqs[0], "last": seqs[-1]}
        record.update(wait="acknowledged", defect=None, timeout_ms=TIMEOUT_MS)
        path = f"/v1/streams/{stream}/events?timeout_ms={TIMEOUT_MS}"
        connection = Connection(self.recorder, self.recorder.load_config()["gateways"][0])
        record = connection.send_request(record, "POST", path, format_events(events, seqs[0]))
        connection.close_socket()
        self.positions[stream] = record["reply"].get("acknowledged_seq", self.positions[stream])
        return record

    def grow_until_throttled(self, resource_name: str) -> None:
        """Also returns after MAX_ADDED_BYTES or 90 s, which the checker reports."""
        last_seq = self.positions[UPSERT_STREAM] + MAX_ADDED_BYTES // TEXT_BYTES
        deadline = time.monotonic() + 90
        while self.positions[UPSERT_STREAM] < last_seq and time.monotonic() < deadline:
            if is_throttled_for(self.post_next_request(UPSERT_STREAM), resource_name):
                return

    def delete_added_nodes(self) -> None:
        """Sends at least one request."""

        def post_deletes() -> bool:
            is_acknowledged = self.post_next_request(DELETE_STREAM)["status"] == 200
            return is_acknowledged and self.positions[DELETE_STREAM] >= last_seq

        last_seq = self.positions[UPSERT_STREAM]
        wait_until(post_deletes, "acknowledgement of the deletes at the limit", 120)
