"""Open bugs that keep a value which should be erased or refused."""

import contextlib
import time
from pathlib import Path

import pytest

from harness.bulk_load import LoadShare
from harness.client import wait_until
from harness.events import delete_node, upsert_edge, upsert_node
from harness.markers import BugIsPresent, expect_bug

SCHEMA = {
    "nodes": {"Card": {"id": "int", "props": {"blocked": "bool", "note": "string"}}},
    "edges": {"LINKED": {"endpoints": [["Card", "Card"]], "props": {}}},
}
DELETED_ID = 1_798_147_859
ERASURE_DELAY_S = 10


def read_checkpoints(node: dict) -> bytes:
    """Returns nothing if a checkpoint is replaced meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        return b"".join(map(Path.read_bytes, Path(node["data_dir"]).glob("storage/checkpoints/*")))
    return b""


@expect_bug("SEC-14", is_race=True)
def test_deleted_id_leaves_the_checkpoints(start_small_cluster) -> None:
    cluster = start_small_cluster(
        {"erasure_delay_ms": ERASURE_DELAY_S * 1000, "retention_ms": 1000}
    )
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    # The two ids fill a field of 8 bits, so the base of their column is DELETED_ID exactly.
    edges = [upsert_edge("LINKED", ("Card", 1), ("Card", DELETED_ID + step)) for step in (0, 255)]
    client.append_events([*edges, upsert_node(("Card", DELETED_ID), note="removed value")])
    time.sleep(2)
    client.append_events(
        [delete_node(("Card", DELETED_ID)), upsert_node(("Card", 1), note="kept value")]
    )
    time.sleep(ERASURE_DELAY_S)

    def read_erased_checkpoints() -> bytes:
        data = read_checkpoints(cluster.get_nodes("storage")[0])
        return data if b"kept value" in data and b"removed value" not in data else b""

    data = wait_until(read_erased_checkpoints, "erasure")
    # The base can start at any bit.
    if f"{DELETED_ID:032b}" in f"{int.from_bytes(data, 'little'):b}":
        raise BugIsPresent(f"a checkpoint has the id {DELETED_ID}")


@expect_bug("PROMISE-141")
@pytest.mark.parametrize("name", ["blocked", "note"])
def test_bulk_load_refuses_an_invalid_value(start_small_cluster, name: str) -> None:
    client = start_small_cluster().create_client()
    client.put_schema(SCHEMA)
    share = LoadShare(client, SCHEMA, "cards")
    share.begin_load().get_success_body()
    value = {"blocked": 2, "note": "x" * ((8 << 20) + 1)}[name]
    reply = share.post_run(0, [upsert_node(("Card", 1), **{name: value})])
    if reply.status == 200:
        raise BugIsPresent(f"an invalid value of {name} was stored")
    assert reply.status in (400, 413), reply.body
