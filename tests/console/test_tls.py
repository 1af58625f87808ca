"""The console of a deployment from `config generate`, which has TLS and tokens."""

import base64
import hashlib
import subprocess
from pathlib import Path

from selenium.webdriver.common.by import By

from cluster.cli.test_cli_security import SCHEMA, run_deployment
from harness.console_page import ConsolePage, start_browser
from harness.events import upsert_node


def hash_public_key(key_path: Path) -> str:
    command = ["openssl", "pkey", "-in", key_path, "-pubout", "-outform", "DER"]
    return base64.b64encode(hashlib.sha256(subprocess.check_output(command)).digest()).decode()


def test_query_and_graph_over_tls_with_a_read_token(tmp_path: Path) -> None:
    with run_deployment(tmp_path) as deployment:
        client = deployment.create_client(deployment.read_token("admin"))
        client.put_schema(SCHEMA)
        client.append_events([upsert_node(("Card", "c-9"))])
        # The browser then trusts this key, and no other that lacks a public authority.
        key_hash = hash_public_key(tmp_path / "config/nodes/gateway.key")
        with start_browser(f"--ignore-certificate-errors-spki-list={key_hash}") as browser:
            url = f"https://{deployment.address}/"
            page = ConsolePage(browser, url)
            page.wait_for_text("#token-message", "requires a token")
            page.enter_token(deployment.read_token("read"))
            page.wait_for_text("#health", "Healthy")
            page.run_query("MATCH (c:Card) RETURN c.id")
            assert page.get_texts("td") == ["c-9"]
            page.run_query("MATCH (c:Card) RETURN c")
            assert browser.find_elements(By.CSS_SELECTOR, '.node[aria-label="Card c-9"]')
            resource_urls = browser.execute_script(
                "return performance.getEntriesByType('resource').map((entry) => entry.name)"
            )
            assert any("/v1/quer" in each for each in resource_urls)
            assert all(each.startswith(url) for each in resource_urls)
            assert page.take_script_errors() == []
