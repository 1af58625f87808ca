"""Hubs are split online on real processes, and every answer stays exact."""

import itertools
import signal
import struct
import time

import pytest

from harness.checked_load import CheckedLoad
from harness.client import wait_until
from harness.cluster import select_node
from harness.hub_deletes import delete_hub_under_memory_pressure

# Nearly every node of the checked load becomes a hub, so many edges join two split nodes.
SETTINGS = {"hub_split_degree": 3, "retention_ms": 2000, "checkpoint_min_wal_bytes": 16384}
SCHEMA = {
    "nodes": {"Card": {"id": "string"}, "Shop": {"id": "int"}},
    "edges": {"PAID": {"endpoints": [["Card", "Shop"]], "id": "int", "props": {"amount": "int"}}},
}
HUB = {"label": "Shop", "id": 1}
HUB_QUERY = "MATCH (:Shop {id: 1})<-[p:PAID]-(:Card) RETURN count(p), sum(p.amount)"
CARD_QUERY = "MATCH (:Card)-[p:PAID]->(:Shop) RETURN count(p), sum(p.amount)"


def count_split_hubs(client) -> float:
    return max(client.fetch_metric("sequencer_split_hubs"), default=0)


def make_payments(edge_ids: range, amount: int) -> list[dict]:
    return [
        {
            "op": "upsert_edge",
            "type": "PAID",
            "from": {"label": "Card", "id": f"c{edge_id % 2000}"},
            "to": HUB,
            "id": edge_id,
            "props": {"amount": amount},
        }
        for edge_id in edge_ids
    ]


@pytest.mark.parametrize("role", ["leader", "storage"])
def test_answers_are_exact_while_splits_and_failures_overlap(start_cluster, role):
    cluster = start_cluster(partitions=4, storage_nodes=4, settings=SETTINGS)
    client = cluster.create_client()
    with CheckedLoad(cluster) as load:
        wait_until(lambda: count_split_hubs(client) > 0, "first split")
        for _ in range(3):
            node_id = select_node(cluster, role)
            cluster.signal_nodes([node_id], signal.SIGKILL)
            load.wait_for_progress()
            cluster.start_node(node_id)
            cluster.wait_until_healthy()
        wait_until(lambda: count_split_hubs(client) >= 6, "further splits")
        cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
        cluster.start_nodes()


def test_split_spreads_updates_and_keeps_old_epochs_readable(start_cluster):
    cluster = start_cluster(
        partitions=4, replicas=1, storage_nodes=2, settings={"hub_split_degree": 10_000}
    )
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    unsplit_epoch = client.append_events(make_payments(range(9000), 1))["epoch"]
    client.append_events(make_payments(range(9000, 12_000), 1))

    def fetch_record_counts() -> list[float]:
        """Waits for a reply with all 4 replicas, since a busy node may miss a round of metrics."""
        return wait_until(
            lambda: len(counts := client.fetch_metric("replica_applied_records_total")) == 4
            and counts,
            "metrics of every replica",
        )

    def measure_update_imbalance() -> float:
        before = fetch_record_counts()
        client.append_events(make_payments(range(12_000), 2))
        after = fetch_record_counts()
        counts = [new - old for old, new in zip(before, after, strict=True)]
        return max(counts) / max(min(counts), 1)

    wait_until(lambda: measure_update_imbalance() < 1.3, "even load")
    assert wait_until(lambda: count_split_hubs(client), "metrics of a sequencer") == 1
    split_epoch = client.append_events(make_payments(range(12_000), 3))["epoch"]
    deleted_epoch = client.append_events(
        [{"op": "delete_node", **HUB}, *make_payments(range(5), 7)]
    )["epoch"]
    for query in (HUB_QUERY, CARD_QUERY):
        assert client.fetch_rows(query, at_epoch=unsplit_epoch) == [[9000, 9000]]
        assert client.fetch_rows(query, at_epoch=split_epoch) == [[12_000, 36_000]]
        assert client.fetch_rows(query, at_epoch=deleted_epoch) == [[5, 35]]


def test_id_of_deleted_hub_leaves_all_files(start_cluster) -> None:
    settings = {
        "hub_split_degree": 300,
        "retention_ms": 500,
        "snapshot_interval_ms": 250,
        "erasure_delay_ms": 10_000,
    }
    cluster = start_cluster(partitions=2, replicas=1, sequencers=1, settings=settings)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    hub_id = 4111_1111_1111_1111
    hub = {"label": "Shop", "id": hub_id}
    payments = [payment | {"to": hub} for payment in make_payments(range(5000), 1)]

    def is_id_in_any_file() -> bool:
        # wait_until repeats the scan if a file is removed during it.
        paths = [path for path in cluster.directory.glob("n*/**/*") if path.is_file()]
        return any(struct.pack("<q", hub_id) in path.read_bytes() for path in paths)

    # A node that returns after its delete is split again.
    for _ in range(2):
        client.append_events(payments)
        wait_until(lambda: count_split_hubs(client) == 1, "split")
        wait_until(is_id_in_any_file, "id in a file")
        assert client.fetch_rows(CARD_QUERY) == [[5000, 5000]]
        client.append_events([{"op": "delete_node", **hub}])
        wait_until(lambda: client.fetch_metric("sequencer_split_hubs") == [0], "end of the split")
    wait_until(lambda: not is_id_in_any_file(), "erasure")
    assert client.fetch_rows(CARD_QUERY) == [[0, 0]]


def test_updates_before_a_delete_do_not_split_the_hub_again(start_cluster) -> None:
    cluster = start_cluster({"hub_split_degree": 300}, partitions=2, replicas=1, sequencers=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(make_payments(range(5000), 1))
    log_path = cluster.directory / "logs" / f"{cluster.get_leader_id()}.log"
    wait_until(lambda: "splitting a hub" in log_path.read_text(), "cutover")
    client.append_events(make_payments(range(5000, 10_000), 1))
    client.append_events([{"op": "delete_node", **HUB}])
    time.sleep(3)  # Several reports of hub candidates.
    assert wait_until(lambda: client.fetch_metric("sequencer_split_hubs"), "metric") == [0]


def test_split_hub_is_deleted_while_upserts_are_throttled(start_cluster) -> None:
    reply = delete_hub_under_memory_pressure(start_cluster, label_count=2)
    assert reply.status == 200, reply.body


def test_cooled_hub_is_merged_and_split_again(start_cluster) -> None:
    settings = {"hub_split_degree": 10_000, "retention_ms": 2000}
    cluster = start_cluster(partitions=4, storage_nodes=3, settings=settings)
    client = cluster.create_client()
    client.put_schema(SCHEMA)

    def check_totals(expected: list[int]) -> None:
        for query in (HUB_QUERY, CARD_QUERY):
            assert client.fetch_rows(query) == [expected]

    amounts = itertools.count(1)

    def update_until_hub_count(edge_count: int, hub_count: int) -> int:
        """Rewrites 50 of `edge_count` payments of amount 1, and returns the sum of all."""

        def update_and_check() -> int:
            amount = next(amounts)
            client.append_events(make_payments(range(50), amount))
            total = edge_count - 50 + 50 * amount
            check_totals([edge_count, total])
            return total if set(client.fetch_metric("sequencer_split_hubs")) == {hub_count} else 0

        return wait_until(update_and_check, f"{hub_count} split hubs")

    client.append_events(make_payments(range(4000), 1))
    extra_payments = make_payments(range(4000, 12_000), 1)
    deletes = [{**payment, "op": "delete_edge"} for payment in extra_payments]
    for delete in deletes:
        del delete["props"]
    for _ in range(2):
        client.append_events(extra_payments)
        update_until_hub_count(12_000, 1)
        client.append_events(deletes)
        total = update_until_hub_count(4000, 0)
        check_totals([4000, total])

    cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.create_client()
    check_totals([4000, total])
