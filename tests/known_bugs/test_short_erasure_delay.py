"""The steps of erasure take 2 to 3 s, whatever erasure_delay_ms is."""

import contextlib
import time

import pytest

from harness.events import delete_node, upsert_node


class BugIsPresent(Exception):
    """Separates the expected failure from a failure of the test's setup."""


@pytest.mark.xfail(strict=True, raises=BugIsPresent, reason="PROMISE-92")
def test_deleted_value_leaves_within_one_second(start_cluster) -> None:
    settings = {"erasure_delay_ms": 1000, "retention_ms": 250}
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, settings=settings)
    client = cluster.create_client()
    client.put_schema({"nodes": {"A": {"id": "int", "props": {"note": "string"}}}})
    for index in range(10):
        client.append_events([upsert_node(("A", index), note="removed value")])
        client.append_events([delete_node(("A", index))])
        time.sleep(1)
        for path in cluster.directory.glob("n*/**/*.wal"):
            with contextlib.suppress(FileNotFoundError):
                if b"removed value" in path.read_bytes():
                    raise BugIsPresent(path)
