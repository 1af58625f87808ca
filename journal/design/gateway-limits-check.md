# Check of the gateways under overload and faults

A model tester of the gateways ran the unchanged build of 6ba5c5ec as separate processes, on 8 CPUs of a shared machine. So the rates below are no benchmarks.

## Method

A client recorded each request and reply, and compared every answer with a closed-form model of one stream, at the reply's `positions`. It also checked sessions, `min_epoch`, `min_positions`, `age_ms` against its own record of accepted events,
`max_staleness_ms`, one epoch per Bolt transaction, and a counter that each checkout's event increments once. It sent single queries and query sets, pipelined, half-closed and abandoned, over HTTP and Bolt.

## Finds

| Id | Trigger | Harm | In 0.3.0 |
| --- | --- | --- | --- |
| CRASH-300 | A fault of 1 s, while round trips take over a tenth of the timeout or requests arrive in bursts | [Load shedding](load-shedding.md) keeps the fault's throughput as its reference, and still refused 85% of the load a minute later. | No |
| CRASH-304 | One of three gateways at 80 to 85% of their CPU quotas is slow for 4 s | Its [withdrawal](slow-machines.md) overloads the others, which often withdraw in turn. 6 to 38% still failed 30 to 50 s later. | No |
| CRASH-302 | A partition lacks its majority, and checkouts with events wait | They fill `max_pending_queries`, and 43% of the plain reads were refused. | Yes |
| CRASH-303 | Expensive queries at twice their capacity | None is refused, and the answers fall to 14 to 17% of the capacity. | Yes |
| PROMISE-301 | A gateway's round trips rise by 6 ms | It fails `/readyz` until it restarts. | No |

## What held

- Seven runs had 294 random faults and periods of overload: pauses, kills, stops, cut links, CPU quotas and stalled threads. Three used TLS, and four had concurrent schema changes, query set changes and cancellations.
  Of 8.1 million requests and 43 million checked answers, none had a wrong answer, age or count, or a lower epoch on one connection. No server crashed, and the workers were taken over thousands of times.
- 558 reconnecting requests read an older epoch. Those that were examined had reached a gateway that was cut off from the leader (WRONG-11). A gateway that resumed after a pause gave none in 80 requests.
- Under faults of one storage node or of the leader, no request failed or missed its deadline.
- A throttled gateway withdrew within 2 s, and returned within 0.5 s of another's death. The Python driver followed, and no query failed when a gateway stopped during a stall, with `shutdown_delay_ms` 11000.
- After 12 revocations of a token or a role, none of 18,125 later requests on busy connections was wrongly accepted.
- Abandoned queries ended after a second.

## Leads

- With over 1,024 pipelined requests, reading pauses, so the gateway does not notice that the client has closed the connection. Its queries were still running after 6 s.
- When all storage nodes are starved for 2 s, one healthy gateway withdraws for 7 s. It showed three times ([PROMISE-421](../bugs/PROMISE-421-starved-storage-withdraws-a-gateway.md)).
- Immediate retries of checkouts with events cut the answers to about 5,000 a second, against 20,000 without events. Those requests are refused only after parsing.
- By reading: `refuse_before_parsing` also refuses a request with events, if the connection's previous request had none and the same timeout ([PROMISE-420](../bugs/PROMISE-420-shedding-refuses-exempt-requests.md)).
- Not run: sites, Kafka sources, the JavaScript driver, a load balancer that routes each request, and cgroup version 2.
