"""Kafka sources in the console's cluster panel."""

from cluster.kafka.test_kafka_protocol import broker  # noqa: F401
from harness.cluster import Cluster
from harness.console_page import ConsolePage
from harness.events import upsert_node
from harness.kafka_source import Source
from harness.scripted_broker import PartitionLog, ScriptedBroker


def test_halted_source_shows_its_position_and_cause(
    broker: ScriptedBroker, cluster: Cluster, page: ConsolePage  # noqa: F811
) -> None:
    log = PartitionLog()
    for message in ({"card": "s-1"}, {"renamed": "s-2"}):
        log.append_message(message)
    broker.partitions.append(log)
    source = Source(cluster.create_client(), "orders", broker.brokers)
    source.put_definition(mapping=[upsert_node(("Card", "value.card"))])
    page.wait_for_exact_texts(".source .badge.down", ["halted"])
    page.wait_for_text(".source-position", "at partition 0, offset 1")
    source.skip_message(0, 1)
    page.wait_for_exact_texts(".source .badge.serving", ["running"])
    with broker.lock:
        log.append_message({})
    page.wait_for_text(".source details", "epochgraph source skip orders 0 2")
    page.browser.execute_script("document.querySelector('.source details').open = true")
    assert "value.card is absent" in page.get_texts(".source details[open]")[0]
