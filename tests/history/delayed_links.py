"""Delays packets on the loopback interface of a private network namespace, without netem.

Marked packets are routed into a TUN device. A process reads them, and writes each back later.
"""

import collections
import contextlib
import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from pathlib import Path
from typing import Iterator

from history.links import run_nft

DEVICE = "delay0"
PACKET_MARK = 77
MAX_PACKET_BYTES = 65535
POLL_INTERVAL_S = 0.001
MIN_NICENESS = -20
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000


def open_device() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def return_packets(descriptor: int, delay_s: float) -> None:
    """Runs until the standard input ends."""
    # On a busy machine, this process would otherwise add seconds to the delay.
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, MIN_NICENESS)
    os.set_blocking(descriptor, False)
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while not select.select([sys.stdin], [], [], POLL_INTERVAL_S)[0]:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            while True:
                packets.append((now + delay_s, os.read(descriptor, MAX_PACKET_BYTES)))
        while packets and packets[0][0] <= now + POLL_INTERVAL_S:
            os.write(descriptor, packets.popleft()[1])


@contextlib.contextmanager
def delay_packets(matches: list[str], delay_s: float) -> Iterator[None]:
    """Within the block, the packets of any of the nftables `matches` arrive `delay_s` later."""
    descriptor = open_device()
    for name, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
        for device in (DEVICE, "all"):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
    # With an IPv6 address as the only one off loopback, getaddrinfo would refuse IPv4 hosts.
    ipv6_setting = Path(f"/proc/sys/net/ipv6/conf/{DEVICE}/disable_ipv6")
    if ipv6_setting.exists():
        ipv6_setting.write_text("1")
    commands = [
        f"link set {DEVICE} up mtu {MAX_PACKET_BYTES} txqueuelen 10000",
        f"route add 127.0.0.0/8 dev {DEVICE} table {PACKET_MARK}",
        f"rule add priority 1 fwmark {PACKET_MARK} table {PACKET_MARK}",
        # The table of local addresses must come after that rule.
        "rule add priority 2 table local",
        "rule delete priority 0",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    command = [sys.executable, "-m", __name__, str(descriptor), str(delay_s)]
    directory = Path(__file__).parents[1]
    with subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[descriptor], cwd=directory):
        os.close(descriptor)
        rules = "".join(f"{match} meta mark set {PACKET_MARK}\n" for match in matches)
        run_nft(
            f"table ip delay {{ chain main {{ type route hook output priority 1;\n{rules}}}\n}}"
        )
        try:
            yield
        finally:
            run_nft("delete table ip delay")


if __name__ == "__main__":
    return_packets(int(sys.argv[1]), float(sys.argv[2]))
