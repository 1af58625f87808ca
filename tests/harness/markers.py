"""Markers for known bugs, and for tests that some builds cannot run."""

import pytest

from harness.cluster import BINARY

HAS_SANITIZER = BINARY.parent.name in ("address", "thread")

skip_under_thread_sanitizer = pytest.mark.skipif(
    BINARY.parent.name == "thread",
    reason="ThreadSanitizer's checks of copies of tens of MiB outlast the request timeouts",
)


class BugIsPresent(Exception):
    """The only exception that counts as the failure that expect_bug expects."""


def expect_bug(bug_id: str, is_race: bool = False) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=bug_id, raises=BugIsPresent, strict=not is_race)


def require_fix(is_fixed: object) -> None:
    """Raises BugIsPresent unless `is_fixed`. An assertion inside its argument fails the test."""
    if not is_fixed:
        raise BugIsPresent
