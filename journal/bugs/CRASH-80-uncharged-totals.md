# CRASH-80: the totals of a long list widened without a charge

**Found by** the test of [the widening allowance](../design/capacity.md), which has the figures. It is the remainder of CRASH-75.

**Cause.** Edge blocks widen only into spare space, but the totals of a long list gained a new column once per branch.
The first updates of the test's case took 2.5 times their charge. A stall was not reproduced on a cluster.

**Fix.** [The totals are removed](../design/vectorized-folds.md); a branch keeps one row count per child. The blocks of list indexes still widen freely, and stay within the charge in the test.

**Test.** `ScatteredUpdatesTakeOnlyTheirCharge` no longer skips that case.
