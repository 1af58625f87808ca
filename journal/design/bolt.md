# Bolt

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| When does a transaction fix its epoch? | At `BEGIN`, or at its first query | At the first query. Drivers pipeline `BEGIN` with `RUN`, so both are equally fresh, but the first query then goes through the same epoch choice as over HTTP, including the retry on a newer catalog. |
| Where are the options? | Parameters, or transaction metadata | Metadata. Unknown keys are ignored, unlike over HTTP, because applications put their own tags there. Ignoring all of them was wrong: `max_staleness` gave stale answers without an error. A key is now refused if it contains "staleness", or is within one or two edits of an option once case and punctuation are removed. |
| How does a JavaScript client get the epoch? | Top-level summary keys only; or also a notification | Both. The JavaScript driver copies only the keys that it knows into its summary. The notification costs about 130 bytes, and a client can turn it off by severity. |
| Is `DEADLINE_EXCEEDED` retried? | Neo4j's timeouts are client errors | It was transient at first, so that both protocols agreed, and drivers then retried a 50 ms timeout for 30 s. It is now a client error. Changing that one code was not enough: a query that waits for a fresh epoch until its timeout fails with `STALE_SNAPSHOT` or `UNAVAILABLE`. These count as timeouts after half of the client's timeout, and stay transient if they come at once. |
| Pipelined queries on one connection | Concurrent, as over HTTP, or one at a time | One at a time. A failure must turn the later messages into `IGNORED`, and drivers use a pool of connections anyway. |
| How does a driver notice a paused gateway? | TCP keep-alive, or the receive timeout hint | The hint, since the kernel of a paused process still acknowledges. It is 5 s, with a keep-alive each second: a shorter one would drop every pooled connection during a stall of a few seconds. |
| Which connection is closed when unfetched results exceed the total? | The newest, the largest, or the largest product of bytes and idle time | The product. With the newest, one stalled client blocks all others; the largest may be a client that is reading a large result at full speed. |
| Where is impersonation refused? | At `ROUTE`, or at `BEGIN` and `RUN` | At `BEGIN` and `RUN`. The JavaScript driver 4.4 reported the refused `ROUTE` as "No routing servers available". |
| Routing table | All gateways, or those that answer | Those that answer the status request and are not draining; all if none does, since drivers refuse an empty table. |

The JavaScript driver sends every number as a float, so integer options accept integral floats.

## Not done

`RESET` does not interrupt a running query, and Bolt over WebSocket (for drivers in a browser) is not
supported.
