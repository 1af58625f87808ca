"""The protocol of a bulk load on real processes, compared with the model and with the log."""

import copy
import signal
import time

import pytest
from harness.bulk_load import LoadShare, encode_bytes, encode_varints
from harness.client import wait_until
from harness.cluster import select_node
from harness.events import delete_node, upsert_edge, upsert_node
from harness.model import SCHEMA, EventGenerator, Graph
from harness.random_queries import list_dump_queries

STREAM = "load"
HOUR_MS = 3_600_000
PERSON = upsert_node(("Person", 1), score=1)


def draw_runs(seed: int, run_count: int = 6) -> list[list[dict]]:
    """Edges with a TTL expire in an hour."""
    generator = EventGenerator(seed)
    now_ms = int(time.time() * 1000) + HOUR_MS
    runs = [[generator.draw_event(now_ms) for _ in range(150)] for _ in range(run_count)]
    return [[event for event in run if event["op"].startswith("upsert")] for run in runs]


def assert_graph_has_events(client, events: list[dict]) -> None:
    graph = Graph()
    for event in events:
        graph.apply_event(event)
    for query in list_dump_queries(EventGenerator(seed=1)):
        query.check_rows(client.fetch_rows(query.text, query.params), graph)


def begin_load(cluster, schema: dict = SCHEMA, share_count: int = 1) -> LoadShare:
    share = LoadShare(cluster.create_client(), schema, STREAM)
    share.client.put_schema(schema)
    share.begin_load(share_count).get_success_body()
    return share


def load_runs(share: LoadShare, runs: list[list[dict]]) -> int:
    for number, run in enumerate(runs):
        share.post_run(number, run).get_success_body()
    share.finish_share().get_success_body()
    return share.commit_load()


def list_run_files(cluster) -> list:
    return list(cluster.directory.glob("*/storage/runs/*"))


def restart_all_nodes(cluster) -> None:
    cluster.signal_nodes([node["id"] for node in cluster.get_nodes()], signal.SIGKILL)
    cluster.start_nodes()


def test_two_loaders_become_visible_in_one_epoch(start_cluster):
    cluster = start_cluster(partitions=3, storage_nodes=3)
    shares = [begin_load(cluster, share_count=2)]
    shares.append(LoadShare(cluster.create_client(1), SCHEMA, STREAM, index=1))
    client = shares[0].client
    runs = draw_runs(seed=1)
    events = sum(runs, [])
    for number, run in reversed(list(enumerate(runs))):
        shares[number % 2].post_run(number * 2**40, run).get_success_body()
    shares[0].finish_share().get_success_body()
    shares[0].post_commit().get_success_body()

    wait_until(lambda: client.get_status()["load"]["stored_row_count"] == len(events), "progress")
    assert client.get_status()["load"]["phase"] == "receiving"
    assert list_run_files(cluster)
    assert client.send_request("GET", "/readyz").error_code == "UNAVAILABLE"
    assert client.post_query("RETURN 1").error_code == "UNAVAILABLE"
    assert client.post_events("live", [PERSON], 1).error_code == "UNAVAILABLE"
    extended = {**SCHEMA, "nodes": {**SCHEMA["nodes"], "Other": {"id": "int"}}}
    assert client.send_request("PUT", "/v1/schema", extended).error_code == "UNAVAILABLE"

    shares[1].finish_share().get_success_body()
    epoch = shares[0].commit_load()
    assert_graph_has_events(client, events)
    assert client.post_query("RETURN 1", at_epoch=epoch - 1).error_code == "SNAPSHOT_EXPIRED"
    assert client.get_stream(STREAM)["acknowledged_seq"] == len(events)
    assert client.send_request("DELETE", "/v1/load").error_code == "INVALID_REQUEST"
    wait_until(lambda: not list_run_files(cluster), "removal of the run files")

    later_events = [delete_node(("Person", 2)), PERSON]
    client.append_events(later_events, STREAM)
    restart_all_nodes(cluster)
    assert_graph_has_events(cluster.create_client(), events + later_events)


def test_load_survives_faults(start_cluster):
    cluster = start_cluster(partitions=2, storage_nodes=3)
    share = begin_load(cluster)
    runs = draw_runs(seed=2, run_count=5)
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    # Each storage node misses a run, so none has all of them.
    failed_ids = [select_node(cluster, "leader"), cluster.get_nodes("gateway")[0]["id"]]
    for number, node_id in enumerate(failed_ids + storage_ids):
        cluster.signal_nodes([node_id], signal.SIGKILL)
        share.client = cluster.create_client(int(node_id == failed_ids[1]))
        wait_until(lambda: share.post_run(number, runs[number]).status == 200, "stored run")
        cluster.start_nodes()
        cluster.wait_until_healthy()
    share.finish_share().get_success_body()
    restart_all_nodes(cluster)
    share.client = cluster.create_client()
    share.commit_load()
    cluster.wait_until_healthy()
    assert_graph_has_events(share.client, sum(runs, []))


def test_abort_leaves_nothing(start_cluster):
    cluster = start_cluster(partitions=2, replicas=1)
    share = begin_load(cluster)
    client = share.client
    share.post_run(0, draw_runs(seed=3)[0]).get_success_body()
    share.finish_share().get_success_body()
    wait_until(lambda: client.get_status()["load"]["built_partition_count"] == 2, "build")
    client.send_request("DELETE", "/v1/load").get_success_body()
    assert share.post_commit().error_code == "INVALID_REQUEST"
    assert client.get_status()["load"] is None
    assert_graph_has_events(client, [])
    wait_until(lambda: not list_run_files(cluster), "removal of the run files")

    runs = draw_runs(seed=4, run_count=1)
    load_runs(begin_load(cluster), runs)
    assert_graph_has_events(client, runs[0])


def test_invalid_requests_are_refused(start_cluster):
    cluster = start_cluster(partitions=2, replicas=1)
    share = begin_load(cluster)
    client = share.client
    assert share.begin_load(share_count=2).error_code == "INVALID_REQUEST"
    assert LoadShare(client, SCHEMA, "other").begin_load().error_code == "INVALID_REQUEST"
    reserved = LoadShare(client, SCHEMA, "epochgraph-restore-1").begin_load()
    assert "reserved" in reserved.body["error"]["message"]
    assert share.post_run(0, [delete_node(("Person", 1))]).error_code == "INVALID_REQUEST"
    damaged = share.send_request("POST", "/runs", encode_varints(0, 1) + encode_bytes(b"x"))
    assert "checksum" in damaged.body["error"]["message"]
    for _ in range(2):
        share.post_run(0, [PERSON]).get_success_body()
    assert share.post_run(0, [PERSON, PERSON]).error_code == "SEQUENCE_CONFLICT"

    share.runs[1] = (1, 1)  # The share lists a run that was never sent.
    share.finish_share().get_success_body()
    wait_until(lambda: share.post_commit().error_code == "SEQUENCE_CONFLICT", "refused commit")
    client.send_request("DELETE", "/v1/load").get_success_body()

    body = encode_bytes(b"epochgraph-restore-1") + encode_varints(1)
    assert client.send_request("PUT", "/v1/restore/load", body).error_code == "INVALID_REQUEST"

    client.append_events([PERSON])
    assert share.begin_load().body["error"]["bulk_load_refused"] == 1


def test_runs_have_the_rules_of_events(start_cluster):
    props = {"old": "int", "status": "int", "version": "int"}
    card = {"id": "string", "props": props, "merge": {"status": {"latest_by": "version"}}}
    client = start_cluster(partitions=1, replicas=1).create_client()
    share = LoadShare(client, {"nodes": {"Card": card}}, STREAM)
    client.put_schema(share.schema)
    changed = {"nodes": {"Card": {**card, "props": {"status": "int", "version": "int"}}}}
    client.send_lossy_schema(changed).get_success_body()
    share.begin_load().get_success_body()
    assert share.post_run(0, [upsert_node(("Card", ""))]).error_code == "INVALID_EVENT"
    for values in ({"old": 1}, {"status": 1}):
        reply = share.post_run(0, [upsert_node(("Card", "c"), **values)])
        assert reply.error_code == "INVALID_REQUEST"
    load_runs(share, [[upsert_node(("Card", "c"), version=1)]])
    assert client.fetch_rows("MATCH (c:Card) RETURN c.id, c.version") == [["c", 1]]


def test_only_the_index_past_the_budget_is_demoted(start_cluster):
    props = {"flag": "int", "score": "int"}
    schema = {
        "nodes": {"Person": {"id": "int", "props": props, "index": list(props)}},
        "edges": {"KNOWS": {"endpoints": [["Person", "Person"]], "props": {}}},
    }
    settings = {"max_replicated_index_bytes": 20_000}
    share = begin_load(start_cluster(partitions=3, replicas=1, settings=settings), schema)
    flags = [upsert_node(("Person", index), flag=index) for index in range(20)]
    scores = [upsert_node(("Person", index), score=index) for index in range(2000)]
    edges = [upsert_edge("KNOWS", ("Person", 0), ("Person", index)) for index in range(2000)]
    share.post_run(1, scores).get_success_body()
    assert 1 in share.client.fetch_metric("sequencer_local_indexes")
    load_runs(share, [flags, scores, edges])
    for name, count in (("flag", 20), ("score", 2000)):
        query = f"MATCH (:Person {{id: 0}})-[:KNOWS]->(p) RETURN sum(p.{name})"
        assert share.client.fetch_rows(query) == [[sum(range(count))]]
        plan = str(share.client.post_query("EXPLAIN " + query).get_success_body())
        assert ("LoadReplicated" in plan) == (name == "flag")
        assert share.client.fetch_rows(f"MATCH (p:Person {{{name}: 7}}) RETURN p.id") == [[7]]


def make_merging_schema() -> dict:
    schema = copy.deepcopy(SCHEMA)
    schema["nodes"]["Person"]["merge"] = {"score": "max"}
    schema["edges"]["KNOWS"]["merge"] = {"weight": "min"}
    schema["edges"]["SENT"]["merge"] = {"weight": "sum"}
    return schema


@pytest.mark.parametrize("schema", [SCHEMA, make_merging_schema()], ids=["plain", "merge_rules"])
def test_graph_equals_that_of_the_log(start_cluster, schema):
    runs = draw_runs(seed=5)
    # An expired edge loses its properties before a later upsert revives it.
    for index, event in enumerate(sum(runs, [])):
        if index % 3 == 0 and event["props"].get("at"):
            event["props"]["at"] -= 2 * HOUR_MS
    share = begin_load(start_cluster(partitions=3, replicas=1), schema)
    load_runs(share, runs)
    logged = start_cluster(partitions=2, replicas=1).create_client()
    logged.put_schema(schema)
    logged.append_events(sum(runs, []))
    for query in list_dump_queries(EventGenerator(seed=1)):
        loaded_rows, logged_rows = (
            sorted(map(str, client.fetch_rows(query.text, query.params)))
            for client in (share.client, logged)
        )
        assert loaded_rows == logged_rows


def test_values_that_no_event_can_carry_are_refused(start_cluster):
    schema = {"nodes": {"Card": {"id": "int", "props": {"blocked": "bool", "note": "string"}}}}
    share = begin_load(start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1), schema)
    for properties in ({"blocked": 2}, {"note": "x" * ((8 << 20) + 1)}):
        assert share.post_run(0, [upsert_node(("Card", 1), **properties)]).status == 400
    share.post_run(0, [upsert_node(("Card", 1), blocked=True)]).get_success_body()
    share.finish_share().get_success_body()
    positions = encode_varints(1) + encode_bytes(b"payments") + encode_varints(2**63)
    assert "largest seq" in str(share.send_request("POST", "/commit", positions).body)
