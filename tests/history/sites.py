"""The faults of a cluster with three sites."""

import time

from harness.client import Client, format_events, wait_until
from history.faults import FaultInjector
from history.recorder import Connection

STREAM = "failover"
TIMEOUT_MS = 30_000
MIN_OUTAGE_S = 4


def create_client_outside(injector: FaultInjector, node_ids: list[str]) -> Client:
    gateway_ids = [node["id"] for node in injector.cluster.get_nodes("gateway")]
    running_ids = list(filter(injector.is_running, gateway_ids))
    index = next(index for index, name in enumerate(running_ids) if name not in node_ids)
    return injector.cluster.create_client(index)


def fetch_partitions(client: Client) -> dict[str, list[int]]:
    """Returns the partitions of each node, or nothing while the cluster has no leader."""
    reply = client.send_request("GET", "/v1/nodes")
    nodes = reply.body["nodes"] if reply.status == 200 else []
    return {node["id"]: node["partitions"] for node in nodes}


def cut_off_leader_site(injector: FaultInjector) -> None:
    """Requires that the other sites acknowledge an event meanwhile."""
    node_ids = injector.list_site_ids(injector.sites[injector.cluster.get_leader_id()])
    gateway = next(n for n in injector.cluster.get_nodes("gateway") if n["id"] not in node_ids)
    seq = create_client_outside(injector, node_ids).get_stream(STREAM)["accepted_seq"] + 1
    record = {"kind": "ingest", "stream": STREAM, "first": seq, "last": seq}
    record.update(wait="acknowledged", defect=None, timeout_ms=TIMEOUT_MS)
    path = f"/v1/streams/{STREAM}/events?timeout_ms={TIMEOUT_MS}"
    connection = Connection(injector.recorder, gateway, 60)
    with injector.disconnect_nodes(node_ids):
        record = connection.send_request(record, "POST", path, format_events([{"op": "noop"}], seq))
        assert record["status"] == 200, record
        print(f"Acknowledgements resumed after {record['end'] - record['start']:.2f} s.")
        time.sleep(MIN_OUTAGE_S)


def lose_and_return_host(injector: FaultInjector, node_ids: list[str]) -> None:
    """Requires that its site rebuilds the host's replicas, and gives them back on its return."""
    (storage_id,) = set(node_ids) & set(injector.list_ids("storage"))
    site_ids = injector.list_site_ids(injector.sites[storage_id])
    client = create_client_outside(injector, node_ids)
    initial = wait_until(lambda: fetch_partitions(client), "placement")

    def has_replica_count(expected_count: int) -> bool:
        if not (partitions := fetch_partitions(client)):
            return False
        site_partitions = sorted(sum((partitions[node_id] for node_id in site_ids), []))
        assert site_partitions == sorted(set(sum(initial.values(), []))), partitions
        return len(partitions[storage_id]) == expected_count

    for node_id in node_ids:
        injector.kill_node(node_id)
    with injector.record_fault("kill", node_ids):
        wait_until(lambda: has_replica_count(0), "rebuild")
    for node_id in node_ids:
        injector.start_node(node_id)
    wait_until(lambda: has_replica_count(len(initial[storage_id])), "return of the replicas")
