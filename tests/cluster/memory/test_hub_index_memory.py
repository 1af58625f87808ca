"""A node that has room for a hub also has room to build its indexes at a restart."""

from pathlib import Path

from harness.client import wait_until
from harness.cluster import is_process_running, run_command
from harness.memory_limits import restart_with_limit, skip_under_sanitizer

EDGE_COUNT = 4_000_000
# A list with sequential ids has no index.
ID_MULTIPLIER = 0x9E3779B97F4A7C15
SCHEMA = {
    "nodes": {"Card": {"id": "int"}, "Merchant": {"id": "int"}},
    "edges": {
        "PAID": {"endpoints": [["Card", "Merchant"]], "id": "int", "props": {"at": "timestamp"}}
    },
}
COUNT_QUERY = "MATCH (:Merchant {id: 1})<-[:PAID]-() RETURN count(*)"
# The reserve is a third of the limit, so any factor above 1.5 leaves room for upserts.
LIMIT_FACTOR = 1.55
# What a node needs besides its graph.
BASE_BYTES = 48 << 20


def import_hub(cluster, csv_path) -> None:
    with open(csv_path, "w") as file:
        file.write("from,to,id,at\n")
        file.writelines(
            f"{index},1,{index * ID_MULTIPLIER % 2**63},{1_700_000_000_000 + index}\n"
            for index in range(EDGE_COUNT)
        )
    run_command("import", "--url", cluster.get_url(), "--edges", f"PAID:Card:Merchant={csv_path}")
    csv_path.unlink()


def count_checkpoint_bytes(node: dict) -> int:
    return sum(path.stat().st_size for path in Path(node["data_dir"]).glob("storage/checkpoints/*"))


def test_restart_with_unchanged_limit_loads_hub(start_cluster, tmp_path) -> None:
    cluster = start_cluster(
        {"retention_ms": 1000, "worker_threads": 1}, partitions=8, replicas=1, storage_nodes=8
    )
    skip_under_sanitizer(cluster.get_nodes()[0]["pid"])
    cluster.create_client().put_schema(SCHEMA)
    import_hub(cluster, tmp_path / "payments.csv")
    cluster.wait_until_healthy()
    client = cluster.create_client()
    node = max(cluster.get_nodes("storage"), key=count_checkpoint_bytes)
    graph_bytes = max(client.fetch_metric("replica_graph_bytes"))
    limit_bytes = int((graph_bytes + BASE_BYTES) * LIMIT_FACTOR)
    restart_with_limit(cluster, node["id"], limit_bytes)
    pid = cluster.get_node(node["id"])["pid"]

    def is_serving() -> bool:
        assert pid and is_process_running(pid), f"the node ended under {limit_bytes >> 20} MiB"
        return client.post_query(COUNT_QUERY).status == 200

    wait_until(is_serving, "answer of the restarted node")
    assert client.fetch_rows(COUNT_QUERY) == [[EDGE_COUNT]]
