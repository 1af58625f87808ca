#!/usr/bin/env python3
"""P21, P201 (J14, D23): a gateway with a saturated inbound link stays ready while queries fail.

Its host receives at most 3 Mbit/s, while a producer on another gateway sends about 4 Mbit/s to the
replicas. The control has no limit.
"""

import threading
import time

from cluster_helper import HostCluster, run_script

QUERY = "UNWIND range(1, 20) AS i MATCH (c:Card {id: i}) RETURN count(c.text)"
EVENTS = [
    {"op": "upsert_node", "label": "Card", "id": index, "props": {"text": "x" * 200}}
    for index in range(500)
]


def find_violation(cluster, is_control):
    cluster.configure_hosts()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    client, writer = cluster.connect(cluster.gateways[0]), cluster.connect(cluster.gateways[1])
    schema = {"nodes": {"Card": {"id": "int", "props": {"text": "string"}}}, "edges": {}}
    writer.require_success("PUT", "/v1/schema", schema)

    def produce_events():
        for seq in range(1, 10**6, len(EVENTS)):
            writer.post_events("cards", EVENTS, seq)
            time.sleep(0.08)

    threading.Thread(target=produce_events, daemon=True).start()
    if not is_control:
        cluster.limit_rate(cluster.nodes[cluster.gateways[0]]["host"], "inbound", 3000)
    time.sleep(2)
    end_time, samples = time.monotonic() + 15, []
    while time.monotonic() < end_time:
        is_ready = client.send_request("GET", "/readyz")[0] == 200
        samples.append((is_ready, client.run_query(QUERY, timeout_ms=50)[0] != 200))
        time.sleep(0.02)
    count = sum(is_ready and is_failed for is_ready, is_failed in samples)
    summary = f"/readyz passed and the next query failed in {count} of {len(samples)} samples"
    print(summary)
    return summary if count > len(samples) / 10 else None


run_script(__doc__, find_violation, HostCluster)
