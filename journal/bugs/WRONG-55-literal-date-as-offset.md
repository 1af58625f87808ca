# WRONG-55: a literal date behind a colon was read as an offset

**Found by** a model tester of the fix of WRONG-48, of which it was an unreleased regression. In the format `00:00:00 01-01-%Y`, `-01` overrode `--timezone`. The offset of
`%Y-%m-01-01:00` was ignored, also by 0.2.0.

**Cause.** Every hyphen behind a literal colon counted as a sign.

**Fix.** It is one directly behind a literal time, or if its number has a colon.

**Test.** `CsvTimestampsTest.LiteralTextIsAppliedOrRefusedUnlessKnownToBeNoZone`. **Cost.** None.
