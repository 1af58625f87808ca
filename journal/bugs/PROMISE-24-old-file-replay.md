# PROMISE-24: `ingest` failed on a file that the stream had accepted a million events before

**Found by** a model tester of the fix of LOSS-24, which caused it.

**Cause.** `ingest` waits for its acknowledgement by sending the last line again. That line alone has no stored hash, so the leader refused it.

**Fix.** The refusal is passed if another request of the input was compared.

**Test.** `test_old_seq_is_acknowledged_only_after_a_comparison`.

**Rejected.** The tester also proposed 200 for an HTTP request that cannot be compared. That is LOSS-24 again. A producer that resumes from
`acknowledged_seq` never meets the refusal, and the changelog gives the step for one that replays further.
