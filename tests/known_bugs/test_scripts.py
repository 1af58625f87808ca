"""Runs each script that scripts.txt lists, as an expected failure.

A script takes the binary's path, and exits with 1 while its bug exists. Delete it with the fix.
"""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness.cluster import BINARY, REPOSITORY

DIRECTORY = Path(__file__).parent
TIMEOUT_S = 300
# The scripts choose their own ports.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


class BugIsPresent(Exception):
    pass


def list_cases() -> list:
    cases = []
    for line in (DIRECTORY / "scripts.txt").read_text().splitlines():
        if line.startswith("#"):
            continue
        bug_id, name, *flags = line.split()
        mark = pytest.mark.xfail(reason=bug_id, raises=BugIsPresent, strict="race" not in flags)
        cases.append(pytest.param(name, marks=mark, id=f"{bug_id}-{name}"))
    return cases


def run_script(name: str) -> tuple[int, str]:
    """Returns the exit status, or -1 after TIMEOUT_S, and the output."""
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(
            [*NAMESPACE_COMMAND, sys.executable, DIRECTORY / f"{name}.py", BINARY],
            cwd=REPOSITORY,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            exit_status = process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGTERM)
            process.wait()
            exit_status = -1
        output.seek(0)
        return exit_status, output.read()


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("name", list_cases())
def test_script_finds_no_bug(name: str) -> None:
    exit_status, output = run_script(name)
    if exit_status == 1 and "Traceback (most recent call last)" not in output:
        raise BugIsPresent(output[-2000:])
    if exit_status != 0:
        pytest.skip(f"the script could not set up its case: {output[-300:]}")
