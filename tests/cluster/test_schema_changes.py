"""Changes of TTLs and rules, and drops of indexes, properties and edge types."""

import copy
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.kafka.test_kafka import kafka  # noqa: F401
from harness.client import wait_until
from harness.cluster import run_command
from harness.events import upsert_edge, upsert_node
from harness.kafka_source import Source

HOUR_MS = 3_600_000
CARD, SHOP = ("Card", 1), ("Shop", 1)
BASE_SCHEMA = {
    "nodes": {
        "Card": {"id": "int", "props": {"note": "string", "level": "int"}, "index": ["note"]},
        "Shop": {"id": "int"},
    },
    "edges": {
        "SEEN": {"endpoints": [["Card", "Shop"]]},
        "PAID": {
            "endpoints": [["Card", "Shop"]],
            "id": "int",
            "props": {"memo": "string", "at": "timestamp"},
        },
    },
}


@pytest.fixture
def schema() -> dict:
    return copy.deepcopy(BASE_SCHEMA)


def force_schema(client, schema: dict) -> int:
    reply = client.send_lossy_schema(schema)
    return reply.get_success_body()["epoch"]


def make_payment(age_hours: int, edge_id: int) -> dict:
    return upsert_edge(
        "PAID", CARD, SHOP, edge_id, at=int(time.time() * 1000) - age_hours * HOUR_MS
    )


def fetch_payment_ids(client, **options) -> list[int]:
    outgoing, incoming = (
        client.fetch_rows(f"MATCH {pattern} RETURN r.id ORDER BY r.id", **options)
        for pattern in ("(:Card {id: 1})-[r:PAID]->()", "(:Shop {id: 1})<-[r:PAID]-()")
    )
    assert outgoing == incoming
    return [row[0] for row in outgoing]


def test_ttl_changes_at_one_epoch_and_expired_edges_stay_absent(start_cluster, schema, tmp_path):
    cluster = start_cluster(partitions=3, replicas=1)
    client = cluster.create_client()
    client.put_schema(schema)
    first_epoch = client.append_events([make_payment(age, age) for age in (1, 3, 5)])["epoch"]
    expected_ids = {first_epoch: [1, 3, 5]}
    for duration, ids in (("PT4H", [1, 3]), ("PT2H", [1])):
        schema["edges"]["PAID"]["ttl"] = {"property": "at", "duration": duration}
        reply = client.send_request("PUT", "/v1/schema?allow_removal=true", schema)
        assert duration in reply.body["error"]["message"]
        expected_ids[force_schema(client, schema)] = ids
    schema["edges"]["PAID"]["ttl"]["duration"] = "P1D"
    expected_ids[client.put_schema(schema)] = [1]
    # An upsert after the change is subject only to the new duration.
    expected_ids[client.append_events([make_payment(5, 5), make_payment(30, 30)])["epoch"]] = [1, 5]
    del schema["edges"]["PAID"]["ttl"], schema["nodes"]["Card"]["index"]
    path = tmp_path / "schema.json"
    path.write_text(json.dumps(schema))
    refusal = run_command("schema", path, "--url", cluster.get_url(), check=False).stderr
    assert all(text in refusal for text in ("the ttl of", "the index on", "--allow-removal"))
    result = run_command("schema", path, "--url", cluster.get_url(), "--allow-removal")
    expected_ids[json.loads(result.stdout)["epoch"]] = [1, 5]
    for epoch, ids in expected_ids.items():
        assert fetch_payment_ids(client, at_epoch=epoch) == ids
    cluster.stop_nodes()
    cluster.start_nodes()
    assert fetch_payment_ids(cluster.create_client()) == [1, 5]


def test_dropped_names_start_empty_and_survive_a_restore(start_cluster, schema, tmp_path):
    source = start_cluster(partitions=2, replicas=1)
    client = source.create_client()
    client.put_schema(schema)
    events = [upsert_edge("SEEN", CARD, SHOP), upsert_edge("PAID", CARD, SHOP, 7, memo="old")]
    old_epoch = client.append_events([*events, upsert_node(CARD, note="old", level=2)])["epoch"]
    query = "MATCH (c:Card)-[r]->() RETURN type(r), c.note, r.memo ORDER BY type(r)"

    schema["nodes"]["Card"] = {"id": "int", "props": {"level": "int"}}
    del schema["edges"]["SEEN"], schema["edges"]["PAID"]["props"]["memo"]
    path = tmp_path / "schema.json"
    path.write_text(json.dumps(schema))
    refusal = run_command("schema", path, "--url", source.get_url(), check=False).stderr
    assert all(text in refusal for text in ('"note"', '"SEEN"', '"memo"', "allow_data_loss"))
    run_command("schema", path, "--url", source.get_url(), "--allow-data-loss")
    assert client.send_request("GET", "/v1/schema").body == schema
    assert client.post_query(query).error_code == "INVALID_QUERY"
    assert client.post_events("late", events[:1], 1).error_code == "INVALID_EVENT"
    [[card, edge]] = client.fetch_rows("MATCH (c:Card)-[r]->() RETURN c, r")
    assert (card["props"], edge["props"]) == ({"level": 2}, {})
    assert client.fetch_rows("MATCH (:Card)-[*0..2]-() RETURN count(*)") == [[2]]
    old_rows = [["PAID", "old", "old"], ["SEEN", "old", None]]
    assert client.fetch_rows(query, at_epoch=old_epoch) == old_rows

    client.put_schema(BASE_SCHEMA)
    assert client.fetch_rows(query) == [["PAID", None, None]]
    assert client.fetch_rows("MATCH (c:Card {note: 'old'}) RETURN c") == []
    assert client.fetch_rows(query, at_epoch=old_epoch) == old_rows
    new_events = [events[0], upsert_node(CARD, note="new")]
    client.append_events(new_events, "new")

    run_command("backup", "--url", source.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=3, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    assert client.send_request("GET", "/v1/schema").body == BASE_SCHEMA
    assert client.fetch_rows(query) == [["PAID", "new", None], ["SEEN", "new", None]]
    assert client.post_events("new", new_events, 1).status == 200


def test_import_after_a_drop_applies_rules(start_cluster, schema, tmp_path):
    cluster = start_cluster(partitions=2, replicas=1)
    client = cluster.create_client()
    client.put_schema(schema)
    rules = {"state": {"latest_by": "level"}, "uses": "sum"}
    props = {"level": "int", "state": "string", "uses": "int"}
    schema["nodes"]["Card"] = {"id": "int", "props": props, "index": ["state"], "merge": rules}
    force_schema(client, schema)
    (tmp_path / "cards.csv").write_text("id,level,state,uses\n1,5,blocked,1\n1,4,active,2\n")
    run_command("import", "--url", cluster.get_url(), "--nodes", f"Card={tmp_path / 'cards.csv'}")
    client.append_events([upsert_node(CARD, state="late", level=3), make_payment(0, 1)])
    for pattern in ("(c:Card)", "(:Shop {id: 1})<--(c)"):
        assert client.fetch_rows(f"MATCH {pattern} RETURN c.state") == [["blocked"]]
    assert client.fetch_rows("MATCH (c:Card) RETURN c.level, c.uses") == [[5, 3]]


def test_added_rule_takes_the_stored_version(start_cluster, schema):
    client = start_cluster(partitions=2, replicas=1).create_client()
    client.put_schema(schema)
    client.append_events([upsert_node(CARD, note="blocked", level=5), make_payment(0, 1)])
    schema["nodes"]["Card"]["merge"] = {"note": {"latest_by": "level"}}
    client.put_schema(schema)
    query = "MATCH (:Shop {id: 1})<-[:PAID]-(c) RETURN c.note"
    wait_until(lambda: "LoadReplicated" in str(client.fetch_rows(f"EXPLAIN {query}")), "promotion")
    for level, expected in ((4, "blocked"), (6, "active")):
        client.append_events(
            [upsert_node(CARD, level=9), upsert_node(CARD, note="active", level=level)]
        )
        assert client.fetch_rows(query) == [[expected]]
        assert client.fetch_rows("MATCH (c:Card) RETURN c.note, c.level") == [[expected, 9]]


def test_drops_free_memory(start_cluster, schema):
    client = start_cluster(
        partitions=1, replicas=1, settings={"retention_ms": 1000}
    ).create_client()
    client.put_schema(schema)
    count, text_bytes = 2000, 500
    events = []
    for number in range(count):
        card, text = ("Card", number), str(number).ljust(text_bytes)
        events += [upsert_node(card, note=text), upsert_edge("PAID", card, SHOP, 1, memo=text)]
        events.append(upsert_edge("SEEN", card, SHOP))
    client.append_events(events)

    def fetch_metric(name: str) -> float:
        return wait_until(lambda: client.fetch_metric(f"replica_{name}"), name)[0]

    assert fetch_metric("graph_used_bytes") > 2 * count * text_bytes
    schema["nodes"]["Card"] = {"id": "int"}
    del schema["edges"]["SEEN"], schema["edges"]["PAID"]["props"]["memo"]
    force_schema(client, schema)
    wait_until(lambda: fetch_metric("graph_used_bytes") < count * text_bytes / 2, "freed strings")
    wait_until(lambda: fetch_metric("half_edges") == 2 * count, "freed edges")
    wait_until(lambda: fetch_metric("index_bytes") == 0, "freed index")


def test_changes_under_load_fail_no_request(start_cluster, schema):
    cluster = start_cluster(partitions=3, storage_nodes=3, settings={"retention_ms": 2000})
    client = cluster.create_client()
    client.put_schema(schema)
    schema["nodes"]["Card"] = {"id": "int", "props": {"note": "string"}}
    del schema["edges"]["SEEN"], schema["edges"]["PAID"]["props"]["memo"]
    schema["edges"]["PAID"]["ttl"] = {"property": "at", "duration": "P1D"}

    def run_load() -> None:
        producer = cluster.create_client(1)
        query = (
            "MATCH (c:Card {note: 'kept'})-[r]->() RETURN count(r), size(collect(properties(c)))"
        )
        for number in range(1, 151):
            producer.append_events([make_payment(1, number), upsert_node(CARD, note="kept")])
            assert producer.fetch_rows(query) == [[number, number]]

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_load)
        while not load.done():
            force_schema(client, schema)
            force_schema(client, BASE_SCHEMA)
        load.result()


def test_source_halts_if_its_mapping_names_a_dropped_property(
    start_cluster, schema, kafka  # noqa: F811
):
    client = start_cluster(partitions=1, replicas=1).create_client()
    client.put_schema(schema)
    kafka.create_topic("cards", 1)
    source = Source(client, "cards", kafka.brokers)
    source.put_definition(mapping=[upsert_node(("Card", "value"), level="1")])
    kafka.produce_messages("cards", 0, [b"1"])
    source.wait_for_offsets([1])
    del schema["nodes"]["Card"]["props"]["level"]
    force_schema(client, schema)
    kafka.produce_messages("cards", 0, [b"2"])
    source.wait_for_state("halted", 'no property "level"')
    source.put_definition(mapping=[upsert_node(("Card", "value"))])
    source.wait_for_offsets([2])
    assert client.fetch_rows("MATCH (c:Card) RETURN count(c)", min_positions={"cards/0": 2}) == [
        [2]
    ]


def test_replay_is_compared_under_every_earlier_schema(start_cluster, schema, tmp_path):
    cluster = start_cluster(partitions=1, replicas=1)
    client = cluster.create_client()
    client.put_schema(schema)
    events = []

    def replay_with(*new_events: dict) -> None:
        events.extend(new_events)
        reply = client.post_events("s", events, 1)
        assert reply.get_success_body()["acknowledged_seq"] == len(events)
        changed_events = [upsert_node(CARD, note="other", level=1), *events[1:], {"op": "noop"}]
        assert client.post_events("s", changed_events, 1).error_code == "SEQUENCE_CONFLICT"

    replay_with(
        upsert_node(CARD, note="old", level=1),
        upsert_edge("SEEN", CARD, SHOP),
        upsert_edge("PAID", CARD, SHOP, 1, memo="old"),
    )
    schema["nodes"]["Card"] = {"id": "int", "props": {"level": "int"}}
    del schema["edges"]["SEEN"], schema["edges"]["PAID"]["props"]["memo"]
    schema["edges"]["PAID"]["ttl"] = {"property": "at", "duration": "P1D"}
    force_schema(client, schema)
    replay_with()
    for event in events:
        error = client.post_events("s", [*events, event], 1).body["error"]
        assert (error["code"], error["line"]) == ("INVALID_EVENT", 4)
    replay_with(make_payment(0, 2))

    schema["nodes"]["Card"]["props"] = {"note": "int"}
    schema["edges"] = {}
    force_schema(client, schema)
    replay_with(upsert_node(CARD, note=7))
    schema["nodes"]["Card"]["props"] = {}
    force_schema(client, schema)
    client.put_schema(BASE_SCHEMA)
    replay_with(upsert_node(CARD, note="new"), upsert_edge("SEEN", CARD, SHOP))

    run_command("backup", "--url", cluster.get_url(), "--to", tmp_path / "backup")
    target = start_cluster(partitions=1, replicas=1)
    run_command("restore", "--url", target.get_url(), "--from", tmp_path / "backup")
    client = target.create_client()
    replay_with({"op": "noop"})
    rows = client.fetch_rows("MATCH (c:Card)-[r]->() RETURN type(r), c.note, c.level")
    assert rows == [["SEEN", "new", None]]
