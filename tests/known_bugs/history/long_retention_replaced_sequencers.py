#!/usr/bin/env python3
"""P42 (J12, D31, X24): at_epoch fails within retention_ms after sequencers copied the log.

retention_ms is one hour, and the input exceeds half of max_log_bytes (64 MiB). The control keeps
the default max_log_bytes.
"""

import shutil
import signal
import time

from cluster_helper import run_script

QUERY = "MATCH (a:Account {id: 0}) RETURN a.version"


def find_violation(cluster, is_control):
    settings = {} if is_control else {"max_log_bytes": 64 << 20}
    cluster.configure_hosts(retention_ms=3_600_000, **settings)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client, restarted_id = cluster.connect(), cluster.gateways[1]
    props = {"version": "int", "text": "string"}
    schema = {"nodes": {"Account": {"id": "int", "props": props}}, "edges": {}}
    client.require_success("PUT", "/v1/schema", schema)
    start_time, epochs = time.monotonic(), []
    for version in range(60):
        events = [
            {
                "op": "upsert_node",
                "label": "Account",
                "id": index,
                "props": {"version": version, "text": "x" * 1000},
            }
            for index in range(1000)
        ]
        epochs.append(client.require_events("accounts", events, version * 1000 + 1)["epoch"])
        time.sleep(0.1)
    time.sleep(3)
    for node_id in cluster.sequencers:
        cluster.signal_nodes([node_id], signal.SIGTERM)
        shutil.rmtree(cluster.directory / node_id / "sequencer")
        cluster.start_nodes([node_id])
        time.sleep(3)  # The status may predate the restart.
        cluster.wait_until_healthy()
    cluster.signal_nodes([restarted_id], signal.SIGTERM)
    cluster.start_nodes([restarted_id])
    cluster.wait_until_healthy()
    print("other gateway:", client.require_query(QUERY, at_epoch=epochs[0]))
    status, reply = cluster.connect(restarted_id).run_query(QUERY, at_epoch=epochs[0])
    print("restarted gateway:", status, reply)
    if status != 200:
        return (
            f"an epoch that is {time.monotonic() - start_time:.0f} s old gets "
            f"{reply['error']['code']} with retention_ms=3600000"
        )


run_script(__doc__, find_violation)
