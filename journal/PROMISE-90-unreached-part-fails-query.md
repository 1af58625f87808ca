# PROMISE-90: a part that no row reaches fails the whole query

**Found by** a model tester of the fix of PROMISE-74; an unreleased regression from 5cc4fe7 and 8f26493. With integer ids for `Account` and string ids for `Card`, a list of
account ids failed with `EVALUATION_ERROR` where one part of the query compared it with the id of a card: behind a false guard, in a branch of a `UNION`, in an
`OPTIONAL MATCH` or in `EXISTS`. These queries have rows in 0.2.0.

**Cause.** `src/cypher/binder/narrowing_check.cc` required one value of the narrowed type before the query ran, whatever enclosed the comparison. Also, `has_filter_` stayed
set from one branch of a `UNION` to the next.

**Fix.** `GuardTracker` records the conditions that depend only on parameters and unwound values, and the check tests only the values that pass them. Where another part
of the query compares the same expression under no further guard, the types of that part are allowed too. `has_filter_` ends with its branch.

**Rejected.** Omitting the check in branches and subqueries: a mistyped id in `EXISTS` would match nothing again.

**Remains.** A condition on stored data does not guard a parameter that is compared directly, or a comparison that precedes the label. Two branches with different guards
that are both true do not share their types. The first has an expected failure in `tests/known_bugs/test_narrowed_types.py`.

**Not a bug.** `CALL { MATCH (c:Card) RETURN c } RETURN c.country` is null in 0.2.0 and now fails. The docs of 0.2.0 require that error; see WRONG-7.

**Test.** The cases from "a false guard exempts an id from the narrowed type" on in `tests/queries/typing.cases`.

**Cost.** The gateway evaluates such guards once more for each unwound value. The binder copies up to 8,192 subexpressions of a statement; beyond that, guards are ignored.
