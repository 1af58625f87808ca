"""The Python example scorer beside silent gateways, and with a cluster's own authority."""

import contextlib
import json
import os
import socket
import subprocess
import sys
from pathlib import Path

from cluster.cli.test_cli_security import run_deployment
from harness.client import wait_until
from harness.cluster import REPOSITORY

SCORER = [sys.executable, "-B", REPOSITORY / "examples/python/score_checkout.py"]
CHECKOUT = ["pay-1", "c-1", "d-1"]


def test_scorer_passes_a_silent_gateway_and_tries_all_others() -> None:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
        urls = ",".join(f"http://127.0.0.1:{server.getsockname()[1]}" for server in servers)
        scorer = stack.enter_context(
            subprocess.Popen([*SCORER, urls, *CHECKOUT], env={**os.environ, "no_proxy": "*"})
        )
        stack.callback(scorer.kill)
        servers[0].settimeout(60)
        stack.enter_context(servers[0].accept()[0])
        for server in servers[1:]:
            server.settimeout(12)
            server.accept()[0].close()


def test_scorer_trusts_the_authority_of_the_cluster(tmp_path: Path) -> None:
    with run_deployment(tmp_path) as deployment:
        environment = {
            **os.environ,
            "EPOCHGRAPH_CA_FILE": str(tmp_path / "config/clients/ca.crt"),
            "EPOCHGRAPH_TOKEN": "unknown",
        }
        command = [*SCORER, f"https://{deployment.address}", *CHECKOUT]

        def run_scorer() -> str:
            output = subprocess.run(command, env=environment, stdout=subprocess.PIPE).stdout
            cause = json.loads(output)["cause"]
            assert "CERTIFICATE" not in cause
            return cause

        wait_until(lambda: "token" in run_scorer(), "refusal of the token")
