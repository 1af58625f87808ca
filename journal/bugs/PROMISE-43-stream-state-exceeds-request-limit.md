# PROMISE-43: a stream's hashes exceeded a lowered `max_request_bytes` in a restore

**Found by** a model tester of the operator's tools. With a limit of 4 MiB and a stream of 1.1 million events, `restore` loaded the graph, and then failed at
each attempt. It was an unreleased regression of the fix of LOSS-24, which made a stream's state ten times as large.

**Cause.** `restore` never divided a request with stream states.

**Fix.** It halves a refused request. A single state that is still too large keeps the hashes of the latest 100,000 events and the samples, as in 0.2.0.

**Test.** `test_restore_fits_the_hashes_into_a_small_request_limit`.

**Cost.** In such a cluster, a short replay from before those 100,000 events can get 409 with `uncompared_count`.
