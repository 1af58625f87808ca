# Where the production profile spends CPU and memory

The figures are of code that led to [commit 25a88fa](unreleased-work.md).

All figures are from a 32-core virtual machine without hardware counters, with a load average of 25 to 100. Equal runs
differed by up to a factor of two, so compared builds ran at the same time, and small differences mean nothing.

## Profile of apply

A record costs 2.7 to 5 µs, against 1.0 to 1.8 µs on the standard profile. Prefetch instructions that wait for memory take
about a sixth, searches in blocks an eighth, and the undo chains of splitting blocks a twentieth. No other function has 5%.
A server alternates between 30 replicas, so it also misses the cache in the dictionaries: 4.5% of all its CPU time.
`partition-bench` hides most of that, because its one partition stays in the cache.

## Changes

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Linear hashing for the id and neighbour indexes: used bytes per edge | 89.8 | 86.2 | A |
| The same together with the [index of repeats](distinct-neighbors.md): µs per record | 5.2, 2.7 | 5.0, 2.8 | B |
| Prefetching a replicated property per block, 700,000 flags: `risky_neighbours`, storage µs | 26 | 11 | C |
| The same with 1,000 flags | 10.2 | 9.9 | C |
| Hash bits in the slots of the tombstone table: ns per node delete and replica | 211 | 152 | D |
| That, and one filter loop per swept block: ns per purged half-edge | 715 | 453 | D |

- A: `partition-bench --profile production --scale 0.1 --partitions 6 --flagged-accounts 1000 --hub-owner`, after the load.
- B: the same with `--scale 0.05 --partitions 3 --seconds 12`. The shorter descents pay for the new index, and no more.
- C: `query-bench --profile production --scale 0.04 --servers 2`. The coordinator's unchanged code was 1.6 times slower in
  the first run with 700,000 flags, so the gain is nearer 1.5 than 2.4 times.
- D: `partition-bench --scale 0.2 --partitions 12 --seconds 62`, which deletes a tenth of the cards at its end.

Two changes were not measured alone: the applier prefetches dictionary entries, and a replicated column has one Bloom filter
instead of 512 allocations.

An id entry had 16 bits of the neighbour's hash, for lists in which many edges share one id. Such edges now overflow into a
second set. A slot of the hash directory is still a tree, so a neighbour with a million edges keeps logarithmic updates.

## Wrong guesses

- Prefetching replicated values first gained nothing. `query-bench` kept one copy per partition, unlike a server, and the
  prefetch went to another copy than the read. It now shares one.
- Prefetching large blocks only into the second-level cache changed nothing.
- Blocks of 2,720 instead of 4,088 bytes cost 3.3 bytes per edge. Their effect on time was within the noise.

## Memory

One of 60 partitions at scale 1, without the largest merchant, after 70 s of the stream: 92.5 bytes per edge in the graph
(86.4 used), 8.9 in versions and 0.7 in property indexes. That is 102 instead of 105; the target is 96. The partition of the
largest merchant has 120. A process also holds the replicated values, the logs of list indexes and the repeats.

Not built, with estimated gains in bytes per edge: a UUID's second half under one endpoint only (7, but a read of the id from
the other end needs a round); undo records of the changed columns only (1); no branch ranges for text columns (2).

## Node deletes

Each of 180 replicas still hashes and records each delete, 27 µs in all with warm caches. A tombstone per server would need
an ordinal on every record, and was not built.
