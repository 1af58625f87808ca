"""Runs the changelog's upgrade steps.

A step is a generator function of an Upgrade. It runs on the last release until its `yield`, and
continues after the rolling upgrade. Steps that share a cluster have their own labels and streams.
"""

import contextlib
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from harness import cluster as cluster_module
from harness.client import Client, wait_until
from harness.cluster import BINARY, Cluster, run_command
from upgrade.test_upgrade import RELEASE_BINARY, ROLE_ORDERS, get_cluster_version, restart_node

SMALL_LAYOUT = {"partitions": 1, "replicas": 1, "sequencers": 1, "storage_nodes": 1}


class Upgrade:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.schema: dict[str, dict] = {"nodes": {}, "edges": {}}
        self.resources = contextlib.ExitStack()

    @property
    def client(self) -> Client:
        """A new connection, since an upgrade closes the earlier ones."""
        return self.cluster.create_client()

    def extend_schema(self, **definitions: dict) -> None:
        for name, definition in definitions.items():
            self.schema["edges" if "endpoints" in definition else "nodes"][name] = definition
        self.client.put_schema(self.schema)

    def write_file(self, name: str, text: str) -> Path:
        path = self.cluster.directory.parent / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        return path

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess:
        options = {"check": check, "cwd": self.cluster.directory.parent}
        return run_command(*arguments, "--url", self.cluster.get_url(), **options)

    def assert_command_fails(self, message: str, *arguments: object) -> None:
        result = self.run_command(*arguments, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stdout + result.stderr


Step = Callable[[Upgrade], Iterator[None]]


def list_steps(module_globals: dict) -> list[Step]:
    return [function for name, function in module_globals.items() if name.startswith("step_")]


def run_upgrade(start_cluster: Callable[..., Cluster], steps: list[Step], **options: int) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster_module, "BINARY", RELEASE_BINARY)
        cluster = start_cluster(**{"partitions": 2, "storage_nodes": 3, **options})
        upgrade, release_version = Upgrade(cluster), get_cluster_version(cluster)
        with upgrade.resources:
            generators = [step(upgrade) for step in steps]
            for generator in generators:
                next(generator)
            patch.setattr(cluster_module, "BINARY", BINARY)
            for node in [node for role in ROLE_ORDERS[1] for node in cluster.get_nodes(role)]:
                restart_node(cluster, node["id"])
            wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
            for generator in generators:
                assert next(generator, "finished") == "finished"
