# TEST-2: The comparison with Neo4j accepted wrong results

## Found by

The records of the project.

## Symptom

It accepted 7 for `RETURN 2 * 3`.

## Cause

`find_difference` never called `Difference.are_equivalent`. Several entries also tested only the text of the
query, and so accepted any result or error.

## Fix

`are_equivalent` is called. An error of epochgraph is accepted only by an entry that names it, and the entries
for `range`, `rtrim`, `epochSeconds`, clamping and repeated hours test the operands or the results. The
differences that this uncovered have narrow entries. Four defects of Neo4j are avoided by other spellings, or
are no longer generated: an aggregating `WITH` without keys in a subquery expression, map projections in its
default runtime, a lone `count(r.x)`, and `CALL (*)` in a subquery expression.

## Rejected and open

A value computed from a listed difference is still accepted unchecked by some entries, and any rows are
accepted for a bound edge in `{ (n)-[r]->(n) }`. A graph query that Neo4j refuses is not compared.

## Test

`test_comparison_detects_wrong_results` in `tests/peers/neo4j/test_neo4j.py`.

## Cost

None.
