# WRONG-119: edges of 0.3.0 double if a key column becomes a property before its type is recorded

**Found by** a model tester of the fixes of `import`. 0.3.0 imports a file, a column of `--id-from` becomes a property, and another file is imported. The first command then stores its edges again.

**Cause.** 0.3.0 recorded no types. The other file matches none of its runs, so it records the new type. 0.3.0 has the bug too, as WRONG-97.

**Fix.** An import that hashed a column as its property's type also stored the column's values. So before the first record of a column whose files match no run, `EdgeProbe` asks the graph for one edge with a value.
If the type has edges and none has a value, the import is refused, since [0.3.0 may have loaded only nulls](WRONG-271-key-column-of-nulls.md). If the schema has a dropped property of that name, the import is refused until a command of 0.3.0 is repeated:
the property may have existed at that import, or have been added and dropped after it.

**Options.** Searching the earlier schemas for every command would help the identical one, but not a corrected file, and would validate each new file several times. The schema does not show when a property was added,
so without the query every key column of the type `timestamp` or `float` would be refused once.

**Cost.** Up to one query for each key column and one for the type, once. With 4 million edges on a busy machine, it took 3 ms if the edges had the property, and 0.4 to 0.6 s if none had.
A query that fails, as by its timeout of 60 s, fails the import. [WRONG-271](WRONG-271-key-column-of-nulls.md) has the rules for nulls, and [CRASH-272](CRASH-272-key-property-of-an-old-drop.md) those for an old drop.

**Test.** `test_key_of_release_030_outlives_a_new_property` and `test_dropped_key_property_needs_a_command_of_release_030` in `tests/cluster/imports/test_import_records.py`;
`step_key_property_that_is_added_before_a_record` with the release binary.

## Looking up the rows

That query is misled if a stream has set the property, and says nothing about a column of nulls.

**Fix.** The stored ids show the type. The first import derives the ids of 1,024 rows from 16 blocks under each possible type, and takes the type under which the graph has the most.
Rows stored as text are [refused if an edge has the property](WRONG-563-key-column-with-two-types.md). All ids of a row are in one query, so that a concurrent import favors no type. If no row decides and the query above may be misled, the type gets an `assumed` record.
Later imports repeat the lookup for such a column, and are refused if a row is stored only under another type. They cannot adopt it, because the graph then has rows under both.

**Cost.** The first import, and each later one with an assumed type, reads its files once more. On a busy machine, three alternating imports of a million rows took 3.1 to 3.7 s before, and 3.3 to 4.5 s after.
A lookup does not scan: 2,048 took 3 to 6 ms of query CPU time, also at a hub with 2 million edges.

**Test.** `test_stored_text_row_and_an_edge_with_the_property_are_refused` and `test_assumed_property_type_is_checked_by_later_imports`; `step_added_key_property_with_only_nulls` with the release binary.

## Open

- **A token without the role `read`.** It sees the schema and the streams' names and positions. The schema is the same whether the property was declared before the last import by 0.3.0 or after it, and the runs' names are hashes of files that the command does not have.
  The first history needs the property's type and the second text, so one result for both stores rows twice or refuses every first import with a typed key column. `tests/known_bugs/test_import_inputs.py` has the expected failure.
- **Rows that the lookup misses.** These are rows outside the sample, rows of a sample in which a cell is invalid under the earlier type, and all rows if the key's types have over 64 combinations.
  **Failed attempt:** a build that looked up every row took 12 to 19 s for the same imports, which every graph with a live stream would pay for each import. It still stored 10 rows twice beside one with `\N`, which is invalid as text.
