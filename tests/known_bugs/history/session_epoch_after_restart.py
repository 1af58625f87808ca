#!/usr/bin/env python3
"""P5 (J26): after a restart with one partition down, a reconnecting client reads an older epoch.

The client reads an epoch whose close the log has not yet recorded. All nodes are killed, and
all but
one partition's replicas restart. The control restarts those replicas too.
"""

import signal

from cluster_helper import run_script, wait_until


def find_violation(cluster, is_control):
    cluster.configure_hosts(host_count=6, partitions=2)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    absent_ids, present_ids = cluster.fetch_placement()
    for _ in range(5):
        client = cluster.connect(present_ids[0])
        first_epoch = client.require_query("RETURN 1", max_staleness_ms=0)["epoch"]
        cluster.signal_nodes(list(cluster.nodes), signal.SIGKILL)
        cluster.start_nodes([n for n in cluster.nodes if is_control or n not in absent_ids])
        client = cluster.connect(present_ids[0])
        wait_until(lambda: client.run_query("RETURN 1")[0] == 200, "reply")
        second_epoch = client.require_query("RETURN 1")["epoch"]
        print(f"epoch {first_epoch} before the restart, {second_epoch} after it")
        if second_epoch < first_epoch:
            return f"on the same gateway, the client read epoch {first_epoch}, then {second_epoch}"
        if not is_control:
            cluster.start_nodes(absent_ids)
        cluster.wait_until_healthy()
    return None


run_script(__doc__, find_violation)
