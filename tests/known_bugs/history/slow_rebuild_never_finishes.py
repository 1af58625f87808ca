#!/usr/bin/env python3
"""P25, P102 (J8): under steady ingestion, a rebuild that is slower than the log never finishes.

One copy of the partition takes about 10 s, in which the log grows by more than three quarters of
max_log_bytes (16 MiB). The control keeps the default max_log_bytes.
"""

import shutil
import signal
import threading
import time

from cluster_helper import run_script

REBUILD_TIMEOUT_S, NODE_COUNT, BATCH_SIZE = 75, 10_000, 250


def build_events(first_seq):
    return [
        {
            "op": "upsert_node",
            "label": "Card",
            "id": seq % NODE_COUNT,
            "props": {"text": f"{seq:010}" * 100},
        }
        for seq in range(first_seq, first_seq + BATCH_SIZE)
    ]


def find_violation(cluster, is_control):
    settings = {} if is_control else {"max_log_bytes": 16 << 20}
    cluster.configure_hosts(
        partitions=1, retention_ms=2000, transfer_bytes_per_second=1 << 20, **settings
    )
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client, rebuilt_id, acknowledged_seqs = cluster.connect(), cluster.gateways[1], [0]
    schema = {"nodes": {"Card": {"id": "int", "props": {"text": "string"}}}, "edges": {}}
    client.require_success("PUT", "/v1/schema", schema)

    def produce_events():
        while True:
            seq = acknowledged_seqs[-1] + 1
            if client.post_events("cards", build_events(seq), seq)[0] == 200:
                acknowledged_seqs.append(seq + BATCH_SIZE - 1)
            time.sleep(0.08)

    threading.Thread(target=produce_events, daemon=True).start()
    time.sleep(20)
    cluster.signal_nodes([rebuilt_id], signal.SIGKILL)
    shutil.rmtree(cluster.directory / rebuilt_id)
    cluster.start_nodes([rebuilt_id])
    start_time = time.monotonic()
    time.sleep(2)
    while time.monotonic() < start_time + REBUILD_TIMEOUT_S:
        replicas = cluster.fetch_status()["partitions"][0]["replicas"]
        if all(replica["state"] == "serving" for replica in replicas):
            print(
                f"rebuilt in {time.monotonic() - start_time:.0f} s, with",
                cluster.read_log(rebuilt_id).count("copying partition"),
                "copies",
            )
            return None
        time.sleep(0.5)
    copy_count = cluster.read_log(rebuilt_id).count("copying partition")
    return f"the replica does not serve after {REBUILD_TIMEOUT_S} s and {copy_count} copies"


run_script(__doc__, find_violation)
