"""Relative links in Markdown files, and references to those files in the source, resolve."""

import re
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import REPOSITORY

DIRECTORIES = "bench console docs examples journal monitoring packaging scripts src tests".split()
GENERATED_DIRECTORIES = {"node_modules", "__pycache__"}
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"(`+).*?\1")
LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
PAGE_REFERENCE = re.compile(r"(?<![\w/])(?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?")


def list_files(pattern: str) -> Iterator[Path]:
    for directory in DIRECTORIES:
        for path in (REPOSITORY / directory).rglob(pattern):
            if path.is_file() and GENERATED_DIRECTORIES.isdisjoint(path.parts):
                yield path


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text(encoding="utf-8"))


def read_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = HEADING.findall(read_prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_target(target: Path, anchor: str) -> bool:
    return target.exists() and (not anchor or anchor in read_anchors(target))


def find_broken_links(page: Path) -> Iterator[str]:
    for link in LINK.findall(CODE_SPAN.sub("", read_prose(page))):
        path, _, anchor = link.partition("#")
        if not is_valid_target(page.parent / path if path else page, anchor):
            yield link


def test_missing_files_and_anchors_are_detected(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text(
        "# The `log`'s id\n"
        "[a](#the-logs-id) [b](page.md#the-logs-id) [c](https://example.com) `[d](code)`\n"
        "```sh\n# comment\n```\n"
        "[e](missing.md) [f](page.md#comment)\n"
    )
    assert list(find_broken_links(page)) == ["missing.md", "page.md#comment"]


def test_markdown_links_resolve() -> None:
    pages = [*REPOSITORY.glob("*.md"), *list_files("*.md")]
    broken_links = [f"{page}: {link}" for page in pages for link in find_broken_links(page)]
    assert not broken_links, "\n".join(broken_links)


def test_page_references_in_the_source_resolve() -> None:
    broken_references = []
    for source in list_files("*"):
        if source.suffix == ".md":
            continue
        for reference in PAGE_REFERENCE.findall(source.read_text("utf-8", errors="replace")):
            path, _, anchor = reference.partition("#")
            if not is_valid_target(REPOSITORY / path, anchor):
                broken_references.append(f"{source}: {reference}")
    assert not broken_references, "\n".join(broken_references)


def test_indexes_list_every_page() -> None:
    for directory in (REPOSITORY / "docs", REPOSITORY / "journal"):
        index = directory / "README.md"
        listed_pages = {directory / link for link in LINK.findall(read_prose(index))}
        assert set(directory.rglob("*.md")) - listed_pages == {index}
