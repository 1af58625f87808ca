# Rounds of the age witness

## Problem

An age needs replies from two other hosts to requests that follow the query's arrival. One round ran at a time, so a query waited for up to two round trips, and a round's four messages
came to 2.2 per query. Under overload, fresh answers failed with `STALE_SNAPSHOT` because their witnesses' loops were late.

## Decision

The guarantee and the choice of witnesses are unchanged. A round starts at once if none is running. Otherwise it starts when that one is answered, or 1.2 ms after its first query.
While the storage servers take over 20 ms to answer, a round every 10 ms also goes to the sequencers, which run no queries.

| Three servers on 2 CPUs, 60,000 queries/s offered | `STALE_SNAPSHOT` |
| --- | --- |
| Before | 1.5% |
| Overlapping rounds | 0.8% |
| With the sequencers | 0.0%, 0.1%, 0.0% |

## Delaying a round was withdrawn

A round waited for a pause in the arrivals, of 200 µs per recent query of a round, within the 1.2 ms. Its code is in `8131a76d`. Measured with [the pipeline](apply-pipeline.md#measurements):

| Longest delay | Messages per query, one and two workers | Workers' cores | p50, ms | Queries/s of 16 clients |
| --- | --- | --- | --- | --- |
| 1.2 ms | 0.37, 0.77 | 5.4, 8.2 | 2.2, 1.5 | 10,000 |
| 0.5 ms | 0.65, 1.0 | 5.5, 8.5 | 1.8, 1.2 | |
| None | | | | 17,000 |

It met the target of 0.5 messages with one worker, but saved only 0.1 to 0.3 cores against the shorter delay, and cost a small pool 40% of its rate. The pause was meant to recognize such
a pool, whose clients send nothing until they have their answers. But its rounds had as many queries as those at peak. The chosen rule was not timed on an idle machine, and **misses the target**
unless a round trip takes about 1 ms.

## Not built

| Option | Reason |
| --- | --- |
| Uptimes in read replies | The read peer is only one witness, and shares the gateway's failure domain. |
| Rounds shared by a process's workers | It halves the messages of two workers, but each verification would wake the other thread. |
| Delaying rounds only while several workers are active | The balancer's state does not reach the gateway. It should keep both figures of the table. |
