"""The memory of `restore` and `backup verify`, and of the nodes that they load."""

import resource
from pathlib import Path

import pytest
from harness.cluster import run_command
from harness.events import upsert_edge, upsert_node
from harness.memory_limits import compute_limit_bytes, set_memory_limit, skip_under_sanitizer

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


def test_hub_is_loaded_and_restored_although_its_decoded_rows_exceed_the_memory(
    start_cluster, tmp_path
):
    """The hub's 16 million values take 256 MB when decoded, and under 10 MB when packed."""
    edge_count, names = 200_000, [f"p{index}" for index in range(80)]
    source, target = (start_cluster(partitions=1, replicas=1, sequencers=1) for _ in range(2))
    for cluster in (source, target):
        pid = cluster.get_nodes("storage")[0]["pid"]
        skip_under_sanitizer(pid)
        set_memory_limit(pid, compute_limit_bytes(pid, 80 << 20))
    edge_type = {"endpoints": [["A", "A"]], "id": "int", "props": dict.fromkeys(names, "int")}
    source.create_client().put_schema({"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type}})
    cells = [",".join([str(value)] * len(names)) for value in (0, 1)]
    lines = (f"{1 + index % 500},0,{index},{cells[index % 2]}\n" for index in range(edge_count))
    csv_path = tmp_path / "edges.csv"
    csv_path.write_text(f"from,to,id,{','.join(names)}\n" + "".join(lines))

    options = ["--edges", f"E:A:A={csv_path}", "--shard-count", 1, "--shard-index", 0]
    run_command("import", "--url", source.get_url(), *options)
    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    for cluster in (source, target):
        query = "MATCH (:A {id: 0})<-[e:E]-() RETURN count(e), sum(e.p79)"
        assert cluster.create_client().fetch_rows(query) == [[edge_count, edge_count // 2]]
