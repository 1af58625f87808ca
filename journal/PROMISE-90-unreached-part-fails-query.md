# PROMISE-90: a part that no row reaches fails the whole query

**Open.** An unreleased regression from 5cc4fe7 and 8f26493.

**Found by** a model tester of the fix of PROMISE-74. With integer ids for `Account` and string ids for `Card`, a list of account ids fails with `EVALUATION_ERROR` where
one part of the query compares it with the id of a card: behind a false guard, in a branch of a `UNION`, in an `OPTIONAL MATCH` or in `EXISTS`. These queries have rows in 0.2.0.

**Cause.** `src/cypher/binder/narrowing_check.cc` requires one value of the narrowed type before the query runs, whatever encloses the comparison. Also, `has_filter_` stays
set from one branch of a `UNION` to the next, so later branches get the check in each row that [PROMISE-74](PROMISE-74-mixed-ids-beside-a-label-test.md) describes.

**Remains.** No fix was attempted. The check must depend on the enclosing clauses and still refuse ids of the wrong type in a plain query. Until then, pass each label's ids in
a parameter of its own.

**Test.** Four expected failures in `tests/known_bugs/test_narrowed_types.py`.
