"""Puts the driver's threads on the CPUs that a pinned local cluster leaves to its clients.

See journal/benchmark-cpu-pinning.md."""

import contextlib
import itertools
import os
from pathlib import Path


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


def pin_driver(driver_pid, cpus):
    """The first CPU is for the producer and the probes; the query clients get the others."""
    for thread_id, query_cpu in zip(list_threads(driver_pid), itertools.cycle(cpus[1:] or cpus)):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            name = Path(f"/proc/{driver_pid}/task/{thread_id}/comm").read_text().strip()
            os.sched_setaffinity(thread_id, [query_cpu if name == "queries" else cpus[0]])
