# CRASH-241: a large checkpoint was loaded on one thread

**Found by** the [run at full size](../design/time-table-0.3.0.md). A restart took 57 s, against a target of 20 and 12 to 14 s in earlier runs.

## Cause

The server logged "loading one checkpoint at a time because of the memory limit", with a single checkpoint of 7.1 GB in 16 GiB. The estimate of a parallel load is twice the file plus 2 GiB,
because the loader buffers a whole node ([CRASH-12](CRASH-12-restart-exceeds-limit.md)). So any checkpoint above about two fifths of the memory got one thread.

| Seconds | Work | Busy cores of that work |
| --- | --- | --- |
| 24 | Reading the file, making memory resident, and building on one thread | 1.9 |
| 20 | Verifying the graph hash on one thread | 0.9 |
| 12 | Replaying 7,006 epochs on four threads | Up to 1.8, while the hypervisor withheld 1.7 |

## Fix

When memory is short, the threads take runs of 2 to 6 MiB. The feeding thread builds a longer run, which is a hub, chunk by chunk. There are as many threads as have room for their runs
in a quarter of the memory reserve: 3 with a limit of 4 GiB, 11 with 16 GiB, and one below 2 GiB. Once half of the reserve is used, the feeding thread builds everything, as before.

A lower estimate was rejected: a graph takes one to eight times its file, and the file does not say which.

| Checkpoint of 1,188 MB, `RLIMIT_DATA` of 4 GiB, 4 CPUs of a shared machine, alternating | Restart, s | Peak resident MiB |
| --- | --- | --- |
| Before | 4.67, 4.57, 4.79 | 1,414, 1,415, 1,421 |
| After | 2.57, 2.12, 2.48 | 1,452, 1,470, 1,491 |

## What stands in the way

That host spent about 50 core-seconds on the checkpoint and had about 2.4 cores left, so it would still need about 20 s, and the replay's 12 s. The replay was not changed.
A replica that is copied from its peers while memory is short is still built on one thread.

## Tests

`CheckpointLoadTest` checks the thread count, and `CheckpointTest.ParallelLoadYieldsEquivalentPartition` the graph from short runs. No test measures the time.
