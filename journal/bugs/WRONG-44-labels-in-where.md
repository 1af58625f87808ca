# WRONG-44: five typing errors matched nothing if `WHERE` gave the label

**Found by** a model tester of the clients. Each of these counted 0, also on 0.2.0:

| Query | Cause |
| --- | --- |
| `MATCH (n {id: 9}) WHERE n:Card` | The pattern's properties were bound before `WHERE` narrowed the node. |
| `WHERE n:Card AND n.country = 'NL'` | A label test did not count as a written label. |
| `WHERE 'Card' IN labels(n) AND n.id = 9` | Only `n:Card` narrowed. |
| `'Acount' IN labels(n)`, `type(r) = 'OWNZ'` | The text is not looked up in the schema. |

**Fix.** The comparisons of a clause, and of earlier ones, are checked again as if each spelling of a label test were a written label. Narrowing that
strictly for the whole query refused correct queries (PROMISE-60).

**Rejected.** Refusing an undeclared text beside `labels()` or `type()` was built, and fails the TCK's scenario ExistentialSubquery1 [4], which requires
that `type(r) = 'NA'` is false. That is a comparison of two strings, and stays one.

**Test.** The cases from "a label predicate narrows the type of an id in the pattern" on in `tests/queries/typing.cases`.

**Cost.** None.
