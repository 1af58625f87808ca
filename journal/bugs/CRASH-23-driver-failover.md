# CRASH-23: Bolt drivers did not fail over

**Found by** a model tester of the clients. **Partly fixed.**

| How it showed | Cause | Result |
| --- | --- | --- |
| A cut-off gateway listed only itself, and kept the driver | The table came from its own status round | Fixed. A gateway that knows of no ready one gives a table for 1 s, and omits itself from the readers if it hears no other gateway. |
| Other gateways listed an unready one | Its readiness never left it | Fixed. Gateways announce it to each other every 500 ms and on each change. Silence of 2 s removes one. |
| The documented call needed the URL's gateway | Without a database name, a driver asks only that address | The documented call and the example name the database. A call without it is unchanged: drivers cache the name only from Bolt 5.8 on. |
| A new connection to a paused gateway blocked for 60 s | The kernel accepts it, and only a reply could carry a timeout hint | No server can fix it. The examples set the driver's timeout, and new tables omit that gateway. |

The first attempt listed the cut-off gateway as a reader and as the last router. The Python driver kept returning to it, and 42 of 75 queries failed.
The second omitted it from the routers, which caused [CRASH-40](CRASH-40-dead-routers.md). Gateways that are cut off together still get their share of the queries.

A server cannot shorten the wait for a paused gateway. The driver sends its handshake before it has heard anything from that process, and takes hints only per connection.
A shorter lifetime of the table, or a table with one reader, narrows the window but leaves it: any new pooled connection can meet the pause.
A listen backlog of 0 was tried, and the script still showed the wait; see [CRASH-54](CRASH-54-unresponsive-first-router.md) for its cost.

**Test.** `tests/clients/test_bolt_routing.py`; all three fail on 93a4d2e.

**Cost.** Message type 15, sent from cluster version 3 on, between all pairs of gateways. The only running gateway of several gets no
routed queries while it is unready.
