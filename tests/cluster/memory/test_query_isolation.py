"""One query neither ends a node nor stops the other clients."""

import json
import re
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import Client, wait_until
from harness.events import upsert_edge, upsert_node

SCHEMA = {
    "nodes": {"Account": {"id": "int", "props": {"name": "string"}}},
    "edges": {"SENT": {"endpoints": [["Account", "Account"]], "props": {"amount": "int"}}},
}
TIMEOUT_MS = 60_000


def limit_memory(cluster, spare_bytes: int) -> None:
    for node in cluster.get_nodes("storage") + cluster.get_nodes("gateway"):
        status = Path(f"/proc/{node['pid']}/status").read_text()
        data_bytes = int(re.search(r"VmData:\s+(\d+)", status)[1]) * 1024
        if data_bytes > 1 << 40:
            pytest.skip("a sanitizer's allocator ignores RLIMIT_DATA")
        resource.prlimit(node["pid"], resource.RLIMIT_DATA, (data_bytes + spare_bytes,) * 2)


def assert_cluster_serves(client: Client) -> None:
    client.append_events([upsert_node(("Account", -1), name="probe")])
    assert client.fetch_rows("MATCH (a:Account {id: -1}) RETURN a.name") == [["probe"]]


def send_query(client: Client, query: str) -> None:
    """Does not wait for the reply. Closing the connection cancels the query."""
    client.connection.request(
        "POST", "/v1/query", json.dumps({"query": query, "timeout_ms": 10 * TIMEOUT_MS})
    )


def test_large_regular_expressions_do_not_stop_ingestion(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events(upsert_node(("Account", index), name="ann") for index in range(500))
    large_prefix = ".{0,999}" * 4  # About 40,000 instructions.
    patterns = [rf"{large_prefix}@spam{index}\.com" for index in range(200)]
    query = "MATCH (a:Account) WHERE any(p IN $patterns WHERE a.name =~ p) RETURN count(*)"
    reply = client.post_query(query, {"patterns": patterns}, timeout_ms=1000)
    assert reply.error_code in ("DEADLINE_EXCEEDED", "UNAVAILABLE")
    assert_cluster_serves(client)
    patterns = [large_prefix]
    assert client.fetch_rows(query, {"patterns": patterns}, timeout_ms=TIMEOUT_MS) == [[501]]


def test_huge_value_in_an_edge_bound_fails_alone(start_cluster) -> None:
    cluster = start_cluster(partitions=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    source = ("Account", 1)
    client.append_events(
        [upsert_node(source, name="x" * 100_000), upsert_edge("SENT", source, source, amount=1)]
    )
    limit_memory(cluster, 300 << 20)
    query = (
        "MATCH (a:Account {id: 1})-[t:SENT]->(b) "
        "WHERE t.amount > size(replace(a.name, '', a.name)) RETURN b.id"
    )
    assert client.post_query(query, timeout_ms=TIMEOUT_MS).error_code == "LIMIT_EXCEEDED"
    assert_cluster_serves(client)


def test_concurrent_sorts_beyond_the_memory_fail_alone(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    limit_memory(cluster, 400 << 20)
    query = (
        "UNWIND range(1, 3000) AS a UNWIND range(1, 3000) AS b "
        "WITH a, b, a * b AS product ORDER BY product RETURN sum(a + b)"
    )

    def run_sort(_: int) -> str:
        return cluster.create_client().post_query(query, timeout_ms=TIMEOUT_MS).error_code

    with ThreadPoolExecutor(6) as executor:
        error_codes = set(executor.map(run_sort, range(6)))
    assert error_codes <= {"THROTTLED", "LIMIT_EXCEEDED", None} and error_codes != {None}
    assert_cluster_serves(client)


def test_profile_above_max_value_bytes_fails_alone(start_cluster) -> None:
    settings = {"max_value_bytes": 1 << 20}
    client = start_cluster(partitions=1, replicas=1, settings=settings).create_client()
    client.put_schema(SCHEMA)
    name = "v" * 1000
    query = f"PROFILE UNWIND [1] AS {name} WITH {name} AS x RETURN [{', '.join('x' * 1500)}]"
    assert client.post_query(query, timeout_ms=TIMEOUT_MS).error_code == "LIMIT_EXCEEDED"
    assert_cluster_serves(client)


def test_reply_text_beyond_the_memory_fails_alone(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    limit_memory(cluster, 400 << 20)
    query = "UNWIND range(1, 2000) AS n RETURN $text"
    reply = client.post_query(query, {"text": "\x01" * 100_000}, timeout_ms=TIMEOUT_MS)
    assert reply.error_code in ("THROTTLED", "LIMIT_EXCEEDED")
    assert_cluster_serves(client)


def test_parameter_beyond_the_memory_fails_alone(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    limit_memory(cluster, 700 << 20)
    body = b'{"query": "RETURN size($list)", "params": {"list": [' + b"0," * 17_000_000 + b"0]}}"
    reply = client.send_request("POST", "/v1/query", body)
    assert reply.error_code in ("THROTTLED", "LIMIT_EXCEEDED")
    assert_cluster_serves(client)


def test_subquery_state_counts_toward_max_memory_bytes(start_cluster) -> None:
    settings = {"max_memory_bytes": 1 << 20}
    client = start_cluster(partitions=1, replicas=1, settings=settings).create_client()
    client.put_schema(SCHEMA)
    counts = ", ".join(f"COUNT {{ UNWIND [{index}] AS x RETURN x }}" for index in range(300))
    reply = client.post_query(f"RETURN [{counts}]", timeout_ms=TIMEOUT_MS)
    assert "max_memory_bytes" in reply.body["error"]["message"]


def test_scan_runs_beside_endless_traversals(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, settings={"worker_threads": 0})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_edge("SENT", ("Account", index // 30), ("Account", index % 30), amount=1)
        for index in range(900)
    )
    analysts = [cluster.create_client() for _ in range(4)]
    for analyst in analysts:
        send_query(analyst, "MATCH (:Account)-[:SENT*1..12]->() RETURN count(*)")
    wait_until(lambda: sum(client.fetch_metric("storage_queued_reads")) >= 4, "long reads")
    assert client.fetch_rows("MATCH (a:Account) RETURN count(a)", timeout_ms=30_000) == [[30]]
    for analyst in analysts:
        analyst.connection.close()


def test_large_sub_requests_beyond_the_memory_fail_alone(start_cluster) -> None:
    cluster = start_cluster(partitions=1, settings={"worker_threads": 2})
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    source = ("Account", 1)
    client.append_events(
        [upsert_node(source, name="é" * 400_000), upsert_edge("SENT", source, source, amount=1)]
    )
    limit_memory(cluster, 250 << 20)
    query = (
        "MATCH (a:Account {id: 1}) WITH a, a.name AS text "
        + "WITH a, text + text AS text " * 5
        + "MATCH (a)-[t:SENT]->() WHERE t.amount < size(toUpper(text)) RETURN count(*)"
    )

    def run_query(_: int) -> str:
        return cluster.create_client().post_query(query, timeout_ms=2000).error_code

    for client_count in (1, 1, 2, 3, 4):
        with ThreadPoolExecutor(client_count) as executor:
            assert "INTERNAL" not in list(executor.map(run_query, range(client_count)))
    assert_cluster_serves(client)
