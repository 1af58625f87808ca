"""Indexes are promoted and demoted online, and a server's replicas share one copy of them."""

import random
import signal

from harness.client import wait_until
from harness.cluster import select_node

ACCOUNT_COUNT = 30_000
SCORE_QUERY = "MATCH (:Device {id: 1})<-[:USED]-(a:Account) RETURN count(a.score), sum(a.score)"


def make_schema(indexes: list[str]) -> dict:
    account = {"id": "string", "props": {"score": "int"}, "index": indexes}
    return {
        "nodes": {"Account": account, "Device": {"id": "int"}},
        "edges": {"USED": {"endpoints": [["Account", "Device"]]}},
    }


def make_events(scores: dict[int, int | None]) -> list[dict]:
    """Sets the score of each account, or deletes the account if the score is None."""
    events = []
    for number, score in scores.items():
        account = {"label": "Account", "id": f"account-{number}"}
        if score is None:
            events.append({"op": "delete_node", **account})
            continue
        device = {"label": "Device", "id": 1}
        events.append({"op": "upsert_node", **account, "props": {"score": score}})
        events.append({"op": "upsert_edge", "type": "USED", "from": account, "to": device})
    return events


def is_replicated(client) -> bool:
    return "LoadReplicated" in str(client.fetch_rows(f"EXPLAIN {SCORE_QUERY}"))


def test_index_over_existing_data_is_promoted_under_updates_and_failures(start_cluster):
    settings = {"max_replicated_index_bytes": 2_000_000, "retention_ms": 2000}
    cluster = start_cluster(partitions=4, storage_nodes=3, settings=settings)
    client = cluster.create_client()
    generator = random.Random(1)
    scores: dict[int, int | None] = {}

    def apply_and_check(changes: dict[int, int | None]) -> None:
        scores.update(changes)
        epoch = client.append_events(make_events(changes))["epoch"]
        values = [score for score in scores.values() if score is not None]
        assert client.fetch_rows(SCORE_QUERY, min_epoch=epoch) == [[len(values), sum(values)]]

    def change_random_scores() -> bool:
        """Returns whether the index was replicated before the change."""
        was_replicated = is_replicated(client)
        numbers = generator.sample(range(ACCOUNT_COUNT), 100)
        apply_and_check({number: generator.choice([None, -number]) for number in numbers})
        return was_replicated

    client.put_schema(make_schema([]))
    apply_and_check({number: number for number in range(ACCOUNT_COUNT)})
    client.put_schema(make_schema(["score"]))
    wait_until(lambda: any(client.fetch_metric("storage_replicated_index_bytes")), "first page")
    leader_id = select_node(cluster, "leader")
    cluster.signal_nodes([leader_id], signal.SIGKILL)
    cluster.start_node(leader_id)
    cluster.wait_until_healthy()
    wait_until(change_random_scores, "promotion")

    cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.create_client()
    assert change_random_scores()
    wait_until(
        lambda: client.fetch_metric("storage_replicated_index_copies") == [1, 1, 1], "shared copies"
    )

    extra_numbers = range(ACCOUNT_COUNT, 50_000)
    apply_and_check(dict.fromkeys(extra_numbers, 1))
    wait_until(lambda: not change_random_scores(), "demotion")
    apply_and_check(dict.fromkeys(extra_numbers, None))
    wait_until(change_random_scores, "second promotion")
