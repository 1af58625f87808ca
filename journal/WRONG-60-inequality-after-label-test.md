# WRONG-60: `<>` with an impossible type is not checked after a label test

**Open.** 0.2.0 behaves alike; the check existed only in unreleased commits before 5cc4fe7.

**Found by** a model tester of the fix of PROMISE-74. `MATCH (n) WHERE n:Card AND n.id <> $card` with the integer 4111 returns the card `'4111'` instead of failing.
With the label in the pattern, the integer is refused.

**Cause.** `check_narrowed_comparison` omits `<>` on purpose, because it keeps the row. The result still misleads, and under `NOT` it matches nothing.

**Remains.** No fix was attempted. The same check for `<>` would refuse more queries that have rows in 0.2.0, as in PROMISE-90, and a case of `tests/queries/typing.cases`
requires that `n:Card AND n.id <> 2` is accepted.

**Test.** An expected failure in `tests/known_bugs/test_narrowed_types.py`.
