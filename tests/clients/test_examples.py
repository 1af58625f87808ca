"""The README's quick start and the programs in examples/."""

import json
import os
import re
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path
from typing import Optional

import pytest

from harness.client import wait_until
from harness.cluster import BINARY, REPOSITORY, Cluster, run_command
from harness.events import upsert_edge, upsert_node
from harness.holding_proxy import HoldingProxy
from harness.payments import SCHEMA

# scripts/test-upgrade names the source tree of an earlier release.
SOURCE_TREE = Path(os.environ.get("EPOCHGRAPH_RELEASE_DIRECTORY", REPOSITORY))
EXAMPLES = SOURCE_TREE / "examples"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(partitions=2, storage_nodes=3)


def test_quick_start_finds_the_shared_device(cluster):
    readme = (SOURCE_TREE / "README.md").read_text()
    commands = re.search(r"cluster start .*?\n(.*?)\nepochgraph cluster stop", readme, re.S)[1]
    environment = {
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "EPOCHGRAPH_URL": cluster.get_url(),
    }
    output = subprocess.check_output(
        ["bash", "-ec", commands], cwd=SOURCE_TREE, env=environment, text=True
    )
    assert re.search(r"shared.*true", output, re.S)


@pytest.mark.parametrize(
    "program",
    [[sys.executable, "python/score_checkout.py"], ["node", "javascript/score_checkout.js"]],
)
def test_scorer_includes_its_own_event(cluster: Cluster, program: list[str]) -> None:
    # The first URL is refused, so each score needs a retry.
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        urls = f"http://127.0.0.1:{unused_socket.getsockname()[1]},{cluster.get_url()}"

        def run_scorer(device: str) -> dict:
            # With a new card, a repeated checkout cannot see the event of a failed one.
            checkout_id = uuid.uuid4().hex
            command = [*program, urls, checkout_id, f"card-{checkout_id}", device]
            return json.loads(subprocess.run(command, cwd=EXAMPLES, stdout=subprocess.PIPE).stdout)

        def fetch_decision(device: str) -> str:
            """Repeats a checkout that has exceeded the example's timeouts, as under a sanitizer."""

            def find_decision() -> Optional[str]:
                output = run_scorer(device)
                return output["decision"] if output.get("failed_features") == [] else None

            return wait_until(find_decision, "checkout with all features")

        assert run_scorer("other-device")["decision"] == "review"
        options = ["--url", cluster.get_url()]
        run_command("schema", EXAMPLES / "quickstart/schema.json", *options)
        run_command("query-set", "put", "checkout", EXAMPLES / "quickstart/checkout.json", *options)
        client = cluster.create_client()
        flag = upsert_node(("Account", 1), flagged_at=int(time.time() * 1000))
        client.append_events([flag, upsert_edge("USED", ("Account", 1), ("Device", "d"))])
        assert fetch_decision("other-device") == "approve"
        assert fetch_decision("d") == "decline"


def test_bolt_scorer_includes_the_event_just_sent(cluster: Cluster) -> None:
    url = "neo4j://" + cluster.get_nodes("gateway")[0]["bolt"]
    command = ["node", EXAMPLES / "javascript/score_over_bolt.js", url]

    def fetch_decision(*arguments: str) -> str:
        return json.loads(subprocess.run([*command, *arguments], stdout=subprocess.PIPE).stdout)[
            "decision"
        ]

    assert fetch_decision("c") == "review"
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    events = [
        upsert_node(("Account", 1), flagged_at=int(time.time() * 1000)),
        upsert_edge("USED", ("Account", 1), ("Device", "d")),
        upsert_edge("USED", ("Card", "c"), ("Device", "d")),
    ]
    client.post_events("payments", events, 1, wait="accepted").get_success_body()
    assert fetch_decision("c", "payments", "3") == "decline"
    assert fetch_decision("other") == "approve"


def test_producer_resumes_after_crashes(cluster, tmp_path):
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    event_count = 20_000
    events = [upsert_node(("Account", index // 2), risk=index % 2) for index in range(event_count)]
    path = tmp_path / "events.jsonl"
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    urls = [cluster.get_url(0), cluster.get_url(1)]
    command = [sys.executable, EXAMPLES / "python/produce_events.py", path, "payments"]
    for _ in range(3):
        with HoldingProxy(client.address, "/events") as proxy:
            with subprocess.Popen([*command, proxy.url], stdout=subprocess.PIPE) as process:
                assert process.stdout.readline().startswith(b"saved")
                proxy.wait_for_held_reply()
                process.kill()
    assert client.get_stream("payments")["accepted_seq"] < event_count
    subprocess.run([*command, *urls], check=True, stdout=subprocess.DEVNULL)
    query = "MATCH (a:Account) RETURN count(a), min(a.risk)"
    rows = client.fetch_rows(query, min_positions={"payments": event_count})
    assert rows == [[event_count // 2, 1.0]]
