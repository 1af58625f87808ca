"""Helper of the reproductions. Usage, from a checkout's root: python3 SCRIPT BINARY [--control]

Exit status: 1 while the bug exists, 0 when it does not, 2 on a harness error.
"""

import contextlib
import os
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path
from typing import Callable

os.environ["EPOCHGRAPH_BINARY"] = str(Path(sys.argv[1]).resolve())
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path("tests").resolve()))
IS_CONTROL = "--control" in sys.argv[2:]

Reproduction = Callable[[Path, contextlib.ExitStack], tuple[bool, str]]


def run_reproduction(reproduce_bug: Reproduction) -> None:
    """`reproduce_bug(directory, stack)` returns (has_bug, description)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="client-repro-"))
    try:
        with contextlib.ExitStack() as stack:
            has_bug, description = reproduce_bug(directory, stack)
    except Exception as error:
        traceback.print_exc()
        print(f"VERDICT: harness error ({error!r:.300})")
        sys.exit(2)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(f"VERDICT: {'BUG' if has_bug else 'no bug'}: {description}")
    sys.exit(1 if has_bug else 0)
