# PROMISE-16: later queries of a transaction waited their whole timeout for a silent partition

**Found by** a model tester of the clients: `TransactionTimedOut` after 5.9 of 6 s, which drivers do not retry.

**Cause.** `at_epoch` replaced `max_staleness_ms`, from which the wait for a silent partition is derived.

**Fix.** The options remember that a bound chose the epoch. The bound still limits only the first query's age, because a transaction reads one epoch.

**Test.** `test_later_query_of_a_transaction_does_not_wait_for_a_silent_partition`, which fails on 93a4d2e. **Cost.** None.
