"""A suppress_for that the last release has stored at an unconfirmed time."""

from pathlib import Path

from cluster.test_clock import HOUR_S, SCHEMA, get_time_ms, reboot_sequencers
from harness.client import wait_until
from harness.cluster import BINARY, run_command
from harness.events import delete_node, upsert_node
from harness.model import format_timestamp
from upgrade.test_upgrade import get_cluster_version, select_binary  # noqa: F401


def test_second_delete_after_an_upgrade_shortens_no_suppression(
    select_binary, start_cluster, tmp_path: Path  # noqa: F811
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    release_version = get_cluster_version(cluster)
    clocks = reboot_sequencers(cluster, tmp_path, 2 * HOUR_S)
    cluster.wait_until_healthy()
    cluster.create_client().append_events([{**delete_node(("A", 1)), "suppress_for": "PT1H"}])

    cluster.stop_nodes()
    select_binary(BINARY)
    run_command(
        "cluster", "start", "--dir", cluster.directory, env=clocks.build_environment("host")
    )
    wait_until(lambda: get_cluster_version(cluster) > release_version, "raised version")
    client = cluster.create_client()
    for node_id, duration in ((1, "PT1S"), (2, "PT3S")):
        client.append_events([{**delete_node(("A", node_id)), "suppress_for": duration}])
    confirmation = {"time": format_timestamp(get_time_ms(2 * HOUR_S))}
    client.send_request("POST", "/v1/clock", confirmation).get_success_body()

    def is_suppressed(node_id: int) -> bool:
        return client.append_events([upsert_node(("A", node_id))])["suppressed_count"] > 0

    wait_until(lambda: not is_suppressed(2), "end of the suppression of 3 s")
    assert is_suppressed(1)
