"""A rolling upgrade and its rollback, with faults between the steps."""

from pathlib import Path

from harness.client import wait_until
from harness.cluster import BINARY
from history.scenarios import ScenarioRunner

ROLLED_BACK_NODE_COUNT = 3


def switch_binary(runner: ScenarioRunner, node_ids: list[str], binary: Path) -> None:
    injector = runner.injector
    for node_id in node_ids:
        injector.binaries[node_id] = binary
        if runner.generator.random() < 0.5:
            injector.restart_gracefully(node_id)
        else:
            injector.restart_nodes([node_id], 0.1)
        assert Path(f"/proc/{runner.cluster.get_node(node_id)['pid']}/exe").samefile(binary)
        runner.cluster.wait_until_healthy()
        if runner.generator.random() < 0.4:
            runner.run_overlap()
            runner.cluster.wait_until_healthy()


def run_upgrade(runner: ScenarioRunner, release_binary: Path) -> None:
    """Upgrades all nodes but one, rolls some back, and upgrades all, with the gateways last."""
    nodes = runner.injector.nodes
    release_version = runner.cluster.create_client().get_status()["cluster_version"]
    node_ids = sorted(runner.shuffle_nodes(), key=lambda name: "gateway" in nodes[name]["roles"])
    switch_binary(runner, node_ids[:-1], BINARY)
    sample = runner.generator.sample(node_ids[:-1], ROLLED_BACK_NODE_COUNT)
    rolled_back_ids = [node_id for node_id in node_ids if node_id in sample]
    switch_binary(runner, rolled_back_ids[::-1], release_binary)
    switch_binary(runner, [*rolled_back_ids, node_ids[-1]], BINARY)
    client = runner.cluster.create_client()
    wait_until(lambda: client.get_status()["cluster_version"] > release_version, "raised version")
