"""`import` into a graph that earlier imports and live streams have written."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.holding_proxy import HoldingProxy

SCHEMA = {
    "nodes": {"Account": {"id": "int", "props": {"name": "string"}}},
    "edges": {
        "SENT": {
            "endpoints": [["Account", "Account"]],
            "id": "int",
            "props": {"amount": "int", "note": "string"},
        }
    },
}


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=2, storage_nodes=3, settings={"retention_ms": 5000})
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def run_import(cluster: Cluster, *arguments: object) -> None:
    run_command("import", "--url", cluster.get_url(), *arguments)


def get_refusal(cluster: Cluster, *arguments: object) -> str:
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


def interrupt_import(cluster: Cluster, arguments: list[str], passed_count: int) -> None:
    """Kills the import once the gateway has executed `passed_count` + 1 requests with events."""
    with HoldingProxy(cluster.create_client().address, "/events", passed_count) as proxy:
        command = [BINARY, "import", "--url", proxy.url, "--threads", "1", *arguments]
        with subprocess.Popen(command) as process:
            proxy.wait_for_held_reply()
            process.kill()


def write_accounts(directory: Path, name: str, row_count: int) -> list[str]:
    path = directory / f"{name[:10]}.csv"
    path.write_text("id,name\n" + "".join(f"{index},{name}\n" for index in range(row_count)))
    return ["--nodes", f"Account={path}"]


def fetch_column(cluster: Cluster, query: str) -> list:
    return sorted(row[0] for row in cluster.create_client().fetch_rows(query, max_staleness_ms=0))


def test_repeated_import_reloads_rows_overwritten_during_it(
    cluster: Cluster, tmp_path: Path
) -> None:
    first = write_accounts(tmp_path, "a" * 1000, 3000)
    with HoldingProxy(cluster.create_client().address, "/events", 0) as proxy:
        with subprocess.Popen([BINARY, "import", "--url", proxy.url, "--threads", "1", *first]):
            proxy.wait_for_held_reply()
            run_import(cluster, *write_accounts(tmp_path, "b", 10))
            proxy.drop_held_replies()
    run_import(cluster, *first)
    assert fetch_column(cluster, "MATCH (a:Account) RETURN DISTINCT size(a.name)") == [1000]


def test_live_stream_may_have_the_prefix_of_imports(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create_client().append_events([{"op": "noop"}], "import-feed")
    assert '"import-feed"' in get_refusal(cluster, *write_accounts(tmp_path, "a", 1))


def test_idle_live_stream_is_found_among_many(cluster: Cluster, tmp_path: Path) -> None:
    def add_streams(group: int) -> None:
        client = cluster.create_client()
        for index in range(21):
            reply = client.post_events(f"import-{group:08}{index:08}-run1", [{"op": "noop"}], 1)
            reply.get_success_body()

    cluster.create_client().append_events([{"op": "noop"}], "payments")
    with ThreadPoolExecutor(50) as executor:
        list(executor.map(add_streams, range(50)))
    client = cluster.create_client()
    epoch = client.get_status()["committed_epoch"]
    wait_until(lambda: client.get_status()["oldest_readable_epoch"] > epoch, "end of retention")
    assert '"payments"' in get_refusal(cluster, *write_accounts(tmp_path, "a", 1))
    assert len(client.get_status()["streams"]) == 100


def test_restarted_gateway_lists_no_streams_before_it_has_them(cluster: Cluster) -> None:
    cluster.create_client().append_events([{"op": "noop"}], "payments")
    cluster.stop_nodes()
    cluster.start_node(cluster.get_nodes("gateway")[0]["id"])
    client = cluster.create_client()
    reply = wait_until(lambda: [client.send_request("GET", "/v1/streams?timeout_ms=200")], "reply")
    assert reply[0].status >= 500
    cluster.start_nodes()
    page = wait_until(lambda: client.send_request("GET", "/v1/streams").body.get("streams"), "list")
    assert page == [{"name": "payments", "accepted_seq": 1}]
