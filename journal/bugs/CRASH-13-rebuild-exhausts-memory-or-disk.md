# CRASH-13: a rebuild after a replaced disk aborted or filled the disk

**Found by** model testers of the core and of histories.

## How it showed

A server on an empty disk copied 24 partitions at once and aborted at 1.4 GiB, with 100 MiB of
replicated indexes. With 60 partitions and updates of an indexed property, its WAL grew to 245 MiB
beside 12 MiB on its peers, and filled the disk.

## Cause

Each copy has its own replicated indexes until it has caught up, and all copies started at once.
Each finished copy got its own subscription, which logged the whole replicated slice again.

## Fix

`ReplicaManager` queues copies, and starts another only if the spare memory covers twice the
replicated indexes of each running one. Copies that finish within 3 s share one subscription. A
catch-up also stops before it takes the space of the checkpoints
([CRASH-6](CRASH-6-deletes-fill-disk.md)).

A copy that lasted longer than the sequencers keep their log, at three quarters of `max_log_bytes`,
also started again without end. Holding the log would throttle all ingestion for one slow replica.
So a repeated copy subscribes with its first batch, buffers the partition's epochs in memory, and
applies them when it has finished. The script's rebuild then took 21 s and two copies.

The test of that showed another endless copy. The first batch was charged before the old replica was
freed, so a replica that had filled the memory and fallen behind the log blocked its own copy. The
old replica is now freed first.

A copy still repeated if the partition's log during it exceeded the node's spare memory. The buffer is
now a `SpillQueue`, which moves it to an unlinked file in chunks with checksums.
`BufferBeyondTheSpareMemoryMovesToTheDisk` fails without that, and the expected failure on real processes
passed with it.

A copy still repeated if that log exceeded the sequencers' budget, the node's spare memory and its spare
disk space. From cluster version 5 on, the third and later copies ignore the sources' rate limit.
`CopyAfterADroppedBufferIgnoresTheRateLimit` replaces a test that expected the repetition, and the expected
failure on real processes passed and was removed. A copy repeats if the log outgrows all three even during
a copy at the speed of the link. Only throttling all ingestion for one replica could end that.

## Tests

`test_rebuild_fits_without_one_replicated_index_per_copy` and
`test_rebuild_logs_each_indexed_update_once` in `tests/cluster/memory/test_storage_memory.py`. Both fail
with 0.2.0. The `SlowCopyTest` cases are in `src/storage/resource_limits_test.cc`.
`tests/known_bugs/test_slow_copies.py` has the expected failure of what remains, over a link of 24 Mbit/s. It passes if the receiver can create its spill file.

## Cost

With under 520 MiB of spare memory per partition, the first copies run one or a few at a time. A
copied replica may start its catch-up 3 to 4 s later.
A repeated copy has its own subscription, so it logs the replicated slice once more. Its buffered log is
written to the disk twice.
