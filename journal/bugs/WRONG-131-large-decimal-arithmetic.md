# WRONG-131: a whole decimal from 2^53 on got integer arithmetic

**Found by.** A model tester of this release's decoder fixes. Release 0.3.0 does not have it.

**Symptom.** A `decimal(38,9)` of 750000000000000000, divided by 10^18, gave 0 for 0.75. A product beyond 64 bits halted the source.

**Cause.** `make_decimal` returned an integer for such a value, so that it compared exactly with integers.

**Fix.** It stays a tagged float, and a comparison with an integer uses the tag. With `legacy_ids`, that comparison still uses the float.

**Options.** A literal such as `0.5` is a float, so a sum with it is the nearest float, as the manual says and as in 0.3.0.

**Cost.** A comparison of an integer with a float tests the tag; this was not measured.

**Test.** `LargeWholeDecimalHasDecimalArithmetic`.
