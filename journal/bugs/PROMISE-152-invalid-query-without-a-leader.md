# PROMISE-152: without a leader, one invalid query failed its whole request

**Found by** a model tester of the core.

**Symptom.** With two of three sequencers down, a `/v1/queries` request with one undeclared property got 503 at its timeout, without the valid queries' rows.

**Cause.** Another gateway may have acknowledged a schema that declares the name, so the request waited for the leader's state, without a bound.
It did the same while a stalled partition kept a new schema's epoch from closing, and after a computed key failed at run time.

**Fix.** A request with several results waits as a session's first query does: for a third of its remaining time, and not beyond `max_ready_age_ms` without a leader.
Then the valid queries start, and each invalid one gets `UNAVAILABLE` with its error under the last known schema. A single query still uses its whole timeout, since it delays no other.

The query's own `timeout_ms` does not shorten the wait. It counts from the choice of the epoch, and a few milliseconds would turn `INVALID_QUERY` into `UNAVAILABLE` on a healthy cluster.

**Cost.** If the leader needs over a third of the timeout to answer, a query that only the newest schema allows fails retryably, where it could succeed late.

**Tests.** `QueryCoordinatorTest.InvalidStatementFailsAloneWithoutALeader` and `StatementOfAnUnclosedSchemaFailsAlone`.
