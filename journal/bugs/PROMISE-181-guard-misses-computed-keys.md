# PROMISE-181: the guard of stored queries misses computed keys (open)

**Found by** a model tester of the guard. Dropping `Device.n` succeeds and changes the results of `[k IN ['n'] | d[k]]`, `WITH 'n' AS k ... d[k]`, `'n' IN keys(d)` and `properties(d) = {n: 7}`.

**Cause.** `match_read_name` needs a literal subscript.

**Status.** No fix was tried. One must follow string literals through variables and lists, or count every literal of a query that has such a read.

**Test.** The expected failure `test_drop_of_a_property_with_a_computed_key_is_refused` in `tests/known_bugs/test_queries.py`.
