# CRASH-11: after a backfill or a large query, the throttle never started

**Found by** model testers of the Kafka source and of overload.

## How it showed

Under `RLIMIT_DATA`, a server that had once used much heap memory aborted during ordinary ingestion,
without any `THROTTLED`.

## Cause

jemalloc kept its free extents mapped. The monitor counted those of all arenas as available, but the
graph maps its own memory, and one arena cannot use the extents of another.

## Fix

Under `RLIMIT_DATA` or `RLIMIT_AS`, extent hooks unmap free pages, and the monitor counts all mapped
memory as used. It purges the dirty pages first when they are more than 1/16 of what remains. Small
extents stay mapped once the process has 32,768 mappings, since `mmap` fails at `vm.max_map_count`.
Without such a limit nothing is unmapped, as before.

## Failed attempts

Hooks that unmap while `opt.retain` stays on ended servers with SIGSEGV within seconds. The likely
cause is that jemalloc then does not compare the arenas of adjacent extents, so it merges across a
range that another arena has mapped again. The program now sets `retain:false`, and its hooks keep
extents mapped when there is no limit.

## Tests

`test_freed_heap_memory_stops_counting_against_the_limit` in `tests/cluster/memory/test_storage_memory.py`
fails with 0.2.0.

## Cost

jemalloc uses 4 automatic arenas instead of 4 per CPU. Its speed was not measured.
