"""The console's draft, history, schema list and pattern warning."""

import pytest
from selenium.webdriver import Keys

from harness.console_graph import MAX_INTEGER


def get_draft(page) -> list[str]:
    return [page.find_element(field).get_property("value") for field in ("#query", "#parameters")]


def test_reload_keeps_a_draft_that_was_never_run(page):
    page.set_value("#query", "")
    page.find_element("#query").send_keys("MATCH (unfinished")
    page.find_element("#parameters").send_keys('{"a":')
    page.browser.refresh()
    assert get_draft(page) == ["MATCH (unfinished", '{"a":']


def test_history_restores_a_query_after_a_reload(page):
    parameters = f'{{"id": {MAX_INTEGER}}}'
    for draft in [("RETURN 1", ""), ("RETURN $id", parameters), ("RETURN 1", ""), ("RETRUN", "")]:
        page.run_query(*draft)
    page.browser.refresh()
    for index, expected_draft in [(2, ["RETURN $id", parameters]), (1, ["RETURN 1", ""])]:
        page.click_element("#show-history")
        assert page.get_texts(".history-entry code") == ["RETURN 1", "RETURN $id"]
        page.click_element(f".history-entry:nth-child({index})")
        assert get_draft(page) == expected_draft
    page.browser.switch_to.active_element.send_keys(Keys.CONTROL, "z")
    assert get_draft(page)[0] == "RETURN $id"
    page.click_element("#show-history")
    page.click_element("#clear-history")
    assert "RETURN" not in page.browser.execute_script("return JSON.stringify(localStorage)")


def test_full_storage_fails_no_query(page):
    page.browser.execute_script("Storage.prototype.setItem = () => { throw new Error('quota') }")
    page.run_query("RETURN 1")
    assert (page.get_texts("td"), page.get_texts("#error")) == (["1"], [])
    assert "cannot write epochgraph-history" in "".join(page.take_script_errors())


def test_schema_sample_and_invalid_query_keep_the_draft_and_the_graph(page):
    page.run_query("MATCH (a:Account {id: 17}) RETURN a")
    page.run_query("MATCH (a:Acount) RETURN a", "{}")
    page.expand_node("Account", 17)
    transforms = page.get_transforms()
    page.wait_for_text("#schema-types", "PAID")
    page.click_element("#schema-types button[title*=PAID]")
    page.wait_for_text("#graph-message", "5 nodes and 5 edges")
    assert get_draft(page) == ["MATCH (a:Acount) RETURN a", "{}"]
    page.click_element("#previous-result")
    assert page.get_node_ids() == {"17", "d-1", "d-7", "d-8", "d-9"}
    assert page.get_transforms() == transforms


def test_schema_shows_the_endpoints_of_edge_types(page):
    page.wait_for_text("#schema-types", "PAID")
    expected_endpoints = {"Card → Device", "Account → Device"}
    assert set(page.get_texts("[title*=USED] ~ .endpoints")) == expected_endpoints
    assert page.get_texts("[title*=PAID] ~ .endpoints") == ["Card → Merchant"]


@pytest.mark.parametrize(
    "template",
    [
        "MATCH (c:Card {id: 'c-9'}) WITH c AS x MATCH (x)<-[:USED]->(d) RETURN count(*)",
        "MATCH (:Card)<-[:USED]->() RETURN count(*)",
        "MATCH (c:Card {id: 'c-9'}) OPTIONAL MATCH (c)<-[]->(d) RETURN d.id",
        "// comment\nPROFILE MATCH (:Card {id: 'c-9'})<-[:USED]->(d) RETURN d.id",
        "MATCH (:Card {id: 'c-9'})<-[r:USED*1..3]->(d:Device) RETURN size(r)",
        "MATCH p = shortestPath((:Card {id: 'c-9'})<-[*..4]->(:Device {id: 'd-1'})) RETURN p",
        "RETURN EXISTS { (:Card {id: 'c-9'})<-[:USED]->(:Device {id: 'd-1'}) } AS used",
    ],
)
def test_only_the_impossible_direction_has_a_warning(page, template):
    page.run_query(template.replace("<-", "-"))
    assert page.get_texts("#warning, #error") == []
    page.run_query(template.replace("->", "-"))
    [warning] = page.get_texts("#warning")
    assert "can never match" in warning and "(:Card)-[:USED]->(:Device)" in warning


@pytest.mark.parametrize(
    "query",
    [
        "MATCH (:Card {id: 'absent'})-[:USED]->(d) RETURN d",
        "MATCH (:Card {id: 'c-9'})<-[:USED*0..2]-(d) RETURN d",
        "MATCH (:Account {id: 17})-[:USED|PAID*..3]-(m:Merchant) RETURN m",
        "RETURN '(:Device)-[:USED*]->(:Card)' AS `1 Expand a to b over `",
    ],
)
def test_possible_pattern_has_no_warning(page, query):
    page.run_query(query)
    assert page.get_texts("#warning, #error") == []


def test_repeated_parameter_key_is_an_error(page) -> None:
    page.run_query("RETURN $a", r'{"b": {"a": "\\", "c": "\"c\": {"}, "a": 1}')
    assert page.get_texts("td") == ["1"]
    page.run_query("RETURN $a", r'{"a": 1, "b": {}, "\u0061": 2}')
    page.wait_for_text("#error", "is repeated")


def test_selected_problem_survives_a_poll(page) -> None:
    texts = page.browser.execute_async_script(
        """const { showStatusError } = await import("./console/status_view.js");
           showStatusError({ message: "behind for 1 s" });
           getSelection().selectAllChildren(document.querySelector("#problems li"));
           arguments[0](["behind for 1 s", "behind for 2 s"].map((message) => {
             showStatusError({ message });
             return getSelection().toString();
           }));"""
    )
    assert texts == ["behind for 1 s"] * 2
