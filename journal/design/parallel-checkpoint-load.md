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

## From the file

`recovery-bench` with 4 threads, at a load average of 50 to 100. The standard profile at `--scale 0.2` (48 million half-edges,
791 MB) loaded in 1.2 s, with 48 ns of CPU per half-edge. The hash took 40% of that. The reading thread took 0.17 s, so it would
keep up with 4.7 GB/s; the guess that it is the limit was wrong.

With `--profile production`, half of the time went to random inserts into property indexes, under the one lock. Their keys are
now collected, sorted and appended. At `--scale 0.05` the CPU time fell from 6.6 to 3.9 s.

## Mapped memory

After a restart under `RLIMIT_DATA` with 24 replicas and a replicated index of 30 MB, 850 to 920 MB were mapped.

| Change | Mapped |
| --- | --- |
| Feed all checkpoints from one thread, on the guess that each loader thread's arena keeps a copy | 830 MB; reverted |
| jemalloc's `narenas:1` | 555 MB |
| jemalloc's `retain:false` | 404 MB |

The program now sets the last option if it starts with `RLIMIT_DATA` or `RLIMIT_AS`. Without those limits, retained address space
is free and saves system calls.

## Left open

The target of 5 s is missed. A replica of 400 million half-edges restarted in 10.8 s on a virtual machine with 4 cores, of which
the checkpoint took 10.2 s and a short WAL 0.5 s (one run, not profiled). The projected limits, which add up:

- Reading 6.6 GB at 1.2 GB/s takes 5.5 s.
- The hash takes 8 s of CPU. It needs the dictionaries, which end the file.
- One thread replays up to 384 MiB of WAL, about 9 million records. A lower `checkpoint_max_wal_bytes` shortens that, but
  checkpoints then write proportionally faster. Only incremental checkpoints would avoid both.

One node's lists are built by one thread.
