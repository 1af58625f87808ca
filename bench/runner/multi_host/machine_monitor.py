"""Samples the kernel's counters of one host, and those of the run's processes, once a second."""

import collections
import contextlib
import json
import os
import time
from pathlib import Path

from .timetable import sleep_until

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")


def read_machine_counters() -> collections.Counter[str]:
    """Times are in milliseconds."""
    counters: collections.Counter[str] = collections.Counter()
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        counters["cpu_" + state] = int(ticks) * MS_PER_TICK
    for line in Path("/proc/diskstats").read_text().splitlines():
        name, *fields = line.split()[2:]
        if Path("/sys/block", name, "device").exists():
            counters["disk_read_kib"] += int(fields[2]) // 2
            counters["disk_write_kib"] += int(fields[6]) // 2
            counters["disk_busy"] += int(fields[9])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        counters[f"net_{name}_received_kib"] = int(fields[0]) // 1024
        counters[f"net_{name}_sent_kib"] = int(fields[8]) // 1024
        counters[f"net_{name}_sent_packets"] = int(fields[9])
        counters[f"net_{name}_drops"] = int(fields[3]) + int(fields[11])
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    counters["tcp_segments"] = int(tcp["OutSegs"])
    counters["tcp_retransmissions"] = int(tcp["RetransSegs"])
    return counters


def read_process_counters(name: str, pid: str) -> dict[tuple[str, str], int]:
    """Maps a counter's name and the id of its process or thread to its value."""
    fields = Path("/proc", pid, "stat").read_text().rpartition(")")[2].split()
    counters = {
        (f"{name}_user", pid): int(fields[11]) * MS_PER_TICK,
        (f"{name}_system", pid): int(fields[12]) * MS_PER_TICK,
    }
    for task in Path("/proc", pid, "task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            thread = "main" if task.name == pid else (task / "comm").read_text().strip()
            run_ns, queue_ns, slice_count = map(int, (task / "schedstat").read_text().split())
            counters[f"{name}/{thread}/running", task.name] = run_ns // 1_000_000
            counters[f"{name}/{thread}/queued", task.name] = queue_ns // 1_000_000
            counters[f"{name}/{thread}/slices", task.name] = slice_count
    return counters


def run_monitor(work_directory: Path) -> None:
    """Writes each second's growth of the counters. Names that end in _mib are gauges."""
    previous: dict[tuple[str, str], int] = {}
    with open(work_directory / "results/monitor.jsonl", "w", buffering=1) as output:
        while True:
            sleep_until(int(time.time()) + 1)
            sample = collections.Counter({"time": int(time.time())})
            current = {(name, ""): value for name, value in read_machine_counters().items()}
            for path in work_directory.glob("*.pid"):
                with contextlib.suppress(OSError):  # The process has ended.
                    pid = path.read_text()
                    page_count = int(Path("/proc", pid, "statm").read_text().split()[1])
                    sample[f"{path.stem}_mib"] = page_count * os.sysconf("SC_PAGE_SIZE") >> 20
                    current |= read_process_counters(path.stem, pid)
            for key, value in current.items():
                sample[key[0]] += value - previous.get(key, 0)
            if previous:
                print(json.dumps(+sample, separators=(",", ":")), file=output)
            previous |= current
