# PROMISE-66: the disjoint parts of a sorted table were refused as overlapping

**Found by** a model tester of the fix of WRONG-46, before its release. A run of equal rows crossed the boundary of two parts of one command.

**Cause.** One equal row at a boundary counted as an overlap, also in files that repeat rows.

**Fix.** That row does not count if either file has it twice in succession there, or if 1% of either file's rows equal their predecessor.

**Limit.** With rarer repetitions, a boundary between two equal rows still needs `--first-row-number`, as do such parts in separate commands.

**Test.** `test_run_of_equal_rows_may_span_two_parts`. **Cost.** In files with such runs, an overlap of one row or one run is stored twice; the files cannot show the difference.
