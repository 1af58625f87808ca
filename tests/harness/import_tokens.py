"""Numbered imports with a token of the role `ingest`."""

from pathlib import Path
from typing import Callable, Iterable

import pytest

from harness.client import Client
from harness.cluster import Cluster, run_command

ADMIN_TOKEN, INGEST_TOKEN = "admin-token-0123456789", "ingest-token-0123456789"
SCHEMA = {
    "nodes": {"Card": {"id": "string"}},
    "edges": {
        "SENT": {
            "endpoints": [["Card", "Card"]],
            "id": "int",
            "props": {"amount": "int", "at": "timestamp", "approved_at": "timestamp"},
        },
    },
}


def create_admin_client(cluster: Cluster) -> Client:
    return Client(cluster.get_nodes("gateway")[0]["http"], token=ADMIN_TOKEN)


def start_cluster_with_tokens(start_cluster: Callable, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.create_client().put_schema(SCHEMA)
    cluster.stop_nodes()
    (cluster.directory / "tokens").write_text(f"admin {ADMIN_TOKEN}\ningest {INGEST_TOKEN}\n")
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("[security]", '[security]\ntoken_file = "tokens"'))
    monkeypatch.setenv("EPOCHGRAPH_TOKEN", ADMIN_TOKEN)
    cluster.start_nodes()
    monkeypatch.setenv("EPOCHGRAPH_TOKEN", INGEST_TOKEN)
    return cluster


def import_amounts(cluster: Cluster, path: Path, amounts: Iterable[int]) -> None:
    """Ignores the exit status."""
    path.write_text("from,to,amount\n" + "".join(f"a,b,{amount}\n" for amount in amounts))
    arguments = ["--number-rows", "--edges", f"SENT:Card:Card={path}"]
    run_command("import", "--url", cluster.get_url(), *arguments, check=False)


def count_edges(cluster: Cluster) -> int:
    query = "MATCH ()-[:SENT]->() RETURN count(*)"
    return create_admin_client(cluster).fetch_rows(query, max_staleness_ms=0)[0][0]
