# Hub merging

The figures are of code that led to [commit 25a88fa](unreleased-work.md).

## Problem

A [split](hub-splitting.md) was permanent. A node that had been busy once cost every later query a request to each
partition, so the detector had to wait 5 s before it dared to split.

A split transfers nothing, because the neighbour's partition has the whole edge. A merge must transfer every edge, and a
replica may read no other partition. So the edges go through the log.

## Options

| Option | Verdict |
| --- | --- |
| The owner keeps its list up to date during the split | The owner then applies every update, which is what the split avoids. |
| The owner's replicas fetch the fragments directly | Their state would depend on peers and on timing, and a WAL replay could not reproduce it. |
| Stop ingestion during the copy | 80 s for 5 million edges. |
| Read all pages at one epoch, and replay everything since | Holds back garbage collection, and a replay is not exact once a TTL has elapsed. |
| Omit the changed edges from a page, as an [index promotion](replicated-indexes.md) does | Wrong here: an upsert may be partial or add to a sum, so the owner's row is incomplete. Reading them again never ends for an edge that changes in every epoch. |
| Read each page at the newest epoch, and replay the few upserts since | Chosen. |

Only the last was built.

## Mechanism

1. A catalog names one `merging_node`. From that epoch its owner also gets every record of it. Reads of a split node filter
   rows by placement already, so they skip the collected rows; checkpoints and graph hashes include them.
2. The leader reads pages of about 300 edges from up to 16 partitions at a time, and logs 6 MiB of them per second. A copy
   replaces the owner's row and bypasses the merge rules. The upserts since the page's epoch follow it; an edge that was
   deleted since is omitted. An edge that is once equal in both partitions stays equal.
3. A catalog without the node ends the merge. Older epochs still read the fragments until the horizon passes.

A new leader abandons a merge, because only its predecessor knew the changed edges. So does a leader after 60 s without
progress, or with 128 MiB of changes. The sweep then purges the copies, and the node is selected again later.

Each partition reports its share of each split node. A node is merged when its degree over `hub_split_degree`, plus four
times its update rate over `hub_split_updates_per_second`, stays below one half for half of `retention_ms`. Reports begin
when the horizon has passed the cutover.

## What the first design missed

Each has a test in `src/graph/hubs/hub_merge_test.cc`.

- Lists are in time order, so an update can move an edge behind the page cursor. Every edge that is upserted before its
  partition's scan ends is read again by identity.
- With `min` on the TTL property, the owner's partial row outlives the edge, which no page then contains. The same second
  read deletes it.
- A replay onto a row that has expired in the meantime starts from an empty row. Such an edge is read again.
- The owner may still have rows from before the cutover, depending on its sweep. It deletes them in the merge's first epoch,
  also from the fragments of other hubs. Waiting for the sweep would let a backup stall apply.
- Skipping foreign rows makes every read at the owner a scan, for the whole merge. The same had been true for a retention
  period after each split. The owner now builds a fragment like any other partition, as a cache that no checkpoint holds.

## Deletes and memory

Release 0.2.1 had meanwhile let a delete end a split, and had put splits under the memory limits.

| Option for a delete of the merging node | Verdict |
| --- | --- |
| Keep its split until the merge ends | If the merge is abandoned, the id stays in every catalog until another one ends. |
| End the merge in the delete's epoch | Chosen. The edges that the owner still lacks are those that the delete removes. |

The model test deletes merging nodes at random. The throttle charges each page like the upserts of its edges, and a replica without memory defers an epoch with
copies. A merge is abandoned when a storage server has no spare memory.

## Measurements

`scripts/bench --profile production --replicas 1 --storage-nodes 2`, 60 partitions, `retention_ms` 6,000: a run with
`--hub-rate 200000` split the largest merchant, and the next one, at 1,000 queries/s, contained its merge. Single runs on a host
with a load average of 16 to 40.

| Scale | Hub's edges | Events/s | Merge | Query p99 | Answers checked, wrong |
| --- | --- | --- | --- | --- | --- |
| 0.02 | 100,000 | 20,000 | 2.2 s | 1.6 ms | 673, 0 |
| 0.2 | 1,000,000 | 30,000 | 20.8 s | 3.9 ms | 1,009, 0 |

The rate limit sets that time. The owner could apply about six times as many copies, with nothing left for events.

## Tests

The partition's model test drives the production copier and page reader with random page sizes, delays and abandoned merges,
together with restarts, merge rules, suppressions and schema changes: 700 seeds passed with those, and 700 without. The
simulation proposes random nodes for splitting; 700 seeds passed, with 549 finished and 60 abandoned merges.

## Open

- One hub is merged at a time, and each merge needs two catalogs at least 200 ms apart.
- A hub stays split while one of its edges has more than 8 MiB of strings. Each attempt delays other merges by 60 s.
- If a split node has the label of a list's neighbours, that list has no window totals, and its owner scans the foreign rows.
