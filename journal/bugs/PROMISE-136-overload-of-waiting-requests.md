# PROMISE-136: requests that wait for an epoch were admitted and refused at the wrong times

0.2.1 has the same admission for `min_epoch` and `min_positions`. No release has `events`.

**Found by** the benchmark with `--carry-payments`.

**Cause.** Admission looked at the queue of statements, which such a request joins only when its epoch closes. With a slow close, an overload was answered at two thirds of the capacity,
and accepted requests failed. Below the capacity, the burst after each close caused refusals.

**Fix.** Admission [projects the queue](../design/carried-checkouts.md#admission-did-not-see-the-requests-that-wait).

**Test.** `WaitingOverloadTest`.
