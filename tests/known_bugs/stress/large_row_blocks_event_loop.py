"""Known bugs D15 and J17: returning one legal node of 176 MiB blocks the other clients.

--control returns only the node's id.
"""

import time

from stress_helper import (
    CheckoutTraffic,
    Cluster,
    MIB,
    PAYMENTS_SCHEMA,
    run_script,
    summarize_reply,
)


def find_bug(binary, is_control):
    with Cluster(binary) as cluster:
        properties = {f"text{index}": "string" for index in range(64)}
        cluster.put_schema(
            {
                "nodes": {
                    **PAYMENTS_SCHEMA["nodes"],
                    "Document": {"id": "int", "props": properties},
                },
                "edges": {},
            }
        )
        for index, name in enumerate(properties):
            text = "x" * (8 * MIB if index < 16 else MIB)
            cluster.append_events(
                [{"op": "upsert_node", "label": "Document", "id": 1, "props": {name: text}}]
            )
        time.sleep(5)
        with CheckoutTraffic(cluster) as traffic:
            start = time.monotonic()
            result = cluster.run_query(
                f"MATCH (d:Document {{id: 1}}) RETURN {'d.id' if is_control else 'd'}",
                timeout_ms=30_000,
            )
            print(f"{summarize_reply(result)} after {time.monotonic() - start:.2f} s")
        print(
            traffic.describe_delays(),
            "; peak MiB:",
            [cluster.read_memory_mib(node_id) for node_id in cluster.gateways],
        )
        return cluster.describe_exits() or (
            traffic.max_delay_s["query"] > 0.5 and traffic.describe_delays()
        )


run_script(find_bug)
