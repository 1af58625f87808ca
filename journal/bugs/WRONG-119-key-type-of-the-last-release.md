# WRONG-119: edges of 0.3.0 double if a key column becomes a property before its type is recorded

**Found by** a model tester of the fixes of `import`. 0.3.0 imports a file, a column of `--id-from` becomes a property, and another file is imported. The first command then stores its edges again.

**Cause.** 0.3.0 recorded no types. The other file matches none of its runs, so it records the new type. 0.3.0 has the bug too, as WRONG-97.

**Fix.** An import that hashed a column as its property's type also stored the column's values. So before the first record of a column whose files match no run, `EdgeProbe` asks the graph for one edge with a value.
If the type has edges and none has a value, the column is text. If the schema has a dropped property of that name, the import is refused until a command of 0.3.0 is repeated:
the property may have existed at that import, or have been added and dropped after it.

**Options.** Searching the earlier schemas for every command would help the identical one, but not a corrected file, and would validate each new file several times. The schema does not show when a property was added,
so without the query every key column of the type `timestamp` or `float` would be refused once.

**Cost.** Up to one query for each key column and one for the type, once. With 4 million edges on a busy machine, it took 3 ms if the edges had the property, and 0.4 to 0.6 s if none had.
A query that fails, as by its timeout of 60 s, fails the import. [WRONG-271](WRONG-271-key-column-of-nulls.md) has the rules for nulls, and [CRASH-272](CRASH-272-key-property-of-an-old-drop.md) those for an old drop.

**Open.** The added property is not noticed if another writer has set it on an edge, if the files have only nulls for it, or if the token lacks the role `read`. Refusing such a token would stop every scheduled import with a typed key column at the upgrade.

**Test.** `test_key_of_release_030_outlives_a_new_property` and `test_dropped_key_property_needs_a_command_of_release_030` in `tests/cluster/imports/test_import_records.py`;
`step_key_property_that_is_added_before_a_record` with the release binary. `tests/known_bugs/test_import_inputs.py` has the case of another writer.
