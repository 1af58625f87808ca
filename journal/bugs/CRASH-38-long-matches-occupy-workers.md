# CRASH-38: Matches of timed-out queries occupied all of a gateway's query workers

## Found by

A model tester of the fix of CRASH-7.

## Symptom

After four queries that matched 3 MB against a pattern of 4,000 instructions, long query texts and large
patterns still failed 15 s after the last timeout.

## Cause

RE2 cannot interrupt a match, and such matches could take both query threads.

## Fix

The queries of a process run one match above 2^28 bytes times instructions at a time. Another waits up to a
second, and then fails with `THROTTLED`.

## Rejected and open

That one match still keeps its thread after its query has ended.

## Test

`LongStep.OnlyOneLongMatchRunsAtATime`.

## Cost

Concurrent matches of very long texts may be refused.
