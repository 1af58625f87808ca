"""The web console, in a browser and against real clusters."""

import json
import re
import signal

import pytest
from selenium.common.exceptions import JavascriptException
from selenium.webdriver import Keys

from harness.client import wait_until
from harness.console_graph import MARKUP, MAX_INTEGER


def test_loads_only_from_the_gateway_under_a_strict_policy(cluster, page):
    page.wait_for_text("#health", "Healthy")
    urls = page.browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"
    )
    assert urls and all(url.startswith(cluster.get_url() + "/") for url in urls)
    client = cluster.create_client()
    policy = client.send_request("GET", "/").headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
    assert client.send_request("GET", "/console/missing.js").error_code == "NOT_FOUND"
    with pytest.raises(JavascriptException, match="TrustedHTML"):
        page.browser.execute_script("document.body.innerHTML = '<b>markup</b>'")
    assert "TrustedHTML" in "".join(page.take_script_errors())


def test_table_shows_exact_values_with_epoch_and_age(page):
    page.run_query(
        "RETURN $big AS big, $big - 1 AS previous, $real / 2 AS half, null AS absent, "
        "{list: [-$big, 'a']} AS map, epochgraph.epoch() AS epoch",
        f'{{"big": {MAX_INTEGER}, "real": 1.0}}',
    )
    assert page.get_texts("th") == ["big", "previous", "half", "absent", "map", "epoch"]
    *cells, epoch = page.get_texts("td")
    expected_map = f'{{list: [-{MAX_INTEGER}, "a"]}}'
    assert cells == [str(MAX_INTEGER), str(MAX_INTEGER - 1), "0.5", "null", expected_map]
    assert re.match(rf"1 row · epoch {epoch} · age \d+ m?s", page.get_texts("#result-label")[0])


def test_table_shows_the_direction_of_edges_and_paths(page):
    page.run_query(
        "MATCH p = (:Account {id: 17})-[:USED]->(d)<-[r:USED]-(:Account {id: 204}) RETURN p, r, [d]"
    )
    page.find_element("#show-table").click()
    path, edge, nodes = page.get_texts("td")
    assert path.endswith(')-[:USED]->(:Device {id: "d-1"})<-[:USED]-(:Account {id: 204})')
    assert edge == '(:Account {id: 204})-[:USED]->(:Device {id: "d-1"})'
    assert nodes == '[(:Device {id: "d-1"})]'


def test_right_to_left_text_keeps_the_digits_beside_it_in_order(page):
    hebrew, arabic, override = "\u05d0\u05d1", "\u0645\u062d", "\u202e"
    page.run_query(
        f"RETURN [$h, 1, 2, $a, 3, 4] AS `{hebrew} 1 2`, [$o, 1, 2], {{`{hebrew}`: [1, 2]}}, "
        "$o + '12', $h",
        json.dumps({"h": hebrew, "a": arabic, "o": override}),
    )
    digits_by_position = page.browser.execute_script(
        """return [...document.querySelectorAll("th:first-child, td")].map((cell) => {
             const walker = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT);
             const digits = [];
             while (walker.nextNode()) {
               for (const match of walker.currentNode.data.matchAll(/[0-9]/g)) {
                 const range = new Range();
                 range.setStart(walker.currentNode, match.index);
                 range.setEnd(walker.currentNode, match.index + 1);
                 digits.push([range.getBoundingClientRect().x, match[0]]);
               }
             }
             return digits.sort((a, b) => a[0] - b[0]).map((digit) => digit[1]).join("");
           })"""
    )
    assert digits_by_position == ["12", "1234", "20212", "12", "20212", ""]
    assert page.get_texts("td")[-2:] == ["\\u202e12", hebrew]


def test_age_of_a_result_keeps_growing(page):
    page.run_query("RETURN 1")
    page.browser.execute_script("const now = Date.now; Date.now = () => now() + 3 * 3600_000")
    page.wait_for_text("#result-label", "age 3 h")


def test_long_results_are_shown_in_pages(page):
    page.run_query("UNWIND range(1, 250) AS x RETURN x ORDER BY x")
    assert len(page.get_texts("td")) == 200
    page.find_element("#more-rows").click()
    assert page.get_texts("td") == [str(x) for x in range(1, 251)]
    assert page.get_texts("#more-rows") == []


def test_keyboard_runs_a_profile(page):
    page.set_value("#query", "PROFILE MATCH (:Card {id: 'c-9'})-[:USED]->(d) RETURN count(d)")
    page.find_element("#query").send_keys(Keys.CONTROL, Keys.ENTER)
    page.wait_for_text("#profile", "edges_read: 3")
    assert page.get_texts("td") == ["3"]


def test_error_points_at_the_column_and_keeps_the_result(page):
    page.run_query("RETURN 1")
    prefix = "WITH 1 AS x\nMATCH (c:Card {id: '\U0001f4b3'}) RETURN "
    page.run_query(prefix + "missing")
    page.wait_for_text("#error", "INVALID_QUERY")
    assert page.get_texts("#error mark") == ["m"]
    caret_offset = page.find_element("#query").get_property("selectionStart")
    assert caret_offset == len(prefix.encode("utf-16-le")) // 2
    assert page.get_texts("td") == ["1"]
    assert page.get_texts("#result-query") == ["RETURN 1"]


@pytest.mark.parametrize("parameters", ["{card: 1}", "[1]", "7"])
def test_invalid_parameters_are_reported(page, parameters):
    page.run_query("RETURN 1", parameters)
    page.wait_for_text("#error", "parameters must be a JSON object")


def test_values_are_rendered_as_text(page):
    page.run_query(f"MATCH (a:Account {{id: 666}})-[r]->(d) RETURN a, r, d, d.id AS `{MARKUP}`")
    assert MARKUP[:19] + "…" in page.get_node_ids()
    page.click_node("Account", 666)
    assert MARKUP in page.get_texts("#inspector dd")
    page.find_element("#show-table").click()
    assert page.get_texts("th")[-1] == page.get_texts("td")[-1] == MARKUP
    find_markup = "return document.querySelectorAll(':is(main, aside, dialog) :is(img, b)').length"
    assert page.browser.execute_script(find_markup) == 0
    page.run_query(f"RETURN `{MARKUP}`")
    page.wait_for_text("#error pre", MARKUP)
    page.click_element("#show-history")
    page.wait_for_text(".history-entry", MARKUP)
    assert page.browser.execute_script(find_markup) == 0


def test_lag_view_follows_a_fault(start_cluster, open_page):
    cluster = start_cluster(partitions=2)
    page = open_page(cluster.get_url())
    page.wait_for_text("#health", "Healthy")
    wait_until(lambda: len(page.get_texts(".partition .serving")) == 6, "6 serving replicas")
    node_ids = [node["id"] for node in cluster.get_nodes("storage") if node["partitions"] == [1]]
    cluster.signal_nodes(node_ids[:2], signal.SIGKILL)
    page.wait_for_text(".partition.blocking", "no quorum")
    page.wait_for_exact_texts(".partition.blocking > span", ["Partition 1"])
    page.wait_for_exact_texts(".partition .down", [f"{node_id}: down" for node_id in node_ids[:2]])
    page.wait_for_text("#problems", "partition 1")
    cluster.start_nodes()
    page.wait_for_text("#health", "Healthy")
    cluster.stop_nodes()
    page.wait_for_text("#health", "Not connected")
    assert page.get_texts(".partition") == []


def test_token_is_requested_where_required(start_cluster, open_page):
    token = "console-test-read-token"
    cluster = start_cluster(partitions=1)
    gateway_id = cluster.get_nodes("gateway")[0]["id"]
    cluster.signal_nodes([gateway_id], signal.SIGKILL)
    (cluster.directory / "tokens").write_text(f"read {token}\n")
    config_path = cluster.directory / "cluster.toml"
    config_text = config_path.read_text().replace("[security]", '[security]\ntoken_file = "tokens"')
    config_path.write_text(config_text)
    cluster.start_node(gateway_id)
    client = cluster.create_client()
    wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "ready gateway")
    page = open_page(cluster.get_url())
    page.wait_for_text("#token-message", "requires a token")
    page.enter_token("an-unknown-token-value")
    page.wait_for_text("#token-message", "refused")
    page.enter_token(token)
    page.wait_for_text("#health", "Healthy")
    page.browser.refresh()
    page.run_query("RETURN 42")
    assert page.get_texts("td") == ["42"]
    page.run_query("RETURN $pasted", json.dumps({"pasted": token}))
    persisted_text = page.browser.execute_script("return JSON.stringify(localStorage)")
    assert "RETURN 42" in persisted_text and token not in persisted_text
    page.find_element("#forget-token").click()
    page.wait_for_text("#token-message", "requires a token")
