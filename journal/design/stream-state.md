# The sequencers' state with long streams, many streams and large batches

Figures are from single runs on loopback, on a 32-core virtual machine that also ran builds (load average 50 to 95).

## Replays far behind the position

Only the first and the last 100,000 events were compared, which is 0.4 s at 250,000 events/s. A producer that
reused older sequence numbers got 200, and nothing was stored.

| Option | Size for a billion events | Result |
| --- | --- | --- |
| A hash of every event | 4 GB | Too large |
| A hash of each block of 500 events | 8 MB | Detects one changed event, but only if a request holds a whole block, so never with small requests |
| **A hash of every 1,000th event** | 4 MB | Chosen. Independent of request boundaries, and reuses the hash that is already computed. |

## Many streams

Every 5 s each member copied its map of streams on the event loop and kept up to 32 copies. Each stream's
unfinished block of hashes, up to 4 KB, was copied too.

| 30,000 streams of 1,000 events, then 20 s idle | Memory growth | Highest `age_ms` |
| --- | --- | --- |
| 0.1.0 | 499 MB | 323 |
| `CopyOnWriteMap` | 0 MB | 21 |

With 100,000 streams, the longest iteration of any sequencer was 11 ms, and there was no election. Sharing only
the values of a `std::map` would still have copied 100,000 nodes. The map marks exclusive nodes with a generation
number, because `shared_ptr::use_count` does not order a write after another thread's reads.

The first run at that size still grew by 83 MB. The likely cause was a snapshot, which was built as a string
and then encoded into a second one. Written in 1 MiB chunks, a snapshot of 403 MB left the peak resident memory
at the 595 MB that ingestion had reached.

## Large batches

The guess was that hashing and scanning millions of events blocks the loop. It does not: 2.3 million noops
(63 MB of JSON) kept the leader busy for at most 40 ms. The cost is in copying 65 MB of strings, and a profile
of a follower put two thirds of its time in page faults. The leader copied the batch to hold it, to seal it and for
each follower, in one iteration of up to 191 ms, against an election timeout of 350 ms.

Each copy now has an iteration of its own, with heartbeats in between: 52 ms. A follower still copies the entry
once when it decodes it, which took 67 to 186 ms, and more under the profiler. No run had an election. Removing that
copy needs a transport that hands over its buffer.

## An invariant that was wrong

A new check required an entry's horizon to be at most its closed epoch. The data directory of 0.1.0 failed
it: a leader that has just started from a snapshot may know an older closed epoch than the snapshot's own.
