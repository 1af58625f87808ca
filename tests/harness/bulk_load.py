"""A client of the routes under /v1/load that shares no encoder with the server."""

import ctypes
import ctypes.util
import struct
from typing import Any, Optional

from harness.client import Client, Reply, wait_until

XXHASH = ctypes.CDLL(ctypes.util.find_library("xxhash"))
XXHASH.XXH3_64bits_withSeed.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
XXHASH.XXH3_64bits_withSeed.restype = ctypes.c_uint64

TYPE_CODES = {"int": 1, "float": 2, "bool": 3, "string": 4, "timestamp": 5}
OPERATION_CODES = {"upsert_node": 1, "delete_node": 2, "upsert_edge": 3}


def encode_varints(*numbers: int) -> bytes:
    encoded = bytearray()
    for number in numbers:
        while number >= 0x80:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


def encode_bytes(data: bytes) -> bytes:
    return encode_varints(len(data)) + data


def encode_tagged(index: int, type_name: Optional[str], value: Any) -> bytes:
    if value is None:
        return encode_varints(index * 8)
    tag = encode_varints(index * 8 + TYPE_CODES[type_name])
    if type_name == "string":
        return tag + encode_bytes(value.encode())
    if type_name == "float":
        return tag + struct.pack("<d", value)
    return tag + encode_varints((value << 1) ^ (value >> 63))


def encode_record(event: dict, schema: dict) -> bytes:
    """Timestamps must be integers."""

    def encode_id(section: str, name: str, value: Any) -> bytes:
        index = list(schema[section]).index(name)
        return encode_tagged(index, schema[section][name].get("id"), value)

    is_edge = "type" in event
    record = bytes([OPERATION_CODES[event["op"]]])
    for node in (event["from"], event["to"]) if is_edge else (event,):
        record += encode_id("nodes", node["label"], node["id"])
    if is_edge:
        record += encode_id("edges", event["type"], event.get("id"))
    declaration = schema["edges"][event["type"]] if is_edge else schema["nodes"][event["label"]]
    for index, (name, type_name) in enumerate(declaration["props"].items()):
        if name in event.get("props", {}):
            record += encode_tagged(index, type_name, event["props"][name])
    return encode_bytes(record)


class LoadShare:
    """One loader of a bulk load. Its `client` may be replaced at any time."""

    def __init__(self, client: Client, schema: dict, stream: str, index: int = 0):
        self.client = client
        self.schema = schema
        self.stream = stream
        self.index = index
        self.runs: dict[int, tuple[int, int]] = {}  # The row count and checksum, by number.

    def send_request(self, method: str, path: str, fields: bytes) -> Reply:
        body = encode_bytes(self.stream.encode()) + fields
        return self.client.send_request(method, "/v1/load" + path, body)

    def begin_load(self, share_count: int = 1) -> Reply:
        return self.send_request("PUT", "", encode_varints(share_count))

    def post_run(self, number: int, events: list[dict], timeout_ms: int = 30_000) -> Reply:
        records = b"".join(encode_record(event, self.schema) for event in events)
        checksum = XXHASH.XXH3_64bits_withSeed(records, len(records), number)
        fields = encode_varints(number, checksum) + encode_bytes(records)
        reply = self.send_request("POST", f"/runs?timeout_ms={timeout_ms}", fields)
        if reply.status == 200:
            self.runs[number] = (len(events), checksum)
        return reply

    def finish_share(self) -> Reply:
        row_count, checksum_sum = map(sum, zip((0, 0), *self.runs.values()))
        fields = encode_varints(self.index, len(self.runs), row_count, checksum_sum % 2**64)
        return self.send_request("POST", "/shares", fields)

    def post_commit(self) -> Reply:
        return self.send_request("POST", "/commit", encode_varints(0))

    def commit_load(self) -> int:
        """Returns the commit epoch."""

        def is_committed() -> bool:
            self.post_commit().get_success_body()
            return self.client.get_status()["load"]["phase"] == "committed"

        wait_until(is_committed, "commit of the bulk load")
        return self.client.get_status()["load"]["commit_epoch"]
