# PROMISE-117: three changes of the query language had no upgrade step

**Found by.** A model tester of the clients, in a comparison with 0.2.0.

**Symptom.** `WITH DISTINCT a.id * rand() AS r ORDER BY a.id * rand()` was refused. `WITH NOT f AS f WHERE NOT f` returns the opposite rows of 0.2.0, and the changelog named only sort keys.
`MATCH (n) MATCH (n:A) RETURN n.b` fails if `A` lacks `b`, where 0.2.0 returned null.

**Cause.** Since the fix of WRONG-22, an expression with `rand()` never read its column, so the sort key needed a variable that is out of scope. The second change is the intended fix of WRONG-5, and the third follows from the typing by later patterns.

**Fix.** After `DISTINCT` or an aggregation, a whole sort key reads such a column again, as in 0.2.0. The changelog has the upgrade steps for the predicate, for the property, and for `rand()` in a part of a key.

**Cost.** None known. A predicate's `rand()` stays independent.

**Test.** The cases "a sort key that repeats an expression with rand()" in `tests/queries/clauses.cases`.
