"""Open bugs of a gateway during a stall, and of checkouts near the memory reserve."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checkouts import post_checkout
from harness.client import wait_until
from harness.events import delete_node, upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import compute_limit_bytes, read_memory_bytes, set_memory_limit

SCHEMA = {"nodes": {"Card": {"id": "int"}}}


@expect_bug("PROMISE-151", is_race=True)
def test_throttled_checkout_blocks_no_delete(start_cluster) -> None:
    cluster = start_cluster(partitions=1, replicas=1, storage_nodes=1)
    cluster.create_client().put_schema(SCHEMA)
    upsert, delete = upsert_node(("Card", 1)), delete_node(("Card", 1))
    post_checkout(cluster, upsert, 20_000).get_success_body()
    pid = cluster.get_nodes("storage")[0]["pid"]
    set_memory_limit(pid, compute_limit_bytes(pid, -8 << 20))
    wait_until(lambda: post_checkout(cluster, upsert, 500).status == 429, "throttled upsert")
    post_checkout(cluster, delete, 20_000).get_success_body()
    with ThreadPoolExecutor() as executor:
        executor.submit(post_checkout, cluster, upsert, 5000)
        time.sleep(1)
        if (reply := post_checkout(cluster, delete, 2000)).status == 429:
            raise BugIsPresent(reply.body)
    reply.get_success_body()


@expect_bug("CRASH-112", is_race=True)
def test_gateway_does_not_grow_with_the_epochs_of_a_stall(start_cluster) -> None:
    cluster = start_cluster({"worker_threads": 24}, partitions=1, replicas=1, gateways=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    pid = cluster.get_nodes("gateway")[0]["pid"]
    cluster.signal_nodes([cluster.get_nodes("storage")[0]["id"]], signal.SIGKILL)
    resident_bytes = []
    for seq in range(1, 4501):
        client.post_events("s", [upsert_node(("Card", 1))], seq, wait="accepted").get_success_body()
        if seq in (500, 4500):
            resident_bytes.append(read_memory_bytes(pid, "VmRSS"))
    if (growth_bytes := resident_bytes[1] - resident_bytes[0]) > 4 << 20:
        raise BugIsPresent(f"4,000 unclosed epochs take {growth_bytes} bytes")
