# Thresholds of the storage engine and its checkpoints

This records [commit 25a88fa](unreleased-work.md), which lacks the fixes of 0.2.1.

The values that the designs of [adjacency-layout.md](adjacency-layout.md), [lists-in-time-order.md](lists-in-time-order.md),
[update-costs.md](update-costs.md) and [checkpoints.md](checkpoints.md) arrived at, and the cases in which a fast path gives way to a scan.

## Versions

- The undo records of a node or block form a chain of at most 32 or 255 records. Beyond that they are found through an
  ordered index, which holds one version per epoch of each property or edge.
- An update does not copy long strings. A node keeps those above 256 bytes in their own allocations, and an edge's undo
  record points to those above 16 bytes. A replaced string is freed once the horizon has passed it.
- An edge whose id is above all earlier ids of its type needs no undo record: a read stops at its epoch's greatest id.
- Neither does an insert into a new list. Its row holds the epoch of the insert until the horizon has passed it.

A load keeps no versions for a type whose `int` ids increase in file order. Any other edge takes a few bytes more for one
retention period if its lists are new. An insert into an older list takes about 36 bytes more.

A worker thread makes memory resident 2 MB ahead of its use. Memory beyond a partition's first 2 MB
uses transparent huge pages if `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise` or `always`.

## Long lists

A type's time property must be among its first 27. A list counts as long from 16,384 edges, or fewer for a type with more than 11
properties. A window index serves a window of at most 2,048 edges and 1/128 of the list.

Totals are the count of each subtree, and the non-null count and exact sum of the type's first seven `int`, `float` and
`bool` properties. They serve a range of the time together with a filter on the first `bool` property. A read at an older
epoch reverts the list's later changes from a log. The result is the same, but takes a scan of the window, in these cases:

- There is any other filter, or the aggregate is `min` or `max`.
- The list has had more than 262,144 changes since the epoch, or more than half its length. An update counts twice.
- The window has a `float` that is not finite, or whose non-zero magnitude is outside 2^-44 to 2^84.
- The filter is `= false`, and the window also has nulls.
- A deleted neighbour's edge has the same time as about 10,000 others or more, until the next sweep.
- The node is split, and its owner has not yet swept the moved edges, or a node of the neighbours' label is split too.

## The sweep

| Garbage | Invisible because | Freed by |
| --- | --- | --- |
| Old versions | the horizon has passed them | unmapping the start of the undo log |
| A deleted node and its lists | its incarnation has ended | the sweep, after the horizon |
| Its edges in other nodes' lists | every partition holds a tombstone | the sweep, which then drops the tombstone; in a list with totals, the next maintenance steps |
| Expired edges | every scan filters by the epoch's timestamp | the sweep |

The sweep is one pass over the partition per retention period (`retention_ms`), spread over a quarter of that period. It
also merges small blocks and compacts memory. If that leaves over 1 MB of spare slabs, a second pass moves the
objects out of adjacent slabs, so that memory is released without splitting the other huge pages.
While a partition grows, a cheaper pass compacts its nodes and short lists whenever fragmentation has risen.
An idle partition with nothing to expire is not swept. Until the sweep,
`replica_half_edges` and the degrees that queries use for planning include dead edges; results never do.

## Replicated indexes

The leader decides from the sizes and the rates of about the last 30 s.

| Change | When |
| --- | --- |
| Demotion | The replicated indexes exceed `max_replicated_index_bytes`. The one with the fewest reads per byte goes first. |
| Demotion | A partition-local index has over twice the reads per byte and needs the room. |
| Demotion | Existing values change more than 50,000 times a second, plus 4 times for each read per storage node. |
| Promotion | The index fits within three quarters of the budget, and changes at under half of that rate. |

A promotion runs online, for one index at a time. The leader reads the existing values from the partitions and logs them in
pages of up to 64 KiB. It pauses while a resource limit stops growth, and a new leader starts it again.
Queries use the copy from the epoch that completes it.

The replicas of a storage node share one copy, which receives, logs and applies each change once. Each checkpoint holds the
values of its own epoch, so a replica can restart or move by itself. It then uses a copy of its own until the shared one has
all of its retained epochs. A restarting node loads all checkpoints at once if their copies fit in its memory. Otherwise it
loads them one at a time, each when the WAL's replay reaches its epoch.

## Checkpoints

A node receives one message per epoch, writes it with one `fdatasync`, and applies it meanwhile.
Epochs that arrive during a sync share the next one. An epoch without events for the node needs no
sync: it counts as durable at once and is written within 4 s, and the sequencers keep it until then.

A checkpoint is the state at the horizon, the oldest epoch that must stay readable. Later epochs
stay in the WAL, so `at_epoch` works across a restart of the whole cluster. A node writes
checkpoints when the WAL below the horizon is twice the WAL above it, and exceeds this threshold
times a random factor from 1 to 1.5:

```text
min(max(checkpoint_min_wal_bytes, checkpoint_wal_percent of the graph's size in memory),
    checkpoint_max_wal_bytes × replicas on the node / 2)
```

It spreads its partitions over up to 2 minutes, and writes each in slices of about 0.1 ms between
reads, at no more than `checkpoint_bytes_per_second`. It also pauses, so that waiting for the disk
takes only `checkpoint_disk_percent` of its time, unless it has written less than four times the
WAL's growth. None of these delays applies once the WAL below the horizon exceeds
`checkpoint_max_wal_bytes` per replica, which bounds the time of a restart, or while the round would otherwise end after that. A round also starts when
the disk is nearly full, or when deleted data is due.

The replay at start-up collects garbage whenever a partition has grown by an eighth. A chunk of a checkpoint holds at most 1 MiB,
and a backup divides an element with more than 8 MiB of strings into several entries.

## Following the log

A storage server moves to the next sequencer after 400 ms of silence, or sooner if reads ask for epochs that it has not received,
and returns when the first has recovered. If all sequencers that it knew have been replaced, it tries those of its configuration
file, and after 2 s asks the gateways. A delivery or a copy whose bytes keep arriving has no time limit.

- A copy is taken at the horizon. If the log after it outgrows the sequencers' budget,
  the next copy is taken at the closed epoch, and older epochs are then served only by its peers.
- A replica that is moved to another node stays for one retention period, to serve older epochs.
  A restart during that period removes it at once.
