"""The dialog with the query statistics."""

from harness.client import wait_until
from harness.cluster import Cluster
from harness.console_page import ConsolePage


def test_dialog_sorts_queries_and_shows_names_as_text(cluster: Cluster, page: ConsolePage) -> None:
    client = cluster.create_client()
    failing = {"name": "<b>failing</b>", "query": "RETURN 1/0"}
    frequent = {"name": "frequent", "query": "RETURN 1"}
    request = {"queries": [failing] * 2 + [frequent] * 500, "timeout_ms": 30_000}
    client.send_request("POST", "/v1/queries", request).get_success_body()
    page.click_element("#show-statistics")
    page.wait_for_text("#statistics-table", "frequent")
    for field, expected_name in [("error_count", failing["name"]), ("call_count", "frequent")]:
        page.click_element(f"#sort-{field}")
        wait_until(lambda: page.get_texts("#statistics-table strong")[0] == expected_name, field)
    assert page.get_texts("#statistics-table tbody tr:first-child td")[1:4] == ["500", "0", "0"]


def test_dialog_distinguishes_entries_and_lists_its_own_reads_last(
    cluster: Cluster, page: ConsolePage
) -> None:
    client = cluster.create_client()
    client.send_request("DELETE", "/v1/query-statistics").get_success_body()
    for number in (1, 2):
        page.run_query(f"RETURN {number}")
    queries = [{"name": "spaced ", "query": f"RETURN '{'x' * 400}' AS tail"}]
    request = {"queries": queries, "timeout_ms": 30_000}
    client.send_request("POST", "/v1/queries", request).get_success_body()
    page.click_element("#show-statistics")
    page.wait_for_text("#statistics-message", "Complete since")
    page.click_element("#sort-call_count")
    assert page.get_texts("#statistics-table strong") == ['"spaced "', "console: pattern check"]
    page.click_element("#statistics-table td button")
    page.wait_for_text("#statistics-table", "AS tail")
