"""What the graph and the exports state about epochs, changes, ids and edges."""

import csv
import io
import json
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.console_graph import apply_events
from harness.console_page import ConsolePage
from harness.events import upsert_edge, upsert_node

FAIL_GRAPH_REQUESTS = """
    const originalFetch = window.fetch;
    window.restoreFetch = () => (window.fetch = originalFetch);
    window.fetch = (path, options) =>
      path === "v1/queries" ? Promise.reject(new Error("lost")) : originalFetch(path, options);"""
COUNT_CROSSING_EDGES = """
    const centers = [...document.querySelectorAll(".node")]
      .map((node) => node.transform.baseVal[0].matrix);
    return [...document.querySelectorAll(".edge .line")].filter((line) => {
      for (let offset = 0; offset < line.getTotalLength(); offset += 2) {
        const { x, y } = line.getPointAtLength(offset);
        if (centers.some(({ e, f }) => Math.hypot(e - x, f - y) < 15)) return true;
      }
    }).length;"""


def export_graph(page: ConsolePage, directory: Path) -> dict:
    path = directory / f"graph-epoch-{page.get_epoch('#graph-message')}.json"
    return json.loads(page.download_file("#export-graph", path))


def test_refreshed_graph_names_the_epoch_of_its_query(
    cluster: Cluster, page: ConsolePage, tmp_path: Path
) -> None:
    apply_events(cluster, [upsert_node(("Account", 801), country="AT")])
    page.run_query("MATCH (a:Account {country: 'AT'}) RETURN a")
    epoch = page.get_epoch("#result-label")
    apply_events(cluster, [upsert_node(("Account", 802), country="AT")])
    page.click_element("#refresh-graph")
    assert f"matches are from epoch {epoch}" in page.get_texts("#change-summary")[0]
    assert "(age " in page.get_texts("#graph-message")[0]
    graph = export_graph(page, tmp_path)
    assert graph["query_epoch"] == epoch < graph["epoch"] and not graph["incomplete"]


def test_refresh_merges_a_run_whose_graph_request_failed(
    cluster: Cluster, page: ConsolePage
) -> None:
    apply_events(cluster, [upsert_node(("Account", 811), country="CH")])
    page.run_query("MATCH (a:Account {country: 'CH'}) RETURN a")
    apply_events(cluster, [upsert_node(("Account", 812), country="CH")])
    page.browser.execute_script(FAIL_GRAPH_REQUESTS)
    page.click_element("#run")
    page.wait_for_text("#error", "the graph was not updated")
    page.browser.execute_script("restoreFetch()")
    page.click_element("#refresh-graph")
    assert page.get_node_ids() == {"811", "812"} and page.get_node_ids(".added") == {"812"}


def test_later_expansion_is_compared_with_the_baseline_epoch(
    cluster: Cluster, page: ConsolePage, tmp_path: Path
) -> None:
    device, account = ("Device", "baseline"), ("Account", 821)
    apply_events(cluster, [upsert_edge("USED", account, device), upsert_node(account, risk=1)])
    page.run_query("MATCH (d:Device {id: 'baseline'}) RETURN d")
    new_edge = upsert_edge("USED", ("Account", 822), device)
    apply_events(cluster, [upsert_node(account, risk=2), new_edge])
    page.click_element("#refresh-graph")
    page.expand_node(*device)
    apply_events(cluster, [upsert_node(account, risk=3)])
    page.click_element("#refresh-graph")
    node_by_id = {node["id"]: node for node in export_graph(page, tmp_path)["nodes"]}
    assert node_by_id[821]["baseline_props"] == {"risk": 1}
    assert node_by_id[822]["change"] == "added"


@pytest.mark.parametrize("is_merge_delayed", [False, True])
def test_new_match_is_compared_with_the_baseline_epoch(
    cluster: Cluster, page: ConsolePage, tmp_path: Path, is_merge_delayed: bool
) -> None:
    first_id = 850 if is_merge_delayed else 840
    shown, existing, created = (("Account", first_id + offset) for offset in range(3))
    apply_events(cluster, [upsert_node(shown, risk=9), upsert_node(existing, risk=1)])
    page.run_query(
        "MATCH (a:Account) WHERE a.id IN $ids AND a.risk > 5 RETURN a",
        json.dumps({"ids": [shown[1], existing[1], created[1]]}),
    )
    apply_events(cluster, [upsert_node(node, risk=7) for node in (existing, created)])
    if is_merge_delayed:
        page.browser.execute_script(FAIL_GRAPH_REQUESTS)
    page.click_element("#run")
    if is_merge_delayed:
        page.wait_for_text("#error", "the graph was not updated")
        page.browser.execute_script("restoreFetch()")
    apply_events(cluster, [upsert_node(node, risk=8) for node in (existing, created)])
    page.click_element("#refresh-graph")
    node_by_id = {node["id"]: node for node in export_graph(page, tmp_path)["nodes"]}
    assert node_by_id[existing[1]]["baseline_props"] == {"risk": 1}
    assert "baseline_props" not in node_by_id[created[1]]
    assert page.get_node_ids(".added") == {str(existing[1]), str(created[1])}


def test_repeated_query_does_not_mark_cleared_elements(cluster: Cluster, page: ConsolePage) -> None:
    device = ("Device", "cleared")
    apply_events(
        cluster, [upsert_edge("USED", user, device) for user in [("Account", 831), ("Card", "k")]]
    )
    page.run_query("MATCH p = (:Account)-->(:Device {id: 'cleared'}) RETURN p")
    page.expand_node(*device)
    apply_events(cluster, [upsert_edge("USED", ("Account", 832), device)])
    for selector in ("#refresh-graph", "#clear-marks", "#run"):
        page.click_element(selector)
    assert "832" in page.get_node_ids() and page.get_texts(".added") == []


def test_export_of_a_truncated_graph_says_so(page: ConsolePage, tmp_path: Path) -> None:
    page.run_query("MATCH (c:Card) RETURN c LIMIT 400")
    assert export_graph(page, tmp_path)["incomplete"]


def test_csv_keeps_rows_whose_only_value_is_null(page: ConsolePage, tmp_path: Path) -> None:
    page.run_query("UNWIND [null, 1, null] AS value RETURN value")
    path = tmp_path / f"result-epoch-{page.get_epoch('#result-label')}.csv"
    text = page.download_file("#export-csv", path).decode("utf-8-sig")
    assert list(csv.reader(io.StringIO(text)))[6:] == [[""], ["1"], [""]]


def test_edges_avoid_other_nodes(start_cluster, open_page) -> None:
    # Int ids in one partition give the same order of rows, and so the same layout, in every run.
    cluster = start_cluster(partitions=1)
    nodes = {"Account": {"id": "int"}, "Device": {"id": "int"}}
    edges = {"USED": {"endpoints": [["Account", "Device"]]}}
    cluster.create_client().put_schema({"nodes": nodes, "edges": edges})
    pairs = [(key, (key + step) % 12) for key in range(12) for step in (0, 1, 5)]
    apply_events(cluster, [upsert_edge("USED", ("Account", a), ("Device", d)) for a, d in pairs])
    page = open_page(cluster.get_url())
    page.run_query("MATCH (a:Account) RETURN a ORDER BY a.id")
    for key in range(12):
        page.click_element("#fit-graph")
        page.expand_node("Account", key)
    assert len(page.get_texts(".edge")) == len(pairs)
    assert page.browser.execute_script(COUNT_CROSSING_EDGES) == 0


def test_captions_are_distinct_and_well_formed(cluster: Cluster, page: ConsolePage) -> None:
    ids = ["\U0001f4b3" * 30, "a b", "a  b", " a b"]
    ids += ["x" * 30 + middle + "y" * 30 + end for middle in "12" for end in "12"]
    apply_events(cluster, [upsert_node(("Card", key)) for key in ids])
    page.run_query("MATCH (c:Card) WHERE c.id IN $ids RETURN c", json.dumps({"ids": ids}))
    captions = {caption.strip() for caption in page.get_node_ids()}
    assert len(captions) == len(ids) and "\U0001f4b3" * 9 + "…" in captions
