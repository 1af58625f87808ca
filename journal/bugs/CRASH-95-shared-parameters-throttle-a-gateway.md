# CRASH-95: one request with shared parameters throttles all other queries

**Found by** a model tester of the clients. **Open; no fix was tried.**

**Symptom.** While a request of 2 MB with 300 queries and a shared list of 300,000 integers ran, 239 of 240 lookups got `THROTTLED`.

**Cause.** `compute_input_bytes` charges the shared parameters once for each statement, and `check_load` admits any charge while nothing is pending.

**Suggested fix.** Charge shared parameters once, and refuse a request that exceeds the unreserved share by itself.

**Test.** `test_request_with_shared_parameters_throttles_no_other`, an expected failure.
