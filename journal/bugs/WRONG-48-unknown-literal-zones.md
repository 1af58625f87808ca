# WRONG-48: unknown spellings of a literal zone were ignored

**Found by** a model tester of the fix of WRONG-40. `UTC -05:00` in `--timestamp-format` was read as UTC, and `_+0300`, `/UTC` and `cet` lost to `--timezone`.

**Cause.** The search listed the spellings of zones and ignored all other text. Extending that list failed twice (WRONG-30, WRONG-40).

**Fix.** The list now holds what is no zone: punctuation, zeros and some words. All other literal text is joined, and must resolve as one zone or as the abbreviation
of `--timezone`. Otherwise the row is an error, which names `%{` and `%}` as the way to mark text that is no zone.

Its own tester found two gaps, now closed: the offset in `%Y-%m-01T00:00:00-01:00` was taken for the day, and `+0000 UTC` and `Z[UTC]` were refused.

**Test.** `CsvTimestampsTest.LiteralTextIsAppliedOrRefusedUnlessKnownToBeNoZone`.

**Cost.** A format with other words or numbers, which 0.2.0 accepted, needs `%{` and `%}` around them.
