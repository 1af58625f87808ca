# Keeping the aggregates of the other replicas ready

The aggregates of stored query sets were later [built in the background](aggregate-builds.md).

## Problem

Only reads build [tiles](partial-aggregates.md) and [sliding windows](sliding-distinct-counts.md), and a gateway reads one replica of each partition. If that replica fails,
its substitute has them only if other gateways send it the same queries. The gateway copied 1 in 256 reads to the other replicas, which did little:

- It cancelled a copy after the first slice, which neither builds tiles nor applies the changes of 256 reads.
- It copied no distinct count.
- A list that was read less than four times a second got no copy within the retention.

## Options

| Option | Verdict |
| --- | --- |
| Build the shapes of stored query sets for every long list | Their keys depend on parameters, and most long lists may never be read. It would serve no query outside a set. |
| A higher sampling rate, or one per start node | The gateway does not know which reads use stored aggregates, and would copy those of every small merchant. |
| A flag in the reply | A new wire format, and the gateway lacks the request of a forwarded hop. |
| **The replica forwards the read itself** | It knows which structure a read has used, and how stale the others' copy may be. |

## Design

Each tile set and window of a list with 128 blocks or more has a `WarmingSchedule`. It is due at intervals that double from 250 ms to a quarter of the retention, at most 10 s, and after 2,048 changes.
The replica then sends the sub-request, with its query text, to the partition's other replicas: as a background branch without a reply route, so it needs no new message and nobody cancels it.
A copy causes no further copy. Shorter lists are scanned in under half a millisecond, and stay cold.

## Measurements

Three servers with three replicas and 3 million payments. A query set with a filtered `avg` and `stDev` and a count of distinct devices ran for 8 s on the ten largest merchants through one gateway, whose server was then killed.
The first request for each merchant through another gateway, on a busy machine, without events:

| | `c94d669c` | With warming |
| --- | --- | --- |
| Edges read by the ten requests | 1,073,327 | 1,225 |
| Their CPU time, ms | 84 | 0.6 |
| Latency of the largest merchant's request, ms, in two runs | 31; 33 | 7.7; 2.9 |

## Not reached

- The cost of the copies under the full checkout load was not measured. Calculated for scale 1, each zone that serves queries copies about 300 reads/s, also if the others have the same queries.
- A copy goes to the replicas of the sub-request's own partition. A list that the sub-request reached in another partition is warmed only if those servers host that one too.
- A replica that restarts is warm again only after two copies, which takes up to 20 s.
