# Comparing the stored graph between replicas

## Problem

The digest hashed the effects of records, and a checkpoint carried it along. A sweep that purges a live edge, or a
checkpoint writer that omits one, left it unchanged, and a rebuild copied the damage. With those two defects planted
(`digest_producer_test.cc`), the record digest of a replica that the sweep has damaged still equals its peers'.

## Options

| Option | Result |
| --- | --- |
| A content hash that apply maintains | It says what the store should hold, not what it holds |
| Hash the whole partition at one epoch | 400 million half-edges take 6 to 8 s of CPU, extrapolated. Paced, that pins an epoch for minutes |
| A fixed share of the nodes per round | A small graph waits 512 rounds for a check that takes a millisecond |
| A share that follows each replica's size | Sizes include garbage, so replicas would choose different shares |
| Start with one of 512 shards, and double until the sample has 50,000 live elements | Chosen. The count is logical, so replicas agree without a message |

The epoch's timestamp selects the round, and the round with reversed bits selects the first shard. Consecutive samples of
any one size then cover all shards exactly once. The hash is a sum over elements, read through the same visibility rules
as a query. Unchanged blocks are hashed column by column. It costs 14 to 19 ns per half-edge, which would be 11 to 15 ms
every 4 s at production size. A shard with an unsplit hub takes longer, and the replica skips rounds until it is done.

## Checkpoints

Samples alone would let a bad checkpoint serve for up to 34 minutes. So the writer runs a hasher beside it, and the loader
hashes what it built. The hasher has its own position: sharing the writer's would save cache misses, but miss a skipped
node. In three alternating runs of `partition-bench --seconds 130 --hub-owner` on a busy machine, writing rose from 23 to
32 ns per half-edge to 45 to 57 ns, and the check added 14 to 19 ns to a load of 13 to 22 ns. A restart at production size
should therefore take about 7 s longer; that was not measured.

## Versions

The record digest had to change, because it hashed every stored string at each update. A running digest cannot change its
algorithm: replicas load checkpoints of different epochs, and would never agree again. It now restarts once a minute, at an
epoch that the timestamps determine. A replica that continues a digest of another version reports none until then.

When no majority agreed, all replicas used to stop. Now none does: the hash is new code that reads everything, and a fault
in it must not end all replicas.

## Left open

- Indexes are not hashed. They are rebuilt at each load, so their damage is not copied.
- A damaged replica that is copied before its shard's turn outvotes the intact one.
