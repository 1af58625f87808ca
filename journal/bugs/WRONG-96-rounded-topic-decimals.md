# WRONG-96: a topic's decimals were rounded before their use was known

**Found by.** A model tester who tried the faults of public reports.

**Symptom.** Two ids of 19 digits at scale 9 became one node. `toInteger(value.amount * 100)` gave 1998 for 19.99.

**Cause.** The decoder converted every decimal with a scale to a float.

**Fix.** The float carries a tag for its exact value, which conversions, arithmetic and comparisons use; see [the design](../design/closed-decoders.md). Its text is plain notation without trailing fractional zeros.

**Cost.** `toString` of a decimal changes from `4711.0` to `4711`, and from `1.2345678E7` to `12345678`. `toString(toFloat(...))` gives the earlier ids. Float arithmetic in queries tests the tag.

**Test.** `DecimalsStayExactUntilTheirTarget`, `DecimalInAJsonNumberIsExactOrRefused`.
