"""A JavaScript driver with a routing table, while the table's first router is paused."""

import signal
import subprocess

from clients.test_bolt import DIRECTORY
from clients.test_bolt_routing import fetch_routers
from harness.client import wait_until
from harness.markers import expect_bug, require_fix

# Queries during the table's 10 s remove the pooled connection to the paused gateway.
SCRIPT = """
const neo4j = require("neo4j-driver");
const driver = neo4j.driver(process.argv[1], neo4j.auth.bearer(""),
  { connectionTimeout: 1000, connectionAcquisitionTimeout: 5000, maxTransactionRetryTime: 1000 });
const runQuery = () =>
  driver.executeQuery("RETURN 1", {}, { database: "neo4j" }).then(() => true, () => false);
(async () => {
  console.log("connected", await runQuery());
  await new Promise((resolve) => process.stdin.on("end", resolve).resume());
  for (const endTime = Date.now() + 11000; Date.now() < endTime; ) await runQuery();
  console.log((await runQuery()) || (await runQuery()));
  process.exit();
})();
"""


@expect_bug("CRASH-54")
def test_driver_passes_a_paused_first_router(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=3)
    first, second, _ = cluster.get_nodes("gateway")
    wait_until(lambda: len(fetch_routers(cluster, 1)) == 3, "table of three gateways", 20)
    command = ["node", "-e", SCRIPT, f"neo4j://{second['bolt']}"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=DIRECTORY, text=True, **pipes) as client:
        assert client.stdout.readline() == "connected true\n"
        cluster.signal_nodes([first["id"]], signal.SIGSTOP)
        try:
            output = client.communicate(timeout=60)[0]
        finally:
            client.kill()
            cluster.signal_nodes([first["id"]], signal.SIGCONT)
    assert output.strip() in ("true", "false")
    require_fix(output.strip() == "true")
