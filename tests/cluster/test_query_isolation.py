"""One query neither ends a node nor stops the other clients."""

import re
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import Client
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


def test_large_regular_expressions_do_not_stop_ingestion(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    client.append_events(upsert_node(("Account", index), name="ann") for index in range(500))
    patterns = [rf"[\p{{L}}\d._]{{1,64}}@spam{index}\.com" for index in range(200)]
    query = "MATCH (a:Account) WHERE any(p IN $patterns WHERE a.name =~ p) RETURN count(*)"
    reply = client.post_query(query, {"patterns": patterns}, timeout_ms=1000)
    assert reply.error_code in ("DEADLINE_EXCEEDED", "UNAVAILABLE")
    assert_cluster_serves(client)
    patterns = [r"\p{L}{1,64}"]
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
