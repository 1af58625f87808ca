#!/usr/bin/env python3
"""P13, P10 (D22, X3, X4): a 10 s pause of one partition stops freshness for the whole graph.

A default query that reads no paused replica ages with the pause, and nothing is acknowledged. A
query with max_staleness_ms stays fresh only by reading an epoch that is not closed. The control
pauses one of the partition's three replicas.
"""

import signal

from cluster_helper import run_script


def find_violation(cluster, is_control):
    cluster.configure_hosts(host_count=6, partitions=2)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    paused_ids, other_ids = cluster.fetch_placement()
    client = cluster.connect(other_ids[0])
    client.require_success("PUT", "/v1/schema", {"nodes": {"Card": {"id": "int"}}, "edges": {}})
    cluster.signal_nodes(paused_ids[:1] if is_control else paused_ids, signal.SIGSTOP)
    status, reply = client.post_events("other", [{"op": "noop"}], 1, "timeout_ms=10000")
    default = client.require_query("RETURN 1")
    bounded = client.require_query("RETURN 1", max_staleness_ms=2000)
    print(status, reply, default, bounded, sep="\n")
    if default["age_ms"] > 2000 or not bounded["closed"]:
        return (
            f"ingestion returned {status}; a default query has age_ms={default['age_ms']}; a "
            f"bounded one has closed={bounded['closed']}"
        )


run_script(__doc__, find_violation)
