"""A cluster whose commands run with a token of the role `ingest`."""

from typing import Callable

import pytest

from harness.cluster import Cluster

ADMIN_TOKEN, INGEST_TOKEN = "admin-token-0123456789", "ingest-token-0123456789"


def start_cluster_with_tokens(start_cluster: Callable, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    cluster = start_cluster(partitions=1, replicas=1)
    cluster.stop_nodes()
    (cluster.directory / "tokens").write_text(f"admin {ADMIN_TOKEN}\ningest {INGEST_TOKEN}\n")
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("[security]", '[security]\ntoken_file = "tokens"'))
    monkeypatch.setenv("EPOCHGRAPH_TOKEN", ADMIN_TOKEN)
    cluster.start_nodes()
    monkeypatch.setenv("EPOCHGRAPH_TOKEN", INGEST_TOKEN)
    return cluster
