"""The phases that follow the load. Every host derives its actions from one start time."""

import dataclasses
import time

EVENT_RATE = 250_000
QUERY_RATE = 40_000
PRODUCER_QUERY_RATE = 1_000
TIMEOUT_MS = 200
VARIANT_REPEAT_COUNT = 3

SILENT_SERVER_HEDGES = {
    "check_interval_us": 500,
    "hedge_deferred": 1,
    "hedge_silent_server": 1,
    "hedge_second_hold": 1,
}
VARIANTS: dict[str, dict[str, int]] = {
    "switches_off": {},
    "polling": {"poll_us": 5_000},
    "silent_server_hedges": SILENT_SERVER_HEDGES,
    "early_hedges": SILENT_SERVER_HEDGES | {"hedge_delay_us": 7_000},
    "polling_and_hedges": SILENT_SERVER_HEDGES | {"poll_us": 5_000},
    "two_replicas": {"extra_copy_count": 1},
    "older_epoch": {"epoch_lag_ms": 60},
    "client_repeats": {"client_hedge_us": 20_000},
}


@dataclasses.dataclass
class Phase:
    name: str
    seconds: float
    # If set, the producer begins a run with this multiple of EVENT_RATE. It lasts until the next.
    event_factor: float | None = None
    producer_arguments: tuple[str, ...] = ()
    switches: dict[str, int] = dataclasses.field(default_factory=dict)
    fault: str | None = None
    start_time: float = 0

    @property
    def end_time(self) -> float:
        return self.start_time + self.seconds


def create_rate_phases(event_factor: float, query_factors: list[float]) -> list[Phase]:
    return [Phase("transition", 9, event_factor)] + [
        Phase(
            f"events_x{event_factor}_queries_x{factor}",
            12,
            switches={"query_rate_percent": round(100 * factor)},
        )
        for factor in query_factors
    ]


def create_timetable(start_time: float, time_factor: float) -> list[Phase]:
    """time_factor shortens a rehearsal. It does not apply to the producer's transitions."""
    phases = [
        Phase("warm_up", 40, 1, ("--probe-rate", "100")),
        Phase("healthy", 185),
        Phase("transition", 16, 1),
    ]
    for _ in range(VARIANT_REPEAT_COUNT):
        for name, switches in VARIANTS.items():
            phases += [Phase("settling", 0.7, switches=switches), Phase(name, 4, switches=switches)]
    phases += [
        Phase("before_faults", 5),
        Phase("server_killed", 15, fault="kill_server"),
        Phase("server_restarting", 30),
        Phase("server_paused", 10, fault="pause_server"),
        Phase("server_resumed", 8),
        Phase("transition", 11, 1, ("--wait-accepted",)),
        Phase("partition_paused", 10, fault="pause_partition"),
        Phase("partition_resumed", 20),
        Phase("transition", 9, 1),
        Phase("hub_plain_scan", 20, fault="scan_plain"),
        Phase("hub_plain_scan_ended", 8),
        Phase("hub_costly_scan", 20, fault="scan_costly"),
        Phase("hub_costly_scan_ended", 12),
        *create_rate_phases(1, [2, 4]),
        *create_rate_phases(1.5, [1.5]),
        *create_rate_phases(2, [1, 2]),
        *create_rate_phases(4, [1, 4, 8]),
        Phase("transition", 10, 1),
        Phase("recovered", 12),
    ]
    for phase in phases:
        if phase.event_factor is None:
            phase.seconds *= time_factor
        phase.start_time = start_time
        start_time = phase.end_time
    return phases


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))
