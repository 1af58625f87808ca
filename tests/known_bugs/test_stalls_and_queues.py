"""Open bugs of a gateway during a stall."""

import signal

from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import read_memory_bytes

SCHEMA = {"nodes": {"Card": {"id": "int"}}}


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
