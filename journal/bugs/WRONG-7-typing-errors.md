# WRONG-7: Seven kinds of typing error matched nothing

## Found by

A model tester of the query engine.

## Symptom

Each of the queries below returned a count of 0, which reads as "no fraud".

## Cause

- `[a.id, a.country] IN $pairs`, `a {.score} = $map`: the check had one set of types per depth, and none per
  index or key. A map projection did not count as stored data.
- `CASE a.score + $fee WHEN $total`, `nullIf`: unlike `=`, they had no check of both values at run time.
- `MATCH (a)--(b) MATCH (b:Card)`, with an undeclared property or a mistyped id: only a variable's first
  pattern gave it a type.
- `collect`, `UNWIND`, `CALL`: the written labels belonged to the variable, not to its type, and were lost.
- `x.scroe` on a value of unknown type, such as the accumulator of `reduce`: only a computed key was checked
  at run time.

## Fix

- A check also carries the types of the members of tuples and maps, at any depth.
- The simple `CASE` and `nullIf` check their operands as `=` does.
- A later pattern narrows the type until the end of its subquery or union part; an `OPTIONAL MATCH`, only for
  its own predicates. The planner still sees the declared type, which also describes the earlier rows. So
  `WHERE b.flag` no longer moves to an earlier clause in which the property may be no boolean.
- The written labels and edge types are part of the static type.
- A key that nothing declares is refused at run time for a node or an edge of unknown type (see PROMISE-27).

## Rejected and open

A value with more than 64 nested types lost its members, until [R42](R42-mistyped-member-of-a-large-value.md).

## Test

The cases from "a tuple of a list parameter has the wrong type at one index" on in
`tests/queries/typing.cases`.

## Cost

Queries of this shape get another plan. During a rolling upgrade, replicas of the other version decline them
and the gateway asks the next replica. Queries with one of these errors now fail.
