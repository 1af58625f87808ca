# The cost of a record

## Problem

On the production profile apply cost 3.7 µs per record, against an estimated floor of 0.6, and no function had a tenth of that. A node delete cost
six new edges, and the index check had been made up to ten times rarer to save CPU time.

`partition-bench` hid most of this, because its one partition stays in the cache. `apply-bench` alternates between the 30 replicas of one server.
It gave 3.5 to 4.0 µs, and its profile had the same leading functions as a cluster's.

All times are from a busy 32-core virtual machine, with the compared builds running at the same time. Equal runs differ by 10%, so they are not for quoting.
Instruction counts are from callgrind on `apply-bench --profile production --flagged-accounts 1000 --scale 0.02 --partitions 12 --seconds 1`.

## The wrong guess

I expected cache misses, as the earlier entries did, and planned checksums per row and writes that touch only part of a block. But a record took
**15,300 instructions**. In a paired test, which switched the variant from one replica to the next within a process, no change of the prefetching mattered:

| Variant, four runs | Time, relative to steps of 4,000 units |
| --- | --- |
| Steps of 1,000 units | 0.97 to 0.99 |
| Prefetching only 512 bytes of a block | 0.98 to 0.99 |
| Groups of 2 records instead of 4; of 8 | 1.00 to 1.02; 0.98 to 1.00 |
| Prefetching a quarter of a branch's keys | 1.00 to 1.01 |
| Prefetching the replica's layouts and dictionaries as an epoch begins | 0.99 to 1.00 |

Separate processes had shown 12% for the last row, which was noise. Huge pages for the whole heap stayed within that noise in nine pairs. None of these was kept.
Fetching a block and hashing it twice is now about a sixth of a record, so a checksum per row cannot gain much, and every read would pay for it.

## Changes

| Change | Instructions per record, before | After |
| --- | --- | --- |
| Checksums of AES rounds instead of XXH3, and no block verified twice for one lookup | 2,650 | 680 |
| Searches: one descent per write, one field per comparison, and packed slots in the id and neighbour indexes | 2,000 | 630 |
| One pass tests and encodes a row; a decode reads the descriptors in order | 1,300 | 510 |
| Undo records are written through a pointer | 590 | 250 |
| A delete releases the strings of the row that it has decoded | 410 | 220 |
| UUIDs are parsed as vectors | 270 | 110 |
| A string is hashed once instead of five times; the first row has the rest of that gain | 520 | 350 |
| All of these, with smaller ones | 15,350 | 9,860 |
| The removal of branch totals, inlined undo appends and less copying of prefetch targets | 9,860 | 9,220 |

The record digest is unchanged on the same stream.

| `apply-bench`, three runs each | Before | After |
| --- | --- | --- |
| Production, scale 0.25: µs per record | 3.46 to 3.57 | 2.33 to 2.46 |
| Standard, scale 0.1: µs per record | 1.76 to 2.10 | 1.32 to 1.38 |
| Production, scale 0.1, loaded through events: µs per record; versions per edge (single runs) | 3.5; 35 bytes | 1.8; 9 bytes |
| Index check, scale 0.25: ns per element | 191 to 203 | 83 to 88 |

**The floor is missed by a factor of four.** What remains is flat: decoding and the two SipHash calls 1,300 instructions, the prefetch pipeline 1,500,
finding and decoding the row 1,500, writing it 2,400 with 750 for blocks that are encoded again, deletes 750 without their lookup, and the digest 250.

### Checksums

Eight lanes absorb 16 bytes each as the key of an AES round, and three further rounds precede the fold to 64 bits. A round is a bijection with branch number 5,
so damage of one word always changes the lane, and later damage cancels it only with at least 5 bytes in one pattern. XXH3 has patterns of the same kind,
since it adds 32-bit products. Folding the lanes without the further rounds would let two single bytes cancel once in about 128 cases.
Inputs below 128 bytes, and CPUs without AES and AVX, use XXH3. The checksums are in no file, so processes may differ.

### Blocks that are encoded again

One upsert in fifteen did not fit its block's fields. The most costly causes were a UUID's half below the least one so far, and the first `true` of a property.
A field now starts at an aligned base if that covers its values, and a padding bit goes to a property that has only been 0. Together that saves about 110 instructions.

### Insert epochs

Lists that were created in a type's first epoch never got [insert epochs](resident-memory.md#inserts-without-increasing-ids), and those are the longest ones.
A block of a long list now gets the column once it has 12 retained undo records. That removes most walks of the chain in splits, and 15% of the stream's versions.
Splitting a block at the insert instead of in its middle saved about as many bytes as the column took; the two were not measured apart.

## Node deletes and indexed updates

CPU time of all processes in µs per event, for 200,000 events in requests of 10,000, with 60 partitions × 3 on six servers. Three alternating runs.
The later build also has other changes of the same day.

| | New edge | Indexed update | Node delete |
| --- | --- | --- | --- |
| e5662879 | 13.9 to 14.4 | 22 to 24 | 81 to 92 |
| After | 12.9 to 16.2 | 11 to 14 | 60 to 64 |

Old replicated values were in a B-tree. They are now a log with skew-binary skip links, so an update appends 48 bytes instead of inserting about 96.

The slicer hashes a deleted string id once, instead of 180 replicas. **A delete still costs 3.8 to 4.9 new edges, against a target of 3.** Half of it is the tombstone
in each replica, mostly cache misses and page faults, and the rest is 2.9 KB on the network and in the WALs.

Not built: sending an epoch's deletes once per server, and applying them at its start. A delete needs its position only in partitions that have an earlier record of
the node in that epoch. But an empty slice now means that an epoch is durable for its partition, and `backup recover` relies on that too.

### Runs of deletes

The same cluster and events later took 49 to 64 µs per delete (b49d1c7b). In one profile, the apply threads had 56%: 15 points in the
pipeline that decodes and prefetches edges, 15 in the tombstones' filter and table, and 12 in page faults, for about 58 bytes per tombstone and replica.

- Consecutive deletes now have a loop of their own, and count 5 units instead of 50 where the node is not owned.
- The table is chained instead of probed. An insert exchanges one word and reads no other entry, and a tombstone takes about 42 bytes, by calculation.

The two were not measured apart. In `apply-bench`, a delete fell from between 95 and 116 ns per replica to between 64 and 76, with the same digest.

| Six alternating runs, 8 shared cores | Node delete, µs | Over a new edge |
| --- | --- | --- |
| b49d1c7b | 49 to 64 | 3.5 to 4.4 |
| After | 40 to 49 | 2.8 to 3.6; median 3.0 |

**The target of under 3 is not reliably met.** The apply threads still have half: 12 points of page faults, 11 of the loop, which has the prefetches, 9 of growing the
table and the filter, and 8 of inserts. The main loops have 35%, and the WAL 9%, mostly for the 2.9 KB. Both halves need a delete to reach a server once. The replicated slice
could carry the keys, and a partition's slice only the length of each run. That changes the WAL, parallel replay and `backup recover`, and was not built.

## Scrubbing

The index check again covers 20,000 elements per replica and round, and the graph hash's sample again has 50,000 instead of 8,000, as in 0.2.1.
By calculation they take 0.08 and 0.2 cores for 180 replicas. Verifying the lookups of replicated values while their shard is read made a checkpoint about a tenth cheaper.

## Memory

Bytes per edge of one server at scale 0.25, from `apply-bench`, 10 s after loading its checkpoints:

| Part | Before | After | With the scale |
| --- | --- | --- | --- |
| Rows, block headers, branches, list indexes and nodes | 89.9 | 89.1 | Constant; about 62 are rows, by calculation |
| Free space in slabs and regions | 7.7 | 7.9 | Falls: about 4 MB per replica |
| Versions of 10 s; `retention_ms` keeps six times as many | 7.3 | 6.2 | Falls, since the event rate is fixed |
| Property indexes; replicated values | 4.6; 7.3 | 4.6; 7.2 | Falls: 1.4 million accounts at every scale |

A heap profile of a server at scale 0.05 had 105 MB in all: 17 of network buffers, 15 of the partial aggregates' logs, 13 of replicated values, 8 of epoch states
and 6 of removed index keys. Lists below 16,384 edges now keep only their last few of those keys, since a scan of such a list is cheap.

**The target of 96 is missed.** At this scale the graph with its indexes has 101 before any version or free space. It needs fewer bytes per row: a UUID's second half
under one endpoint only (7), or codes for neighbours. Both change reads and the checkpoint format, and were not built.
