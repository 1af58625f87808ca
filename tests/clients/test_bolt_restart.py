"""The documented options of the Python driver cover a gateway's restart."""

import re
import subprocess
from typing import Callable

import pytest

from clients.test_bolt import PYTHON
from harness.cluster import REPOSITORY

SCRIPT = """
import sys, time, neo4j
{options}
with neo4j.GraphDatabase.driver(sys.argv[1], **timeouts) as driver:
    def run_query():
        with driver.session(database="neo4j") as session:
            print(session.run("RETURN 1").single()[0], flush=True)
    run_query()
    time.sleep(timeouts.get("liveness_check_timeout", 0))
    sys.stdin.read()
    run_query()
"""


@pytest.mark.skipif(not PYTHON.exists(), reason="no Python driver installed")
def test_idle_python_driver_survives_a_restart(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    options = re.search(r"^timeouts = .*", (REPOSITORY / "docs/bolt.md").read_text(), re.MULTILINE)
    url = "bolt://" + cluster.get_nodes("gateway")[0]["bolt"]
    command = [PYTHON, "-c", SCRIPT.format(options=options[0]), url]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as client:
        assert client.stdout.readline() == "1\n"
        cluster.stop_nodes()
        cluster.start_nodes()
        assert client.communicate(timeout=60)[0] == "1\n"
