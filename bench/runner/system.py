"""Paths, ports and facts about the machine."""

import os
import random
import signal
import socket
import sys
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / "build" / os.environ.get("PRESET", "release")
SERVER_PROGRAM = BUILD_DIRECTORY / "epochgraph"
DRIVER_PROGRAM = BUILD_DIRECTORY / "epochgraph-bench"
PROFILE_SCHEMAS = {
    "standard": REPOSITORY_ROOT / "bench" / "payments" / "schema.json",
    "production": REPOSITORY_ROOT / "bench" / "payments" / "production_schema.json",
    "checkout": REPOSITORY_ROOT / "bench" / "payments" / "checkout_schema.json",
}

# Below Linux's ephemeral range, so that no outgoing connection takes a chosen port.
PORT_RANGE = range(19000, 21000)


class BenchmarkError(Exception):
    """A failure that is reported to the user without a traceback."""


def log_progress(message):
    print(message, file=sys.stderr, flush=True)


def run_main(main):
    """Exits with the status of main(). SIGTERM and SIGHUP unwind it, so that its cleanup runs."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    try:
        sys.exit(main())
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)


def is_port_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("", port))  # Conflicts with a listener on any loopback address.
        except OSError:
            return False
    return True


def find_free_ports(port_count):
    """Returns the first of port_count consecutive free ports."""
    base_ports = list(PORT_RANGE[: max(1, len(PORT_RANGE) - port_count)])
    random.shuffle(base_ports)
    for base_port in base_ports:
        if all(is_port_free(base_port + offset) for offset in range(port_count)):
            return base_port
    raise BenchmarkError(f"no {port_count} consecutive ports are free in {PORT_RANGE}")


def get_cgroup_limit(name):
    """Returns the fields of a cgroup v2 limit, or None if it is absent or unlimited."""
    path = Path("/sys/fs/cgroup") / name
    fields = path.read_text().split() if path.exists() else ["max"]
    return None if fields[0] == "max" else [int(field) for field in fields]


def get_core_count():
    core_count = len(os.sched_getaffinity(0))
    if quota := get_cgroup_limit("cpu.max"):
        core_count = min(core_count, max(1, quota[0] // quota[1]))
    return core_count


def get_memory_bytes():
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([memory_bytes] + (get_cgroup_limit("memory.max") or []))


def describe_hardware():
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    models = [line.split(":")[1].strip() for line in lines if line.startswith("model name")]
    return {
        "cpu": models[0] if models else os.uname().machine,
        "cores": get_core_count(),
        "memory_gib": round(get_memory_bytes() / 2**30),
        "kernel": os.uname().release,
    }


def pin_command(command, cpu_list):
    """Restricts the command and its children to cpu_list, such as "0-7", unless that is None."""
    return [str(word) for word in (["taskset", "-c", cpu_list] if cpu_list else []) + command]
