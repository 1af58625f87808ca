# WRONG-140: the guard of stored queries missed reads whose label it could not infer

**Found by** a model tester of the fix of WRONG-106.

**How it showed.** `Card` and `Device` both had `risk`, and a set read it by `last(nodes(p)).risk`, or before the pattern that restricts the node. The drop of `Device.risk` succeeded, and a count changed from 1 to 0.

**Cause.** The guard refused only a read whose static type became empty. That type is an upper bound, so a read of `Device` alone could keep `Card` in it.

**Fix.** `list_read_properties` lists every declared property that a read by name can reach, by the same upper bound, and a change that removes one is refused. Imprecise inference now causes a refusal instead of a wrong answer.
A key of a map counts for each argument of `properties()` and `{.*}` in the query. A value that derives only from parameters and literals reads no property.

**Option.** Better inference would cover the reported forms, but not all: `WHERE NOT d:Card` or a condition on a value restricts a node too.

**Cost.** A drop is also refused if the query reads the property of several labels and would keep some, as `MATCH (:A)-->(d) RETURN sum(d.n)` does. The old test required that such a drop succeed, although it changes the sum.
A label in the pattern permits the drop. A name that is not in the query's text is still not checked.

**Test.** `CommandTest.ChangeThatDisablesAStoredQueryIsRefused` has 15 more forms, which all failed without the fix, and 7 queries that must not prevent a drop.
