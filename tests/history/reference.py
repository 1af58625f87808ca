"""The reference graph: the semantics of docs/http-api.md, with no versions and no partitions."""

from collections import defaultdict

from history.workload import CELL_COUNT, SHARED_HUB, TTL_MS

UNKNOWN = "unknown"  # A note that depends on an epoch time which no client has seen.


def parse_node(fields: dict) -> tuple:
    return fields["label"], fields["id"]


def is_expired(props: dict, time_ms: float) -> bool:
    return props.get("at") is not None and time_ms >= props["at"] + TTL_MS


def summarize_weights(edges: list) -> list:
    return [[len(edges), sum(props.get("weight") or 0 for _, _, props in edges)]]


class ReferenceGraph:
    def __init__(self):
        self.nodes = {}
        # node -> (type, neighbor, edge id) -> properties; both directions share the properties.
        self.outgoing, self.incoming = defaultdict(dict), defaultdict(dict)

    def apply_event(self, event: dict, earliest_ms: float, latest_ms: float) -> None:
        """The time of the event's epoch is between `earliest_ms` and `latest_ms`."""
        if event["op"] == "upsert_node":
            self.nodes.setdefault(parse_node(event), {}).update(event.get("props", {}))
        elif event["op"] == "delete_node":
            node = parse_node(event)
            self.nodes.pop(node, None)
            for edge_type, target, edge_id in list(self.outgoing[node]):
                self.delete_edge(edge_type, node, target, edge_id)
            for edge_type, source, edge_id in list(self.incoming[node]):
                self.delete_edge(edge_type, source, node, edge_id)
        elif event["op"] != "noop":
            edge_type, edge_id = event["type"], event.get("id")
            source, target = parse_node(event["from"]), parse_node(event["to"])
            props = self.delete_edge(edge_type, source, target, edge_id)
            if event["op"] == "delete_edge":
                return
            if is_expired(props, earliest_ms):
                props = {}
            elif is_expired(props, latest_ms) and props.get("note") is not None:
                props["note"] = UNKNOWN
            props.update(event["props"])
            self.nodes.setdefault(source, {})
            self.nodes.setdefault(target, {})
            self.outgoing[source][edge_type, target, edge_id] = props
            self.incoming[target][edge_type, source, edge_id] = props

    def delete_edge(self, edge_type: str, source: tuple, target: tuple, edge_id) -> dict:
        self.incoming[target].pop((edge_type, source, edge_id), None)
        return self.outgoing[source].pop((edge_type, target, edge_id), {})

    def compute_rows(self, statement: dict, time_ms: int, bulk_seq: int) -> list:
        template, params = statement["template"], statement["params"]
        item = "Item", params.get("id")
        items = (node for node in self.nodes if node[0] == "Item")

        def list_edges(adjacency: dict, node: tuple, edge_type: str = "LINK") -> list:
            return [
                (neighbor, edge_id, props)
                for (stored_type, neighbor, edge_id), props in adjacency[node].items()
                if stored_type == edge_type and not is_expired(props, time_ms)
            ]

        match template:
            case "constant":
                return [[1]]
            case "item":
                props = self.nodes.get(item)
                return [] if props is None else [[props.get("rank"), props.get("mark")]]
            case "out_links":
                return [[b[1], r.get("weight")] for b, _, r in list_edges(self.outgoing, item)]
            case "in_links":
                edges = list_edges(self.incoming, item)
                return [[b[1], r.get("weight"), self.nodes[b].get("rank")] for b, _, r in edges]
            case "two_hops":  # c == item would use one relationship twice.
                return [
                    [b[1], c[1], self.nodes[c]["mark"]]
                    for b, _, _ in list_edges(self.outgoing, item)
                    if b[0] == "Item"
                    for c, _, _ in list_edges(self.incoming, b)
                    if c != item and (self.nodes[c].get("mark") or 0) > 0
                ]
            case "out_leases" | "in_leases":
                adjacency = self.outgoing if template == "out_leases" else self.incoming
                edges = list_edges(adjacency, item, "LEASE")
                return [[b[1], edge_id, r.get("note")] for b, edge_id, r in edges]
            case "shared_hub":
                return summarize_weights(list_edges(self.incoming, SHARED_HUB))
            case "all_links":
                return summarize_weights(
                    [edge for node in self.nodes for edge in list_edges(self.outgoing, node)]
                )
            case "by_mark" | "by_rank":
                return [
                    [node[1]]
                    for node, props in self.nodes.items()
                    if node[0] == "Item" and props.get(template[3:]) == params["value"]
                ]
            case "added_label":
                props = self.nodes.get((f"Added{params['value']}", 1))
                return [[props["rank"]]] if props else []
            case "top_sources":
                degrees = [(-len(list_edges(self.outgoing, node)), node[1]) for node in items]
                return [[item_id, -degree] for degree, item_id in sorted(degrees)[:3] if degree]
            case "top_marks":
                marks = [(self.nodes[node].get("mark"), node[1]) for node in items]
                keys = sorted((-mark, item_id) for mark, item_id in marks if mark is not None)
                return [[-key, item_id] for key, item_id in keys[:3] if -key >= params["value"]]
            case "lease_count":  # A self-loop matches once.
                incoming = list_edges(self.incoming, item, "LEASE")
                outgoing = list_edges(self.outgoing, item, "LEASE")
                return [[len(outgoing) + sum(b != item for b, _, _ in incoming)]]
            case "bulk_in" | "long_expression":
                count = min(bulk_seq, CELL_COUNT)
                total = (2 * bulk_seq - count + 1) * count // 2
                return [[count, total]] if template == "bulk_in" else [[total + 50000]]
            case "bulk_top":
                return [[seq] for seq in range(bulk_seq, max(0, bulk_seq - 3), -1)]
            case "bulk_max":
                return [[bulk_seq or None]]
            case "bulk_window":
                lower_bound = max(0, params["bulk_seq"] - 100, bulk_seq - CELL_COUNT)
                return [[max(0, min(params["bulk_seq"], bulk_seq) - lower_bound)]]
            case "ranked_lessors":
                lessors = [node for node in items if list_edges(self.outgoing, node, "LEASE")]
                ranks = [self.nodes[node].get("rank") for node in lessors]
                return [[sum(rank is not None and rank >= params["value"] for rank in ranks)]]
            case "bulk_out":
                seq = bulk_seq - (bulk_seq - params["value"]) % CELL_COUNT
                return [[seq]] if seq > 0 else []
        raise ValueError(f"unknown template {template}")


def are_rows_equal(actual: list, expected: list) -> bool:
    """Ignores the order of rows. UNKNOWN, only ever in the last column, matches any value."""
    return len(actual) == len(expected) and all(
        left == right or (right[-1] == UNKNOWN and left[:-1] == right[:-1])
        for left, right in zip(sorted(actual, key=repr), sorted(expected, key=repr))
    )
