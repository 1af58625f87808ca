# WRONG-88: a `CALL` without rows yielded a row of nulls

**Found by** a model tester of aggregates.

**Cause.** The optimizer recognized the list of an `OPTIONAL CALL` by its syntax, `CASE WHEN isEmpty(x) THEN [...] ELSE x END`, and concluded that it has an element. A user's `x` can be null.

**Fix.** The binder marks its own expression. Giving it a form that is never null was rejected: that changes the plan of every `OPTIONAL CALL`, which would then need a replica of the gateway's release during an upgrade.

**Test.** "a default element does not replace a null list" in `tests/queries/call.cases`.

**Cost.** None.
