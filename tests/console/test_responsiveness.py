"""The console with large values, a changed schema and a gateway that does not respond."""

import copy
import json
import signal

from selenium.webdriver import Keys

from harness.cluster import Cluster
from harness.console_graph import apply_events, load_graph
from harness.console_page import ConsolePage
from harness.events import upsert_edge, upsert_node
from harness.payments import SCHEMA


def get_draft(page: ConsolePage) -> list[str]:
    return [page.find_element(field).get_property("value") for field in ("#query", "#parameters")]


def test_long_text_is_laid_out_in_chunks(cluster: Cluster, page: ConsolePage) -> None:
    text = "\u05d0\u05d1 a\U0001f4b3" * 10_000
    apply_events(cluster, [upsert_node(("Merchant", 901), category=text)])
    page.run_query("MATCH (m:Merchant {id: 901}) RETURN m, m.category")
    page.click_node("Merchant", 901)
    assert len(page.get_texts("#inspector dd")[1]) < 3000
    page.click_element("#show-table")
    page.click_element("td.string button")
    chunks = page.get_texts("td.string .text-chunk")
    assert "".join(chunks) == text and max(map(len, chunks)) <= 2000


def test_undo_of_a_history_entry_restores_both_fields(page: ConsolePage) -> None:
    drafts = [["RETURN $a", '{"a":' + "\n" * 3000 + "1}"], ["RETURN $b", '{"b": 2}']]
    for draft in drafts:
        page.run_query(*draft)
    page.click_element("#show-history")
    page.click_element(".history-entry:nth-child(2)")
    assert get_draft(page) == drafts[0]
    page.browser.switch_to.active_element.send_keys(Keys.CONTROL, "z")
    assert get_draft(page) == drafts[1]


def test_parameter_errors_name_the_line_or_the_parameter(page: ConsolePage) -> None:
    page.run_query("RETURN 1", '\n\n{"a" 1}')
    assert "line 3" in page.get_texts("#error")[0]
    page.run_query("RETURN 1", '{"amounts": [99999999999999999999]}')
    assert "$amounts" in page.get_texts("#error")[0]


def test_expansion_survives_a_new_edge_type(start_cluster, open_page) -> None:
    cluster = load_graph(start_cluster(partitions=1))
    page = open_page(cluster.get_url())
    page.run_query("MATCH (a:Account {id: 204}) RETURN a")
    schema = copy.deepcopy(SCHEMA)
    schema["edges"]["NEAR"] = {"endpoints": [["Device", "Device"]]}
    cluster.create_client().put_schema(schema)
    page.expand_node("Account", 204)
    assert page.get_texts("#error") == [] and page.get_texts(".degree") == ["", "1 of 5"]


def test_double_click_survives_a_stalled_browser(page: ConsolePage) -> None:
    page.run_query("MATCH (a:Account {id: 204}) RETURN a")
    page.browser.execute_script(
        """const blockThread = () => {
             for (const start = performance.now(); performance.now() - start < 700; );
           };
           document.addEventListener("pointerup", blockThread, {once: true});"""
    )
    page.expand_node("Account", 204)
    assert page.get_texts(".degree") == ["", "1 of 5"]


def test_requests_to_a_paused_gateway_end(start_cluster, open_page) -> None:
    cluster = load_graph(start_cluster(partitions=1))
    page = open_page(cluster.get_url())
    page.run_query("MATCH (a:Account {id: 204}) RETURN a")
    node_ids = [node["id"] for node in cluster.get_nodes("gateway")]
    cluster.signal_nodes(node_ids, signal.SIGSTOP)
    try:
        page.set_value("#timeout", "600000")
        for _ in range(3):
            page.find_element("#refresh-graph").click()
        assert page.find_element("#cancel").is_enabled()
        page.click_element("#cancel")
        page.set_value("#timeout", "1")
        page.run_query("RETURN 1")
        page.wait_for_text("#error", "no response from the gateway")
    finally:
        cluster.signal_nodes(node_ids, signal.SIGCONT)


def test_refresh_sends_a_node_id_once_per_statement(cluster: Cluster, page: ConsolePage) -> None:
    device = ("Device", "z" * 10_000)
    apply_events(cluster, [upsert_edge("USED", ("Card", f"z{key}"), device) for key in range(75)])
    page.run_query("MATCH ()-[r]->(:Device {id: $id}) RETURN r", json.dumps({"id": device[1]}))
    page.browser.execute_script(
        """const originalFetch = window.fetch;
           window.maxBodyLength = 0;
           window.fetch = (path, options) => {
             maxBodyLength = Math.max(maxBodyLength, options.body?.length ?? 0);
             return originalFetch(path, options);
           };"""
    )
    page.click_element("#refresh-graph")
    page.wait_for_text("#change-summary", "no changes")
    assert page.browser.execute_script("return maxBodyLength") < 3 * len(device[1])
