# CRASH-22: Cheap queries starved in five ways

## Found by

Model testers of resource limits, clients and the query engine, and a model review of the code.

## Symptom

Short queries timed out behind four traversals; after a burst on a hub; beside a slot that another worker had
freed; because of the previous timeout on their connection; and behind a long compilation.

## Cause

- Only the first four long reads of a storage node took turns, and one that aggregates never gave up its turn.
- A text that was predicted to be expensive waited for a low-priority slot, and only a completed execution
  lowered the prediction.
- A worker looked for a free slot only after one of its own statements had ended.
- The refusal before parsing used the timeout of the last parsed request, and so never updated it.
- One compilation ran at a time, in the order of arrival.

## Fix

- A long read goes to the back of its queue after 64 slices.
- While all slots are taken, one execution of such a text starts at normal priority every 250 ms, or at once
  after a cheap one.
- A worker with queued statements looks for a free slot every 10 ms.
- The refusal applies only if a search of the body finds the same timeout.
- Texts above 32 KiB have a queue of their own.

## Rejected and open

A gateway has two query threads. Two long evaluations or compilations that cannot be interrupted still delay
the next text that needs one.

## Test

`test_scan_runs_beside_endless_traversals` in `tests/cluster/memory/test_query_isolation.py`, `StatementRunnerTest`
and `PeekTimeoutTest`.

## Cost

All long reads of a storage node may hold a partial page, not only four. Each small HTTP request is searched
once more.
