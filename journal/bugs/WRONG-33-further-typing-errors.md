# WRONG-33: Six variants of WRONG-7 still matched nothing

## Found by

A model tester of the fixes of WRONG-7 and CRASH-7 to 9.

## Symptom

Each of the queries below returned a count of 0.

## Cause

- `[a.score + $fee, a.country] IN $pairs`, and the same in a map: the check of both values did not descend
  into members.
- `CALL (b) { MATCH (b:Card) RETURN b AS c }`: the narrowing was reverted before the column's type was read.
- `WHERE b:Account AND b.id = $text`: a label predicate did not narrow.
- `properties(a).scroe`: an absent member of a map is null.
- `MATCH (n {id: $text}) MATCH (n:Account)`: narrowing applies only to later comparisons.

## Fix

The check descends into lists of equal length and common keys. A union records its columns' types before it
reverts. Label tests among the conjuncts of `WHERE` narrow. A map of properties refuses a key that nothing
declares.

A conjunct that removes rows is remembered with its variable, and checked again when a later clause that removes
rows narrows that variable. `OPTIONAL MATCH`, subqueries and `<>` are exempt: with them the query can have rows. PROMISE-49 and
WRONG-47 corrected that check.

## Test

The cases from "a member of a tuple depends on a parameter" on in `tests/queries/typing.cases`.

## Cost

Such an `IN` uses no hash set. During a rolling upgrade, replicas of the other version decline the plans that
changed, and the gateway asks the next replica.
