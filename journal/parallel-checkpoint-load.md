# Loading a checkpoint on several threads

## Problem

One thread built a replica of 400 million half-edges in 14 to 19 s, and the graph hash added 14 to 19 ns per half-edge. The
target for a restart is 5 s. The hash had also made writing 1.7 times slower.

## Options

| Option | Result |
| --- | --- |
| One arena with a lock | Every block and node would take the lock |
| Threads copy blocks, and one thread links them | Branch ranges and list indexes, which read every row, would stay serial |
| Threads build whole nodes in scratch stores, whose arenas the partition absorbs | Chosen. Only the insertion into node tables and property indexes is serial |

A chunk that begins with a node is a point at which the input can be divided without parsing it. The loader cuts there after
4 MB, and starts a thread for every eighth run, because each thread leaves a region partly used. The format gained one rule:
only node items follow a node item in its chunk. Verification hashes the 512 shards of the graph hash on the same number of
threads. Version 1 loads on one thread, because it assigns dictionary codes.

The writer and its hasher each read every block from memory. The hasher still has its own position, but now stays only a few
nodes ahead, and both prefetch the next block of a long list.

## Measurements

`partition-bench --partitions 1` with the standard profile, without a disk, on 32 cores with a load average of 67 to 123.

| Figure | Options | Before | After |
| --- | --- | --- | --- |
| Writing, per half-edge, two runs | `--scale 0.1 --seconds 2` | 61 to 64 ns | 48 to 50 ns |
| Loading 96 million half-edges, one run | `--scale 0.4 --seconds 0 --load-threads` 1 or 8 | 5.8 s | 2.4 s |
| Verifying them | the same | 2.0 s | 0.36 s |
| Bytes per edge afterwards | the same | 38.1 | 38.4 |

The threads had no free cores, so this does not show the scaling. The restart at production size was not measured.

## Left open

- One thread reads and checksums the file, and one copies the chunks into runs. At 7.3 GB, a restart in 5 s needs more than
  1.5 GB/s from each, and from the disk.
- One node's lists are built by one thread, and a copy from a peer is loaded by one.
