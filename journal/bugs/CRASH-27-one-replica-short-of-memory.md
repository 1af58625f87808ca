# CRASH-27: one replica that was short of memory stopped all upserts

**Found by** a model tester of histories, from the records.

## How it showed

With `RLIMIT_AS` on one of three replicas, every upsert got `THROTTLED`, although a majority had no
limit.

## Cause

A replica that ran out of memory aborted, so the throttle had to respect the tightest one.

## Fix

A replica now waits instead ([CRASH-1](CRASH-1-node-deletes-exhaust-memory.md)), so memory counts
like disk space: the limit is that of a majority. The status names the node that waits. The other
part of this bug, a sequencer that restarts while another is down, has its own fix.

## Tests

`ReplicaWithoutMemoryFallsBehindAndCatchesUp` in `src/storage/resource_limits_test.cc` fails without
the fix. `MemoryOfOneReplicaStopsGrowthUntilDeletesFreeIt` asserted the old behaviour. It is now
`MemoryOfMajorityStopsGrowthUntilDeletesFreeIt`, with the same expectations and a second limited
replica.

## Cost

The partition has one current replica less until the operator acts. The replica cannot apply later
deletes, so it needs more memory or an empty directory.
