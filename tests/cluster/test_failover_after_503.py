"""Commands continue at the next URL after a 503."""

from pathlib import Path
from typing import Callable

import pytest

from harness.cluster import Cluster, run_command
from harness.holding_proxy import ForwardingHandler, HoldingProxy


class UnavailableHandler(ForwardingHandler):
    """Answers 503 to the proxy's `target_text`, and forwards other requests."""

    def handle_request(self) -> None:
        if self.path != self.server.proxy.target_text:
            return self.forward_request()
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response_only(503)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_POST = handle_request


@pytest.mark.parametrize("target", ["/v1/backup/streams", "/v1/query", "/v1/status"])
def test_second_url_answers_after_a_503(
    start_cluster: Callable[..., Cluster], tmp_path: Path, target: str
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    cluster.create_client().put_schema({"nodes": {"A": {"id": "int"}}})
    arguments = ["status"] if target == "/v1/status" else ["backup", "--to", tmp_path / "backup"]
    proxy = HoldingProxy(cluster.get_nodes("gateway")[0]["http"], target)
    proxy.server.RequestHandlerClass = UnavailableHandler
    with proxy:
        run_command(*arguments, "--url", f"{proxy.url},{cluster.get_url()}")


class DisconnectingHandler(ForwardingHandler):
    """Closes the connection of the first POST to the proxy's `target_text` without a reply."""

    def handle_request(self) -> None:
        proxy = self.server.proxy
        if proxy.target_text not in self.path or proxy.has_held_reply.is_set():
            return self.forward_request()
        self.rfile.read(int(self.headers["Content-Length"]))
        proxy.has_held_reply.set()
        self.close_connection = True

    do_POST = handle_request


def test_import_retries_the_first_request_of_a_sender(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int"}}})
    (tmp_path / "a.csv").write_text("id\n1\n")
    with HoldingProxy(client.address, "/events") as proxy:
        proxy.server.RequestHandlerClass = DisconnectingHandler
        proxy.drop_held_replies()
        run_command("import", "--url", proxy.url, "--nodes", f"A={tmp_path / 'a.csv'}")
    assert proxy.has_held_reply.is_set()
    assert client.fetch_rows("MATCH (a:A) RETURN a.id", max_staleness_ms=0) == [[1]]
