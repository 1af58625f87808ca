"""A revoked token stops working, whatever its holder, the data disk or other lines do."""

import contextlib
import fcntl
import os
import signal
import time
from pathlib import Path
from typing import Callable

import pytest

from clients.test_bolt_protocol import PULL, RUN, SUCCESS, BoltConnection
from harness.client import Client, wait_until
from harness.cluster import Cluster, run_command

ADMIN_TOKEN, REVOKED_TOKEN = "admin-token-0123456789", "revoked-token-0123456789"


def write_tokens(cluster: Cluster, further_lines: str) -> None:
    path = cluster.directory / "tokens"
    path.with_suffix(".new").write_text(f"admin {ADMIN_TOKEN}\n{further_lines}\n")
    path.with_suffix(".new").replace(path)


def wait_for_status(cluster: Cluster, token: str, expected_status: int) -> None:
    client = Client(cluster.get_nodes("gateway")[0]["http"], token=token)
    wait_until(
        lambda: client.post_query("RETURN 1").status == expected_status,
        f"status {expected_status}",
        timeout_s=30,
    )


@pytest.fixture
def cluster(start_cluster: Callable, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    settings = {"erasure_delay_ms": 10_000, "retention_ms": 1000}
    cluster = start_cluster(settings, partitions=1, replicas=1, gateways=1, colocate_gateways=True)
    cluster.stop_nodes()
    write_tokens(cluster, f"admin {REVOKED_TOKEN}")
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("[security]", '[security]\ntoken_file = "tokens"'))
    monkeypatch.setenv("EPOCHGRAPH_TOKEN", ADMIN_TOKEN)
    cluster.start_nodes()
    wait_for_status(cluster, REVOKED_TOKEN, 200)
    return cluster


def test_requests_in_progress_fail(cluster: Cluster) -> None:
    body = b'{"nodes": {"A": {"id": "int"}}}'
    connection = Client(cluster.get_nodes("gateway")[0]["http"]).connection
    connection.putrequest("PUT", "/v1/schema")
    connection.putheader("Authorization", f"Bearer {REVOKED_TOKEN}")
    connection.putheader("Content-Length", len(body))
    connection.endheaders()
    with BoltConnection(cluster, {"credentials": REVOKED_TOKEN}) as bolt:
        assert bolt.send_request(RUN, "RETURN 1", {}, {})[1] == SUCCESS
        write_tokens(cluster, "")
        wait_for_status(cluster, REVOKED_TOKEN, 401)
        connection.send(body)
        assert connection.getresponse().status == 401
        assert b"Unauthorized" in bolt.send_request(PULL, {"n": -1})


def test_mistyped_line_does_not_undo_a_revocation(cluster: Cluster) -> None:
    write_tokens(cluster, "raed another-token-0123456789")
    wait_for_status(cluster, REVOKED_TOKEN, 401)
    wait_for_status(cluster, ADMIN_TOKEN, 200)


def test_missing_file_revokes_all_tokens_until_it_returns(cluster: Cluster) -> None:
    (cluster.directory / "tokens").unlink()
    wait_for_status(cluster, REVOKED_TOKEN, 401)
    write_tokens(cluster, f"admin {REVOKED_TOKEN}")
    wait_for_status(cluster, REVOKED_TOKEN, 200)


def test_stalled_checkpoint_does_not_delay_a_revocation(cluster: Cluster) -> None:
    node = cluster.get_nodes("gateway")[0]
    client = Client(node["http"], token=ADMIN_TOKEN)
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    signal_numbers = []
    with contextlib.ExitStack() as stack:
        handler = signal.signal(signal.SIGIO, lambda number, _: signal_numbers.append(number))
        stack.callback(signal.signal, signal.SIGIO, handler)

        def is_checkpoint_stalled() -> bool:
            reply = client.append_events([{"op": "upsert_node", "label": "A", "id": 1}])
            # A read lease blocks the node's open() for 45 s, and raises SIGIO here. The leases
            # surround the current epoch: the next checkpoint is about retention_ms older, and the
            # previous one has removed all earlier files.
            for epoch in range(max(1, reply["epoch"] - 60), reply["epoch"] + 40):
                path = Path(node["data_dir"]) / f"storage/checkpoints/{0:010}-{epoch:020}.tmp"
                if path.exists():
                    continue
                descriptor = os.open(path, os.O_RDONLY | os.O_CREAT, 0o600)
                stack.callback(os.close, descriptor)
                with contextlib.suppress(BlockingIOError):
                    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            time.sleep(0.2)
            return bool(signal_numbers)

        wait_until(is_checkpoint_stalled, "stalled checkpoint")
        write_tokens(cluster, "")
        wait_for_status(cluster, REVOKED_TOKEN, 401)


def test_events_of_a_query_request_need_both_roles(cluster: Cluster) -> None:
    def add_token(roles: str) -> Client:
        options = ["--tokens", cluster.directory / "tokens", "--role", roles]
        token = run_command("config", "add-token", *options).stdout.strip()
        return Client(cluster.get_nodes("gateway")[0]["http"], token=token)

    reader, producer, scorer = map(add_token, ["read", "ingest", "read,ingest"])
    wait_until(lambda: scorer.post_query("RETURN 1").status == 200, "reloaded tokens")
    # The second body is parsed on another thread.
    for padding in ("", "x" * 200_000):
        request = {"queries": [], "params": {"padding": padding}, "events": [{"op": "noop"}]}
        request |= {"request_id": f"r{len(padding)}", "request_time": int(time.time() * 1000)}
        replies = [
            client.send_request("POST", "/v1/queries", request)
            for client in (reader, producer, scorer)
        ]
        assert [reply.status for reply in replies] == [403, 403, 200]
        assert replies[2].body["skipped_count"] == 0
    for method, path in [("GET", "/v1/query-statistics"), ("PUT", "/v1/query-sets/checkout")]:
        assert scorer.send_request(method, path).status == 403
