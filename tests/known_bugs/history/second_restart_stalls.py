#!/usr/bin/env python3
"""With one sequencer down, a second restart before the next commit stops all writes.

n3 is dead. n1 and n2 are stopped, n1 is started and restarted, and then n2 is started. No disk is
changed. The control starts n1 only once.
"""

import signal
import time
from typing import Optional

from cluster_helper import LocalCluster, run_script

STALL_TIMEOUT_S = 20


def find_violation(cluster: LocalCluster, is_control: bool) -> Optional[str]:
    cluster.configure_hosts()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.connect()
    first_id, second_id, dead_id = cluster.sequencers
    time.sleep(1)
    cluster.signal_nodes([dead_id], signal.SIGKILL)
    client.require_events("s", [{"op": "noop"}], 1)
    cluster.signal_nodes([first_id, second_id], signal.SIGTERM)
    if not is_control:
        cluster.start_nodes([first_id])
        time.sleep(2)
        cluster.signal_nodes([first_id], signal.SIGTERM)
    cluster.start_nodes([first_id, second_id])
    deadline = time.monotonic() + STALL_TIMEOUT_S
    while time.monotonic() < deadline:
        if client.post_events("s", [{"op": "noop"}], 2, "timeout_ms=2000")[0] == 200:
            return None
    return f"no write for {STALL_TIMEOUT_S} s: {cluster.fetch_status().get('problems')}"


run_script(__doc__, find_violation)
