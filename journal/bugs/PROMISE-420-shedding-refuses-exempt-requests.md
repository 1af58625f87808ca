# PROMISE-420: load shedding refused requests that wait for an epoch

**Found by** a model tester of the gateways, by reading.

**Symptom.** Under overload, five connections alternated plain requests with ones that had `events` or `min_epoch`, which the manual exempts. Of the latter, 521 of 554 got the refusal before parsing.

**Cause.** That refusal assumed that a request is like its connection's previous one, if the timeouts are equal.

**Fix.** It applies only if the text has none of the three keys, and no Unicode escape that could spell one. None of 586 such requests then got it.

**Cost.** Four searches of the body under load. Without load, the search for the timeout is now skipped.

**Test.** `EpochWaitFieldTest.FindsEachFieldInAnUnparsedRequest` covers the search. No test covers its use in the route.
