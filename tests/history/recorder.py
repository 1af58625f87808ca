"""History files, and an HTTP connection that records each request with its reply.

A record is one JSON object. `start` and `end` are seconds of the machine's monotonic clock, read
before the first byte is sent and after the last byte is read. `arrival` is when the kernel received
that byte, so it excludes any time for which the client then stalled.
"""

import io
import json
import socket
import ssl
import struct
import threading
import time
import uuid
from pathlib import Path

SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
CONFIG_CACHE_S = 0.1
REQUIRED_ROLES = {"read": "read", "ingest": "ingest", "position": "read", "schema": "admin"}
REQUIRED_ROLES |= dict.fromkeys(["epoch", "schema_read", "load_read", "restored_read"], "read")


class Recorder:
    """Thread-safe. Each process has its own file in `directory`."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.file = open(directory / f"{uuid.uuid4().hex}.jsonl", "w", buffering=1)
        self.lock = threading.Lock()
        self.config, self.config_expiry = None, 0

    def write_record(self, record: dict) -> None:
        line = json.dumps(record) + "\n"
        with self.lock:
            self.file.write(line)

    def is_stopped(self) -> bool:
        return (self.directory / "stop").exists()

    def load_config(self) -> dict:
        """Returns config.json, whose gateways and tokens change during a run."""
        if time.monotonic() > self.config_expiry:
            self.config = json.loads((self.directory / "config.json").read_text())
            self.config_expiry = time.monotonic() + CONFIG_CACHE_S
        return self.config


def load_history(directory: Path) -> list[dict]:
    lines = (line for path in directory.glob("*.jsonl") for line in path.read_text().splitlines())
    return sorted(map(json.loads, lines), key=lambda record: record["start"])


class TimestampedChannel(io.RawIOBase):
    """Wraps a socket. `arrival_time` is when the newest byte read so far reached the socket."""

    def __init__(self, connection: socket.socket):
        self.socket, self.arrival_time = connection, None
        connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)

    def readable(self) -> bool:
        return True

    def encode_data(self, data: bytes) -> bytes:
        return data

    def readinto(self, buffer) -> int:
        size, messages, _, _ = self.socket.recvmsg_into([buffer], socket.CMSG_SPACE(TIMESPEC.size))
        # In this order, a stall between the two readings can only make the arrival later.
        wall_time, self.arrival_time = time.time(), time.monotonic()
        for _, _, data in messages:
            seconds, nanoseconds = TIMESPEC.unpack(data)
            self.arrival_time -= max(0, wall_time - seconds - nanoseconds / 1e9)
        return size


class TlsChannel(TimestampedChannel):
    """Decrypts in memory, because an SSLSocket would hide the kernel's timestamps."""

    def __init__(self, connection: socket.socket, ca_path: str, host: str):
        super().__init__(connection)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = ssl.create_default_context(cafile=ca_path)
        self.session = context.wrap_bio(self.incoming, self.outgoing, server_hostname=host)
        self.complete_operation(self.session.do_handshake)

    def complete_operation(self, operation, *arguments):
        while True:
            try:
                return operation(*arguments)
            except ssl.SSLWantReadError:
                self.socket.sendall(self.outgoing.read())
                buffer = bytearray(65536)
                size = super().readinto(buffer)
                self.incoming.write(buffer[:size]) if size else self.incoming.write_eof()

    def encode_data(self, data: bytes) -> bytes:
        self.session.write(data)
        return self.outgoing.read()

    def readinto(self, buffer) -> int:
        return self.complete_operation(self.session.read, len(buffer), buffer)


class Connection:
    """Not thread-safe. Reconnects, under a new identifier, after a connection error."""

    def __init__(self, recorder: Recorder, gateway: dict, socket_timeout_s: float = 4):
        self.recorder, self.gateway, self.socket_timeout_s = recorder, gateway, socket_timeout_s
        self.socket = self.input = self.identifier = None

    def send_request(self, record: dict, method: str, path: str, body: str = "") -> dict:
        return self.send_pipeline([(record, method, path, body)])[0]

    def send_pipeline(self, requests: list[tuple]) -> list[dict]:
        """Completes and returns the records. `status` stays 0 if no reply arrives."""
        data = "".join(self.format_request(*request) for request in requests).encode("ascii")
        start = time.monotonic()
        records = [
            {**request[0], "gateway": self.gateway["id"], "start": start, "status": 0, "reply": {}}
            for request in requests
        ]
        try:
            if not self.socket:
                self.open_socket()
            data = self.input.raw.encode_data(data)
            # The handshake and the encryption release the GIL, so they can take long.
            for record in records:
                record["start"] = time.monotonic()
            self.socket.sendall(data)
            for index, record in enumerate(records):
                record.update(self.read_reply(), session=self.identifier, pipeline_index=index)
        except OSError:
            self.close_socket()
            time.sleep(0.02)
        for record in records:
            record.setdefault("end", time.monotonic())
            self.recorder.write_record(record)
        return records

    def format_request(self, record: dict, method: str, path: str, body: str) -> str:
        """Without `token` in the record, uses the token of the least privileged role."""
        tokens = self.recorder.load_config()["tokens"]
        role = "admin" if "request_id" in record else REQUIRED_ROLES[record["kind"]]
        token = record["token"] if "token" in record else tokens.get(role)
        headers = f"Host: {self.gateway['http']}\r\nContent-Length: {len(body)}\r\n"
        if token:
            headers += f"Authorization: Bearer {token}\r\n"
        return f"{method} {path} HTTP/1.1\r\n{headers}\r\n{body}"

    def open_socket(self) -> None:
        host, port = self.gateway["http"].split(":")
        self.socket = socket.create_connection((host, int(port)), self.socket_timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if ca_path := self.recorder.load_config()["ca_path"]:
            self.input = io.BufferedReader(TlsChannel(self.socket, ca_path, host))
        else:
            self.input = io.BufferedReader(TimestampedChannel(self.socket))
        self.identifier = uuid.uuid4().hex[:12]

    def close_socket(self) -> None:
        if self.socket:
            self.socket.close()
        self.socket = self.input = None

    def read_reply(self) -> dict:
        lines = []
        while (line := self.input.readline()) != b"\r\n":
            if not line:
                raise ConnectionError("end of input within the headers")
            lines.append(line.decode().strip().lower())
        headers = dict(line.split(": ", 1) for line in lines[1:])
        body = self.input.read(int(headers["content-length"]))
        if len(body) < int(headers["content-length"]):
            raise ConnectionError("end of input within the body")
        return {
            "end": time.monotonic(),
            "arrival": self.input.raw.arrival_time,
            "status": int(lines[0].split()[1]),
            "retry_after": headers.get("retry-after"),
            "reply": json.loads(body),
        }
