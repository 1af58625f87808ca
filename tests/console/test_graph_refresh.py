"""Moving the console's graph to a newer epoch."""

import json

from harness.client import wait_until
from harness.console_graph import MAX_INTEGER, apply_events, load_graph
from harness.events import delete_edge, delete_node, upsert_edge, upsert_node


def test_expansion_moves_the_graph_from_an_expired_epoch(start_cluster, open_page):
    cluster = load_graph(start_cluster(partitions=1, settings={"retention_ms": 3000}))
    page = open_page(cluster.get_url())
    page.run_query("MATCH p = (:Account)-->(:Device {id: 'd-1'}) RETURN p")
    epoch, transforms = page.get_epoch("#graph-message"), page.get_transforms()
    apply_events(
        cluster, [delete_node(("Account", 204)), upsert_node(("Account", 17), country="BE")]
    )
    client = cluster.create_client()
    wait_until(lambda: client.post_query("RETURN 1", at_epoch=epoch).status == 410, "expiry")
    page.expand_node("Account", 17)
    assert page.get_node_ids() == {"17", "204", "d-1", "d-7", "d-8", "d-9"}
    assert page.get_node_ids(".deleted") == {"204"}
    assert page.get_node_ids(".added") == set()
    assert page.get_texts("#inspector :is(del, ins)") == ["NL", "BE"]
    assert page.get_epoch("#graph-message") > epoch
    page.wait_for_text("#graph-message", f"The table is at epoch {epoch}.")
    assert transforms.items() < page.get_transforms().items()


def test_refresh_marks_changes_until_they_are_cleared(cluster, page, tmp_path):
    card, merchant = ("Card", "refreshed"), ("Merchant", MAX_INTEGER)
    payment_ids = [MAX_INTEGER - offset for offset in range(3)]
    payments = [
        upsert_edge("PAID", card, merchant, key, at=None, amount=key) for key in payment_ids
    ]
    apply_events(cluster, payments + [upsert_edge("USED", card, ("Device", "removed"))])
    page.run_query("MATCH (c:Card {id: 'refreshed'}) RETURN c")
    page.expand_node(*card)
    events = [
        upsert_edge("PAID", card, merchant, payment_ids[0], at=None, amount=MAX_INTEGER - 1),
        delete_edge("PAID", card, merchant, payment_ids[1]),
        delete_node(("Device", "removed")),
        upsert_edge("USED", card, ("Device", "created")),
    ]
    apply_events(cluster, events)
    for _ in range(2):
        page.click_element("#refresh-graph")
        assert page.get_texts("#change-summary .badge") == ["2 new", "3 changed", "3 deleted"]
    assert page.get_node_ids(".added") == {"created"}
    assert page.get_node_ids(".deleted") == {"removed"}

    epoch = page.get_epoch("#graph-message")
    graph = json.loads(page.download_file("#export-graph", tmp_path / f"graph-epoch-{epoch}.json"))
    assert (graph["epoch"], graph["baseline_epoch"]) == (epoch, page.get_epoch("#result-label"))
    edge_by_id = {edge["id"]: edge for edge in graph["edges"]}
    assert [edge_by_id[key].get("change") for key in payment_ids] == ["changed", "deleted", None]
    assert edge_by_id[MAX_INTEGER]["baseline_props"] == {"amount": MAX_INTEGER}

    page.click_element("#clear-marks")
    assert page.get_texts(".added, .changed, .deleted") == []
    assert page.get_node_ids() == {"refreshed", "created", str(MAX_INTEGER)}


def test_refresh_counts_new_edges_of_a_partly_expanded_hub(cluster, page):
    page.run_query("MATCH (d:Device {id: 'hub'}) RETURN d")
    page.expand_node("Device", "hub")
    node_ids = page.get_node_ids()
    apply_events(cluster, [upsert_edge("USED", ("Account", 5000), ("Device", "hub"))])
    page.click_element("#refresh-graph")
    assert page.get_texts(".changed .degree") == ["25 of 3,001 (+1)"]
    assert page.get_node_ids() == node_ids


def test_repeated_query_keeps_the_graph_and_marks_the_difference(cluster, page):
    accounts = [upsert_node(("Account", key), country="LU") for key in (701, 702)]
    apply_events(cluster, accounts + [upsert_edge("USED", ("Account", 701), ("Device", "kept"))])
    page.run_query("MATCH (a:Account {country: 'LU'}) RETURN a")
    page.expand_node("Account", 701)
    transforms = page.get_transforms()
    countries = {701: None, 702: None, 703: "LU"}
    apply_events(
        cluster, [upsert_node(("Account", key), country=countries[key]) for key in countries]
    )
    page.click_element("#run")
    assert transforms.items() < page.get_transforms().items()
    assert page.get_node_ids(".added") == {"703"}
    assert page.get_node_ids(".unmatched") == {"701", "702"}
    assert page.get_texts("#inspector :is(del, ins)") == ["LU", "null"]
    assert page.get_epoch("#graph-message") == page.get_epoch("#result-label")
    page.click_element("#clear-marks")
    assert page.get_node_ids() == {"701", "kept", "703"}
    page.click_element("#show-table")
    page.click_element("#run")
    assert page.get_texts("td") == ['(:Account {id: 703, country: "LU"})']


def test_failed_refresh_leaves_the_graph_at_its_epoch(start_cluster, open_page):
    cluster = load_graph(start_cluster(partitions=1))
    page = open_page(cluster.get_url())
    page.run_query("MATCH p = (:Account {id: 204})-->() RETURN p")
    cluster.stop_nodes()
    page.click_element("#refresh-graph")
    page.wait_for_text("#error", "the graph was not updated")
    assert page.get_node_ids(".node:not(.deleted)") == {"204", "d-1"}
    assert page.get_epoch("#graph-message") == page.get_epoch("#result-label")
