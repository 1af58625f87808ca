# The benchmark's production profile, and its generator and oracle at scale 100

## Problem

The standard workload has sequential edge ids, ordered times, no edge strings and 14,000 flags at scale 1. A server can
be fast on it and slow on real data. The generator and the oracle also had arrays over all elements. By their element
sizes, scale 100 needed 24 GB for the generator, and more for the oracle.

## Choices in the profile

| Question | Choice | Rejected option |
| --- | --- | --- |
| Which accounts have the 1.4 million flags? | 1% of the connected accounts, plus accounts without edges | Flagging every account of scale 1 makes nearly every flag test true. |
| What makes a merchant trend? | 4,000 inserts and 6,000 changes per second | With as many deletes as inserts, it never becomes large. |
| When does it change? | After a fixed number of payment ids | With a clock, a payment's merchant is no function of its id, so query threads would need the generator's state. The cost: below the peak rate, a period is longer than 30 s. |
| How do UUIDs map to payments? | 64 of their bits are an invertible hash of the id | A table in the oracle grows with the graph. |

The production profile draws its extra random numbers only in its own branches. Against a recording server, the 0.1.0
driver and the new one sent the same bytes for the standard profile: 496,000 load events, 1,000,000 stream events and
1,000 queries, with times taken relative to their batch. A unit test keeps a hash of the 0.1.0 generator's output.

## Memory at scale 100

- **Generator.** Its arrays are paged, and a page is a hash map until a tenth of it is written. One large hash map would
  stall the stream during each rehash.
- **Oracle.** It first computes bitmaps of the nodes that the sampled queries can reach, and then stores only their
  edges. Evaluating queries directly from the generator's functions would need less memory, but would share the
  generator's bookkeeping and its errors. A unit test compares the restricted oracle with one that stores everything.
- **Load.** Loaders share one fixed end time instead of each predicting it. Every loader then writes the same timeline,
  and no files need merging.

The first version gave the largest merchant 11,000 changes per second at scale 100 instead of 12,000. Its share of the
uniform draws falls with the scale, and the formula still used the share of scale 1.

## Peers at equal latency

The highest closed-loop throughput favours the server with the longest queue. The comparison now searches the number of
queries in flight under a p99 limit. That takes about 100 runs per server. Each driver process replays the stream so
far before it starts, so the total time would be quadratic; `epochgraph-bench steps` performs all runs in one process.
