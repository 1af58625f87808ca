# CRASH-36: a restart sometimes deadlocked inside jemalloc

**Found by** a model tester of the fixes. It was a regression of the fix of
[CRASH-11](CRASH-11-free-heap-disables-throttle.md), and was never released.

## How it showed

About one start of a storage node in 100 hung for good after loading its checkpoints. Threads of
librdkafka hung in the same way.

## Cause

The new extent hooks kept jemalloc's default `merge` and called its default `alloc`. Called through
a custom table, both fetch the thread's state. On a thread that has only freed memory so far, that
creates the thread's cache, and so allocates while jemalloc holds the lock of the same extent cache.

## Fix

The table has its own `merge`, and maps memory itself. An allocation at the start of each thread
would also work, but not for the threads of libraries.

## Tests

`ThreadThatHasNeverAllocatedFreesAdjacentBlocks` in `src/server/heap_tuning_test.cc` hangs without
the fix.

## Cost

None.
