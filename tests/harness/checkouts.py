"""Requests to /v1/queries that carry an event."""

import time
import uuid

from harness.client import Reply, wait_until
from harness.cluster import Cluster
from harness.memory_limits import compute_limit_bytes, set_memory_limit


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


def throttle_upserts(cluster: Cluster, pid: int, upsert: dict) -> None:
    """Lowers the memory limit of the process `pid` until a checkout with `upsert` is throttled."""

    def is_throttled() -> bool:
        # The process may have released memory since the last limit was computed.
        set_memory_limit(pid, compute_limit_bytes(pid, -8 << 20))
        return post_checkout(cluster, upsert, 500).status == 429

    wait_until(is_throttled, "throttled upsert")
