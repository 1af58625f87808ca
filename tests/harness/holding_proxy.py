"""An HTTP proxy that holds a client in the middle of its work, however fast the machine is."""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.client import CONNECTION_ERRORS, wait_until


class HoldingProxy:
    """A context manager that forwards requests to the gateway at `address`.

    Of the requests whose target contains `target_text`, the first `passed_count` are answered. The
    gateway executes the later ones too, but their replies are held until drop_held_replies, which
    closes their connections. From then on every request is answered.
    """

    def __init__(self, address: str, target_text: str, passed_count: int = 1):
        self.address = address
        self.target_text = target_text
        self.remaining_passes = threading.Semaphore(passed_count)
        self.has_held_reply = threading.Event()
        self.is_released = threading.Event()
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), ForwardingHandler)
        self.server.proxy = self
        self.url = f"http://127.0.0.1:{self.server.server_port}"

    def __enter__(self) -> "HoldingProxy":
        threading.Thread(target=self.server.serve_forever).start()
        return self

    def __exit__(self, *_) -> None:
        self.drop_held_replies()
        self.server.shutdown()
        self.server.server_close()

    def wait_for_held_reply(self) -> None:
        wait_until(self.has_held_reply.is_set, f"held reply to {self.target_text}")

    def drop_held_replies(self) -> None:
        self.is_released.set()

    def hold_reply_if_due(self, target: str) -> bool:
        """Returns whether the reply was held, and so must be dropped."""
        if self.is_released.is_set() or self.target_text not in target:
            return False
        if self.remaining_passes.acquire(blocking=False):
            return False
        self.has_held_reply.set()
        return self.is_released.wait()


class ForwardingHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self) -> None:
        proxy = self.server.proxy
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection = http.client.HTTPConnection(proxy.address, timeout=60)
        try:
            connection.request(self.command, self.path, body)
            response = connection.getresponse()
            reply_body = response.read()
            if response.status < 300 and proxy.hold_reply_if_due(self.path):
                self.close_connection = True
                return
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply_body)
        except CONNECTION_ERRORS:
            self.close_connection = True
        finally:
            connection.close()

    do_DELETE = do_GET = do_POST = do_PUT = forward_request
