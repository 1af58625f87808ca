# PROMISE-28: an unconfirmed time refused queries that do not read it, and passed some that do

**Found by** a model tester of the fix of LOSS-7, which caused it. `datetime({epochMillis: $n})` was refused, and `datetime($fields)`
with a map of only a time zone returned the doubtful time.

**Cause.** The binder took every map with one key for `{timezone: ...}`, and an argument of unknown type for no map.

**Fix.** The binder checks the key of a map that is written in place. For a computed argument, the gateway looks for that key in the text and the parameters.
A check at run time would be exact, but storage servers evaluate such calls too, and would need a new field in every read.

**Test.** `test_wrong_clocks_after_a_reboot_expire_nothing`.
