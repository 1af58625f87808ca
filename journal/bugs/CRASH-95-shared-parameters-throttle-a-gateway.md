# CRASH-95: one request with shared parameters throttles all other queries

**Found by** a model tester of the clients.

**Symptom.** While a request of 2 MB with 300 queries and a shared list of 300,000 integers ran, 239 of 240 lookups got `THROTTLED`.

**Cause.** `compute_input_bytes` charged the shared parameters once for each statement, and `check_load` admits any charge while nothing is pending.

**Fix.** A map or a parameter of 2 KiB or more that several statements share counts once. A request that fills `max_pending_query_bytes` by itself is still admitted only while nothing is
pending, and then counts as half of that limit. Refusing it would have broken requests that work in 0.3.0.

**Cost.** Beside such a request, up to half the limit may be pending.

**Test.** `QueryAdmissionTest.OneRequestWithLargeParametersGetsNoOtherRefused`.
