# WRONG-462: a property that `--column` names changes the ids of `--id-from`

**Found by** a model tester of `import`. Release 0.3.0 has it too.

**Symptom.** After `--column time=at` or `--column '#4=at'` began to load a key column, an overlapping file stored its rows twice.

**Cause.** Key columns are hashed in the order of their properties' names, or else of their headers, and only their types were recorded. A column without a header was recorded
under its position while it was skipped, and under its property's name otherwise.

**Open. Failed attempt:** a `layout` record kept each key's columns in order, and a later file that paired with it by properties, headers or positions took that order and those types.
A second feed with the same headers and another `--column` looks exactly like a renamed column, so [it got other ids](WRONG-560-key-order-of-another-feed.md).

**Rejected.** Refusing another order would refuse such a feed too, which works in 0.3.0. Sorting by header changes the ids of 0.3.0. A type record for each position breaks files without a header whose columns have two orders.

**Test.** The expected failure is in `tests/known_bugs/test_import_inputs.py`.
