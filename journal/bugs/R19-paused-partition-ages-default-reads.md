# R19: a paused partition stops acknowledgements and ages default reads (open)

**Found in** the project's records. No new fix was tried.

**Symptom.** Reads with `max_staleness_ms` stay fresh on an epoch that is not closed, and fail after about 95 s at peak load. Every reply is exact and labelled.

**Cause.** An epoch closes only once a majority of every partition has it, and the sequencers accept only `max_unclosed_bytes` beyond the closed epoch.

**Suggested fix.** Acknowledgements must wait. Default reads could take the unclosed epoch, but would then no longer read a closed one.

**Test.** `tests/known_bugs/test_paused_partition.py`, an expected failure.
