"""A sequencer that leads with an outdated configuration file."""

import signal
import time
from typing import Callable

from harness.client import wait_until
from harness.cluster import Cluster, is_process_running


def test_edited_failure_domain_survives_an_outdated_leader(
    start_cluster: Callable[..., Cluster],
) -> None:
    def fetch_domain() -> str:
        nodes = client.send_request("GET", "/v1/nodes?timeout_ms=30000").body["nodes"]
        return next(node["failure_domain"] for node in nodes if node["id"] == "n6")

    def fetch_leader_id() -> str:
        return wait_until(lambda: client.get_status()["leader"], "leader")

    def elect_one_of(node_ids: list[str]) -> None:
        while (leader_id := fetch_leader_id()) not in node_ids:
            cluster.signal_nodes([leader_id], signal.SIGSTOP)
            wait_until(lambda: fetch_leader_id() != leader_id, "election")
            cluster.signal_nodes([leader_id], signal.SIGCONT)
            cluster.wait_until_healthy()

    cluster = start_cluster(partitions=1)
    client = cluster.create_client()
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace('domain = "n6"', 'domain = "zone-b"'))
    outdated_id, *updated_ids = (node["id"] for node in cluster.get_nodes("sequencer"))
    for node_id in updated_ids:
        pid = cluster.get_node(node_id)["pid"]
        cluster.signal_nodes([node_id], signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid), f"exit of {node_id}")
        cluster.start_nodes()
        cluster.wait_until_healthy()
    elect_one_of(updated_ids)
    wait_until(lambda: fetch_domain() == "zone-b", "new failure domain")
    elect_one_of([outdated_id])
    time.sleep(2)
    assert fetch_domain() == "zone-b"
