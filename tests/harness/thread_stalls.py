"""Stops single threads of a test's server with ptrace, as a hypervisor stops a virtual CPU."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL_THREADS = 0x40000000  # __WALL
EPOLL_PWAIT2_NUMBER = "441"

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


@contextlib.contextmanager
def stall_thread(thread_id: int) -> Iterator[None]:
    if libc.ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip(f"ptrace is not permitted: {os.strerror(ctypes.get_errno())}")
    try:
        libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, thread_id, None, None)


@contextlib.contextmanager
def stall_waiting_workers(pid: int) -> Iterator[int]:
    """Stalls each worker thread of `pid` that waits for events. Yields their number."""
    with contextlib.ExitStack() as stalls:
        stalled_count = 0
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stall:
                if not (task / "comm").read_text().startswith("worker-"):
                    continue
                stall.enter_context(stall_thread(int(task.name)))
                if (task / "syscall").read_text().split()[0] == EPOLL_PWAIT2_NUMBER:
                    stalls.push(stall.pop_all())
                    stalled_count += 1
        yield stalled_count
