# WRONG-109: the retry of a checkout on an erased card reported no suppression

**Found by** a model tester who followed the manual.

**Cause.** Only new events were counted, and a retry has none. A scorer that had lost the first reply saw an acknowledged payment and `suppressed_count: 0`.

**Fix.** A retry reports null, which already meant "not counted", unless the cluster has never had a suppression. Counting again could be wrong, since a suppression may have begun or ended between the attempts.

A stream's reply keeps its rule, which the manual now states: it counts among the events that it did not skip. Its requests may overlap in any way, and the counts of their replies add up.

**Test.** `test_retry_does_not_deny_a_suppression`.

**Cost.** A retry of a checkout without suppressed upserts also reports null in such a cluster.
