# The write-ahead log

## Problem

Sequencers and storage nodes both need a durable log. Three things make it harder than appending to a
file. A power loss keeps any subset of the unsynced blocks, so "valid data after invalid data" does
not prove corruption. Raft truncates suffixes. And on one machine 180 processes each sync about 40
times a second on one ext4 disk, which gates every epoch.

## Telling a torn tail from corruption

| Option | Verdict |
| --- | --- |
| A checksum per record; stop at the first bad one | Treats corruption in the middle as the end, and silently loses acknowledged records. |
| The same, but any later valid record means corruption | A torn group write can keep its third record and lose its second, so an ordinary power loss would look like corruption. |
| A separate "synced up to" marker | A second write or sync for each epoch. |
| **One frame per write and sync** | Chosen. Frame n+1 is written only after frame n is durable, so even its header proves that n was once whole. |

Corruption of the very last frame remains indistinguishable from a torn tail. Both users already
treat every start as a possibly old disk, so this needs no further mechanism.

Truncation is a frame that repeats an index, so valid bytes are never overwritten, and replacing a
suffix is atomic. A random salt per segment marks frame headers. It hides the frames of a reused
file, and keeps an event's text from imitating a header.

After a failed `fdatasync`, Linux may keep the data in clean pages, where the next process would read
it although it never reaches the disk. So opening a log rewrites and syncs its last frame.

## Cheap syncs

180 threads with a log each, 10 KB every 25 ms, all at the same moment; three alternating runs on a
shared 32-core virtual machine that was also compiling (load average 37).

| Segment | p50 ms | p99 ms | CPU µs per sync |
| --- | --- | --- | --- |
| Appending | 12.1, 13.4, 11.8 | 18, 34, 20 | 362, 350, 309 |
| Pre-written with zeros | 6.3, 7.4, 7.2 | 30, 21, 28 | 210, 253, 325 |

Pre-writing nearly halves the median, because the sync changes no metadata. The p99 was noise. So
segments are pre-written in the background and reused after trimming.

What did not help, with plain system calls on pre-written files, 12 KiB per write, same conditions:

| Variant | p50 ms | CPU µs per sync |
| --- | --- | --- |
| Buffered write and `fdatasync` (kept) | 6.2, 7.6, 6.9 | 252, 182, 158 |
| `O_DIRECT` and `fdatasync` | 6.8, 7.3, 5.7 | 174, 176, 167 |
| `O_DIRECT` with `O_DSYNC` | 7.0, 6.6, 6.5 | 144, 142, 250 |
| Pre-writing in 4 KiB pieces, to avoid large page-cache folios | 6.4, 8.0, 6.7 | 235, 148, 166 |

I expected direct I/O to win clearly. The differences are within the noise, and it would need aligned
frames and a second path in the file interface. In a profile of 180 storage processes at peak load,
WAL appends were 2.8% of their CPU samples; switching and waking threads was 18%.

Compression was rejected too. On real segments of the payments workload, in blocks of 10 KB, LZ4 gave
1.33 times at 830 MB/s and zstd level 1 gave 1.93 times at 300 MB/s. Most bytes are random ids.

Two later changes, reasoned and not measured by themselves:

- A segment is pre-written only while frames average at most 64 KiB. During an import the zeros
  doubled the disk traffic to speed up a handful of syncs.
- Each log ends its segments at a random 75% to 100% of the size. The replicas of a partition log the
  same bytes, so all three would otherwise pay the two extra syncs of a new segment in the same epoch,
  where the majority cannot hide them.

## One WAL per node

A node with eight partitions would sync eight times per epoch with a WAL each. It has one. Each
record names its predecessor's chain hash and the partitions that it covers, and replay applies it to
exactly those replicas that are at that position. That one rule covers a checkpoint newer than the
record, a replica that catches up in a subscription of its own, repeated records after two
subscriptions merge, and a lost checkpoint. The price is that corruption discards the WAL of all the
node's partitions, and that trimming waits for the oldest checkpoint.

Empty epochs count as durable without a sync and are written every 3 to 4 s. The node reports a
separate restart epoch, so that the sequencers keep them until then.

## Tests

`wal_test` interrupts random appends, truncations, resets and trims at a random system call 1,500
times, drops a random subset of unsynced blocks, and compares the log with a model. It found no bug.
