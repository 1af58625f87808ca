# CRASH-275: the search for an added key property can time out

**Found by** a model tester of the fix of [WRONG-119](WRONG-119-key-type-of-the-last-release.md), by calculation. It was not run at that size.

**Cause.** If no edge has the property, `EdgeProbe` reads every edge of the type. That took 0.87 s per million edges of a partition, and its timeout is 60 s.

**Open.** No fix was tried, and it has no test. The fix of WRONG-119 stays, because the same import stored rows twice without it.
