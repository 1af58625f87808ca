"""Changes of TTLs and rules, and drops of indexes, properties and edge types."""

import copy
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import wait_until
from harness.cluster import run_command
from harness.events import upsert_edge, upsert_node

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
    reply = client.send_request("PUT", "/v1/schema?allow_data_loss=true", schema)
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
