"""The phases that follow the load. Every host derives its actions from one start time."""

import dataclasses
import time
import zlib

EVENT_RATE = 250_000
QUERY_RATE = 40_000
PRODUCER_QUERY_RATE = 1_000
TIMEOUT_MS = 200
VARIANT_REPEAT_COUNT = 3
# The analysis has the stages of their queries, and no snapshot of the metrics disturbs them.
TRACED_PHASES = ("healthy", "all_off", "all_on")

# The traced build has a switch no_NAME for each, which restores the behavior of 0.3.0.
PEAK_LOAD_MECHANISMS = (
    "withdrawal",
    "replica_choice",
    "forwarding",
    "standbys",
    "early_hedges",
    "leader_relief",
)
MECHANISMS = (*PEAK_LOAD_MECHANISMS, "load_shedding", "scan_threads")
ALL_OFF = {f"no_{name}": 1 for name in MECHANISMS}
VARIANTS: dict[str, dict[str, int]] = {
    f"only_{name}": ALL_OFF | {f"no_{name}": 0} for name in PEAK_LOAD_MECHANISMS
} | {"client_repeats": {"client_hedge_us": 20_000}}


@dataclasses.dataclass
class Phase:
    name: str
    seconds: float
    # If set, the producer begins a run with this multiple of EVENT_RATE. It lasts until the next.
    event_factor: float | None = None
    producer_arguments: tuple[str, ...] = ()
    # If set, that run sends its events only to this many of the fastest gateways.
    producer_gateway_count: int | None = None
    switches: dict[str, int] = dataclasses.field(default_factory=dict)
    fault: str | None = None
    start_time: float = 0

    @property
    def end_time(self) -> float:
        return self.start_time + self.seconds


def create_variant_phases(name: str, seconds: float, switches: dict[str, int]) -> list[Phase]:
    """Clients reconnect and hedge delays adapt during the first phase."""
    return [Phase("settling", 5, switches=switches), Phase(name, seconds, switches=switches)]


def create_comparison_phases() -> list[Phase]:
    """Each repeat has another order of the variants, so that none always follows the same one."""
    phases = []
    for repeat in range(VARIANT_REPEAT_COUNT + 1):
        phases += create_variant_phases("all_off", 12, ALL_OFF)
        phases += create_variant_phases("all_on", 12, {})
        if repeat < VARIANT_REPEAT_COUNT:
            for name in sorted(VARIANTS, key=lambda name: zlib.crc32(f"{repeat}{name}".encode())):
                phases += create_variant_phases(name, 7, VARIANTS[name])
    return phases


def create_rate_phase(
    event_factor: float, query_factor: float, disabled_mechanism: str | None = None
) -> Phase:
    name = f"events_x{event_factor}_queries_x{query_factor}"
    switches = {"query_rate_percent": round(100 * query_factor)}
    if disabled_mechanism:
        name += f"_no_{disabled_mechanism}"
        switches[f"no_{disabled_mechanism}"] = 1
    return Phase(name, 12, switches=switches)


def create_timetable(start_time: float, time_factor: float) -> list[Phase]:
    """time_factor shortens a rehearsal. It does not apply to the producer's transitions."""
    phases = [
        Phase("warm_up", 40, 1, ("--probe-rate", "100")),
        Phase("healthy", 90),
        Phase("transition", 12, 1),
        *create_comparison_phases(),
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
        Phase("hub_costly_scan_ended", 10),
        Phase("hub_scan_no_scan_threads", 12, switches={"no_scan_threads": 1}, fault="scan_plain"),
        Phase("settling", 6),
        *(create_rate_phase(1, factor) for factor in (2, 4, 8)),
        create_rate_phase(1, 8, "load_shedding"),
        Phase("transition", 9, 2),
        *(create_rate_phase(2, factor) for factor in (1, 2)),
        Phase("transition", 9, 4),
        *(create_rate_phase(4, factor) for factor in (1, 4, 8)),
        Phase("transition", 10, 1),
        Phase("recovered", 12),
        Phase("transition", 8, 1, producer_gateway_count=3),
        Phase("stream_through_fast_gateways", 12),
    ]
    for phase in phases:
        if phase.event_factor is None:
            phase.seconds *= time_factor
        phase.start_time = start_time
        start_time = phase.end_time
    return phases


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))
