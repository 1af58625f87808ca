"""With CONSOLE_SCREENSHOTS=DIR, each test saves its last screen there."""

import os

import pytest

from harness.console_graph import load_graph
from harness.console_page import ConsolePage, start_browser


@pytest.fixture(scope="module")
def browser():
    with start_browser() as instance:
        yield instance


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return load_graph(start_module_cluster(storage_nodes=3))


@pytest.fixture
def open_page(browser, request):
    pages = []

    def open_url(url: str) -> ConsolePage:
        pages.append(ConsolePage(browser, url))
        return pages[-1]

    yield open_url
    if directory := os.environ.get("CONSOLE_SCREENSHOTS"):
        browser.save_screenshot(f"{directory}/{request.node.originalname}.png")
    browser.execute_script("localStorage.clear(); sessionStorage.clear()")
    browser.get("about:blank")
    assert [error for page in pages for error in page.take_script_errors()] == []


@pytest.fixture
def page(cluster, open_page):
    return open_page(cluster.get_url())
