# CRASH-35: Large values in sub-requests aborted a gateway

## Found by

A model tester of the fixes of WRONG-7 and CRASH-7 to 9.

## Symptom

Under `RLIMIT_DATA` of 512 MiB, two concurrent queries that each sent a string of 25 MB to storage nodes ended
the gateway with `std::bad_alloc`.

## Cause

A connection's buffer doubled while a read was sent, outside `run_isolated` and without a check. Threads also
counted on the same spare memory.

## Fix

A read or a reply of 1 MiB or more is sent, and a received read is copied, only if the process has three times
its size, and twice the queued bytes, to spare. Otherwise the query fails with `THROTTLED`, or the hedge
waits. A large growth that another thread was granted in the last 100 ms counts as used.

## Rejected and open

The buffer in which a message is received is not checked. Only the memory that queries must leave covers it.

## Test

`test_large_sub_requests_beyond_the_memory_fail_alone` in `tests/cluster/memory/test_query_isolation.py`. Without the
fix, its failure depends on the timing of the queries.

## Cost

Near its memory limit, a node refuses large queries earlier.
