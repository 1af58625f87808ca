# PROMISE-60: a label test in `WHERE` refused queries that have rows

**Found by** a model tester of the fix of WRONG-44, of which it was an unreleased regression. `WHERE type(r) = 'OWNS' RETURN r.amount`, a template with a varying filter,
failed, and so did a list of ids of several labels beside `'Account' IN labels(n)`.

**Cause.** The test counted as a written label for everything that followed, projections included.

**Fix.** It counts as one only while the conjuncts that compare with constants are checked, and those fail only if no value can match.

**Test.** The cases that begin with "a label test" in `tests/queries/typing.cases`. **Cost.** None.
