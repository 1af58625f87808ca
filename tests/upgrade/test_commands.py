"""Commands of this release while some nodes still run the last one."""

import json
from pathlib import Path
from typing import Callable

from harness.client import wait_until
from harness.cluster import BINARY, Cluster, run_command
from upgrade.test_upgrade import get_cluster_version, restart_node, select_binary  # noqa: F401


def test_commands_run_once_in_every_phase(
    select_binary: Callable[[Path], None],  # noqa: F811
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
) -> None:
    labels: dict[str, dict] = {}

    def add_label() -> dict:
        labels[f"L{len(labels)}"] = {"id": "int"}
        return {"nodes": dict(labels)}

    def run_commands(gateway_index: int) -> None:
        path, url = tmp_path / "schema.json", cluster.get_url(gateway_index)
        path.write_text(json.dumps(add_label()))
        run_command("schema", path, "--url", url)
        run_command("nodes", "rebalance", "--url", url)
        run_command("import", "--abort", "--url", url)

    def check_late_copies() -> None:
        client = cluster.create_client(0)
        epoch = client.send_request("GET", "/v1/epoch").get_success_body()["epoch"]
        target = f"/v1/schema?allow_data_loss=true&command_epoch={epoch}&command_id="
        schema = add_label()
        for _ in range(2):
            client.send_request("PUT", f"{target}{epoch}", schema).get_success_body()
        client.put_schema(add_label())
        assert client.send_request("PUT", f"{target}1", schema).error_code == "SEQUENCE_CONFLICT"

    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=2)
    release_version = get_cluster_version(cluster)
    select_binary(BINARY)
    nodes = [cluster.get_nodes(role) for role in ("gateway", "sequencer", "storage")]
    for node in (nodes[0][0], nodes[1][0], nodes[2][0], nodes[0][1]):
        restart_node(cluster, node["id"])
        for gateway_index in range(2):
            run_commands(gateway_index)
        check_late_copies()
    wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
    check_late_copies()
