"""Bulk loads under RLIMIT_DATA."""

from pathlib import Path

from harness.client import wait_until
from harness.commands import start_command
from harness.memory_limits import restart_with_limit, skip_under_sanitizer

SCHEMA = {
    "nodes": {"Card": {"id": "int"}},
    "edges": {"LINKED": {"endpoints": [["Card", "Card"]]}},
}
ROW_COUNT = 1_500_000


def test_small_gateway_loads_short_rows(start_cluster, tmp_path: Path) -> None:
    options = {"partitions": 2, "replicas": 1, "sequencers": 1, "gateways": 1}
    cluster = start_cluster({"worker_threads": 0}, **options)
    cluster.create_client().put_schema(SCHEMA)
    gateway = cluster.get_nodes("gateway")[0]
    skip_under_sanitizer(gateway["pid"])
    restart_with_limit(cluster, gateway["id"], 256 << 20)
    wait_until(lambda: cluster.create_client().post_query("RETURN 1").status == 200, "gateway")
    rows = "".join(f"{index * 7919 % 100_003},{index % 99_991}\n" for index in range(ROW_COUNT))
    (tmp_path / "linked.csv").write_text("from,to\n" + rows)
    flags = ["--url", cluster.get_url(), "--edges", f"LINKED:Card:Card={tmp_path}/linked.csv"]
    with start_command("import", "--threads", 4, *flags) as loader:
        output = loader.communicate(timeout=120)
    assert loader.returncode == 0, output
    query = "MATCH (:Card)-[e:LINKED]->(:Card) RETURN count(e)"
    assert cluster.create_client().fetch_rows(query, timeout_ms=60_000) == [[ROW_COUNT]]
