"""A driver with default settings waits 60 s for a new connection to a paused gateway."""

import signal
import subprocess
from collections.abc import Callable

import pytest

from clients.test_bolt import PYTHON
from clients.test_bolt_routing import fetch_routers
from harness.client import wait_until
from harness.cluster import Cluster
from harness.markers import BugIsPresent, expect_bug

SCRIPT = """
import sys, neo4j
driver = neo4j.GraphDatabase.driver(sys.argv[1])
run_query = lambda: driver.execute_query("RETURN 1", database_="neo4j")
print(run_query().summary.server.address, flush=True)
sys.stdin.read()
for _ in range(60):
    run_query()
"""


@pytest.mark.skipif(not PYTHON.exists(), reason="no Python driver installed")
@expect_bug("CRASH-23")
def test_driver_leaves_a_paused_gateway(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=3)
    first, *others = cluster.get_nodes("gateway")
    wait_until(lambda: len(fetch_routers(cluster, 0)) == 3, "table of three gateways")
    command = [PYTHON, "-c", SCRIPT, f"neo4j://{first['bolt']}"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as client:
        used_address = client.stdout.readline().strip()
        paused_id = next(node["id"] for node in others if node["bolt"] != used_address)
        cluster.signal_nodes([paused_id], signal.SIGSTOP)
        try:
            client.communicate(timeout=15)
        except subprocess.TimeoutExpired as error:
            raise BugIsPresent("60 queries took over 15 s") from error
        finally:
            client.kill()
            cluster.signal_nodes([paused_id], signal.SIGCONT)
    assert client.returncode == 0
