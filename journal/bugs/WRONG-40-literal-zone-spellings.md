# WRONG-40: literal zones such as `utc` and `_UTC` lost to `--timezone`

**Found by** a model tester of the fix of WRONG-30. `09:30:00_UTC` was stored as 14:30Z under `--timezone America/New_York`.

**Cause.** The search for a zone in a format's literal text was case-sensitive, kept `_` and `-` as part of a word, and knew only
abbreviations that end in `T`.

**Fix.** `UTC`, `GMT`, `Z` and `Zulu` match in any case and between `_` or `-`. Abbreviations such as `MSK` and `MEZ` are listed.

**Rejected.** Taking every word in capitals for a zone, which would refuse `%H:%M HRS`.

**Test.** `ImportFilesTest.ZonesOfValuesHeadersAndFormatsPrecedeTheOption`.
