# PROMISE-49: a list of ids of several labels was refused before a later label

**Found by** a model tester of the fix of WRONG-33, of which it was an unreleased regression. `WHERE n.id IN [1, 'c1'] MATCH (n)-[:OWNS]->(c)` has rows, but
failed with a type error.

**Cause.** The later clause repeated the ordinary check, which requires the type of every element.

**Fix.** It requires only that one of the values has a possible type. **Test.** "a later label accepts a list with one id of its type" in
`tests/queries/typing.cases`. **Cost.** None.
