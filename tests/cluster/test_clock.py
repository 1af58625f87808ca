"""A step of the wall clock on the host of all sequencers. Only their processes see it."""

import json
import re
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from clients.test_bolt_protocol import BEGIN, DISCARD, RUN, BoltConnection
from cluster.backup.test_backup_recovery import list_directories
from harness.client import Client, Reply, wait_until
from harness.cluster import Cluster, run_command
from harness.events import delete_node, upsert_edge, upsert_node
from harness.model import format_timestamp, parse_timestamp
from history.clocks import NodeClocks

HOUR_S = 3600
YEAR_S = 365 * 86_400
SCHEMA = {
    "nodes": {"A": {"id": "int"}},
    "edges": {
        "E": {
            "endpoints": [["A", "A"]],
            "props": {"at": "timestamp"},
            "ttl": {"property": "at", "duration": "P1D"},
        }
    },
}


def get_time_ms(offset_s: int = 0) -> int:
    return int((time.time() + offset_s) * 1000)


def reboot_sequencers(cluster: Cluster, directory: Path, clock_offset_s: int) -> NodeClocks:
    sequencers = cluster.get_nodes("sequencer")
    cluster.signal_nodes([node["id"] for node in sequencers], signal.SIGKILL)
    for node in sequencers:
        (Path(node["data_dir"]) / "sequencer/clock").unlink()
    clocks = NodeClocks(directory / "clocks")
    clocks.set_offset("host", clock_offset_s)
    run_command(
        "cluster", "start", "--dir", cluster.directory, env=clocks.build_environment("host")
    )
    return clocks


def test_step_has_no_effect_until_it_is_confirmed(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms())])

    def assert_state(expected_offset_s: int, expected_edge_count: int) -> None:
        start_ms = get_time_ms(expected_offset_s)
        epoch = client.append_events([{"op": "noop"}])["epoch"]
        reply = client.post_query("MATCH ()-[r]->() RETURN count(r)", min_epoch=epoch)
        assert reply.get_success_body()["rows"] == [[expected_edge_count]]
        epoch_time = parse_timestamp(reply.body["epoch_time"])
        assert start_ms - 60_000 < epoch_time < get_time_ms(expected_offset_s) + 60_000

    clocks = NodeClocks(tmp_path / "clocks")
    clocks.set_offset("host", YEAR_S)
    cluster.signal_nodes([node["id"] for node in cluster.get_nodes("sequencer")], signal.SIGKILL)
    run_command(
        "cluster", "start", "--dir", cluster.directory, env=clocks.build_environment("host")
    )
    cluster.wait_until_healthy()
    assert_state(0, 1)
    status = client.get_status()
    assert any("clock skew" in problem for problem in status["problems"])
    skew_ms = max(member["clock_skew_ms"] for member in status["sequencers"])
    assert abs(skew_ms - YEAR_S * 1000) < 60_000

    for body in ({}, {"time": "tomorrow"}, {"time": format_timestamp(get_time_ms())}):
        assert client.send_request("POST", "/v1/clock", body).error_code == "INVALID_REQUEST"
    assert_state(0, 1)

    confirmation = {"time": format_timestamp(get_time_ms(YEAR_S))}
    client.send_request("POST", "/v1/clock", confirmation).get_success_body()
    assert_state(YEAR_S, 0)
    wait_until(lambda: not client.get_status()["problems"], "end of the skew")


def test_wrong_clocks_after_a_reboot_expire_nothing(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms())])
    clocks = reboot_sequencers(cluster, tmp_path, YEAR_S)
    cluster.wait_until_healthy()

    epoch = client.append_events([{"op": "noop"}])["epoch"]
    count_query = "MATCH ()-[r]->() WHERE r.at > datetime('2020-01-01T00:00Z') RETURN count(r)"
    assert client.fetch_rows(count_query, min_epoch=epoch) == [[1]]
    assert any("unconfirmed" in problem for problem in client.get_status()["problems"])
    for call in (
        "datetime()",
        "timestamp()",
        "date.statement()",
        "localtime.truncate('hour')",
        "datetime({timezone: 'UTC'})",
        "datetime({timezone: $zone})",
        "datetime($fields)",
        "datetime(coalesce(null, {timezone: $zone}))",
    ):
        reply = client.post_query(f"RETURN {call}", {"zone": "UTC", "fields": {"timezone": "UTC"}})
        assert reply.error_code == "UNAVAILABLE" and "/v1/clock" in reply.body["error"]["message"]
    with BoltConnection(cluster) as connection:
        connection.send_request(BEGIN, {})
        assert b"fields" in connection.send_request(RUN, "RETURN 1", {}, {})
        assert b"/v1/clock" in connection.send_request(RUN, "RETURN datetime()", {}, {})
    for call in ("datetime({epochMillis: $n})", "date({year: 2020})", "datetime($text)"):
        assert client.fetch_rows(f"RETURN {call}", {"n": 1, "text": "2020-01-01T00:00Z"})

    clocks.set_offset("host", 0)
    wait_until(lambda: client.post_query("RETURN datetime()").status == 200, "confirmed time")
    assert abs(client.fetch_rows("RETURN timestamp()")[0][0] - get_time_ms()) < 60_000
    assert client.fetch_rows(count_query) == [[1]]


def test_queries_follow_clocks_that_are_hours_ahead_and_their_correction(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms(-23 * HOUR_S))])
    clocks = reboot_sequencers(cluster, tmp_path, 2 * HOUR_S)
    cluster.wait_until_healthy()

    start_ms = get_time_ms(2 * HOUR_S)
    epoch = client.append_events([upsert_edge("E", ("A", 1), ("A", 3), at=start_ms)])["epoch"]
    query = "MATCH ()-[r]->() RETURN count(r), timestamp()"
    body = client.post_query(query, min_epoch=epoch).get_success_body()
    read_time = parse_timestamp(body["unconfirmed_time"])
    assert body["rows"] == [[1, read_time]]
    assert start_ms - 60_000 < read_time < get_time_ms(2 * HOUR_S) + 60_000
    assert parse_timestamp(body["epoch_time"]) < get_time_ms() + 60_000
    with BoltConnection(cluster) as connection:
        connection.send_request(RUN, query, {}, {})
        assert b"unconfirmed_time" in connection.send_request(DISCARD, {"n": -1})

    clocks.set_offset("host", 0)

    def has_both_edges() -> bool:
        reply = client.post_query(query)
        return reply.status == 200 and reply.body["rows"][0][0] == 2

    wait_until(has_both_edges, "the return of the hidden edge")


def post_checkout(client: Client, request_id: str, request_time: int) -> Reply:
    request = {"queries": [{"query": "RETURN 1"}], "events": [upsert_node(("A", 9))]}
    request |= {"request_id": request_id, "request_time": request_time, "timeout_ms": 20_000}
    return client.send_request("POST", "/v1/queries", request)


def test_checkouts_and_exports_follow_the_clocks_after_a_power_cut(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    edges = [
        upsert_edge("E", ("A", 1), ("A", age), at=get_time_ms(-age * HOUR_S)) for age in (2, 23)
    ]
    client.append_events(edges)
    reboot_sequencers(cluster, tmp_path, 6 * HOUR_S)
    cluster.wait_until_healthy()

    # The latest time that is accepted stays so for the longest.
    request_time = get_time_ms(6 * HOUR_S + 25)
    for skipped_count in (0, 1):
        body = post_checkout(client, "first", request_time).get_success_body()
        assert body["skipped_count"] == skipped_count

    run_command("export", "--url", cluster.get_url(), "--to", tmp_path / "export")
    manifest = json.loads((tmp_path / "export/manifest.json").read_text())
    assert [file["row_count"] for file in manifest["files"] if "type" in file] == [1]
    assert parse_timestamp(manifest["unconfirmed_time"]) > get_time_ms(5 * HOUR_S)

    # The restored cluster has the true time, which is six hours before that of the request.
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=1, replicas=1, sequencers=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    assert client.fetch_rows("MATCH ()-[r]->() RETURN count(r)") == [[2]]
    post_checkout(client, "second", get_time_ms()).get_success_body()
    (tmp_path / "target").mkdir()
    reboot_sequencers(target, tmp_path / "target", 6 * HOUR_S)
    target.wait_until_healthy()
    error = post_checkout(client, "first", request_time).body["error"]
    assert "restored backup" in error["message"]


@pytest.mark.parametrize("clock_offset_s", [0, YEAR_S])
def test_recovery_refuses_checkouts_for_30_seconds_whatever_its_clock_shows(
    start_cluster: Callable[..., Cluster], tmp_path: Path, clock_offset_s: int
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, sequencers=1)
    cluster.create_client().put_schema(SCHEMA)
    post_checkout(cluster.create_client(), "first", get_time_ms()).get_success_body()
    cluster.stop_nodes()
    time.sleep(2)  # Separates the command's time from that of the last epoch.
    clocks = NodeClocks(tmp_path / "clocks")
    clocks.set_offset("operator", clock_offset_s)
    start_time = get_time_ms()
    arguments = [*list_directories(cluster, "storage"), "--to", tmp_path / "backup"]
    run_command("backup", "recover", *arguments, env=clocks.build_environment("operator"))
    target = start_cluster(partitions=1, replicas=1, sequencers=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")

    reply = post_checkout(target.create_client(), "second", get_time_ms(-20))
    message = reply.body["error"]["message"]
    match = re.search(r"restored backup \((.*?)\)", message)
    assert match, message
    assert start_time + 30_000 <= parse_timestamp(match[1]) <= get_time_ms(31)


def test_suppression_from_an_unconfirmed_time_outlasts_the_confirmation(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    reboot_sequencers(cluster, tmp_path, 2 * HOUR_S)
    cluster.wait_until_healthy()
    client.append_events([{**delete_node(("A", 1)), "suppress_for": "PT1H"}])

    confirmation = {"time": format_timestamp(get_time_ms(2 * HOUR_S))}
    client.send_request("POST", "/v1/clock", confirmation).get_success_body()

    def is_time_confirmed() -> bool:
        reply = client.post_query("RETURN 1", max_staleness_ms=0)
        return reply.status == 200 and "unconfirmed_time" not in reply.body

    wait_until(is_time_confirmed, "confirmed time")
    assert client.append_events([upsert_node(("A", 1))])["suppressed_count"] == 1
    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=1, replicas=1, sequencers=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    client.append_events([upsert_node(("A", 1)), upsert_node(("A", 2))])
    assert client.fetch_rows("MATCH (a:A) RETURN a.id") == [[2]]


@pytest.mark.parametrize("gap_hours, is_recovery", [(2, False), (8, True)])
def test_suppression_outlasts_a_backup_at_an_unconfirmed_time(
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    gap_hours: int,
    is_recovery: bool,
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    client.append_events([{**delete_node(("A", 1)), "suppress_for": "PT1H"}])
    clocks = reboot_sequencers(cluster, tmp_path, gap_hours * HOUR_S)
    cluster.wait_until_healthy()
    client.append_events([{**delete_node(("A", 2)), "suppress_for": "PT1H"}])
    if is_recovery:
        nodes = cluster.get_nodes("sequencer") + cluster.get_nodes("storage")
        cluster.signal_nodes([node["id"] for node in nodes], signal.SIGKILL)
        source = ["recover", *(node["data_dir"] for node in nodes)]
    else:
        source = ["--url", cluster.get_url()]
    run_command("backup", *source, "--to", tmp_path / "backup")

    for name, value in clocks.build_environment("host").items():
        monkeypatch.setenv(name, str(value))
    target = start_cluster(partitions=1, replicas=1, sequencers=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    client.append_events([upsert_node(("A", 1)), upsert_node(("A", 2))])
    assert client.fetch_rows("MATCH (a:A) RETURN a.id") == [[1]]


def test_epoch_time_far_ahead_of_the_clocks_drops_no_new_edge(
    start_cluster, tmp_path: Path
) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(SCHEMA)
    reboot_sequencers(cluster, tmp_path, -YEAR_S)
    wait_until(lambda: "unconfirmed" in str(client.get_status()["problems"]), "unconfirmed time")
    edge = upsert_edge("E", ("A", 1), ("A", 2), at=get_time_ms(-YEAR_S))
    error = client.post_events("s", [edge], 1).body["error"]
    assert error["code"] == "UNAVAILABLE" and "expire early" in error["message"]


def test_edges_that_are_expired_on_arrival_are_counted(
    start_cluster: Callable[..., Cluster],
) -> None:
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(SCHEMA)
    live_edges = [upsert_edge("E", ("A", 1), ("A", 2), at=at) for at in (get_time_ms(), None)]
    assert "expired_count" not in client.append_events(live_edges)
    expired_edge = upsert_edge("E", ("A", 1), ("A", 3), at=get_time_ms(-YEAR_S))
    assert client.append_events([expired_edge, *live_edges])["expired_count"] == 1
    wait_until(lambda: sum(client.fetch_metric("replica_expired_upserts_total")) == 2, "the count")
