"""The kernel does not make freed memory resident again to form huge pages."""

import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.events import upsert_node
from harness.memory_limits import skip_under_sanitizer

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {"note": "string"}}}}


def count_collapsible_bytes(pid: int) -> int:
    """The absent bytes of the partly resident 2 MiB ranges that have MADV_HUGEPAGE."""
    smaps = Path(f"/proc/{pid}/smaps").read_text()
    absent_page_count = 0
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as page_map:
        for begin, end, flags in re.findall(r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$", smaps, re.M | re.S):
            if "hg" not in flags.split():
                continue
            for range_index in range(-(-int(begin, 16) >> 21), int(end, 16) >> 21):
                page_map.seek(range_index * 512 * 8)
                # Bit 63 of a page's entry is set if it is resident.
                resident_count = sum(byte >> 7 for byte in page_map.read(512 * 8)[7::8])
                absent_page_count += -resident_count % 512
    return absent_page_count * 4096


def test_freed_heap_is_not_left_to_khugepaged(start_cluster) -> None:
    if not Path("/sys/kernel/mm/transparent_hugepage").exists():
        pytest.skip("the kernel has no transparent huge pages")
    # A process with the storage role releases free pages after 1 s instead of 10 s.
    cluster = start_cluster(
        {"worker_threads": 1},
        partitions=1,
        replicas=1,
        storage_nodes=1,
        sequencers=1,
        gateways=1,
        colocate_gateways=True,
    )
    pid = cluster.get_nodes("gateway")[0]["pid"]
    skip_under_sanitizer(pid)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events(
        upsert_node(("Card", index), note=f"{index:01000}") for index in range(40_000)
    )
    initial_bytes = count_collapsible_bytes(pid)
    query = (
        "MATCH (c:Card) WITH collect([c.note + 'x', c.note + 'y', c.id]) AS rows RETURN size(rows)"
    )
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.create_client().fetch_rows, query, timeout_ms=50_000)
        # The cached plans of these texts keep some pages of the large query's ranges resident.
        for index in itertools.takewhile(lambda _: not future.done(), itertools.count()):
            client.post_query(f"RETURN 1 AS column{index}")
        future.result()
    # khugepaged takes minutes to reach the process, so this counts what it would make resident.
    for index in range(16):
        client.post_query(f"RETURN {index}")
        time.sleep(0.5)
        assert count_collapsible_bytes(pid) - initial_bytes <= 32 << 20
