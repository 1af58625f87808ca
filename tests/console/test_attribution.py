"""No result appears under another request, and no id reads as another id."""

import json
from pathlib import Path

from selenium.webdriver import ActionChains, Keys

from console.test_editor import get_draft
from console.test_graph_facts import FAIL_GRAPH_REQUESTS, export_graph
from harness.cluster import Cluster
from harness.console_graph import HUB_DEGREE, apply_events
from harness.console_page import ConsolePage
from harness.events import upsert_edge, upsert_node

CARD_QUERY = "MATCH (c:Card {id: $card}) RETURN c, c.id"
DRAFTS = [[CARD_QUERY, json.dumps({"card": card})] for card in ("c-9", "c-12")]
# The visible texts that another text or disc overlaps, or that the view clips.
LIST_COVERED_TEXTS = """
    const view = document.querySelector("#graph").getBoundingClientRect();
    const parts = [...document.querySelectorAll(".node text, .node .disc, #legend")]
      .filter((element) => getComputedStyle(element).visibility === "visible")
      .map((element) => [element, element.getBoundingClientRect()])
      .filter(([, box]) => box.width > 0);
    const overlaps = (a, b) =>
      a.left < b.right && b.left < a.right && a.top + 1 < b.bottom && b.top + 1 < a.bottom;
    return parts
      .filter(([element, box]) => element.tagName === "text" &&
        (box.left < view.left || box.right > view.right ||
         parts.some(([other, otherBox]) => other !== element && overlaps(box, otherBox))))
      .map(([element]) => element.textContent);"""


def test_back_restores_the_parameters_of_its_result(page: ConsolePage) -> None:
    for draft in DRAFTS:
        page.run_query(*draft)
    page.click_element("#previous-result")
    assert (get_draft(page), page.get_node_ids()) == (DRAFTS[0], {"c-9"})
    assert page.get_texts("#result-mismatch") == []
    page.browser.switch_to.active_element.send_keys(Keys.CONTROL, "z")
    assert get_draft(page) == DRAFTS[1] and '"c-9"' in page.get_texts("#result-mismatch")[0]


def test_history_entry_removes_the_result_of_another_request(page: ConsolePage) -> None:
    for draft in DRAFTS:
        page.run_query(*draft)
    page.click_node("Card", "c-12")
    page.click_element("#show-history")
    page.click_element(".history-entry:nth-child(2)")
    assert get_draft(page) == DRAFTS[0]
    assert "c-12" not in page.find_element("body").text
    assert not page.find_element("#export-csv").is_enabled()
    page.click_element("#previous-result")
    assert (get_draft(page), page.get_node_ids()) == (DRAFTS[1], {"c-12"})


def test_result_is_marked_after_an_edit_or_a_failure(page: ConsolePage) -> None:
    page.run_query(*DRAFTS[0])
    page.find_element("#parameters").send_keys("x")
    assert '{"card":"c-9"}' in page.get_texts("#result-mismatch")[0]
    page.find_element("#parameters").send_keys(Keys.BACKSPACE)
    assert page.get_texts("#result-mismatch") == []
    page.run_query(CARD_QUERY, '{"card": 12}')
    assert page.get_texts("#error") and page.get_texts("#result-mismatch")


def test_export_is_incomplete_if_a_node_has_other_edges(page: ConsolePage, tmp_path: Path) -> None:
    page.run_query("MATCH (d:Device {id: 'hub'}) RETURN d")
    page.expand_node("Device", "hub")
    graph = export_graph(page, tmp_path / "expanded")
    hub = graph["nodes"][0]
    assert graph["incomplete"] and (hub["exported_degree"], hub["degree"]) == (25, HUB_DEGREE)
    page.run_query("MATCH ()-[r]->(:Device {id: 'hub'}) RETURN r LIMIT 25")
    assert export_graph(page, tmp_path / "limited")["incomplete"]
    page.run_query("MATCH ()-[r]->(:Device {id: 'exact'}) RETURN r")
    assert not export_graph(page, tmp_path / "whole")["incomplete"]
    page.browser.execute_script(FAIL_GRAPH_REQUESTS)
    page.run_query("MATCH ()-[r]->(:Device {id: 'adjacent'}) RETURN r")
    assert export_graph(page, tmp_path / "uncounted")["incomplete"]


def test_similar_ids_look_different(cluster: Cluster, page: ConsolePage) -> None:
    suffixes = [*"\u200b\u200e\u00ad\u2060\ufe0f\u3164\u2800\u00a0\U000e0041\x01\x7f\r\n\t "]
    ids = ["v", '"v "', "v\\u200b", "ve\u0301", *["v" + suffix for suffix in suffixes]]
    apply_events(cluster, [upsert_node(("Card", key)) for key in ids])
    page.run_query("MATCH (c:Card) WHERE c.id IN $ids RETURN c, c.id", json.dumps({"ids": ids}))
    text_lists = [page.get_texts(".node .caption"), page.get_texts(".node title"), []]
    for index in range(len(ids)):
        page.find_element(f".node:nth-child({index + 1})").send_keys(Keys.SPACE)
        text_lists[2] += page.get_texts("#inspector dd")
    page.click_element("#show-table")
    for texts in [*text_lists, page.get_texts("td.string"), page.get_texts("td.object")]:
        assert len({text.strip() for text in texts}) == len(ids)
        assert all(text.isascii() and text.isprintable() for text in texts), texts


def test_indented_plan_has_no_quotes(page: ConsolePage) -> None:
    page.run_query("EXPLAIN MATCH (c:Card) RETURN c")
    lines = page.get_texts("td")
    assert any(line.startswith(" ") for line in lines) and '"' not in "".join(lines)


def test_layout_covers_no_caption(cluster: Cluster, page: ConsolePage) -> None:
    cards = [("Card", f"4111111111{index:06}") for index in range(75)]
    apply_events(cluster, [upsert_edge("USED", card, ("Device", "dense")) for card in cards])
    page.run_query("MATCH ()-[r]->(:Device {id: 'dense'}) RETURN r LIMIT 50")
    page.expand_node("Device", "dense")
    page.click_element("#fit-graph")
    assert page.browser.execute_script(LIST_COVERED_TEXTS) == []
    assert len(page.get_texts(".caption:not(.covered)")) == len(cards) + 1


def test_caption_is_hidden_while_it_is_covered(page: ConsolePage) -> None:
    page.run_query("MATCH (c:Card) WHERE c.id IN ['h-1234', 'h-1'] RETURN c")
    moved, fixed = (page.find_node("Card", key) for key in ("h-1", "h-1234"))
    drag = ActionChains(page.browser).click_and_hold(moved)
    drag.move_to_element_with_offset(fixed, 26, 38).release().perform()
    assert page.browser.execute_script(LIST_COVERED_TEXTS) == []
    assert page.get_texts(".caption.covered") == ["h-1234"]
    view = page.find_element("#graph")
    drag = ActionChains(page.browser).click_and_hold(moved)
    drag.move_to_element_with_offset(view, view.rect["width"] // 2 - 3, 0).release().perform()
    assert page.get_texts(".caption.covered") == ["h-1"]
