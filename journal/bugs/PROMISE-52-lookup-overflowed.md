# PROMISE-52: the lookup of excerpts overflowed on a long string id

**Found by** a model tester of the fix of WRONG-9, which caused it. An edge with a 23-digit id made `--number-rows` fail with `integer overflow`.

**Cause.** The lookup applied `toInteger` to ids that no import had numbered.

**Fix.** It uses `toIntegerOrNull`.

**Test.** `test_lookup_ignores_string_ids_beyond_the_integers`. **Cost.** None.
