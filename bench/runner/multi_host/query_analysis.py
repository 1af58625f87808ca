"""The queries' latency in each phase, its limit, and where the typical and slow queries waited."""

import collections
import json
import random
from typing import Any, Callable

from .request_trace import BUCKET_RATIO, READ_FLAGS
from .results import (
    RunResults,
    compute_mean_rates,
    compute_percentiles,
    list_intervals,
    list_round_trips,
    print_table,
)
from .timetable import Phase

Record = dict[str, Any]
FRACTIONS = (0.5, 0.9, 0.99, 0.999)
SIMULATED_QUERY_COUNT = 200_000
STAGES: dict[str, Callable[[Record], float]] = {
    "Driver, before sending": lambda r: r["send_delay_us"],
    "To the gateway and back": lambda r: r["latency_us"] - r["send_delay_us"] - r["gateway_us"],
    "Waiting for an epoch": lambda r: r["epoch_wait_us"],
    "Waiting for reads": lambda r: r["read_wait_us"],
    "Gateway, between reads": lambda r: r["execution_us"] - r["read_wait_us"],
    "Waiting for a witness": lambda r: r["gateway_us"] - r["epoch_wait_us"] - r["execution_us"],
    "Total": lambda r: r["latency_us"],
    "CPU time of operators": lambda r: r["cpu_us"],
    "First read": lambda r: r["first_read_us"],
    "Slowest read": lambda r: r["slowest_read_us"],
    "Hedge delay": lambda r: r["hedge_delay_us"],
}


def list_read_counts(record: Record) -> list[int]:
    return [count for index in range(1, 5) if (count := record[f"round_{index}_reads"])]


def compute_mean(records: list[Record], get_value: Callable[[Record], float]) -> float:
    total = sum(record["weight"] * get_value(record) for record in records)
    return total / max(1, sum(record["weight"] for record in records))


def compute_latencies_ms(histogram: collections.Counter) -> list[float]:
    values = [BUCKET_RATIO ** int(bucket) / 1000 for bucket in histogram]
    return compute_percentiles(values, FRACTIONS, histogram.values())


def classify_record(record: Record) -> str:
    """Names the longest stage, and for reads what happened to the slowest one."""
    stage = max(list(STAGES)[:6], key=lambda name: STAGES[name](record))
    if stage != "Waiting for reads":
        return stage
    flags = [name for name, bit in READ_FLAGS.items() if record["slowest_read_flags"] & bit]
    return f"{stage}: {' '.join(flags) or 'no flag'}; sent {min(record['slowest_read_sends'], 3)}x"


class QueryAnalysis:
    def __init__(self, results: RunResults, phases: list[Phase]) -> None:
        self.results = results
        self.phases = phases
        self.summaries = [json.loads(h.files["queries.json"]) for h in results.drivers.values()]
        self.seconds: dict[int, collections.Counter] = collections.defaultdict(collections.Counter)
        for summary in self.summaries:
            for second, histogram in summary["seconds"].items():
                self.seconds[int(second)].update(histogram)

    def list_entries(self, phase: Phase) -> list[dict[str, Any]]:
        index = self.phases.index(phase)
        return [summary["phases"][index] for summary in self.summaries]

    def merge_histograms(self, phases: list[Phase]) -> collections.Counter:
        histogram: collections.Counter = collections.Counter()
        for phase in phases:
            for entry in self.list_entries(phase):
                histogram.update(entry["histogram"])
        return histogram

    def list_answered_records(self, phases: list[Phase]) -> list[Record]:
        records = [
            dict(zip(sample["columns"], values), weight=sample["weight"])
            for phase in phases
            for entry in self.list_entries(phase)
            for sample in entry["samples"]
            for values in zip(*sample["columns"].values())
        ]
        return [record for record in records if not record["error"]]

    def get_second_range(self, phase: Phase) -> range:
        origin = self.phases[0].start_time
        return range(round(phase.start_time - origin), round(phase.end_time - origin))

    def count_failures(self, phases: list[Phase]) -> collections.Counter:
        """Maps the start of an error code and the gateway's index to a count."""
        seconds = {second for phase in phases for second in self.get_second_range(phase)}
        counts: collections.Counter = collections.Counter()
        for summary in self.summaries:
            for key, count in summary["failures"].items():
                second, code, gateway = key.split()
                if int(second) in seconds:
                    counts[code, int(gateway)] += count
        return counts

    def describe_phases(self, phases: list[Phase]) -> list[Any]:
        histogram = self.merge_histograms(phases)
        error_count = sum(e["error_count"] for phase in phases for e in self.list_entries(phase))
        second_p99s = [
            compute_latencies_ms(self.seconds[second])[2]
            for phase in phases
            for second in self.get_second_range(phase)
            if self.seconds[second]
        ]
        rates = [
            host.compute_rates(phase.start_time, phase.end_time)
            for phase in phases
            for host in self.results.servers.values()
        ]
        codes: collections.Counter = collections.Counter()
        for (code, _), count in self.count_failures(phases).items():
            codes[code] += count
        records = self.list_answered_records(phases)
        latencies_ms = [record["latency_us"] / 1000 for record in records]
        trips = list_round_trips(self.results.servers.values(), list_intervals(phases))
        return [
            (histogram.total() - error_count) / sum(phase.seconds for phase in phases),
            *compute_latencies_ms(histogram),
            max(second_p99s, default=0),
            *compute_percentiles(latencies_ms, [0.99], [record["weight"] for record in records]),
            *compute_percentiles(trips, (0.5, 0.99)),
            f"{error_count / max(1, histogram.total()):.4%}",
            *(
                sum(r[name] for r in rates) / len(rates) / 1000
                for name in ("cpu_busy", "cpu_steal")
            ),
            " ".join(f"{code}:{count}" for code, count in codes.most_common()),
        ]

    def print_phases(self) -> None:
        groups = collections.defaultdict(list)
        for phase in self.phases:
            if phase.name not in ("transition", "settling"):
                groups[phase.name].append(phase)
        repeats = [(k, [phase]) for k, group in groups.items() if len(group) > 1 for phase in group]
        for title, rows in (("by phase", list(groups.items())), ("in each repeat", repeats)):
            print_table(
                f"Queries {title}, in ms",
                "Phase, Answers/s, p50, p90, p99, p99.9, Worst second's p99, p99 of the answered, "
                "Round trip p50, p99, Failed, Busy cores per server, Withheld, Errors",
                ([name, *self.describe_phases(phases)] for name, phases in rows),
            )

    def rank_servers(self, phases: list[Phase]) -> list[str]:
        """Orders the servers' hosts by their mean round trip, the shortest first."""
        intervals, servers = list_intervals(phases), self.results.servers
        trips = {name: list_round_trips([host], intervals) for name, host in servers.items()}
        return sorted(trips, key=lambda name: sum(trips[name]) / max(1, len(trips[name])))

    def print_limit(self, phases: list[Phase], server_percent: int) -> None:
        """A round lasts as long as the slowest of its independently drawn round trips.

        They lead to the fastest server_percent of the servers. A query takes the rounds of one
        without forwarding, since the trace counts a forwarded tree as one read."""
        intervals, names = list_intervals(phases), self.rank_servers(phases)
        servers = self.results.select_hosts(names[: max(2, len(names) * server_percent // 100)])
        client_trips = list_round_trips(self.results.drivers.values(), intervals, servers)
        server_trips = list_round_trips(servers.values(), intervals, servers)
        records = self.list_answered_records([p for p in self.phases if p.name == "all_off"])
        generator = random.Random(1)
        shapes = generator.choices(
            [list_read_counts(record) for record in records],
            [record["weight"] for record in records],
            k=SIMULATED_QUERY_COUNT,
        )

        def draw_read(copy_count: int) -> float:
            return min(generator.choices(server_trips, k=copy_count))

        def simulate_queries(draw_round: Callable[[int], float]) -> list[float]:
            return [generator.choice(client_trips) + sum(map(draw_round, s)) for s in shapes]

        def draw_majority(member_count: int, reply_count: int) -> float:
            return sorted(generator.choices(server_trips, k=member_count))[reply_count - 1]

        def draw_acknowledgement() -> float:
            """To a gateway, to the leader, the commit, the close, and the close's commit."""
            placement = self.results.deployment.placement
            count = len(self.results.deployment.sequencer_hosts)
            commits_ms = sum(draw_majority(count - 1, count // 2) for _ in range(2))
            close_ms = max(draw_majority(len(ids), len(ids) // 2 + 1) for ids in placement)
            return generator.choice(client_trips) + draw_read(1) + commits_ms + close_ms

        distributions = {
            "Round trip from a driver": client_trips,
            "Round trip between servers": server_trips,
            "Query, one round trip per round": simulate_queries(lambda _: draw_read(1)),
            "Query, all its reads": simulate_queries(lambda n: max(draw_read(1) for _ in range(n))),
            "Query, the faster of two replicas for each read": simulate_queries(
                lambda n: max(draw_read(2) for _ in range(n))
            ),
            "Acknowledgement of one batch": [draw_acknowledgement() for _ in shapes[::10]],
        }
        print_table(
            f"The network's limit in {phases[0].name} on {server_percent}% of the servers, in ms",
            "Distribution, Count, p50, p90, p99, p99.9",
            ([k, len(v), *compute_percentiles(v, FRACTIONS)] for k, v in distributions.items()),
        )

    def print_stages(self, phases: list[Phase]) -> None:
        records = self.list_answered_records(phases)
        lower, upper, p90, p99 = compute_percentiles(
            [record["latency_us"] for record in records],
            (0.45, 0.55, 0.9, 0.99),
            [record["weight"] for record in records],
        )
        groups = [
            [record for record in records if start <= record["latency_us"] <= end]
            for start, end in ((lower, upper), (0, p90), (p99, float("inf")))
        ]
        figures: dict[str, Callable[[Record], float]] = {
            "Rounds": lambda record: len(list_read_counts(record)),
            "Reads": lambda record: sum(list_read_counts(record)),
            "Share whose slowest read was forwarded": lambda record: bool(
                record["slowest_read_flags"] & READ_FLAGS["forwarded"]
            ),
            "Edges": lambda record: record["edge_count"],
        }
        print_table(
            f"Mean time of an answered query in {phases[0].name}, in ms",
            "Stage, p45 to p55, Up to p90, Slowest 1%",
            [[k, *(compute_mean(g, get) / 1000 for g in groups)] for k, get in STAGES.items()]
            + [[k, *(compute_mean(g, get) for g in groups)] for k, get in figures.items()],
        )
        self.print_causes(phases, groups[-1])
        self.print_gateway_groups(phases, records)

    def print_gateway_groups(self, phases: list[Phase], records: list[Record]) -> None:
        """Groups the gateways by the CPU time that the hypervisor withheld from their hosts."""
        servers, hosts = self.results.servers, self.results.deployment.server_hosts
        steal = {name: compute_mean_rates(servers[name], phases)["cpu_steal"] for name in servers}
        names = sorted(steal, key=steal.__getitem__)
        failures = self.count_failures(phases)
        rows = []
        for start, end in ((0, 50), (50, 90), (90, 100)):
            group = names[len(names) * start // 100 : len(names) * end // 100]
            indexes = {hosts.index(name) for name in group}
            answered = [record for record in records if record["gateway"] in indexes]
            weights = [record["weight"] for record in answered]
            failure_count = sum(n for (_, gateway), n in failures.items() if gateway in indexes)
            trips = list_round_trips((servers[name] for name in group), list_intervals(phases))
            rows.append(
                [
                    f"{start} to {end}%",
                    sum(steal[name] for name in group) / len(group) / 1000,
                    100 * sum(weights) / sum(record["weight"] for record in records),
                    100 * failure_count / max(1, failures.total()),
                    *compute_percentiles(trips, (0.5, 0.99)),
                ]
            )
            for field in ("latency_us", "hedge_delay_us"):
                values = [record[field] / 1000 for record in answered]
                rows[-1] += compute_percentiles(values, (0.5, 0.99), weights)
        print_table(
            f"The gateways in {phases[0].name}, by withheld cores; times in ms",
            "Gateways, Withheld cores, % of answers, % of failures, Round trip p50, p99, "
            "Answer p50, p99, Hedge delay p50, p99",
            rows,
        )

    def print_causes(self, phases: list[Phase], slow_records: list[Record]) -> None:
        deployment = self.results.deployment
        hosts_by_number = {node.number: node.host for node in deployment.nodes}
        total = sum(record["weight"] for record in slow_records)
        shares: dict[str, collections.Counter] = collections.defaultdict(collections.Counter)
        for record in slow_records:
            for kind, key in (
                ("cause", classify_record(record)),
                ("template", record["template"]),
                ("gateway", deployment.server_hosts[record["gateway"]]),
                ("slowest read's first server", hosts_by_number.get(record["slowest_read_server"])),
            ):
                shares[kind][key] += 100 * record["weight"] / total
        for kind, counts in shares.items():
            rows = []
            for key, share in counts.most_common(12):
                rows.append([key, share])
                if host := self.results.servers.get(key):
                    rates = compute_mean_rates(host, phases)
                    trips = list_round_trips([host], list_intervals(phases))
                    rows[-1] += [rates["cpu_busy"] / 1000, rates["cpu_steal"] / 1000]
                    rows[-1] += compute_percentiles(trips, (0.5, 0.99))
            print_table(
                f"The slowest 1% in {phases[0].name}, by {kind}",
                "Key, %, Busy cores, Withheld cores, Round trip p50, p99",
                rows,
            )
