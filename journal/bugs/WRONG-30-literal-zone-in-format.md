# WRONG-30: a literal zone in `--timestamp-format` was ignored

**Found by** a model tester of the clients. Under `%FT%TZ` and `--timezone Europe/Berlin`, `09:30:00Z` was stored as 08:30 UTC.

**Cause.** Literal text was only matched, so the time had no zone and took the option's.

**Fix.** A literal `Z`, `UTC`, `GMT`, offset, zone name or abbreviation counts as if `%z` or `%Z` had read it.

**Test.** `ImportFilesTest.ZonesOfValuesHeadersAndFormatsPrecedeTheOption`.

**Cost.** A literal abbreviation such as `PST` needs a `--timezone` that uses it, not a fixed offset.
