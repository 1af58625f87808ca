#!/usr/bin/env python3
"""With one of three sequencers down, one wrong clock stops ingestion after a restart of the leader.

One sequencer is down, the other two are restarted one at a time, and the clock
of the follower steps
back by a day. The control does the restarts while the third sequencer still runs.
"""

import signal
import time
from typing import Optional

from cluster_helper import LocalCluster, run_script, wait_until

DAY_S = 86_400
SCHEMA = {
    "nodes": {"A": {"id": "int"}},
    "edges": {
        "E": {
            "endpoints": [["A", "A"]],
            "props": {"at": "timestamp"},
            "ttl": {"property": "at", "duration": "P1D"},
        }
    },
}


def find_violation(cluster: LocalCluster, is_control: bool) -> Optional[str]:
    cluster.configure_hosts()
    cluster.enable_clock_offsets()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client = cluster.connect()
    client.require_success("PUT", "/v1/schema", SCHEMA)
    *running_ids, stopped_id = cluster.sequencers
    time.sleep(1)
    if not is_control:
        cluster.signal_nodes([stopped_id], signal.SIGKILL)
    # Either may lead afterwards, so both are restarted, one at a time.
    for seq, node_id in enumerate(running_ids, 1):
        cluster.signal_nodes([node_id], signal.SIGTERM)
        cluster.start_nodes([node_id])
        time.sleep(2)
        wait_until(lambda: client.post_events("s", [{"op": "noop"}], seq)[0] == 200, "ingestion")
    if is_control:
        cluster.signal_nodes([stopped_id], signal.SIGKILL)
    client.require_events("s", [{"op": "noop"}], 3)

    leader_id = cluster.fetch_leader()
    cluster.shift_clocks(next(n for n in running_ids if n != leader_id), -DAY_S)
    time.sleep(36)
    ingest_status, ingest_reply = client.post_events("s", [{"op": "noop"}], 4)
    query_status, query_reply = client.run_query("RETURN datetime()")
    print(ingest_status, ingest_reply, query_status, query_reply, sep="\n")
    print(cluster.fetch_status().get("problems"))
    if "clock" in str(ingest_reply) or "clock" in str(query_reply):
        return f"with one wrong clock, ingestion gets {ingest_status} and datetime() {query_status}"
    return None


run_script(__doc__, find_violation)
