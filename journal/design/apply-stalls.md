# Stalls of apply, sleeping workers, and every resident byte

## Problem

On the production profile apply took about 6 of 19.7 cores, workers slept on a latch 30 times a second, and a replica had 138 resident bytes per edge at scale 0.25.
[Fewer instructions](apply-cost.md) had left a flat profile, in which the prefetch instructions themselves were the largest item.

All times are from a busy 32-core virtual machine without hardware counters, and are not for quoting. Equal runs on different CPUs differ by 15%.
So the compared builds **shared one CPU**, and each counted its CPU time; their ratio then repeats within about 1%. The command is
`apply-bench --profile production --flagged-accounts 1000 --scale 0.15 --seconds 6 --cache DIRECTORY`, on two or three CPUs. The record digest never changed.

## A prefetch is not asynchronous

A loop of 3,000 `nop` instructions with prefetches of random lines of 1 GB, in ns beyond the loop alone:

| Adjacent prefetches | 1 | 4 | 16 |
| --- | --- | --- | --- |
| Huge pages | 100 | 170 | 235 |
| Small pages | 270 | 295 | 710 |

A prefetch that misses the TLB seems to block retirement until its page walk ends, and only adjacent walks overlap. Huge pages still miss, probably because the host maps small ones.
Consecutive lines take 6 ns each, prefetched or not, so a loop over a block of 4 KB stalls for 380 ns.

A step now decodes 20 records, advances all their lookups by one link, and issues the collected addresses in one loop (`PrefetchBatch`). The lines of a block follow
in chunks of eight, between the parts of the two preceding writes (`PrefetchQueue`).

| Option | Time of apply | Kept |
| --- | --- | --- |
| **All kept changes** | −7% to −10%; standard profile −10% to −19%; its load −5% to −7% | |
| Of these: chunks instead of a loop over each block | −4% to −5% | Yes |
| Of these: prefetching the block of the neighbour's newest row | −1% | Yes |
| Groups of 12; 28; 48 records instead of 20 | 0%; +1%; +3% | No |
| Chunks one record ahead instead of two | 0% | No |
| No prefetch of dictionaries | +3% | No |
| No prefetch of unused tombstone filters; of slab headers; of a line twice | 0% each | No |
| 16-bit codes of a branch's keys in its header (`16ec2a11`) | −1.4%, for 0.1 bytes per edge | No |
| Checksums with 256-bit AES rounds | −0.4% | No |
| Prefetching the nodes of the index of repeats | −0.2% | No |
| Spare entries when a slot of the id index grows | −0.2% | No |
| Huge pages for the whole heap | −3% | No: purging splits them, and `khugepaged` fills the holes |

The batch, the removal of two store-forwarding stalls and that of a prefetch in the allocator were not measured apart. The codes of keys added a size class,
with which `EvacuationKeepsEdgesAndReleasesMemory` exceeded its bound by one slab.

**The floor of 0.6 µs per record is missed:** a record takes about 2.1 µs. It has about 9,000 instructions, and touches a dozen pages. The rest, in percent of apply and maintenance:

| Prefetching | Decoding and hashing ids | Checksums | Maintenance | Allocation and moves | Searches | Encoding, undo, indexes, digest and page faults |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 9 | 8 | 11 | 7 | 7 | 38, none above 2 |

Before these changes, a cluster with one replica, 250,000 events/s and 4,000 queries/s spent 39% of its samples on the threads that apply, 27% on workers, 17% on main loops and sequencers,
10% on parsing and scrubbing, and 7% on the WAL. A record took 4.2 µs there, 9% of it in the kernel. Such runs took 16 to 19 µs per event before and after, so they cannot show the gain.

Wrong guesses: that the chunks alone would remove the stalls (−4%, since the page walks remained), and that checksums were limited by the AES units.
The first version admitted readers after every record. Each admission waits until they leave, so beside a reader that never pauses a test took 52 s instead of 6.

## The latch

Of 110 sleeps of workers in 10 s, 108 were on the latch of the replicated values, which the writer held for all updates of an epoch.

Readers only need earlier epochs, so an update needs no exclusion. The writer appends the old version to the log, and then stores the slot's stamp before its value. A reader loads the value first.
If it sees the new stamp, it follows the log and ignores the value. The latch remains for replacing memory: a shard, or a chunk of 256 old versions.
The other two sleeps needed any partition's snapshot, and waited for the target's. They now try all partitions of the server first.

At 12,000 queries/s and scale 0.1, with one replica, **110 sleeps became 1**; single runs. Workers also wait for the mutexes of stored aggregates, about 17 times a second, which that counter omits.

## Node deletes

A delete takes 110 ns in each replica, as before. A path for runs of deletes that skips the group gained nothing, so the time is in the tombstone table and its page faults.
**The target of three ordinary events is still missed**, and the ratio was not measured again. It needs one tombstone set per server, as [described before](apply-cost.md#node-deletes-and-indexed-updates).

## Memory

Bytes per edge and replica, from a walk of all structures in `apply-bench`. The first column is 10 s after loading checkpoints. The second has 15 partitions, with the largest merchant,
80 s after a load through events, whose insert epochs are not all swept yet. Both precede the changes below.

| Part | Scale 0.25 | Scale 1 |
| --- | --- | --- |
| Rows; about 28 of them are UUIDs, and 20 neighbours | 59.3 | 59.8 |
| Insert epochs in rows | 0.1 | 3.0 |
| Block headers and column descriptors | 6.1 | 6.8 |
| Rounding to size classes; spare rows | 2.8; 0.7 | 2.7; 0.7 |
| Branches: children; ranges | 0.8; 2.6 | 0.9; 2.8 |
| Id index; neighbour index | 6.2; 1.8 | 6.2; 2.3 |
| Nodes and their hash segments | 8.1 | 4.9 |
| Free space in slabs; empty slabs | 5.2; 1.9 | 4.8; 3.4 |
| **Arenas** | **95.5** | **98.3** |
| Versions, at about 70 bytes per event | 6.2 | 8.5 |
| Property indexes | 4.6 | 1.6 |
| Replicated values; a server of 30 partitions has half the second figure | 7.2 | 5.0 |
| Headers, directories and removed keys of list indexes | 1.4 | 2.0 |

A real server at scale 0.25 had 106 after its load, and 142 after 25 s of events. Its heap profile adds to the first column: 9 more of versions by calculation, 3 of logs of stored aggregates,
1.4 of epoch states, 1.3 of repeats, 1 more each of removed keys and property indexes, and about 3 of TLS buffers, tiles and queries. The remaining 7 or so were not attributed.

| Option | Bytes per edge | Kept |
| --- | --- | --- |
| A reserve of empty slabs of 1/64 instead of 1/16; 6 partitions at scale 1 after 140 s | Arenas 101.2 to 96.3, for 19% more maintenance time, 2.6% of the write side; single runs | Yes |
| Short lists keep 2 removed keys instead of 16 | −0.3 | Yes |
| Insert epochs after 5 undo records instead of 12 | −0.1 of versions, +0.3 of arenas | No |

The reserve matters only after a sweep, so a run shorter than `retention_ms` does not show it.

**The target of 96 is missed.** Rows, nodes, the id index and the versions alone have 79 at scale 1. These were calculated and not built:

| Option | Scale 0.25 | Scale 1 | Why not |
| --- | --- | --- | --- |
| A UUID's second half under one endpoint only | −7 | −7 | Reading the id at the other end takes a round |
| Codes for neighbours | −5 | −5 | A lookup in every read, and a new checkpoint format |
| Replicated slots without a stamp | −2 | −0.5 | Updates would exclude readers again |
| Property index entries without a lifetime | −1.5 | −0.3 | A second tree for each update |
| Fewer tags in undo records | −0.6 | −0.5 | Small |
| Shorter hashes in the id index of short lists | −0.6 | −0.6 | A rebuild as the list grows |
| No ranges for the halves of a UUID | −0.5 | −0.5 | Small |
