"""A random schema and history of events, and the graph after each batch of the history."""

import itertools
import random
from collections import Counter
from typing import Any

from harness.events import Node, delete_edge, delete_node, upsert_edge, upsert_node
from harness.model import EdgeKey, Graph

# Epoch n of an in-process cluster has the timestamp START_TIME_MS + n.
START_TIME_MS = 1_799_193_600_000
EPOCHS_PER_SNAPSHOT = 10
SNAPSHOT_COUNT = 4
# The seeds of a group share their query texts, because Neo4j spends most of its time on planning.
SEEDS_PER_GROUP = 5
TTL_MS = 3_600_000

LABELS = {"A": "int", "B": "string", "C": "int"}
EDGE_TYPES = {"E": None, "P": "int", "Q": "string"}
# Sums of `f` are exact in any order. `y` and `g` hold extreme values, and get no arithmetic.
PROPERTIES = {
    "x": "int",
    "f": "float",
    "s": "string",
    "b": "bool",
    "t": "timestamp",
    "y": "int",
    "g": "float",
}
UNDECLARED_PROPERTIES = {"C": "bg", "Q": "g"}
# Nodes per label, and events before the first snapshot.
SIZES = [(3, 40), (4, 60), (4, 100), (6, 90), (6, 140), (10, 180), (10, 300), (30, 600)] * 6
SIZES += [(150, 4000)] * 4 + [(600, 16_000)]
STRINGS = ["", "a", "a", "ab", "abc", "b", "b", "B a ", "é", "7", "1.5", "true", "a,b", "ab" * 12]
TIME_OFFSETS_MS = [0, 1, -1, 999, 60_000, -300_000, 3_600_000, -86_400_000, -6 * 86_400_000]
VALUES: dict[str, list] = {
    "x": [0, 1, 1, 2, 2, 3, 3, 4, 5, 7, -1, -3, 300],
    "f": [0.0, 0.25, 0.5, 1.0, 1.5, 2.0, 2.5, 3.0, -0.5, -2.75, 100.125],
    "s": STRINGS,
    "b": [True, True, False],
    "t": [START_TIME_MS + offset for offset in TIME_OFFSETS_MS] + [1_709_164_800_000],
    "y": [
        -(2**63),
        2**63 - 1,
        2**53 + 1,
        -(2**40),
        2**31,
        2**32 + 1,
        255,
        65_536,
        3,
        -1,
    ],
    "g": [5e-324, -1e-300, 0.1, 1e22, -1e22, 1.7976931348623157e308, 2.5, 1e-7, 12345678.9],
}


def has_fixed_clock(seed: int) -> bool:
    """If so, edges expire between the snapshots and queries read the time, so only an in-process
    cluster can replay the seed."""
    return seed // SEEDS_PER_GROUP % 2 == 1


def get_snapshot_epoch(snapshot_index: int) -> int:
    return (snapshot_index + 1) * EPOCHS_PER_SNAPSHOT


def assign_epochs(snapshot_index: int, batch: list[dict]) -> list[tuple[int, list[dict]]]:
    """Divides a batch between two epochs of an in-process cluster, around those of a split."""
    epoch, middle = get_snapshot_epoch(snapshot_index), len(batch) * 3 // 4
    return [(epoch - EPOCHS_PER_SNAPSHOT + 1, batch[:middle]), (epoch, batch[middle:])]


def is_expired(properties: dict, epoch: int) -> bool:
    start_ms = properties.get("since")
    return start_ms is not None and start_ms + TTL_MS <= START_TIME_MS + epoch


def get_property_names(label_or_type: str) -> list[str]:
    return [name for name in PROPERTIES if name not in UNDECLARED_PROPERTIES.get(label_or_type, "")]


class History:
    def __init__(self, seed: int):
        group_random = random.Random(f"shape {seed // SEEDS_PER_GROUP}")
        self.nodes_per_label, event_count = group_random.choice(SIZES)
        self.hub_share = group_random.choice([0.05, 0.2, 0.5])
        self.has_fixed_clock = has_fixed_clock(seed)
        self.random = random.Random(f"events {seed}")
        self.null_share = self.random.choice([0, 0.1, 0.25])
        self.hubs: list[Node] = [("A", 0), ("B", "a"), ("A", 1), ("C", 1)]
        self.schema = self.generate_schema()
        self.edge_numbers: dict[EdgeKey, int] = {}
        self.edge_keys: list[EdgeKey] = []
        self.batches = self.generate_batches(event_count)
        self.batches[0][:0] = [
            upsert_node((label, self.get_id(label, index)), **self.generate_properties(label))
            for label, index in itertools.product(LABELS, range(self.nodes_per_label))
        ]
        self.snapshots = self.compute_snapshots()

    def generate_batches(self, event_count: int) -> list[list[dict]]:
        return [
            [self.generate_event() for _ in range(event_count // (4 if index else 1))]
            for index in range(SNAPSHOT_COUNT)
        ]

    def generate_schema(self) -> dict:
        def shuffle_properties(label_or_type: str) -> dict:
            names = get_property_names(label_or_type)
            return {name: PROPERTIES[name] for name in self.random.sample(names, len(names))}

        schema: dict = {"nodes": {}, "edges": {}}
        for label, id_type in LABELS.items():
            index = list(shuffle_properties(label))[: self.random.choice([0, 2, 4, 7])]
            schema["nodes"][label] = {
                "id": id_type,
                "props": shuffle_properties(label),
                "index": index,
            }
        pairs = list(itertools.product(LABELS, LABELS))
        for edge_type, id_type in EDGE_TYPES.items():
            schema["edges"][edge_type] = {
                "endpoints": pairs[:1]
                + self.random.sample(pairs[1:], self.random.choice([3, 6, 8])),
                # `k` identifies the edge, so both databases can sort edges in the same order.
                "props": {**shuffle_properties(edge_type), "k": "int"},
                **({"id": id_type} if id_type else {}),
            }
        schema["edges"]["Q"]["props"]["since"] = "timestamp"
        schema["edges"]["Q"]["ttl"] = {"property": "since", "duration": f"PT{TTL_MS // 1000}S"}
        return schema

    def get_id(self, label: str, index: int) -> Any:
        if LABELS[label] == "int":
            return -index if index % 6 == 5 else index
        return ["a", "b", "ab" * 12, " ", "é"][index] if index < 5 else f"b{index}"

    def choose_id(self, label: str) -> Any:
        is_hub = self.random.random() < self.hub_share
        return self.get_id(label, self.random.randrange(2 if is_hub else self.nodes_per_label))

    def choose_node(self, label: str = "") -> Node:
        label = label or self.random.choice(list(LABELS))
        return (label, self.choose_id(label))

    def generate_properties(self, label_or_type: str, is_update: bool = False) -> dict:
        return {
            name: None
            if self.random.random() < self.null_share
            else self.random.choice(VALUES[name])
            for name in get_property_names(label_or_type)
            if not is_update or self.random.random() < 0.4
        }

    def generate_edge_key(self) -> EdgeKey:
        edge_type = self.random.choice("EEPPQ")
        labels = self.random.choice(self.schema["edges"][edge_type]["endpoints"])
        source, target = map(self.choose_node, labels)
        number = self.random.randrange(self.nodes_per_label)
        key = (edge_type, source, target, {"P": number, "Q": f"q{number}"}.get(edge_type))
        self.edge_numbers.setdefault(key, len(self.edge_keys))
        self.edge_keys.append(key)
        return key

    def generate_ttl_start(self) -> Any:
        if not self.has_fixed_clock or self.random.random() < 0.4:
            return self.random.choice([None, 10**12, 10**13, 10**13])
        epoch = get_snapshot_epoch(self.random.randrange(SNAPSHOT_COUNT + 1))
        return START_TIME_MS - TTL_MS + epoch + self.random.choice([-1, 0, 1])

    def generate_event(self) -> dict:
        draw = self.random.random()
        if draw < min(0.01, 0.05 / self.nodes_per_label):
            return delete_node(self.choose_node())
        if draw < 0.18:
            node = self.choose_node()
            return upsert_node(node, **self.generate_properties(node[0], draw < 0.12))
        is_update = draw < 0.4 and bool(self.edge_keys)
        key = self.random.choice(self.edge_keys) if is_update else self.generate_edge_key()
        if draw < 0.28:
            return delete_edge(*key)
        properties = {**self.generate_properties(key[0], is_update), "k": self.edge_numbers[key]}
        if key[0] == "Q":
            properties["since"] = self.generate_ttl_start()
        return upsert_edge(*key, **properties)

    def compute_snapshots(self) -> list[Graph]:
        graph, snapshots = Graph(), []
        for index, batch in enumerate(self.batches):
            for epoch, events in assign_epochs(index, batch):
                graph.edges = {
                    key: props for key, props in graph.edges.items() if not is_expired(props, epoch)
                }
                for event in events:
                    graph.apply_event(event)
                    if is_expired(event.get("props", {}), epoch):
                        graph.apply_event({**event, "op": "delete_edge"})
            snapshots.append(Graph(graph.nodes, graph.edges))
        return snapshots

    def compute_mean_degrees(self) -> tuple[float, float]:
        """Returns the mean degree of a random node, and that of a random edge's endpoint."""
        graph = self.snapshots[-1]
        degrees = Counter(node for key in graph.edges for node in key[1:3]).values() or [1]
        total = sum(degrees)
        return total / len(graph.nodes), sum(degree**2 for degree in degrees) / total
