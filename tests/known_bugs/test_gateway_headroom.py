"""The leader does not know the memory of a gateway that has no other role."""

import pytest

from harness.cluster import is_process_running
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="CRASH-64")
def test_schema_changes_do_not_end_a_gateway_with_little_memory(start_cluster) -> None:
    settings = {"worker_threads": 0, "retention_ms": 600_000}
    cluster = start_cluster(settings, partitions=1, replicas=1, sequencers=1, gateways=2)
    client = cluster.create_client()
    gateway = cluster.get_nodes("gateway")[1]
    pid = gateway["pid"]
    skip_under_sanitizer(pid)
    set_memory_limit(pid, compute_limit_bytes(pid, 10 << 20))
    props = dict.fromkeys((f"p{index}" for index in range(100)), "int")
    labels = {f"L{index}": {"id": "int", "props": props} for index in range(200)}
    for index in range(200):
        labels[f"Extra{index}"] = {"id": "int"}
        reply = client.send_request("PUT", "/v1/schema", {"nodes": labels})
        if not is_process_running(pid):
            # A crash report in the log would fail the teardown.
            (cluster.directory / "logs" / f"{gateway['id']}.log").unlink()
            raise BugIsPresent(f"the gateway ended after {index} changes")
        if reply.error_code == "THROTTLED":
            return
        reply.get_success_body()
