# CRASH-1: node deletes aborted every server, and again at each restart

**Found by** model testers of the core and of the storage structures.

## How it showed

With 60 partitions on three servers under `RLIMIT_DATA` of 1 GiB, one request that deleted 600,000
nodes ended all three servers. The epoch was committed, so each restart applied it and aborted
again.

## Cause

Every replica stores a tombstone for each node delete, and receives its own copy of the record.
Admission charged 8 times the encoded size, once, and let a batch of deletes pass if the log merely
ended below the limit. Nothing on the storage node looked at the memory before it allocated.

## Fix

- `BatchCostEstimator` charges a node delete for each replica of a host, and every batch must fit
  whole. `CostLedger` keeps the surcharge until the servers' measurements include the batch.
- `MemoryGuard` is the backstop, since no estimate is exact. Receiving an epoch, applying it and
  replaying it proceed step by step, only while measured memory remains. An epoch that does not fit
  waits, the node serves its earlier epochs, and the status names the node.
- While an epoch waits, the node sweeps at once, in the middle of the epoch. That drops the
  tombstones so far, so an epoch of deletes that an earlier release committed is applied in several
  parts under the same limit.

A cluster that 0.2.0 had aborted with that request was started with the fix under the same limit. It
answered queries at once, and acknowledged the deletes after about 35 s.

## Failed attempts

With three copies of the epoch in memory, that cluster started but never received the epoch. The WAL
now writes a large record without copying it.

The stacks of the apply helpers, 8 MiB each, took the reserve for good. A pool now starts its third
and later threads only below a third of `RLIMIT_DATA` or `RLIMIT_AS`.

The first guard required room for the whole estimate of each step, 128 KB at least.
`RecoveryTest.LoadsCheckpointsDuringReplayWhenMemoryIsLow` then never loaded. The estimate of a
small step now decides only when to measure.

## Tests

In `tests/cluster/memory/test_storage_memory.py`: `test_node_deletes_are_charged_for_each_replica` and
`test_committed_node_deletes_are_applied_in_parts`. Both fail with 0.2.0.

`tests/cluster/memory/test_random_memory_pressure.py` sends seeded mixes of requests with restarts under a
memory limit, and `RandomResourceLimitsTest` does so on small disks in the simulator.

## Cost

A request of deletes that cannot fit gets `THROTTLED`, and must be divided. The leader decodes each
record once more. An epoch still needs twice the size of its slices on a server while it is
received. No format changes.
