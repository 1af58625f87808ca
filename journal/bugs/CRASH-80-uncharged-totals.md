# CRASH-80: the totals of a long list widen without a charge (open)

**Found by** the test of [the widening allowance](../design/capacity.md), which has the figures. It is the remainder of CRASH-75.

**Cause.** Edge blocks widen only into spare space, but the totals of a long list gain a new column once per branch, and the blocks of list indexes widen freely.
The first updates of the test's case took 2.5 times their charge. A stall has not been reproduced on a cluster.

**Possible fix, not built.** Remove the totals in favour of [partial aggregates](../design/partial-aggregates.md), or pay for both from the allowance.

**Test.** None. The test of the allowance skips that case.
