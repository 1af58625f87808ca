# CRASH-2: deleting a hub while memory was short aborted all replicas

**Found by** a model tester of the storage structures.

## How it showed

Upserts were throttled for memory, and one `delete_node` removed a merchant with 4 million edges. At
the next sweep all replicas grew by more than the reserve and aborted, also after a restart.

## Cause

A sweep took all tombstones, also those above the horizon. Older epochs still see their edges, so
each purged row moved to the undo log, where it takes about five times its packed size, or a byte
for each column of a wide type. The purge of lists with totals did the same right after the delete.

## Fix

Such an early purge needs spare memory (`MaintenanceLimits::may_purge_early`). Without it, the sweep
leaves the dead rows and keeps their tombstones. The next sweep starts once the horizon has passed
them, and erases the rows without undo records.

## Failed attempts

Charging an undo record with one unit of work per column changed the pace of sweeps in two existing
tests. Only wide rows are charged now.

## Tests

`test_hub_delete_writes_no_versions_beyond_the_reserve` in `tests/cluster/memory/test_storage_memory.py`
fails with 0.2.0. `PartitionModelTest` compares reads with the reference graph while the limits
change at random.

## Cost

While memory is short, the edges of a deleted node are filtered at each read for up to one more
retention period.
