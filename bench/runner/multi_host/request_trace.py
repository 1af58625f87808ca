"""The shared-memory file of a traced build: its switches, and a driver's record of each query."""

import bisect
import collections
import math
import mmap
import random
import time
from pathlib import Path
from typing import Any

from .timetable import ALL_OFF, TIMEOUT_MS, Phase

SWITCH_NAMES = ["trace", "client_hedge_us", "query_rate_percent", *ALL_OFF]
# The gateway reports the fields from age_ms on. They are 0 for a failed query.
FIELD_NAMES = """scheduled_ns latency_us send_delay_us gateway template error position age_ms
    gateway_us epoch_wait_us execution_us read_wait_us cpu_us first_read_us slowest_read_us
    slowest_read_server slowest_read_flags slowest_read_sends hedge_delay_us
    round_1_reads round_2_reads round_3_reads round_4_reads edge_count""".split()
READ_FLAG_NAMES = "held token_denied deferred overdue refused forwarded branch_overdue".split()
READ_FLAGS = {name: 1 << index for index, name in enumerate(READ_FLAG_NAMES)}
# For each phase and driver, of the slowest TAIL_SHARE of the queries and of the others.
SAMPLE_COUNTS = {"healthy": 4000, "all_off": 600, "all_on": 600}
SAMPLE_COUNTS |= dict.fromkeys(("warm_up", "transition", "settling"), 0)
DEFAULT_SAMPLE_COUNT = 150
# In words of 8 bytes.
RECORD_COUNT_OFFSET = 48
RECORD_OFFSET = 64 + (1 << 14) * len(FIELD_NAMES)
MAX_RECORD_COUNT = 1 << 22
BUCKET_RATIO = 1.02
TAIL_SHARE = 0.02


def find_bucket(microseconds: float) -> int:
    return round(math.log(max(microseconds, 1), BUCKET_RATIO))


class ExperimentFile:
    def __init__(self, path: Path) -> None:
        with open(path, "a+b") as file:
            file.truncate(8 * (RECORD_OFFSET + MAX_RECORD_COUNT * len(FIELD_NAMES)))
            self.words = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    def set_switches(self, switches: dict[str, int]) -> None:
        """Turns off all other switches, except for the trace."""
        for index, name in enumerate(SWITCH_NAMES):
            self.words[index] = switches.get(name, int(name == "trace"))

    def get_field(self, name: str) -> list[int]:
        count = min(self.words[RECORD_COUNT_OFFSET], MAX_RECORD_COUNT)
        start, stride = RECORD_OFFSET + FIELD_NAMES.index(name), len(FIELD_NAMES)
        return self.words[start : start + count * stride : stride].tolist()

    def sample_records(self, indexes: list[int], count: int) -> dict[str, Any]:
        """Returns up to count records by column, and the number of queries that each represents."""
        chosen = sorted(random.sample(indexes, min(count, len(indexes))))
        columns = {
            name: [self.words[RECORD_OFFSET + index * len(FIELD_NAMES) + field] for index in chosen]
            for field, name in enumerate(FIELD_NAMES)
            if name not in ("scheduled_ns", "position")
        }
        return {"weight": len(indexes) / max(1, len(chosen)), "columns": columns}

    def summarize_queries(self, phases: list[Phase]) -> dict[str, Any]:
        """Counts every query in histograms, where a failure takes at least its timeout."""
        clock_offset = time.time() - time.monotonic()
        times = [clock_offset + value / 1e9 for value in self.get_field("scheduled_ns")]
        errors, gateways = self.get_field("error"), self.get_field("gateway")
        latencies = self.get_field("latency_us")
        start_times = [phase.start_time for phase in phases] + [phases[-1].end_time]
        indexes: dict[int, list[int]] = collections.defaultdict(list)
        by_second: dict[int, collections.Counter] = collections.defaultdict(collections.Counter)
        failures: collections.Counter[str] = collections.Counter()
        for index, wall_time in enumerate(times):
            second = math.floor(wall_time - start_times[0])
            if errors[index]:
                latencies[index] = max(latencies[index], 1000 * TIMEOUT_MS)
                code = errors[index].to_bytes(8, "little").rstrip(b"\0").decode()
                failures[f"{second} {code} {gateways[index]}"] += 1
            by_second[second][find_bucket(latencies[index])] += 1
            indexes[bisect.bisect(start_times, wall_time) - 1].append(index)
        summaries = []
        for phase_index, phase in enumerate(phases):
            ordered = sorted(indexes[phase_index], key=latencies.__getitem__)
            split = round(len(ordered) * (1 - TAIL_SHARE))
            count = SAMPLE_COUNTS.get(phase.name, DEFAULT_SAMPLE_COUNT)
            summaries.append(
                {
                    "histogram": collections.Counter(find_bucket(latencies[i]) for i in ordered),
                    "error_count": sum(errors[index] != 0 for index in ordered),
                    "samples": [
                        self.sample_records(part, count)
                        for part in (ordered[:split], ordered[split:])
                    ],
                }
            )
        return {"phases": summaries, "seconds": by_second, "failures": failures}
