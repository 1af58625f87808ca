# WRONG-60: `<>` with an impossible type is not checked after a label test

**Found by** a model tester of the fix of PROMISE-74. `MATCH (n) WHERE n:Card AND n.id <> $card` with the integer 4111 returns the card `'4111'` instead of failing.
With the label in the pattern, the integer is refused.

**Cause.** `check_narrowed_comparison` omitted `<>` on purpose, because it keeps the row. The result still misled, and under `NOT` it matched nothing. 0.2.0 behaves alike.

**Fix.** After the narrowing, `<>` gets the check of `=`. It also accepts a value that the query compares with a node of several labels, as in
`MATCH (s {id: $id})--(n) WHERE n:Card AND n.id <> $id`. A `<>` before the label, or beside `'Card' IN labels(n)`, compares an id of several types and stays accepted.

**Test.** The cases with "an inequality" in `tests/queries/typing.cases`. An earlier case required that `n:Card AND n.id <> 2` is accepted; it now compares with a string.

**Cost.** Such a query has rows in 0.2.0 and now fails.
