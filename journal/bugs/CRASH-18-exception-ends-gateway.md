# CRASH-18: An exception or a failed check in one query's state ended the server

## Found by

A model tester of resource limits, and the records of the project.

## Symptom

`PROFILE` of a plan whose text exceeded `max_value_bytes` ended the gateway.

## Cause

The plan was described after the `try` block had ended. Only `ErrorException` was caught anywhere, and a
failed check always aborted.

## Fix

Starting, running and clearing a query or a sub-request, and compiling a plan, run inside `run_isolated`.
There a failed check of a server is logged and thrown, and fails the query with `INTERNAL`. Unit tests,
fuzzers and the simulator still abort, so that they keep finding such defects.

Threads start on demand, and a failure to start one was not caught either. A worker pool and the checkpoint
loader now continue with the threads that they have, or on the calling thread
(`WorkerPoolTest.RunsTasksWhileNoThreadCanStart`).

## Rejected and open

A check that fails inside a destructor still ends the process. The fallbacks of the checkpoint loader have no
test.

## Test

`test_profile_above_max_value_bytes_fails_alone` in `tests/cluster/memory/test_query_isolation.py`, and
`QueryIsolationTest.ExceptionsAndFailedChecksBecomeErrors`.

## Cost

None measured.
