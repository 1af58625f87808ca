"""CPU time and resident memory of local processes, from /proc."""

import collections
import contextlib
import os
import threading
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")

Usage = collections.namedtuple("Usage", "role cpu_seconds private_bytes shared_bytes")


def read_usage(pid, role):
    """Returns None if the process is gone or a zombie."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        _, resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
    except (FileNotFoundError, ProcessLookupError):
        return None
    if fields[0] == "Z":
        return None
    cpu_seconds = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return Usage(role, cpu_seconds, (resident - shared) * PAGE_BYTES, shared * PAGE_BYTES)


def read_cluster_usage(cluster, driver_pid=None):
    """Returns {pid: Usage} for the live processes."""
    roles = {node["pid"]: "+".join(node["roles"]) for node in cluster.get_nodes()}
    if driver_pid:
        roles[driver_pid] = "driver"
    return {pid: usage for pid, role in roles.items() if (usage := read_usage(pid, role))}


def read_thread_cpu_seconds(usages: dict) -> dict[tuple[str, str], float]:
    """Returns the CPU time by role and thread id, for the processes of read_cluster_usage."""
    cpu_seconds = {}
    for pid, usage in usages.items():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                if thread_usage := read_usage(f"{pid}/task/{thread_id}", usage.role):
                    cpu_seconds[usage.role, thread_id] = thread_usage.cpu_seconds
    return cpu_seconds


def sum_resident_bytes(usages):
    """Returns resident bytes by role. File-backed pages, which hold the program, count once."""
    private_bytes, shared_bytes = collections.Counter(), collections.Counter()
    for usage in usages.values():
        private_bytes[usage.role] += usage.private_bytes
        shared_bytes[usage.role] = max(shared_bytes[usage.role], usage.shared_bytes)
    return dict(private_bytes + shared_bytes)


def read_machine_cpu_seconds():
    """Returns the busy time of all cores, and the part of it that a hypervisor withheld."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    busy_ticks = sum(ticks) - ticks[3] - ticks[4]
    return {"machine": busy_ticks / TICKS_PER_SECOND, "stolen": ticks[7] / TICKS_PER_SECOND}


class ResourceMonitor(threading.Thread):
    """Takes one sample per second, for second_count seconds or until stop_event is set."""

    def __init__(self, cluster, second_count, driver_pid=None, stop_event=None):
        super().__init__(daemon=True)
        self.cluster = cluster
        self.second_count = second_count
        self.driver_pid = driver_pid
        self.stop_event = stop_event or threading.Event()
        self.samples = []
        self.cpu_seconds = collections.Counter()  # By (role, pid).
        self.busiest_thread_cores = collections.Counter()  # By role.

    def run(self):
        # A sample of 180 processes takes milliseconds, for which no server may wait.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        start_time = time.monotonic()
        start_seconds = read_thread_cpu_seconds(read_cluster_usage(self.cluster, self.driver_pid))
        self.take_samples(start_time)
        end_seconds = read_thread_cpu_seconds(read_cluster_usage(self.cluster, self.driver_pid))
        duration = time.monotonic() - start_time
        for (role, thread_id), cpu_seconds in end_seconds.items():
            cores = (cpu_seconds - start_seconds.get((role, thread_id), 0)) / duration
            self.busiest_thread_cores[role] = max(self.busiest_thread_cores[role], cores)

    def take_samples(self, start_time: float) -> None:
        previous_time = time.monotonic()
        previous_usages = read_cluster_usage(self.cluster, self.driver_pid)
        previous_machine_seconds = read_machine_cpu_seconds()
        for second in range(self.second_count):
            if self.stop_event.wait(start_time + second + 1 - time.monotonic()):
                return
            now, machine_seconds = time.monotonic(), read_machine_cpu_seconds()
            usages = read_cluster_usage(self.cluster, self.driver_pid)
            cores: dict[str, float] = collections.defaultdict(float)
            for pid, usage in usages.items():
                previous = previous_usages.get(pid)
                cpu_seconds = usage.cpu_seconds - (previous.cpu_seconds if previous else 0)
                self.cpu_seconds[usage.role, pid] += cpu_seconds
                cores[usage.role] += cpu_seconds / (now - previous_time)
            for name, seconds in machine_seconds.items():
                cores[name] = (seconds - previous_machine_seconds[name]) / (now - previous_time)
            self.samples.append(
                {"cpu_cores": dict(cores), "resident_bytes": sum_resident_bytes(usages)}
            )
            previous_time, previous_usages = now, usages
            previous_machine_seconds = machine_seconds

    def summarize_samples(self):
        sample_count = max(1, len(self.samples))
        cores, busiest_cores = collections.Counter(), collections.Counter()
        for (role, _), cpu_seconds in self.cpu_seconds.items():
            cores[role] += cpu_seconds / sample_count
            busiest_cores[role] = max(busiest_cores[role], cpu_seconds / sample_count)
        server_cores = sum(value for role, value in cores.items() if role != "driver")
        machine_cores = sum(sample["cpu_cores"]["machine"] for sample in self.samples)
        stolen_cores = sum(sample["cpu_cores"]["stolen"] for sample in self.samples)
        return {
            "server_cpu_cores": server_cores if self.cluster.get_nodes() else None,
            "machine_cpu_cores": machine_cores / sample_count,
            "stolen_cpu_cores": stolen_cores / sample_count,
            "cpu_cores": dict(cores),
            "busiest_process_cpu_cores": dict(busiest_cores),
            "busiest_thread_cpu_cores": dict(self.busiest_thread_cores),
        }
