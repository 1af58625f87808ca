"""Known bug D24: one request of node deletes within max_broadcast_bytes stalls the other clients.

60 partitions; the request deletes 300,000 nodes. --control sends as many edge deletes.
"""

import json
import time

from stress_helper import (
    CheckoutTraffic,
    Cluster,
    MIB,
    PAYMENTS_SCHEMA,
    make_account,
    make_transfer,
    run_script,
    summarize_reply,
)

NODE_COUNT = 300_000


def find_bug(binary, is_control):
    with Cluster(binary, flags=["--partitions", "60", "--sequencers", "3"]) as cluster:
        cluster.put_schema(PAYMENTS_SCHEMA)
        cluster.append_events(make_account(index) for index in range(NODE_COUNT))
        if is_control:
            events = [
                {
                    "op": "delete_edge",
                    **{
                        key: make_transfer(index, index, index)[key]
                        for key in ("type", "from", "to", "id")
                    },
                }
                for index in range(NODE_COUNT)
            ]
        else:
            events = [
                {"op": "delete_node", "label": "Account", "id": index}
                for index in range(NODE_COUNT)
            ]
        body = "\n".join(
            json.dumps({"seq": index + 1, **event}) for index, event in enumerate(events)
        ).encode()
        with CheckoutTraffic(cluster) as traffic:
            start = time.monotonic()
            result = cluster.send_request(
                "POST", "/v1/streams/deletes/events?timeout_ms=50000", body
            )
            print(
                f"{len(body) // MIB} MiB: {summarize_reply(result)} after "
                f"{time.monotonic() - start:.2f} s"
            )
        print(
            traffic.describe_delays(),
            "; peak MiB:",
            [cluster.read_memory_mib(node_id) for node_id in cluster.gateways],
        )
        return cluster.describe_exits() or (
            max(traffic.max_delay_s.values()) > 2 and traffic.describe_delays()
        )


run_script(find_bug)
