"""The reference graph: the semantics of docs/http-api.md, with no versions and no partitions."""

from collections import defaultdict

from history.merge_rules import merge_properties
from history.workload import (
    CELL_COUNT,
    MERGE_RULES,
    MERGED_PROPS,
    SHARED_HUB,
    SUPPRESSION_MS,
    TTL_MS,
)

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
        self.deadlines = {}  # node -> the lower and upper bound of the end of its suppression

    def apply_event(self, event: dict, earliest_ms: float, latest_ms: float) -> None:
        """The time of the event's epoch is between `earliest_ms` and `latest_ms`."""
        if event["op"] == "noop":
            return
        named_nodes = [event] if "label" in event else [event["from"], event["to"]]
        min_deadline, max_deadline = max(
            self.deadlines.get(parse_node(fields), (0, 0)) for fields in named_nodes
        )
        if event["op"].startswith("upsert") and latest_ms < min_deadline:
            # The other endpoint of an edge. Only probes have short deadlines, and none is adjacent
            # to another suppressed node.
            for node in map(parse_node, named_nodes):
                if node not in self.deadlines and not event.get("if_exists"):
                    self.nodes.setdefault(node, {})
            return
        if event.get("if_exists") and not self.has_element(event):
            return
        if event["op"] == "upsert_node":
            props = self.nodes.setdefault(parse_node(event), {})
            merge_properties(props, event.get("props", {}), MERGE_RULES)
        elif event["op"] == "delete_node":
            node = parse_node(event)
            if duration_ms := SUPPRESSION_MS.get(event.get("suppress_for")):
                self.deadlines[node] = (
                    max(min_deadline, earliest_ms + duration_ms),
                    max(max_deadline, latest_ms + duration_ms),
                )
            self.nodes.pop(node, None)
            for edge_type, target, edge_id in list(self.outgoing[node]):
                self.delete_edge(edge_type, node, target, edge_id)
            for edge_type, source, edge_id in list(self.incoming[node]):
                self.delete_edge(edge_type, source, node, edge_id)
        else:
            edge_type, edge_id = event["type"], event.get("id")
            source, target = parse_node(event["from"]), parse_node(event["to"])
            props = self.delete_edge(edge_type, source, target, edge_id)
            if event["op"] == "delete_edge":
                return
            if is_expired(props, earliest_ms):
                props = {}
            elif is_expired(props, latest_ms) and props.get("note") is not None:
                props["note"] = UNKNOWN
            merge_properties(props, event["props"], MERGE_RULES)
            props["may_be_suppressed"] = earliest_ms < max_deadline
            self.nodes.setdefault(source, {})
            self.nodes.setdefault(target, {})
            self.outgoing[source][edge_type, target, edge_id] = props
            self.incoming[target][edge_type, source, edge_id] = props

    def has_element(self, event: dict) -> bool:
        """`event` names a node, or an edge without a TTL."""
        if "label" in event:
            return parse_node(event) in self.nodes
        key = event["type"], parse_node(event["to"]), event.get("id")
        return key in self.outgoing[parse_node(event["from"])]

    def delete_edge(self, edge_type: str, source: tuple, target: tuple, edge_id) -> dict:
        self.incoming[target].pop((edge_type, source, edge_id), None)
        return self.outgoing[source].pop((edge_type, target, edge_id), {})

    def list_possible_ping_rows(self, probe_id: str) -> list:
        """An upsert is undecided if the observed epoch times do not order it with the deadline."""
        pings = self.outgoing["Probe", probe_id].values()
        min_count = sum(not props["may_be_suppressed"] for props in pings)
        return [[[count, count]] for count in range(min_count, len(pings) + 1)]

    def list_even_targets(self, node: tuple) -> list:
        """Returns the items to which `node` has a LINK with an even weight."""
        return [
            target
            for (_, target, _), props in self.outgoing[node].items()
            if target[0] == "Item" and props.get("weight") is not None and props["weight"] % 2 == 0
        ]

    def list_trail_ends(self, node: tuple, used_edges: tuple = ()) -> list:
        rows = [[node[1], len(used_edges)]] if used_edges else []
        for target in self.list_even_targets(node) if len(used_edges) < 3 else []:
            if (node, target) not in used_edges:
                rows += self.list_trail_ends(target, (*used_edges, (node, target)))
        return rows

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
            case "bulk_sum":
                return [[bulk_seq]]
            case "bulk_cell_sum":
                return [[len(range(params["value"] + 1, bulk_seq + 1, CELL_COUNT))]]
            case "merged_item":
                return [list(map(self.nodes[item].get, MERGED_PROPS))] if item in self.nodes else []
            case "merged_out_links" | "merged_in_links":
                adjacency = self.outgoing if template == "merged_out_links" else self.incoming
                return [
                    [b[1], *map(r.get, MERGED_PROPS)] for b, _, r in list_edges(adjacency, item)
                ]
            case "merged_neighbors":
                return [
                    [a[1], self.nodes[a]["total"], r.get("total")]
                    for a, _, r in list_edges(self.incoming, SHARED_HUB)
                    if self.nodes[a].get("status") == str(params["value"])
                    and (self.nodes[a].get("total") or 0) > 0
                ]
            case "by_status":
                matches = [a for a in items if self.nodes[a].get("status") == str(params["value"])]
                return [[a[1], self.nodes[a].get("total")] for a in matches]
            case "quantified_paths":
                return self.list_trail_ends(item)
            case "quantified_reach":
                reached = self.list_even_targets(item)
                for node in reached:
                    reached += [b for b in self.list_even_targets(node) if b not in reached]
                return [[node[1]] for node in reached]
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
