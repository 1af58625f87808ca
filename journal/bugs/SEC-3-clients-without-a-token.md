# SEC-3: clients without a token blocked other clients

**Found by** model testers of the clients and of resource limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Incomplete `/readyz` bodies made ingestion fail with 429 | They filled `max_buffered_request_bytes` | They are discarded ([SEC-2](SEC-2-declared-body-size.md)). |
| Unread console files made large results fail with 429 | They filled the budget of unsent responses | One unsent response per such connection (SEC-2). |
| 900 idle connections had 49 of 50 new clients disconnected | Only a connection that had sent no byte yielded its descriptor | `EvictableSockets` lists the HTTP and Bolt connections of all workers that have never authenticated. The oldest are closed when descriptors are short, and at `max_connections` or `bolt_max_connections` if they are a second old. |

The first attempt evicted one socket for each descriptor above the threshold. The next connection took the freed number without
an eviction, so the count still grew. It now evicts a batch.

**Tests.** `test_connections_without_a_token_yield_to_new_clients`, and `tests/cluster/memory/test_client_memory.py`. They fail on 93a4d2e.

**Cost.** Near a limit, a load balancer's idle health-check connection may be closed.
