"""One request to the HTTP API. A production client would keep its connections open."""

import functools
import http.client
import json
import os
import ssl
import urllib.error
import urllib.request
from typing import Optional


class RequestError(Exception):
    def __init__(self, message: str, is_retryable: bool, fields: Optional[dict] = None):
        super().__init__(message)
        self.is_retryable = is_retryable
        self.fields = fields or {}


def decode_error(response: urllib.error.HTTPError) -> RequestError:
    try:
        error = json.load(response)["error"]
        return RequestError(error["message"], error["retryable"], error)
    except (OSError, ValueError, LookupError, TypeError, http.client.HTTPException):
        # The error page of a proxy or a load balancer.
        is_retryable = response.code >= 500 or response.code in (408, 429)
        return RequestError(f"HTTP status {response.code}", is_retryable)


@functools.cache
def load_tls_context() -> Optional[ssl.SSLContext]:
    """Trusts the authority in $EPOCHGRAPH_CA_FILE. None selects the system's authorities."""
    path = os.environ.get("EPOCHGRAPH_CA_FILE")
    return ssl.create_default_context(cafile=path) if path else None


def send_request(url: str, body: Optional[str] = None, timeout_s: float = 15) -> dict:
    """Sends a POST with `body`, or a GET without. The token is $EPOCHGRAPH_TOKEN."""
    context = load_tls_context()
    headers = {"Authorization": "Bearer " + os.environ.get("EPOCHGRAPH_TOKEN", "")}
    request = urllib.request.Request(url, body.encode() if body else None, headers)
    try:
        with urllib.request.urlopen(request, timeout=timeout_s, context=context) as response:
            return json.load(response)
    except urllib.error.HTTPError as response:
        raise decode_error(response) from None
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise RequestError(str(error), is_retryable=True) from None
