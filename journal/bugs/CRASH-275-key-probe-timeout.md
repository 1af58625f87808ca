# CRASH-275: the search for an added key property can time out

**Found by** a model tester of the fix of [WRONG-119](WRONG-119-key-type-of-the-last-release.md), by calculation. It was not run at that size.

**Cause.** If no edge has the property, `EdgeProbe` reads every edge of the type. That took 0.87 s per million edges of a partition, and its timeout is 60 s.

**Fix.** No import depends on a complete search any more. If the files have a row of 0.3.0 under the property's type, [its id](WRONG-119-key-type-of-the-last-release.md#looking-up-the-rows) shows that, and there is no search.
A row stored as text [still needs it](WRONG-563-key-column-with-two-types.md). Without a stored row, a search that finds nothing ends in the refusal of [WRONG-271](WRONG-271-key-column-of-nulls.md) at any size. The error of a timeout names the same options, and both avoid the search.

**Options.** A search of a limited number of edges would refuse an import whose key property is rare.

**Cost.** On such a graph, the refusal comes only after the timeout and its retries. It also comes if a property is so rare that 60 s find no edge with it. Neither was run at that size.

**Test.** `test_stored_null_shows_the_type_of_its_key_column` in `tests/cluster/imports/test_import_records.py` covers the lookup. No test reaches the timeout.
