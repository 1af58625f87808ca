"""Puts the driver's threads on the CPUs that a pinned local cluster leaves to its clients.

See journal/design/benchmark-cpu-pinning.md."""

import contextlib
import itertools
import os
from pathlib import Path

# Above this many events per second, the generator and the producer need more than one CPU.
MAX_SHARED_CPU_EVENT_RATE = 500_000


def list_threads(pid):
    with contextlib.suppress(FileNotFoundError):
        return sorted(int(path.name) for path in Path(f"/proc/{pid}/task").iterdir())
    return []


def list_client_cpus(nodes):
    """Returns the CPUs on which no node's event loop may run; none for an unpinned cluster."""
    cpus = os.sched_getaffinity(0)
    for node in nodes:
        with contextlib.suppress(ProcessLookupError):
            cpus -= os.sched_getaffinity(node["pid"])
    return sorted(cpus) if nodes else []


def pin_driver(driver_pid: int, cpus: list[int], event_rate: float) -> None:
    """The first CPU is for the producer and the probes; the query clients get the others."""
    for thread_id, query_cpu in zip(list_threads(driver_pid), itertools.cycle(cpus[1:] or cpus)):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            name = Path(f"/proc/{driver_pid}/task/{thread_id}/comm").read_text().strip()
            if name == "generator" and event_rate > MAX_SHARED_CPU_EVENT_RATE:
                continue
            os.sched_setaffinity(thread_id, [query_cpu if name == "queries" else cpus[0]])
