"""The memory of `restore` and `backup verify`."""

import resource
from pathlib import Path

import pytest
from harness.cluster import run_command
from harness.events import upsert_edge, upsert_node

NODE_COUNT = 140_000
BATCH_SIZE = 5000
DATA_LIMIT_BYTES = 128 << 20


def make_node(index: int) -> tuple[str, str]:
    return "A", f"{index:0>1000}"


def limit_memory() -> None:
    resource.setrlimit(resource.RLIMIT_DATA, (DATA_LIMIT_BYTES, DATA_LIMIT_BYTES))


def test_string_ids_may_exceed_the_memory_of_the_command(start_cluster, tmp_path):
    source, target = (start_cluster(partitions=1, replicas=1, sequencers=1) for _ in range(2))
    page_count = Path(f"/proc/{source.get_nodes()[0]['pid']}/statm").read_text().split()[0]
    if int(page_count) * resource.getpagesize() > 1 << 40:
        pytest.skip("a sanitizer's shadow memory exceeds the limit")
    client = source.create_client()
    edge_types = {"E": {"endpoints": [["A", "A"]], "id": "int"}}
    client.put_schema({"nodes": {"A": {"id": "string"}}, "edges": edge_types})
    for first in range(0, NODE_COUNT, BATCH_SIZE):
        events = [upsert_node(make_node(first + index)) for index in range(1, BATCH_SIZE)]
        client.append_events([*events, upsert_edge("E", make_node(first), make_node(first + 1), 1)])
    directory = tmp_path / "backup"
    run_command("backup", "--url", source.get_url(), "--to", directory)
    source.stop_nodes()

    arguments = ["--url", target.get_url(), "--from", directory, "--threads", 1]
    run_command("restore", *arguments, preexec_fn=limit_memory)
    rows = target.create_client().fetch_rows(
        "MATCH (a:A {id: $id})-[:E]->(b) RETURN b.id",
        params={"id": make_node(NODE_COUNT - BATCH_SIZE)[1]},
    )
    assert rows == [[make_node(NODE_COUNT - BATCH_SIZE + 1)[1]]]
