# R42: a mistyped member of a large value matched nothing

**Found by** the record of [WRONG-7](WRONG-7-typing-errors.md), which left it open.

**Symptom.** `{k0: 1, ..., k69: 1, id: a.id} = $map` with a text id was false, where the same map with few keys fails with a type error.
The same held for long tuples with a parameter, deep nesting, a computed key of such a map, and `properties(n)` with over 64 properties.

**Cause.** A static type keeps at most 64 nested types. Beyond that it dropped its members, and nothing recorded that no check had seen them.

**Fix.** `StaticType::has_omitted_types` records the loss, and follows the value through lists, maps, unions and functions. A comparison of such a stored value,
also in a simple `CASE` or `nullIf`, checks the members of both operands in each row. That check now also compares the common indexes of lists of different sizes, which decide `<`.

| Option | Why not |
| --- | --- |
| A higher limit | `WITH [x, x] AS x` doubles a type in each clause, so some limit remains, and each operation on types costs up to that limit |
| Refuse the comparison | `properties(a) = properties(b)` on a wide label is a valid query |

**Cost.** One more pass over both values for each such comparison. The check needs a row and a non-null member; otherwise the type does not affect the answer.
It also fails for a member that derives from no stored data. These queries get another plan, so in a rolling upgrade replicas of the other release decline them.

**Test.** `MistypedId.IsAnErrorInALargeValue`.
