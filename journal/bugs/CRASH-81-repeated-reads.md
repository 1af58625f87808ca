# CRASH-81: repeated reads kept overloaded replicas busy

**Found by** CI: `test_unread_responses_are_bounded` failed under ThreadSanitizer, for the third time (TEST-1). A query got no reply within 60 s, although the gateway had no other.

**Wrong guesses.** A lost wake-up in the transfer of a connection, and incomplete metrics. 27 repetitions on 22 busy CPUs passed. Three clusters on two CPUs failed three times out of three.

**Cause.** Their gateways had sent about 85,000 hedges for 401 reads. A read without a reply was sent to each replica again every 500 ms. A replica recognized a copy of a
running read, but not of one in its backlog, and nothing removed the copies when the query ended. They ran until the query's deadline, here 240 s, and later reads waited behind them.
So any overload that lasted 500 ms multiplied itself, for queries with longer timeouts. TEST-1's longer timeouts had made that worse.

**Fix.** The backlog holds a read once. A read that has waited 500 ms is cancelled on the other replicas when it ends, also in their backlogs. The delay before a repetition is half of the time waited so far.
The cluster test is unchanged. On two CPUs it now passes three times out of three, and that query takes 5 to 7 s.

**Tests.** `RepeatedReadRunsOnceAndCancelledReadNever` and `LateReadIsRepeatedRarelyAndCancelledOnTheOtherReplicas`.
