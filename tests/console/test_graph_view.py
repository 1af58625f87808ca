"""Inspection, expansion and collapse in the console's graph view."""

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin

from harness.client import wait_until
from harness.console_graph import HUB_DEGREE, MAX_INTEGER, apply_events
from harness.events import delete_edge, upsert_edge, upsert_node


def test_graph_shows_paths_and_expands_a_node(page):
    page.run_query(
        "MATCH path = (:Card {id: $card})-[:USED|PAID]->()<-[:USED|PAID]-(other)\nRETURN path",
        '{"card": "c-9"}',
    )
    page.wait_for_text("#graph-message", "16 nodes and 18 edges")
    page.expand_node("Account", 17)
    page.wait_for_text("#graph-message", "19 nodes and 21 edges")
    assert {"d-7", "d-8", "d-9"} <= set(page.get_texts(".node .caption"))
    assert "NL" in page.get_texts("#inspector dd")
    page.wait_for_text("#health", "Healthy")


def test_dragging_moves_a_node_without_expanding_it(page):
    page.run_query("MATCH (a:Account {id: 17}) RETURN a")
    circle = page.find_element(".node .disc")
    initial_x = circle.rect["x"]
    ActionChains(page.browser).drag_and_drop_by_offset(circle, 80, 0).perform()
    assert circle.rect["x"] == pytest.approx(initial_x + 80, abs=2)
    assert page.get_texts("#inspector dd") == []


def test_expansion_keeps_a_64_bit_id(page):
    page.run_query(f"MATCH (a:Account {{id: {MAX_INTEGER}}}) RETURN a")
    page.expand_node("Account", MAX_INTEGER)
    page.wait_for_text("#graph-message", "2 nodes")
    assert page.get_texts(".node .caption") == [str(MAX_INTEGER), "exact"]


def test_expansion_reads_the_epoch_of_the_result(cluster, page):
    client = cluster.create_client()
    card = ("Card", "changing")
    epoch = client.append_events([upsert_edge("USED", card, ("Device", "old"))])["epoch"]
    client.fetch_rows("RETURN 1", min_epoch=epoch)
    page.run_query("MATCH (c:Card {id: 'changing'}) RETURN c")
    client.append_events(
        [delete_edge("USED", card, ("Device", "old")), upsert_edge("USED", card, ("Device", "new"))]
    )
    page.expand_node(*card)
    page.wait_for_text("#graph-message", "2 nodes")
    assert page.get_texts(".node .caption") == ["changing", "old"]


def test_large_graph_is_marked_incomplete(page):
    page.run_query("MATCH (c)-[r]->(d:Device {id: 'hub'}) RETURN c, r, d")
    page.wait_for_text("#result-label", f"{HUB_DEGREE:,} rows")
    page.wait_for_text("#graph-message", "Incomplete")
    assert len(page.get_texts(".node")) == 300


def test_click_only_inspects_a_node_or_an_edge(page):
    page.run_query("MATCH (:Account {id: 17})-[r]->(:Device {id: 'd-1'}) RETURN r")
    page.click_node("Account", 17)
    page.wait_until_idle()
    assert page.get_texts("#inspector dd") == ["17", "2027-01-06T09:30:00.000Z", "NL"]
    assert page.get_texts(".edge-group") == ["-[:USED]->(:Device) 1 of 4"]
    assert page.get_node_ids() == {"17", "d-1"}
    page.click_element(".edge text")
    assert page.get_texts("#inspector dd") == ["Account 17", "Device d-1"]


def test_long_property_wraps_in_the_inspector(cluster, page):
    apply_events(cluster, [upsert_node(("Merchant", 900), category="x" * 300)])
    page.run_query("MATCH (m:Merchant {id: 900}) RETURN m")
    page.click_node("Merchant", 900)
    assert page.get_texts("#inspector dd") == ["900", "x" * 300]
    inspector = page.find_element("#inspector")
    assert inspector.get_property("scrollWidth") == inspector.get_property("clientWidth")


def test_expansion_and_tabs_keep_the_zoom_and_the_positions(page):
    page.run_query("MATCH p = (:Card {id: 'c-9'})-[:USED]->() RETURN p")
    fitted_transforms = page.get_transforms()
    origin = ScrollOrigin.from_element(page.find_element("#graph"))
    ActionChains(page.browser).scroll_from_origin(origin, 0, 200).perform()
    wait_until(lambda: page.get_transforms() != fitted_transforms, "zoom")
    transforms = page.get_transforms()
    page.expand_node("Device", "d-1")
    page.click_element("#show-table")
    page.click_element("#show-graph")
    assert transforms.items() < page.get_transforms().items()
    page.click_element("#arrange-graph")
    assert not transforms.items() & page.get_transforms().items()


def test_collapse_removes_nested_expansions_and_keeps_the_result(page):
    page.run_query("MATCH p = (:Account {id: 204})-->() RETURN p")
    page.expand_node("Device", "d-1")
    page.click_element("#fit-graph")
    page.expand_node("Account", 17)
    assert "d-7" in page.get_node_ids()
    page.click_node("Device", "d-1")
    page.click_element("#collapse-node")
    assert page.get_node_ids() == {"204", "d-1"}
    assert page.get_texts(".degree") == ["", "1 of 5"]
    page.click_element("#expand-node")
    assert page.get_node_ids() == {"204", "d-1", "17", "c-9", "c-12", "c-31"}


def test_keyboard_inspects_expands_and_collapses(page):
    page.run_query("MATCH (a:Account {id: 17}) RETURN a")
    page.browser.execute_script("document.querySelector('.node').focus()")
    for key, expected_count in [(Keys.SPACE, 1), (Keys.ENTER, 5), (Keys.BACKSPACE, 1)]:
        ActionChains(page.browser).send_keys(key).perform()
        page.wait_until_idle()
        assert len(page.get_node_ids()) == expected_count
        assert "NL" in page.get_texts("#inspector dd")


def test_hub_shows_its_degree_and_expands_in_pages(page):
    page.run_query("MATCH (d:Device {id: 'hub'}) RETURN d")
    page.click_node("Device", "hub")
    for expected_count in (25, 50):
        page.click_element("#expand-node")
        assert page.get_texts(".selected .degree") == [f"{expected_count} of {HUB_DEGREE:,}"]
        assert len(page.get_texts(".edge")) == expected_count


def test_expansion_by_edge_type_and_label(page):
    page.run_query("MATCH (d:Device {id: 'd-1'}) RETURN d")
    page.click_node("Device", "d-1")
    index = page.get_texts(".edge-group").index("<-[:USED]-(:Account) 0 of 2")
    page.click_element(f"#expand-pattern-{index}")
    assert page.get_node_ids() == {"d-1", "17", "204"}
    assert page.get_texts(".selected .degree") == ["2 of 5"]


def test_self_loop_and_names_that_need_quoting(start_cluster, open_page):
    label, edge_type = 'Bank "a\\b"', "SENT `to`"
    cluster = start_cluster(partitions=1)
    edges = {edge_type: {"endpoints": [[label, label]]}}
    cluster.create_client().put_schema({"nodes": {label: {"id": "int"}}, "edges": edges})
    apply_events(cluster, [upsert_edge(edge_type, (label, 1), (label, key)) for key in (1, 2)])
    page = open_page(cluster.get_url())
    page.run_query("MATCH (n {id: 1}) RETURN n")
    for selector in (".disc", "#expand-node", "#refresh-graph"):
        page.click_element(selector)
    assert page.get_texts("#inspector h2") == ["Edges shown: 3 of 3"]
    assert len(page.get_texts(".edge")) == 2
    page.wait_for_text("#change-summary", "no changes")
