"""Open bugs in the order of epochs across connections."""

import contextlib
import signal
import time
from pathlib import Path
from typing import Callable

import pytest

from clients.test_bolt_cut_links import cut_sequencer_links, list_tls_urls, roll_back_and_read
from clients.test_bolt_sessions import list_urls, read_session_epochs, start_stalled_cluster
from harness.client import wait_until
from harness.markers import BugIsPresent, expect_bug
from harness.namespace_cluster import NamespaceCluster, can_create_namespaces


@expect_bug("WRONG-11")
def test_new_connection_reads_no_older_epoch_than_an_unclosed_one(start_cluster: Callable) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    cluster.signal_nodes([cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    wait_until(lambda: client.get_status()["blocking_partition"] == 0, "stalled partition")
    first_epoch = client.post_query("RETURN 1", max_staleness_ms=0).get_success_body()["epoch"]
    epoch = cluster.create_client().post_query("RETURN 1").get_success_body()["epoch"]
    if epoch < first_epoch:
        raise BugIsPresent(f"epoch {epoch} was read after epoch {first_epoch}")


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")
@expect_bug("WRONG-11", is_race=True)
def test_new_connection_to_a_disconnected_gateway_reads_no_older_epoch(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        cluster = NamespaceCluster(tmp_path, stack)
        client = cluster.create_client(0)
        cluster.create_client(1).fetch_rows("RETURN 1")
        with cluster.disconnect_nodes([cluster.get_nodes("gateway")[1]["id"]]):
            client.append_events([{"op": "noop"}])
            first_epoch = client.post_query("RETURN 1").get_success_body()["epoch"]
            reply = cluster.create_client(1).post_query("RETURN 1")
    if reply.get_success_body()["epoch"] < first_epoch:
        raise BugIsPresent(f"epoch {reply.body['epoch']} was read after epoch {first_epoch}")


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")
@expect_bug("WRONG-10")
def test_transaction_after_a_rollback_on_a_disconnected_gateway(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        cluster = NamespaceCluster(tmp_path, stack)
        gateways, client = cluster.get_nodes("gateway")[:2], cluster.create_client(1)
        urls = list_tls_urls(gateways)
        client.fetch_rows("RETURN 1")
        with cluster.disconnect_nodes([gateways[1]["id"]]):
            wait_until(lambda: client.send_request("GET", "/readyz").status != 200, "unreadiness")
            cluster.create_client(0).append_events([{"op": "noop"}])
            token = (tmp_path / "config/clients/read.token").read_text().strip()
            first_epoch, next_epoch = read_session_epochs(urls, "rollback", token=token)
    if next_epoch < first_epoch:
        raise BugIsPresent(f"epoch {next_epoch} was read after epoch {first_epoch}")


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces need root")
@expect_bug("WRONG-10")
def test_transaction_after_a_rollback_with_lagging_replicas(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        cluster = NamespaceCluster(tmp_path, stack, {"worker_threads": 2})
        client = cluster.create_client()
        client.put_schema({"nodes": {"A": {"id": "int"}}})
        with cut_sequencer_links(cluster, cluster.get_nodes("storage")):
            wait_until(lambda: client.get_status()["blocking_partition"] is not None, "stall")
            time.sleep(3)  # For the first second of their lag, the replicas may still catch up.
            first_epoch, next_epoch = roll_back_and_read(
                cluster, tmp_path, "RETURN epochgraph.epoch()"
            )
    if next_epoch < first_epoch:
        raise BugIsPresent(f"epoch {next_epoch} was read after epoch {first_epoch}")


# A second transaction that starts over 500 ms after the first is correct.
@expect_bug("WRONG-10", is_race=True)
def test_transaction_after_one_that_its_gateway_still_holds_open(start_cluster: Callable) -> None:
    cluster = start_stalled_cluster(start_cluster, down_count=2)
    first_epoch, next_epoch = read_session_epochs(
        list_urls(cluster), "abandon", '{"max_staleness_ms": 0}'
    )
    if next_epoch < first_epoch:
        raise BugIsPresent(f"epoch {next_epoch} was read after epoch {first_epoch}")
