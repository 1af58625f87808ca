# PROMISE-181: the guard of stored queries missed computed keys

**Found by** a model tester of the guard. Dropping `Device.n` succeeded and changed the results of `[k IN ['n'] | d[k]]`, `WITH 'n' AS k ... d[k]`, `'n' IN keys(d)` and `properties(d) = {n: 7}`.

**Cause.** `match_read_name` needs a literal subscript.

**Fix.** A computed subscript, `keys()` or a comparison of maps counts as a read of every string literal and map key of the query. The first attempt missed the lists and maps that the binder folds into literals.

**Cost.** Such a query also blocks the drop of a property whose name it uses for something else.

**Test.** `ChangeThatDisablesAStoredQueryIsRefused` in `tests/simulation/late_command_test.cc`.
