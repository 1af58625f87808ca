# CRASH-7: One query with regular expressions stopped ingestion and all queries

## Found by

Two model testers, of the query engine and of the bug reports.

## Symptom

40 patterns such as `[\p{L}\d._]{1,64}@spam7\.com` on 60 nodes stopped all acknowledgements and queries for
over 30 s, although the query had timed out after 1 s.

## Cause

A compilation of 25 ms was charged as 3 work units, so one slice ran for seconds under the partition's latch.
The cache of 32 patterns was cleared whole, so every match compiled again. The cost of a match was estimated
from the pattern's text, not from its program. Hedging sent the read to all replicas. Constant folding matched
on the event loop too.

## Fix

- Parsing, compiling and matching are charged before they run, by the pattern's classes and the program's
  size. Work beyond `max_event_loop_steps` moves the row to a gateway's worker.
- An event loop first compiles under a small memory limit, at which RE2 gives up early. It never compiles a
  larger program.
- The cache is bounded by bytes, and evicts single entries.
- `=~` is not folded, and the planner keeps it out of the places from which a storage server cannot forward a
  row.
- A worker tests for cancellation before each compilation and match. One match is limited to 2^34 bytes times
  instructions, since it cannot be interrupted.

## Rejected and open

Charging elapsed time would make the simulator nondeterministic. A worker can still spend up to about a
minute, by estimate, in one match after its query has timed out.

## Test

`LongStep.LargeRegularExpressionsRunOnAWorker`, and `test_large_regular_expressions_do_not_stop_ingestion` in
`tests/cluster/memory/test_query_isolation.py`. In the original scenario the longest pause of other clients is now
0.1 s.

## Cost

A filter with a large pattern sends its rows to the gateway and runs at low priority. Each pattern is compiled
twice. During a rolling upgrade, replicas of the other version decline the plans that changed, and the gateway
asks the next replica.
