# CRASH-12: a server could not restart under the limit that it ran under

**Found by** model testers of overload and of the storage structures.

## How it showed

Servers that had grown until ingestion was throttled aborted during the replay of their WAL. A node
with a hub of 5 million edges, which used half of its limit, aborted at each load of its checkpoint.

## Cause

The threads of the replay each mapped their own arena in growing steps. The replay also took batches
of up to 64 MiB and 16 MiB of spare regions per partition, whatever the memory. The parallel loader
buffers a whole node with its edges, and was used even when memory was known to be short.

## Fix

The heap unmaps free pages ([CRASH-11](CRASH-11-free-heap-disables-throttle.md)). Batches and spare
regions follow the spare memory. If the checkpoints might not fit with their buffers, they are
loaded one at a time, on one thread and chunk by chunk. Each batch waits for measured memory. The
script with the hub peaked at 391 MiB resident, against 609 MiB in the report.

## Tests

`test_throttled_node_restarts_under_its_limit` in `tests/cluster/memory/test_storage_memory.py` fails with
0.2.0.

## Cost

A restart near the memory limit is slower, though less so since [CRASH-241](CRASH-241-large-checkpoint-on-one-thread.md). Building the indexes of one list at a load still takes 32
bytes per edge in one step, which the guard does not divide.
