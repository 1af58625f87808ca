"""Commands that run in the background or as several shards."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import BINARY, run_command
from harness.holding_proxy import HoldingProxy


def start_command(*arguments) -> subprocess.Popen:
    return subprocess.Popen([BINARY, *map(str, arguments)], stdout=subprocess.PIPE, text=True)


def kill_command_at_request(address: str, target_text: str, passed_count: int, *arguments) -> None:
    """Kills the command once the gateway has executed more than `passed_count` such requests."""
    with HoldingProxy(address, target_text, passed_count) as proxy:
        with start_command(*arguments, "--url", proxy.url, "--threads", 1) as process:
            try:
                proxy.wait_for_held_reply()
            finally:
                process.kill()


def add_shard_options(commands: list[list]) -> list[list]:
    return [
        [*command, "--shard-count", len(commands), "--shard-index", index]
        for index, command in enumerate(commands)
    ]


def run_commands(commands: list[list], *common_arguments) -> list[subprocess.CompletedProcess]:
    """Runs all of `commands` concurrently. Each must succeed."""
    with ThreadPoolExecutor(len(commands)) as executor:
        return list(executor.map(lambda each: run_command(*each, *common_arguments), commands))
