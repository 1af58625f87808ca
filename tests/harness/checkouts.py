"""Requests to /v1/queries that carry an event."""

import time
import uuid

from harness.client import Reply
from harness.cluster import Cluster


def make_checkout(event: dict) -> dict:
    return {
        "queries": [{"query": "RETURN 1"}],
        "events": [event],
        "request_id": str(uuid.uuid4()),
        "request_time": time.time_ns() // 1_000_000,
    }


def send_checkout(cluster: Cluster, checkout: dict, timeout_ms: int) -> Reply:
    request = {**checkout, "timeout_ms": timeout_ms}
    return cluster.create_client().send_request("POST", "/v1/queries", request)


def post_checkout(cluster: Cluster, event: dict, timeout_ms: int) -> Reply:
    return send_checkout(cluster, make_checkout(event), timeout_ms)
