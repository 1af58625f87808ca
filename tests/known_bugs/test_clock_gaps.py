"""What still follows epoch time while the clocks are ahead of it."""

from collections.abc import Callable
from pathlib import Path

from cluster.test_clock import HOUR_S, get_time_ms, reboot_sequencers
from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import delete_node, upsert_edge, upsert_node
from harness.markers import BugIsPresent, expect_bug, require_fix
from harness.model import format_timestamp

EDGE_TYPE = {
    "endpoints": [["A", "A"]],
    "props": {"at": "timestamp", "note": "string"},
    "ttl": {"property": "at", "duration": "PT1H"},
}
SCHEMA = {"nodes": {"A": {"id": "int"}}, "edges": {"E": EDGE_TYPE}}


@expect_bug("R10")
def test_upsert_of_a_hidden_edge_starts_anew(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms(), note="old")])
    reboot_sequencers(cluster, tmp_path, 2 * HOUR_S)
    cluster.wait_until_healthy()
    edge = upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms(2 * HOUR_S))
    epoch = client.append_events([edge])["epoch"]
    require_fix(client.fetch_rows("MATCH ()-[r]->() RETURN r.note", min_epoch=epoch) == [[None]])


@expect_bug("R10")
def test_wrong_clocks_hide_no_recent_edge(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms())])
    count_query = "MATCH ()-[r]->() RETURN count(r)"
    assert client.fetch_rows(count_query) == [[1]]
    reboot_sequencers(cluster, tmp_path, 2 * HOUR_S)
    cluster.wait_until_healthy()
    epoch = client.append_events([{"op": "noop"}])["epoch"]
    body = client.post_query(count_query, min_epoch=epoch).get_success_body()
    if body["rows"] == [[0]]:
        raise BugIsPresent(f"the edge is hidden at the unconfirmed_time {body['unconfirmed_time']}")


@expect_bug("R2")
def test_wrong_clocks_after_a_reboot_of_all_sequencers_expire_no_edge(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    expiry_ms = get_time_ms(30)
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), at=expiry_ms - 1000 * HOUR_S)])
    clocks = reboot_sequencers(cluster, tmp_path, 40)
    client.append_events([{"op": "noop"}])
    clocks.set_offset("host", 0)
    epoch = client.append_events([{"op": "noop"}])["epoch"]
    rows = client.fetch_rows("MATCH ()-[r]->() RETURN count(r)", min_epoch=epoch)
    if rows == [[0]]:
        raise BugIsPresent(f"the edge is gone {expiry_ms - get_time_ms()} ms before its expiry")


@expect_bug("R11")
def test_gap_after_a_correction_does_not_postpone_a_suppression(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    clocks = reboot_sequencers(cluster, tmp_path, 2 * HOUR_S)
    cluster.wait_until_healthy()
    client.append_events([{**delete_node(("A", 1)), "suppress_for": "PT1H"}])

    def wait_for_clock_offset(offset_s: int, is_confirmed: bool) -> None:
        def has_expected_time() -> bool:
            reply = client.post_query("RETURN timestamp()")
            return (
                reply.status == 200
                and ("unconfirmed_time" not in reply.body) == is_confirmed
                and abs(reply.body["rows"][0][0] - get_time_ms(offset_s)) < 60_000
            )

        wait_until(has_expected_time, f"time at the offset {offset_s} s")

    clocks.set_offset("host", 0)
    wait_for_clock_offset(0, is_confirmed=True)
    clocks.set_offset("host", 2 * HOUR_S)
    wait_for_clock_offset(2 * HOUR_S, is_confirmed=False)
    confirmation = {"time": format_timestamp(get_time_ms(2 * HOUR_S))}
    client.send_request("POST", "/v1/clock", confirmation).get_success_body()
    wait_for_clock_offset(2 * HOUR_S, is_confirmed=True)
    if client.append_events([upsert_node(("A", 1))])["suppressed_count"] > 0:
        raise BugIsPresent("a suppress_for of 1 hour is in effect after 2 hours")
