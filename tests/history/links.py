"""Packet filters and rate limits on the loopback interface of a private network namespace."""

import contextlib
import functools
import subprocess
from typing import Iterator

LIMITED_CLASS = "1:1"


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_tc(*commands: str) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def add_table(name: str, hook: str, rules: str) -> None:
    run_nft(f"table ip {name} {{ chain main {{ type filter hook {hook} priority 0;\n{rules}}}\n}}")


@contextlib.contextmanager
def apply_action(table: str, hook: str, matches: list[str], action: str) -> Iterator[None]:
    """Within the block, applies the nftables `action` to the packets of any of `matches`."""
    add_table(table, hook, "".join(f"{match} {action}\n" for match in matches))
    try:
        yield
    finally:
        run_nft(f"delete table ip {table}")


@functools.cache
def add_queueing_discipline() -> None:
    """Never removed, because replacing a device's discipline drops packets of all connections."""
    run_tc("qdisc add dev lo root handle 1: htb")


@contextlib.contextmanager
def limit_rate(matches: list[str], rate_mbit: int) -> Iterator[None]:
    """The packets of `matches` share `rate_mbit` Mbit/s. Only one limit can exist at a time."""
    add_queueing_discipline()
    run_tc(
        f"class replace dev lo parent 1: classid {LIMITED_CLASS} htb rate {rate_mbit}mbit "
        "burst 128k cburst 128k quantum 66000",
    )
    with apply_action("limit_rate", "output", matches, f"meta priority set {LIMITED_CLASS}"):
        yield
