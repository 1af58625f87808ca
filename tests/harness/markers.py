"""Markers for tests that some builds cannot run."""

import pytest

from harness.cluster import BINARY

skip_under_thread_sanitizer = pytest.mark.skipif(
    BINARY.parent.name == "thread",
    reason="ThreadSanitizer's checks of copies of tens of MiB outlast the request timeouts",
)
