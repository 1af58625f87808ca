"""The schema, events and queries of a recorded run.

Each stream changes its own items, so rows depend only on the stream positions. The exceptions are
the edges into the shared hub and the events of shared items, which commute, and the register, which
every stream overwrites.
"""

import copy
import random
import time

from harness.events import format_node, suppress_node, upsert_edge, upsert_node

TTL_MS = 1500
RETENTION_MS = 5000
ITEM_COUNT = 16  # Per stream and generation.
GENERATION_LENGTH = 2000  # Positions after which a stream uses new items, so splits keep occurring.
CELL_COUNT = 5000
RESTORE_CONFLICT_TEXT = "a restore has changed the schema since this command started"
HTTP_STREAMS = ["a", "b", "c"]
KAFKA_STREAMS = ["topic/0", "topic/1"]
MAX_RUN_MS = 3_600_000
SUPPRESSION_MS = {"PT0.01S": 10, "PT1S": 1000, "P1D": 86_400_000}
SHARED_HUB, BULK_HUB, REGISTER = ("Hub", 1), ("Hub", 2), ("Hub", 3)

MERGED_PROPS = {"total": "int", "low": "int", "status": "string", "status_at": "int"}
MERGE_RULES = {"total": "sum", "low": "min", "status": {"latest_by": "status_at"}}

BASE_SCHEMA = {
    "nodes": {
        "Item": {
            "id": "string",
            "props": {"rank": "int", "mark": "int", **MERGED_PROPS},
            "index": ["mark", "total", "status"],
            "merge": MERGE_RULES,
        },
        "Probe": {"id": "string"},
        "Imported": {
            "id": "string",
            "props": {"total": "int", "shard": "int"},
            "index": ["shard"],
            "merge": {"total": "sum"},
        },
        "Hub": {"id": "int", "props": {"writer": "string", "position": "int"}},
        "Cell": {"id": "int"},
        "Padding": {"id": "int", "props": {"text": "string"}},
    },
    "edges": {
        "LINK": {
            "endpoints": [["Item", "Item"], ["Item", "Hub"]],
            "props": {"weight": "int", **MERGED_PROPS},
            "merge": MERGE_RULES,
        },
        "PING": {"endpoints": [["Probe", "Hub"]], "id": "int", "props": {"probe": "string"}},
        "IMPORTED": {
            "endpoints": [["Imported", "Imported"]],
            "props": {"total": "int"},
            "merge": {"total": "sum"},
        },
        "LEASE": {
            "endpoints": [["Item", "Item"]],
            "id": "int",
            "props": {"at": "timestamp", "note": "int"},
            "ttl": {"property": "at", "duration": f"PT{TTL_MS / 1000}S"},
        },
        "WRITE": {
            "endpoints": [["Cell", "Hub"]],
            "props": {"value": "int", "total": "int"},
            "merge": {"total": "sum"},
        },
    },
}

QUERIES = {
    "constant": "RETURN 1",
    "item": "MATCH (a:Item {id: $id}) RETURN a.rank, a.mark",
    "out_links": "MATCH (:Item {id: $id})-[r:LINK]->(b) RETURN b.id, r.weight",
    "in_links": "MATCH (:Item {id: $id})<-[r:LINK]-(b) RETURN b.id, r.weight, b.rank",
    "two_hops": "MATCH (:Item {id: $id})-[:LINK]->(b:Item)<-[:LINK]-(c) WHERE c.mark > 0 "
    "RETURN b.id, c.id, c.mark",
    "out_leases": "MATCH (:Item {id: $id})-[r:LEASE]->(b) RETURN b.id, r.id, r.note",
    "in_leases": "MATCH (:Item {id: $id})<-[r:LEASE]-(b) RETURN b.id, r.id, r.note",
    "shared_hub": "MATCH (:Hub {id: 1})<-[r:LINK]-(a) RETURN count(a), sum(r.weight)",
    "by_mark": "MATCH (a:Item) WHERE a.mark = $value RETURN a.id",
    "by_rank": "MATCH (a:Item) WHERE a.rank = $value RETURN a.id",
    "all_links": "MATCH (:Item)-[r:LINK]->() RETURN count(r), sum(r.weight)",
    "register": "MATCH (h:Hub {id: 3}) RETURN h.writer, h.position",
    "bulk_in": "MATCH (:Hub {id: 2})<-[w:WRITE]-() RETURN count(w), sum(w.value)",
    "bulk_out": "MATCH (:Cell {id: $value})-[w:WRITE]->() RETURN w.value",
    "bulk_top": "MATCH (:Hub {id: 2})<-[w:WRITE]-() RETURN w.value AS v ORDER BY v DESC LIMIT 3",
    "bulk_max": "MATCH (:Hub {id: 2})<-[w:WRITE]-() RETURN max(w.value)",
    "bulk_window": "MATCH (:Hub {id: 2})<-[w:WRITE]-() "
    "WHERE w.value > $bulk_seq - 100 AND w.value <= $bulk_seq RETURN count(w)",
    "ranked_lessors": "MATCH (a:Item)-[:LEASE]->() WHERE a.rank >= $value RETURN count(DISTINCT a)",
    "top_sources": "MATCH (a:Item)-[:LINK]->() RETURN a.id AS id, count(*) AS n "
    "ORDER BY n DESC, id LIMIT 3",
    "top_marks": "MATCH (a:Item) WHERE a.mark >= $value RETURN a.mark AS mark, a.id AS id "
    "ORDER BY mark DESC, id LIMIT 3",
    "lease_count": "MATCH (:Item {id: $id})-[r:LEASE]-() RETURN count(*)",
    "bulk_sum": "MATCH (:Hub {id: 2})<-[w:WRITE]-() RETURN sum(w.total)",
    "bulk_cell_sum": "MATCH (:Cell {id: $value + 1})-[w:WRITE]->() RETURN sum(w.total)",
    "merged_item": "MATCH (a:Item {id: $id}) RETURN a.total, a.low, a.status, a.status_at",
    "merged_out_links": "MATCH (:Item {id: $id})-[r:LINK]->(b) "
    "RETURN b.id, r.total, r.low, r.status, r.status_at",
    "merged_in_links": "MATCH (:Item {id: $id})<-[r:LINK]-(b) "
    "RETURN b.id, r.total, r.low, r.status, r.status_at",
    "merged_neighbors": "MATCH (:Hub {id: 1})<-[r:LINK]-(a:Item) "
    "WHERE a.status = toString($value) AND a.total > 0 RETURN a.id, a.total, r.total",
    "by_status": "MATCH (a:Item) WHERE a.status = toString($value) RETURN a.id, a.total",
    "quantified_paths": "MATCH (:Item {id: $id})(()-[r:LINK]->(:Item) WHERE r.weight % 2 = 0){1,3} "
    "(c) RETURN c.id, size(r)",
    "quantified_reach": "MATCH (:Item {id: $id})-[r:LINK WHERE r.weight % 2 = 0]->+(c:Item) "
    "RETURN DISTINCT c.id",
    "pings": "RETURN COUNT { (:Probe {id: $probe})-[:PING]->() }, "
    "COUNT { (:Hub {id: 1})<-[r:PING]-() WHERE r.probe = $probe }",
    # Long enough to run on a worker thread.
    "long_expression": "MATCH (:Hub {id: 2})<-[w:WRITE]-() WITH sum(w.value) AS total "
    "RETURN reduce(n = total, i IN range(1, 50000) | n + 1)",
}


def build_schema(version: int) -> dict:
    """Each version adds a label and a property; version 8 also indexes existing data."""
    schema = copy.deepcopy(BASE_SCHEMA)
    for number in range(1, version + 1):
        schema["nodes"][f"Added{number}"] = {"id": "int", "props": {"rank": "int"}}
        schema["nodes"]["Item"]["props"][f"added{number}"] = "string"
    if version >= 8:
        schema["nodes"]["Item"]["index"].append("rank")
    return schema


def choose_item(generator: random.Random, stream: str, position: int) -> tuple:
    index = min(generator.randrange(ITEM_COUNT), generator.randrange(ITEM_COUNT))
    return "Item", f"{stream}:{position // GENERATION_LENGTH}:{index}"


def get_probe(stream: str, position: int) -> tuple:
    return "Probe", f"{stream}:{position // GENERATION_LENGTH}"


def generate_merged_props(generator: random.Random) -> dict:
    """Versions tie and arrive late, and sums overflow."""
    return {
        "total": generator.choice(
            [None, 2**62, *(generator.randint(-99, 999) for _ in range(8))]
        ),
        "low": generator.choice([None, generator.randrange(10**6)]),
        "status": generator.choice([None, *"01234567"]),
        "status_at": int(time.monotonic()) - generator.randrange(3),
    }


def generate_shared_events(generator: random.Random) -> list[dict]:
    """Events that commute with each other, so that every stream may send them."""
    source, target = (("Item", f"shared:0:{generator.randrange(4)}") for _ in range(2))
    erasable = "Item", f"erasable:{int(time.monotonic() / 4) - generator.randrange(3)}"
    props = generate_merged_props(generator)
    return [
        upsert_node(source, **props),
        upsert_edge("LINK", source, target, **props),
        upsert_node(erasable, **props),
        upsert_edge("LINK", erasable, SHARED_HUB, **props),
    ] + (generator.random() < 0.02) * [suppress_node(erasable, "P1D")]


def generate_event(generator: random.Random, stream: str, position: int) -> dict:
    probe, draw = get_probe(stream, position), generator.random()
    if position % GENERATION_LENGTH in (1, 2):  # The first deadline is usually the later one.
        return suppress_node(probe, "PT1S" if position % GENERATION_LENGTH == 1 else "PT0.01S")
    if draw < 0.02:
        return upsert_edge("PING", probe, SHARED_HUB, position, probe=probe[1])
    if draw < 0.12:
        return generator.choice(generate_shared_events(generator))
    event = generate_item_event(generator, stream, position)
    if event["op"] == "delete_node" and generator.random() < 0.02:
        event["suppress_for"] = "P1D"
    elif "props" in event and event.get("type", event.get("label")) in ("Item", "LINK"):
        props = generate_merged_props(generator)
        names = generator.choice([[], ["total", "low"], ["status_at"], list(props)])
        event["props"].update({name: props[name] for name in names})
        # A conditional upsert of a node would end the replication of its indexes.
        event["if_exists"] = "type" in event and generator.random() < 0.2
    return event


def generate_item_event(generator: random.Random, stream: str, position: int) -> dict:
    source, target = (choose_item(generator, stream, position) for _ in range(2))
    link = {"type": "LINK", "from": format_node(source), "to": format_node(target)}
    # An id above all earlier ones is written without an undo record.
    lease = {**link, "type": "LEASE", "id": generator.choice([0, 1, int(time.time() * 100)])}
    if generator.random() < 0.15:
        link["to"] = format_node(SHARED_HUB)
    draw = generator.random()
    if draw < 0.35:
        props = generator.choice([{"weight": position}, {"weight": position}, {"weight": None}, {}])
        return {"op": "upsert_edge", **link, "props": props}
    if draw < 0.60:
        props = {"at": int(time.time() * 1000) + generator.randrange(-TTL_MS, 500)}
        if generator.random() < 0.05:
            props["at"] = None
        if generator.random() < 0.5:
            props["note"] = position
        return {"op": "upsert_edge", **lease, "props": props}
    if draw < 0.75:
        return {"op": "delete_edge", **generator.choice([link, link, lease])}
    if draw < 0.93:
        props = {generator.choice(["rank", "mark"]): generator.choice([None, *range(8)])}
        return {"op": "upsert_node", **format_node(source), "props": props}
    if draw < 0.96:
        return {"op": "delete_node", **format_node(source)}
    if draw < 0.99:
        props = {"writer": stream, "position": position}
        return {"op": "upsert_node", **format_node(REGISTER), "props": props}
    return {"op": "noop"}


def format_bulk_events(first_seq: int, last_seq: int) -> str:
    """Event `seq` of the stream "bulk" stores `seq` in the edge of cell `seq` % CELL_COUNT."""
    line = (
        '{"seq":%d,"op":"upsert_edge","type":"WRITE","from":{"label":"Cell","id":%d},'
        '"to":{"label":"Hub","id":2},"props":{"value":%d,"total":1}}\n'
    )
    return "".join(line % (seq, seq % CELL_COUNT, seq) for seq in range(first_seq, last_seq + 1))


def generate_statement(generator: random.Random, positions: dict) -> dict:
    stream = generator.choice([*HTTP_STREAMS, *KAFKA_STREAMS, "shared"])
    item_id = choose_item(generator, stream, positions.get(stream, 0))[1]
    params = {"id": item_id, "value": generator.randrange(8), "bulk_seq": positions.get("bulk", 0)}
    params["probe"] = get_probe(stream, positions.get(stream, 0))[1]
    return {"template": generator.choice(list(QUERIES)), "params": params}


def generate_options(generator: random.Random, labels: list) -> dict:
    """`labels` holds this session's earlier replies that have positions."""
    options = {"timeout_ms": generator.choice([50, 200, 500]), "include_positions": True}
    if labels and generator.random() < 0.15:
        return {**options, "at_epoch": generator.choice(labels[-1500:])["epoch"]}
    if generator.random() < 0.4:
        options["max_staleness_ms"] = generator.choice([0, 300, 2000, 2000])
    if labels and generator.random() < 0.2:
        options["min_epoch"] = labels[-1]["epoch"] + generator.choice([0, 0, 2])
    if labels and generator.random() < 0.1:
        stream = generator.choice(HTTP_STREAMS)
        options["min_positions"] = {stream: labels[-1]["positions"].get(stream, 0) + 1}
    if generator.random() < 0.1:
        del options["include_positions"]
    return options
