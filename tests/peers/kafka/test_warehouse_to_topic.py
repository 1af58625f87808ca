"""Executes the commands of docs/warehouse-to-topic.md against a real broker."""

import datetime
import os
import re
import subprocess
import time
from pathlib import Path

from harness.cluster import BINARY, REPOSITORY, run_command
from harness.kafka_source import Source
from peers.kafka.brokers import KafkaCluster

PAGE_PATH = REPOSITORY / "docs/warehouse-to-topic.md"
TOPIC = "payments"
PAYMENT_QUERY = "MATCH (c)-[p:PAID]->() RETURN p.id, c.id, p.amount ORDER BY p.id"
CARD_QUERY = "MATCH (c:Card) RETURN c.id, c.status ORDER BY c.id"


def format_day(day: int) -> str:
    return f"2026-03-{day:02}T00:00:00Z"


def make_payment(payment_id: str, card: str, amount: int) -> dict:
    fields = {"payment_id": payment_id, "merchant": 7, "at": format_day(1), "amount": amount}
    return {"type": "payment", "card": card, **fields}


def make_status(card: str, status: str, day: int) -> dict:
    return {"type": "card_status", "card": card, "status": status, "at": format_day(day)}


def take_separating_time() -> str:
    """Returns a time after every earlier message's timestamp, and before every later one's."""
    time.sleep(0.01)
    text = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    time.sleep(0.01)
    return text


def test_page_leaves_no_gap_and_keeps_the_newest_values(start_cluster, tmp_path: Path) -> None:
    blocks = re.findall(r"^```sh\n(.*?)^```", PAGE_PATH.read_text(), re.MULTILINE | re.DOTALL)
    import_history, start_source, wait_for_source, import_older_history = blocks
    cluster = start_cluster(partitions=2, replicas=1)
    client = cluster.create_client()
    with KafkaCluster(tmp_path / "kafka", broker_count=1) as kafka:
        kafka.create_topic(TOPIC, 2)
        # Of the amounts of p1 and p2, the warehouse has a later correction than the topic.
        kafka.produce_messages(TOPIC, 0, [make_payment("p1", "a", 1)])
        kafka.produce_messages(TOPIC, 1, [make_payment("p2", "b", 2)])
        environment = os.environ | {
            "PATH": f"{Path(BINARY).resolve().parent}:{os.environ['PATH']}",
            "EPOCHGRAPH_URL": cluster.get_url(),
            "BROKERS": kafka.brokers,
            "START": take_separating_time(),
        }

        def run_block(block: str) -> None:
            command = ["bash", "-euo", "pipefail", "-c", block]
            subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=120)

        overlap = [make_payment("p3", "a", amount) for amount in (3, 30)]
        kafka.produce_messages(TOPIC, 0, [*overlap, make_status("a", "active", 2)])
        (tmp_path / "cards.csv").write_text(
            "id,status,status_at\n" + "".join(f"{card},active,{format_day(2)}\n" for card in "abc")
        )
        payments = [("p0", "c", 5), ("p1", "a", 10), ("p2", "b", 20), ("p3", "a", 30)]
        (tmp_path / "payments.csv").write_text(
            "id,from,to,at,amount\n"
            + "".join(f"{id},{card},7,{format_day(1)},{amount}\n" for id, card, amount in payments)
        )
        # These follow the export, and precede the source.
        kafka.produce_messages(TOPIC, 0, [make_status("a", "blocked", 3)])
        erasure = {"type": "card_erased", "card": "c"}
        kafka.produce_messages(TOPIC, 1, [make_payment("p2", "b", 21), erasure])
        run_block(import_history)
        kafka.produce_messages(TOPIC, 1, [make_payment("p4", "b", 40)])
        run_block(start_source)
        run_block(wait_for_source)
        expected_payments = [["p1", "a", 10], ["p2", "b", 21], ["p3", "a", 30], ["p4", "b", 40]]
        assert client.fetch_rows(PAYMENT_QUERY) == expected_payments
        assert client.fetch_rows(CARD_QUERY) == [["a", "blocked"], ["b", "active"]]

        repetition = run_command(
            *("import", "--url", cluster.get_url(), "--edges", "PAID:Card:Merchant=payments.csv"),
            cwd=tmp_path,
            check=False,
        )
        assert repetition.returncode != 0 and "--force" in repetition.stderr
        (tmp_path / "older-cards.csv").write_text(
            "id,status,status_at\n" + "".join(f"{card},new,{format_day(1)}\n" for card in "acd")
        )
        run_block(import_older_history)
        kafka.produce_messages(TOPIC, 0, [make_payment("p5", "a", 50)])
        Source(client, TOPIC, kafka.brokers).wait_for_offsets([6, 4])
        rows = client.fetch_rows(PAYMENT_QUERY, min_positions={f"{TOPIC}/0": 6})
        assert rows == [*expected_payments, ["p5", "a", 50]]
        assert client.fetch_rows(CARD_QUERY) == [["a", "blocked"], ["b", "active"], ["d", "new"]]
