"""The web console in headless Chromium."""

import os
import re
import shutil
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.client import wait_until

CHROMIUM_FLAGS = [
    "--headless",
    "--window-size=1440,960",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-first-run",
]


def start_browser(*extra_flags: str) -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    # Chromium's sandbox does not start as root.
    for flag in (
        CHROMIUM_FLAGS + list(extra_flags) + (["--no-sandbox"] if os.geteuid() == 0 else [])
    ):
        options.add_argument(flag)
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


class ConsolePage:
    def __init__(self, browser: webdriver.Chrome, url: str):
        self.browser = browser
        browser.get(url)

    def find_element(self, selector: str):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def get_texts(self, selector: str) -> list[str]:
        """Reads all visible matches in one step, because polling replaces elements."""
        return self.browser.execute_script(
            """return [...document.querySelectorAll(arguments[0])]
                 .filter((element) => !element.closest("[hidden], dialog:not([open])"))
                 .map((element) => element.textContent)""",
            selector,
        )

    def wait_for_text(self, selector: str, expected_text: str) -> None:
        wait_until(
            lambda: any(expected_text in text for text in self.get_texts(selector)),
            f"{expected_text!r} in {selector}",
        )

    def wait_for_exact_texts(self, selector: str, expected_texts: list[str]) -> None:
        wait_until(
            lambda: self.get_texts(selector) == expected_texts, f"{expected_texts} in {selector}"
        )

    def set_value(self, selector: str, text: str) -> None:
        """ChromeDriver cannot type characters outside the Basic Multilingual Plane."""
        element = self.find_element(selector)
        self.browser.execute_script("arguments[0].value = arguments[1]", element, text)

    def run_query(self, query: str, parameters: str = "") -> None:
        self.set_value("#query", query)
        self.set_value("#parameters", parameters)
        self.click_element("#run")

    def wait_until_idle(self) -> None:
        wait_until(lambda: not self.get_texts("[aria-busy=true]"), "completion of the requests")

    def click_element(self, selector: str) -> None:
        self.find_element(selector).click()
        self.wait_until_idle()

    def find_node(self, label: str, node_id):
        return self.find_element(f'.node[aria-label="{label} {node_id}"] .disc')

    def click_node(self, label: str, node_id) -> None:
        self.find_node(label, node_id).click()

    def expand_node(self, label: str, node_id) -> None:
        """Sets clickCount, which ChromeDriver would derive from the time between the clicks."""
        position = self.browser.execute_script(
            """arguments[0].scrollIntoView({block: "nearest", inline: "nearest"});
               const {x, y, width, height} = arguments[0].getBoundingClientRect();
               return {x: x + width / 2, y: y + height / 2}""",
            self.find_node(label, node_id),
        )
        for click_count in (1, 2):
            for event_type, buttons in [("mousePressed", 1), ("mouseReleased", 0)]:
                self.browser.execute_cdp_cmd(
                    "Input.dispatchMouseEvent",
                    {
                        "type": event_type,
                        "button": "left",
                        "buttons": buttons,
                        "clickCount": click_count,
                        **position,
                    },
                )
        self.wait_until_idle()

    def get_node_ids(self, selector: str = ".node") -> set[str]:
        return set(self.get_texts(f"{selector} .caption"))

    def get_transforms(self) -> dict[str, str]:
        """The position of each node, and the pan and zoom of the view."""
        return self.browser.execute_script(
            """return Object.fromEntries([...document.querySelectorAll(".node, #graph-content")]
                 .map((shape) => [shape.ariaLabel ?? "view", shape.getAttribute("transform")]))"""
        )

    def get_epoch(self, selector: str) -> int:
        return int(re.search(r"epoch (\d+)", self.get_texts(selector)[0])[1])

    def download_file(self, button_selector: str, expected_path: Path) -> bytes:
        behavior = {"behavior": "allow", "downloadPath": str(expected_path.parent)}
        self.browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
        self.click_element(button_selector)
        return wait_until(
            lambda: expected_path.exists() and expected_path.read_bytes(), f"file {expected_path}"
        )

    def enter_token(self, token: str) -> None:
        self.find_element("#token").send_keys(token + "\n")

    def take_script_errors(self) -> list[str]:
        """Uncaught exceptions and policy violations since the last call."""
        entries = self.browser.get_log("browser")
        return [entry["message"] for entry in entries if entry["source"] != "network"]
