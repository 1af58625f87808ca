"""Random changes of one label and one edge type, their reference model and their check.

One client alternates schema changes and requests of events. Each is a *step*, and begins after the
previous one was acknowledged, so every epoch must show the state after exactly one step.
"""

import copy
import random
import time

from harness.events import delete_edge, delete_node, upsert_edge, upsert_node
from history.index import History, PrefixMaximum, Report
from history.merge_rules import get_version_key, merge_properties

LABEL, EDGE_TYPE = "Asset", "RENT"
ASSET_COUNT = 12
PROPERTY_NAMES = ["x", "y"]
HOUR_MS = 3_600_000
# An edge's age is half an hour away from each of these, so only a step expires it.
TTL_HOURS = {f"PT{hours}H": hours for hours in (1, 2, 3)}
RULES = ["sum", "min", "max", {"latest_by": "version"}]

PATTERNS = {
    "nodes": "MATCH (a:Asset) RETURN a.id, a.version, a.{0}",
    "index": "MATCH (a:Asset) WHERE a.{0} >= 3 RETURN a.id, a.version, a.{0}",
    "out_edges": "UNWIND range(0, 11) AS id MATCH (a:Asset {{id: id}})-[r:RENT]->(b) "
    "RETURN a.id, b.id, r.id, r.{0}",
    "in_edges": "UNWIND range(0, 11) AS id MATCH (b:Asset {{id: id}})<-[r:RENT]-(a) "
    "RETURN a.id, b.id, r.id, r.{0}",
    "neighbors": "MATCH (:Asset {{id: 0}})<-[r:RENT]-(a) WHERE a.{0} >= 3 RETURN a.id, a.{0}",
    "totals": "MATCH (:Asset {{id: 0}})<-[r:RENT]-() RETURN count(*), sum(r.{0})",
}
STATEMENTS = [
    {"template": template, "name": name, "query": pattern.format(name), "params": {}}
    for template, pattern in PATTERNS.items()
    for name in PROPERTY_NAMES
]


class StepGenerator:
    def __init__(self, generator: random.Random):
        self.generator = generator
        self.label = {"id": "int", "props": {"version": "int"}, "merge": {}, "index": []}
        self.edge_type = None

    def change_properties(self, definition: dict) -> None:
        for name in PROPERTY_NAMES:
            draw = self.generator.random()
            if name not in definition["props"]:
                definition["props"][name] = "int"
            elif draw < 0.15:
                del definition["props"][name]
                definition["merge"].pop(name, None)
            if draw > 0.7:
                definition["merge"].setdefault(name, self.generator.choice(RULES))

    def change_schema(self, schema: dict) -> dict:
        """Adds the next definitions to `schema`, and returns the fields of the step's record."""
        self.change_properties(self.label)
        self.label["index"] = [
            name for name in self.label["props"] if self.generator.random() < 0.7
        ]
        schema["nodes"][LABEL] = self.label
        if self.edge_type and self.generator.random() < 0.1:
            self.edge_type = None
        else:
            self.edge_type = schema["edges"][EDGE_TYPE] = self.edge_type or {
                "endpoints": [[LABEL, LABEL]],
                "id": self.generator.choice(["int", "string"]),
                "props": {"at": "timestamp", "version": "int"},
                "merge": {},
            }
            self.change_properties(self.edge_type)
            self.edge_type.pop("ttl", None)
            if duration := self.generator.choice([None, *TTL_HOURS]):
                self.edge_type["ttl"] = {"property": "at", "duration": duration}
        return copy.deepcopy({"label": self.label, "edge_type": self.edge_type})

    def generate_properties(self, definition: dict) -> dict:
        props = {"version": self.generator.randrange(5) + int(time.monotonic())}
        for name in PROPERTY_NAMES:
            if name in definition["props"] and self.generator.random() < 0.6:
                props[name] = self.generator.choice([None, *range(-2, 8)])
        return props

    def generate_event(self) -> dict:
        generator, draw = self.generator, self.generator.random()
        source = LABEL, generator.randrange(ASSET_COUNT)
        if draw < 0.02:
            return delete_node(source)
        if draw < 0.3 or not self.edge_type:
            return upsert_node(source, **self.generate_properties(self.label))
        target = LABEL, generator.choice([0, generator.randrange(ASSET_COUNT)])
        edge_id = {"int": int, "string": str}[self.edge_type["id"]](generator.randrange(2))
        if draw < 0.4:
            return delete_edge(EDGE_TYPE, source, target, edge_id)
        props = self.generate_properties(self.edge_type)
        props["at"] = int(time.time() * 1000 - (generator.randrange(4) + 0.5) * HOUR_MS)
        return upsert_edge(EDGE_TYPE, source, target, edge_id, **props)


def migrate_properties(elements, old_definition: dict, new_definition: dict) -> None:
    for name in PROPERTY_NAMES:
        for props in elements:
            if name not in new_definition["props"]:
                props.pop(name, None)
                props.pop(get_version_key(name), None)
            elif name not in old_definition["merge"] and props.get(name) is not None:
                props[get_version_key(name)] = props.get("version")
            elif name not in old_definition["merge"]:
                props.pop(get_version_key(name), None)


class StepModel:
    def __init__(self):
        self.label = self.edge_type = None
        self.nodes, self.edges = {}, {}

    def is_expired(self, props: dict, time_ms: float) -> bool:
        ttl = self.edge_type.get("ttl")
        return bool(ttl) and time_ms >= props["at"] + TTL_HOURS[ttl["duration"]] * HOUR_MS

    def apply_event(self, event: dict, time_ms: float) -> None:
        if event["op"] == "upsert_node":
            props = self.nodes.setdefault(event["id"], {})
            merge_properties(props, event["props"], self.label["merge"])
        elif event["op"] == "delete_node":
            self.nodes.pop(event["id"], None)
            self.edges = {key: r for key, r in self.edges.items() if event["id"] not in key[:2]}
        else:
            key = event["from"]["id"], event["to"]["id"], event["id"]
            props = self.edges.pop(key, {})
            if event["op"] == "upsert_edge":
                merge_properties(props, event["props"], self.edge_type["merge"])
                for node_id in key[:2]:
                    self.nodes.setdefault(node_id, {})
                if not self.is_expired(props, time_ms):
                    self.edges[key] = props

    def apply_step(self, step: dict, time_ms: float) -> None:
        if "events" in step:
            for event in step["events"]:
                self.apply_event(event, time_ms)
            return
        if not step["edge_type"]:
            self.edges = {}
        migrate_properties(self.nodes.values(), self.label, step["label"])
        migrate_properties(self.edges.values(), self.edge_type, step["edge_type"])
        self.label, self.edge_type = step["label"], step["edge_type"]
        self.edges = {key: r for key, r in self.edges.items() if not self.is_expired(r, time_ms)}

    def compute_result(self, template: str, name: str) -> list | str:
        """Returns the rows, or the error code."""
        is_node_query = template in ("nodes", "index")
        definition = self.label if is_node_query or template == "neighbors" else self.edge_type
        if not (definition and name in definition["props"] and (is_node_query or self.edge_type)):
            return "INVALID_QUERY"
        if is_node_query:
            rows = [[key, a.get("version"), a.get(name)] for key, a in self.nodes.items()]
        elif template == "neighbors":
            rows = [[key[0], self.nodes[key[0]].get(name)] for key in self.edges if key[1] == 0]
        else:
            rows = [[*key, r.get(name)] for key, r in self.edges.items()]
        if template in ("index", "neighbors"):
            rows = [row for row in rows if (row[-1] or 0) >= 3]
        elif template == "totals":
            values = [row[-1] or 0 for row in rows if row[1] == 0]
            rows = [[len(values), sum(values)]]
        return sorted(rows, key=repr)


def check_schema_changes(history: History, report: Report) -> None:
    steps, model, states = history.select("schema_step"), StepModel(), []
    for step in [{"events": [], "start": 0}, *steps]:
        model.apply_step(step, history.convert_to_wall_ms(step["start"]))
        states.append([model.compute_result(item["template"], item["name"]) for item in STATEMENTS])
    numbered_steps = list(enumerate(steps, 1))
    started = PrefixMaximum((step["start"], number) for number, step in numbered_steps)
    visible = PrefixMaximum((step["epoch"], n) for n, step in numbered_steps if step["epoch"])
    # An epoch cannot contain a step that began after the first reply of that epoch.
    first_reply_times, step_number = {}, 0
    reads = [read for read in history.select("schema_read") if read["status"] == 200]
    for read in sorted(reads, key=lambda read: (read["reply"]["epoch"], read["end"])):
        epoch = read["reply"]["epoch"]
        results = [
            sorted(result["rows"], key=repr) if "rows" in result else result["error"]["code"]
            for result in read["reply"]["results"]
        ]
        indexes = [  # check_errors examines the other results.
            index
            for index, result in enumerate(results)
            if isinstance(result, list) or result == "INVALID_QUERY"
        ]
        last_number = started.get(first_reply_times.setdefault(epoch, read["end"]))
        differences = {
            number: [
                (STATEMENTS[index]["query"], results[index], states[number][index])
                for index in indexes
                if results[index] != states[number][index]
            ]
            for number in range(max(step_number, visible.get(epoch)), last_number + 1)
        }
        matches = [number for number, difference in differences.items() if not difference]
        smallest_difference = min(differences.values(), key=len, default=None)
        if report.check("schema_change", bool(matches), epoch, smallest_difference):
            step_number = matches[0]
