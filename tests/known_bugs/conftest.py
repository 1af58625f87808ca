"""Fixtures of the expected failures."""

from typing import Callable

import pytest

from harness.cluster import Cluster


@pytest.fixture
def start_small_cluster(start_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """Like start_cluster, with one node of each role, and no wait for requests at shutdown."""

    def start(settings: dict | None = None, **options) -> Cluster:
        settings = {"shutdown_delay_ms": 0, "shutdown_timeout_ms": 100, **(settings or {})}
        layout = {"partitions": 1, "replicas": 1, "storage_nodes": 1, "sequencers": 1}
        return start_cluster(settings, **{**layout, "gateways": 1, **options})

    return start
