"""Measures what the hardware allows: TCP round trips, and network, disk and CPU throughput."""

import concurrent.futures
import contextlib
import os
import random
import selectors
import socket
import threading
import time
import zlib
from pathlib import Path

MESSAGE_BYTES = 200
CHUNK_BYTES = 1 << 20
MAX_PEER_COUNT = 30
THROUGHPUT_SECONDS = 5


def discard_input(connection: socket.socket) -> None:
    buffer = bytearray(CHUNK_BYTES)
    with connection:
        while connection.recv_into(buffer):
            pass


def serve_sink(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=discard_input, args=[listener.accept()[0]], daemon=True).start()


class RoundTripProbe:
    """Echoes the messages of other hosts, and sends its own as a Poisson process.

    A peer has one message in flight at most, so that a reply needs no identifier."""

    def __init__(self, listen_host: str, port: int, output_path: Path) -> None:
        self.port = port
        self.output = open(output_path, "w", buffering=1)
        self.selector = selectors.DefaultSelector()
        self.listener = socket.create_server((listen_host, port), backlog=1024)
        self.selector.register(self.listener, selectors.EVENT_READ)
        self.idle_connections: list[socket.socket] = []
        self.send_times: dict[socket.socket, float] = {}
        sink = socket.create_server((listen_host, port + 1))
        threading.Thread(target=serve_sink, args=[sink], daemon=True).start()

    def add_connection(self, connection: socket.socket, peer: str | None) -> None:
        connection.settimeout(None)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.selector.register(connection, selectors.EVENT_READ, peer)

    def connect_peers(self, peers: list[str]) -> None:
        while peers:
            peer = peers.pop(0)
            try:
                connection = socket.create_connection((peer, self.port), timeout=2)
            except OSError:
                peers.append(peer)
                time.sleep(0.2)
                continue
            self.add_connection(connection, peer)
            self.idle_connections.append(connection)

    def receive_message(self, connection: socket.socket, peer: str | None) -> None:
        with contextlib.suppress(OSError):
            if message := connection.recv(MESSAGE_BYTES, socket.MSG_WAITALL):
                if peer is None:
                    return connection.sendall(message)
                seconds = time.monotonic() - self.send_times[connection]
                print(f"{time.time() - seconds:.1f} {peer} {1000 * seconds:.2f}", file=self.output)
                return self.idle_connections.append(connection)
        self.selector.unregister(connection)

    def run_probes(self, hosts: list[str], rate: float) -> None:
        """Writes a line with the send time, the peer and the milliseconds of each round trip."""
        peers = random.sample(hosts, min(len(hosts), MAX_PEER_COUNT))
        threading.Thread(target=self.connect_peers, args=[peers], daemon=True).start()
        due_time = time.monotonic()
        while True:
            for key, _ in self.selector.select(due_time - time.monotonic()):
                assert isinstance(key.fileobj, socket.socket)
                if key.fileobj is self.listener:
                    self.add_connection(self.listener.accept()[0], None)
                else:
                    self.receive_message(key.fileobj, key.data)
            if time.monotonic() < due_time:
                continue
            due_time += random.expovariate(rate)
            if self.idle_connections:
                connection = self.idle_connections.pop(random.randrange(len(self.idle_connections)))
                self.send_times[connection] = time.monotonic()
                with contextlib.suppress(OSError):  # receive_message() removes the connection.
                    connection.sendall(bytes(MESSAGE_BYTES))


def measure_send_rate(peer: str, port: int) -> float:
    """Returns the bytes per second that the peer's sink has read."""
    chunk, byte_count, start_time = os.urandom(CHUNK_BYTES), 0, time.monotonic()
    with socket.create_connection((peer, port + 1), timeout=20) as connection:
        while time.monotonic() - start_time < THROUGHPUT_SECONDS:
            byte_count += connection.send(chunk)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return byte_count / (time.monotonic() - start_time)


def measure_write_rate(path: Path, chunk_count: int) -> float:
    chunk, start_time = os.urandom(CHUNK_BYTES), time.monotonic()
    with open(path, "wb", buffering=0) as file:
        for _ in range(chunk_count):
            file.write(chunk)
        os.fsync(file.fileno())
    seconds = time.monotonic() - start_time
    path.unlink()
    return chunk_count * CHUNK_BYTES / seconds


def measure_compression_rate() -> float:
    """Returns the bytes that one core compresses per second of its CPU time."""
    text, start_time = " ".join(map(str, range(1_000_000))).encode(), time.thread_time()
    zlib.compress(text)
    return len(text) / (time.thread_time() - start_time)


def measure_throughput(peers: list[str], port: int, path: Path, disk_mib: int) -> dict[str, float]:
    """All hosts call this at once, so the rates include their contention."""
    with concurrent.futures.ThreadPoolExecutor(len(peers)) as executor:
        send_rate = sum(executor.map(measure_send_rate, peers, [port] * len(peers)))
    return {
        "send_mb_per_second": send_rate / 1e6,
        "compress_mb_per_second": measure_compression_rate() / 1e6,
        "write_mb_per_second": measure_write_rate(path, disk_mib) / 1e6,
    }
