# WRONG-96: a topic's decimals were rounded before their use was known

**Found by.** A model tester who tried the faults of public reports.

**Symptom.** Two ids of 19 digits at scale 9 became one node. `toInteger(value.amount * 100)` gave 1998 for 19.99.

**Cause.** The decoder converted every decimal with a scale to a float.

**Fix.** The float carries a tag for its exact value, which conversions, arithmetic and comparisons use; see [the design](../design/closed-decoders.md). Its text is plain notation without trailing fractional zeros.

**Upgrade.** The first fix changed `toString` from `4711.0` to `4711` for every source, so a running one stored a second node. A source name of 0.3.0 now has `legacy_ids`; see the design.

**Cost.** A source with `legacy_ids` halts where rounding changes an id, and evaluates its ids twice for a message with a decimal that its float does not identify. Float arithmetic in queries tests the tag.

**Test.** `DecimalsStayExactUntilTheirTarget`, `DecimalInAJsonNumberIsExactOrRefused`, `LegacyIdsOfDecimalsAreThoseOfTheirFloats`, `tests/upgrade/test_mapping_steps.py`.
