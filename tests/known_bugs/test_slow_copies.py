"""Copies of a replica over a slow link, between nodes that lack spare memory and disk space."""

import contextlib
import shutil
import signal
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.client import Client, wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import (
    compute_limit_bytes,
    restart_with_limit,
    restart_with_prefix,
    set_memory_limit,
    skip_under_sanitizer,
)
from harness.namespace_cluster import can_create_namespaces, enter_namespace, run_ip
from history.links import add_queueing_discipline, limit_rate

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")

SCHEMA = {"nodes": {"A": {"id": "int", "props": {"note": "string"}}}}
SETTINGS = {
    "retention_ms": 200,
    "transfer_bytes_per_second": 0,
    "max_log_bytes": 32 << 20,
    "catch_up_log_bytes": 1 << 20,
}
NODE_COUNT = 120
SEQUENCER_GROUP_ID = 40001


def make_notes(node_count: int, version: int) -> list[dict]:
    """Upserts of 100 KB each."""
    return [upsert_node(("A", i), note=f"{version:08}" * 12_500) for i in range(node_count)]


def prevent_spill_files(node: dict) -> None:
    """No temporary file can be created at this path, as on a disk without room for it."""
    (Path(node["data_dir"]) / "storage/spill").mkdir()


def count_copies(cluster: Cluster, node: dict) -> int:
    return (cluster.directory / f"logs/{node['id']}.log").read_text().count("copying partition")


def are_replicas_serving(client: Client) -> bool:
    replicas = client.get_status()["partitions"][0]["replicas"]
    return all(replica["state"] == "serving" for replica in replicas)


def match_copy_packets(cluster: Cluster) -> list[str]:
    """The large packets from the sources to the receiver, whichever of them has connected."""
    receiver_port, *source_ports = (
        node["address"].split(":")[1] for node in cluster.get_nodes("storage")
    )
    return [
        f"meta length > 2000 tcp dport {receiver_port} meta skgid != {SEQUENCER_GROUP_ID}",
        f"meta length > 2000 tcp sport {{ {', '.join(source_ports)} }}",
    ]


@pytest.fixture
def network_namespace() -> Iterator[None]:
    name = "epochgraph-" + uuid.uuid4().hex[:8]
    with contextlib.ExitStack() as stack:
        run_ip(f"netns add {name}")
        stack.callback(run_ip, f"netns delete {name}")
        stack.enter_context(enter_namespace(name))
        run_ip("link set lo up")
        # The cached call refers to the loopback interface of one namespace.
        stack.callback(add_queueing_discipline.cache_clear)
        yield


@pytest.fixture
def cluster(network_namespace: None, start_small_cluster: Callable[..., Cluster]) -> Cluster:
    """Has three replicas of 12 MB. The first storage node is the receiver of the copies."""
    cluster = start_small_cluster(SETTINGS, replicas=3, storage_nodes=3)
    sequencer = cluster.get_nodes("sequencer")[0]
    skip_under_sanitizer(sequencer["pid"])
    # The group exempts the delivery of the log from the rate limit.
    prefix = ["setpriv", f"--regid={SEQUENCER_GROUP_ID}", "--clear-groups"]
    restart_with_prefix(cluster, sequencer["id"], prefix)
    client = cluster.create_client()
    cluster.wait_until_healthy()
    client.put_schema(SCHEMA)
    for version in range(12):
        client.append_events(make_notes(NODE_COUNT, version))
    return cluster


def start_copy(cluster: Cluster) -> None:
    """Restarts the receiver on an empty disk, with little more memory than it had in use."""
    receiver = cluster.get_nodes("storage")[0]
    limit_bytes = compute_limit_bytes(receiver["pid"], 0)
    cluster.signal_nodes([receiver["id"]], signal.SIGKILL)
    shutil.rmtree(receiver["data_dir"])
    restart_with_limit(cluster, receiver["id"], limit_bytes)
    wait_until(lambda: count_copies(cluster, receiver), "copy")


@expect_bug("CRASH-56")
def test_acknowledgements_continue_during_a_copy_over_a_slow_link(cluster: Cluster) -> None:
    client = cluster.create_client()
    with limit_rate(match_copy_packets(cluster), rate_mbit=2):
        start_copy(cluster)
        for node in cluster.get_nodes("storage")[1:]:
            prevent_spill_files(node)
            set_memory_limit(node["pid"], compute_limit_bytes(node["pid"], 40 << 20))
        for version in range(300):
            events = make_notes(20, version)
            reply = client.post_events("s", events, 1 + 20 * version, timeout_ms=5000)
            problems = str(client.get_status()["problems"])
            if reply.status != 200 and "low on memory" in problems:
                assert not are_replicas_serving(client), "the copy has ended"
                raise BugIsPresent(problems)
            reply.get_success_body()
            time.sleep(0.03)


# A copy finishes if a loaded machine slows the ingestion enough.
@expect_bug("CRASH-13", is_race=True)
def test_copy_finishes_although_its_log_exceeds_the_spare_memory(cluster: Cluster) -> None:
    client = cluster.create_client()
    receiver = cluster.get_nodes("storage")[0]
    with limit_rate(match_copy_packets(cluster), rate_mbit=24):
        start_copy(cluster)
        prevent_spill_files(receiver)
        deadline = time.monotonic() + 120
        while not are_replicas_serving(client):
            if count_copies(cluster, receiver) > 3:
                raise BugIsPresent("the third copy was repeated")
            assert time.monotonic() < deadline, client.get_status()["problems"]
            client.append_events(make_notes(30, 0))
            time.sleep(0.05)
