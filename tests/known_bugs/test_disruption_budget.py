"""A Kubernetes disruption budget sees only the readiness of the pods."""

import signal
from collections.abc import Callable
from pathlib import Path

from cluster.cli.test_cli_probes import run_probed_node
from harness.client import wait_until
from harness.cluster import Cluster, run_command
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

SCHEMA = {"nodes": {"A": {"id": "int", "props": {"note": "string"}}}}


def find_child_pid(node: dict) -> int:
    """Of a node that `cluster start` has not started, and so is not in cluster.json."""
    children = Path("/proc/thread-self/children").read_text().split()
    argument = node["data_dir"].encode()
    return next(
        int(pid) for pid in children if argument in Path(f"/proc/{pid}/cmdline").read_bytes()
    )


@expect_bug("PROMISE-149")
def test_eviction_that_the_disruption_budget_allows_stops_no_acknowledgement(
    start_small_cluster: Callable[..., Cluster],
) -> None:
    """The chart's budget allows one eviction while the /readyz of all storage pods succeeds."""
    cluster = start_small_cluster(replicas=3, storage_nodes=3)
    waiting_node, evicted_node, _ = cluster.get_nodes("storage")
    skip_under_sanitizer(waiting_node["pid"])
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    cluster.signal_nodes([waiting_node["id"]], signal.SIGKILL)
    with run_probed_node(cluster, waiting_node) as probe:
        wait_until(lambda: probe.send_request("GET", "/readyz").status == 200, "ready node")
        pid = find_child_pid(waiting_node)
        set_memory_limit(pid, compute_limit_bytes(pid, 0))
        for first_id in range(0, 1500, 10):
            ids = range(first_id, first_id + 10)
            client.append_events(upsert_node(("A", i), note="x" * 10**5) for i in ids)
        problem = f"{waiting_node['id']} is low on memory: its next epoch waits"
        wait_until(lambda: problem in str(client.get_status()["problems"]), "wait for memory")
        if probe.send_request("GET", "/readyz").status != 200:
            return
        run_command("cluster", "stop", "--dir", cluster.directory, "--node", evicted_node["id"])
        reply = client.post_events("s", [{"op": "noop"}], 1, timeout_ms=3000)
    if reply.error_code == "DEADLINE_EXCEEDED":
        raise BugIsPresent(reply.body)
    reply.get_success_body()
