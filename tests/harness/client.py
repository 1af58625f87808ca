"""An HTTP client of one gateway, over one persistent connection."""

import http.client
import json
import re
import ssl
import time
from dataclasses import dataclass
from typing import Any, Callable, Iterable, Optional

# What a request raises when its gateway is down, paused or cut off.
CONNECTION_ERRORS = (OSError, http.client.HTTPException)


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: Any  # Parsed if it is JSON, bytes if it is binary, otherwise text.

    @property
    def error_code(self) -> Optional[str]:
        return self.body["error"]["code"] if self.status >= 400 else None

    def get_success_body(self) -> Any:
        assert self.status < 300, f"status {self.status}: {self.body}"
        return self.body


def format_events(events: Iterable[dict], first_seq: int) -> str:
    return "".join(
        json.dumps({"seq": seq, **event}) + "\n" for seq, event in enumerate(events, first_seq)
    )


def wait_until(condition: Callable[[], Any], description: str, timeout_s: float = 60) -> Any:
    """Returns the first true result of `condition`. A connection error counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := condition():
                return result
        except CONNECTION_ERRORS:
            pass
        assert time.monotonic() < deadline, f"no {description} after {timeout_s} s"
        time.sleep(0.05)


class Client:
    """Not thread-safe. Reconnects on the request after a connection error."""

    def __init__(
        self,
        address: str,
        socket_timeout_s: float = 60,
        token: Optional[str] = None,
        tls_context: Optional[ssl.SSLContext] = None,
    ):
        self.address = address
        self.default_headers = {"Authorization": f"Bearer {token}"} if token else {}
        if tls_context:
            self.connection = http.client.HTTPSConnection(
                address, timeout=socket_timeout_s, context=tls_context
            )
        else:
            self.connection = http.client.HTTPConnection(address, timeout=socket_timeout_s)

    def set_socket_timeout(self, timeout_s: float) -> None:
        self.connection.timeout = timeout_s
        if self.connection.sock:
            self.connection.sock.settimeout(timeout_s)

    def send_request(
        self, method: str, path: str, body: Any = None, headers: Optional[dict] = None
    ) -> Reply:
        """Sends a dict or list `body` as JSON, and text or bytes unchanged."""
        if isinstance(body, (dict, list)):
            body = json.dumps(body)
        if isinstance(body, str):
            body = body.encode()
        try:
            self.connection.request(method, path, body, {**self.default_headers, **(headers or {})})
            response = self.connection.getresponse()
            data = response.read()
        except CONNECTION_ERRORS:
            self.connection.close()
            raise
        content_type = response.headers.get("Content-Type", "")
        if content_type != "application/octet-stream":
            data = json.loads(data.decode()) if "json" in content_type else data.decode()
        return Reply(response.status, response.headers, data)

    def put_schema(self, schema: dict) -> int:
        return self.send_request("PUT", "/v1/schema", schema).get_success_body()["epoch"]

    def send_lossy_schema(self, schema: dict) -> Reply:
        """Consents to a loss of data. A gateway of release 0.3.0 or earlier takes no epoch."""
        reply = self.send_request("GET", "/v1/epoch")
        condition = f"&command_epoch={reply.body['epoch']}" if reply.status == 200 else ""
        if reply.status not in (200, 404):
            return reply
        return self.send_request("PUT", f"/v1/schema?allow_data_loss=true{condition}", schema)

    def get_status(self) -> dict:
        return self.send_request("GET", "/v1/status").get_success_body()

    def fetch_metric(self, name: str, scope: str = "cluster") -> list[float]:
        """Returns the values of epochgraph_`name` from the nodes that answered in time.

        A busy gateway misses its own timeout too. The request is repeated until it has answered.
        """

        def fetch_text() -> Optional[str]:
            text = self.send_request("GET", f"/metrics?scope={scope}").get_success_body()
            return text if "epochgraph_http_requests_total" in text else None

        text = wait_until(fetch_text, "metrics of the gateway")
        pattern = rf"^epochgraph_{name}(?:{{.*}})? (\S+)$"
        return [float(value) for value in re.findall(pattern, text, re.MULTILINE)]

    def get_stream(self, stream: str) -> dict:
        return self.send_request("GET", f"/v1/streams/{stream}").get_success_body()

    def post_events(self, stream: str, events: Iterable[dict], first_seq: int, **options) -> Reply:
        query_string = "&".join(f"{name}={value}" for name, value in options.items())
        path = f"/v1/streams/{stream}/events" + (f"?{query_string}" if options else "")
        return self.send_request("POST", path, format_events(events, first_seq))

    def append_events(self, events: Iterable[dict], stream: str = "events") -> dict:
        """Continues `stream`, and returns the acknowledgement."""
        first_seq = self.get_stream(stream)["accepted_seq"] + 1
        return self.post_events(stream, events, first_seq).get_success_body()

    def post_query(self, query: str, params: Optional[dict] = None, **options) -> Reply:
        request = {"query": query, "params": params or {}, **options}
        return self.send_request("POST", "/v1/query", request)

    def fetch_rows(self, query: str, params: Optional[dict] = None, **options) -> list:
        return self.post_query(query, params, **options).get_success_body()["rows"]
